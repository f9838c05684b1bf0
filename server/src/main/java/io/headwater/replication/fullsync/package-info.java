/**
 * Finds and repairs the differences between a source partition and one sink.
 *
 * <p>Only equal hashes at one stream position close a gap; listings and sketches are hints. All
 * state belongs to the partition's scheduler. Reads of snapshots run in the background.
 */
@NullMarked
package io.headwater.replication.fullsync;

import org.jspecify.annotations.NullMarked;
