/**
 * One group-commit log per node, shared by all Raft groups.
 *
 * <p>Invariants: a record is reported durable only after it and all earlier records are synced and
 * the {@link io.headwater.wal.HighWaterMark} covers it; every segment starts with a checkpoint of
 * all groups, so it can be replayed without earlier segments; a segment is deleted only after each
 * of its entries is in a flushed state machine or has a durable copy in a later segment.
 *
 * <p>{@link io.headwater.wal.WriteAheadLog} and {@link io.headwater.wal.GroupLog} are confined to
 * the consensus scheduler. Writes and syncs run on the sync scheduler; reads and zero-filling run
 * on the I/O executor.
 */
@NullMarked
package io.headwater.wal;

import org.jspecify.annotations.NullMarked;
