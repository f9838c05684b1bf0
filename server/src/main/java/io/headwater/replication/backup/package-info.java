/**
 * Backs up and restores one partition.
 *
 * <p>A backup holds the exact state at one position of a history. A restore makes an empty
 * partition a learner at that position; only a promotion makes it a source. All state belongs to
 * the partition's scheduler.
 */
@NullMarked
package io.headwater.replication.backup;

import org.jspecify.annotations.NullMarked;
