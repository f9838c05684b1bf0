/**
 * Raft groups that share one log and one connection per peer.
 *
 * <p>Invariants beyond those of Raft: a replica whose log is not proven current is
 * <em>recovering</em> and counts toward no majority; a recovering replica's vote counts only in a
 * unanimous election; a replica without a valid state machine is never told that it leads.
 *
 * <p>{@link io.headwater.raft.RaftHost} and the handles that it returns are thread-safe. Everything
 * else is confined to the consensus scheduler and does no I/O. Timeouts count ticks, not clock
 * time, so a process that was paused does not conclude that its peers were silent.
 */
@NullMarked
package io.headwater.raft;

import org.jspecify.annotations.NullMarked;
