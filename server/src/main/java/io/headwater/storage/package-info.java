/**
 * The durable state of partitions: records, hash trees, queues and indexes.
 *
 * <p>{@link io.headwater.storage.EngineNodeStore} keeps each partition of a node in its own ordered
 * key-value {@link io.headwater.storage.Engine}. This package starts no thread and runs unchanged
 * in the simulator.
 *
 * <p>Invariants: batches collect in a partition's {@code WriteBuffer}. A checkpoint writes their
 * records, metadata, indexes, hash tree and header in one atomic engine write, so these agree after
 * any crash. The engine has no log; the Raft log replays what a crash loses. A record that comes
 * from the engine is checked against its hash, and every other row against its checksum, before
 * anyone sees it.
 *
 * <p>Threads: each partition has one writer, its scheduler. Any thread may read.
 */
@NullMarked
package io.headwater.storage;

import org.jspecify.annotations.NullMarked;
