/**
 * One replica of a partition: its Raft state machine, its reads and, on the leader, its writes.
 *
 * <p>Only the leader decides anything. It evaluates operations against the applied state plus its
 * own unapplied entries, and proposes their effects. Raft commits an entry only on top of the
 * entries that it was evaluated against, so every replica applies the effects without a decision.
 *
 * <p>Everything runs on the partition's scheduler unless a method says that it is thread-safe.
 */
@NullMarked
package io.headwater.partition;

import org.jspecify.annotations.NullMarked;
