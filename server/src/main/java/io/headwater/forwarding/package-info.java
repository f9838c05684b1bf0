/**
 * Writes that a sink forwards to the source, and waits for sinks to confirm a position.
 *
 * <p>A partition's leader at the sink sends a batch of tasks to its leader at the source, in one
 * packet. It sends the batch again only after a reply that says that it did not run, so no task
 * runs twice. The source accepts a packet only in the replication session that it names, and only
 * if its number exceeds those of that session's earlier packets, so a delayed batch never runs
 * after a later one. A batch succeeds once the sink has applied the position in its reply.
 *
 * <p>The package does no I/O. Its state belongs to the partition's scheduler and lasts for one Raft
 * term.
 */
@NullMarked
package io.headwater.forwarding;

import org.jspecify.annotations.NullMarked;
