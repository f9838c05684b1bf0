/**
 * What a replica retains of past changes: the real-time queue, a snapshot and purged tombstones.
 */
@NullMarked
package io.headwater.partition.changelog;

import org.jspecify.annotations.NullMarked;
