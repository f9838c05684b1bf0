package io.headwater.resp;

import io.headwater.command.ReplyWriter;
import java.time.Duration;

/**
 * The limits of the client port.
 *
 * @param maxRequestBytes for one request, and for the queued commands and watched keys of one
 *     transaction
 * @param maxArgumentCount for one request
 * @param maxPendingRequests unanswered requests at which a connection is no longer read
 * @param connectionMemoryBytes bytes of requests and unsent replies at which a connection is no
 *     longer read
 * @param totalMemoryBytes the same bytes over all connections: reading slows down at half of it,
 *     and the other half is for single large requests and replies
 * @param holdTimeout how long a command waits for a leader or for memory
 * @param stallTimeout how long a client may stop reading replies, stop sending a large request, or
 *     stay unauthenticated
 */
public record ClientLimits(
    int maxConnections,
    int maxRequestBytes,
    int maxArgumentCount,
    int maxPendingRequests,
    long connectionMemoryBytes,
    long totalMemoryBytes,
    Duration holdTimeout,
    Duration stallTimeout) {
  /** Returns the defaults, which give clients a quarter of the Java heap. */
  public static ClientLimits createDefault() {
    return new ClientLimits(
        10_000,
        64 << 20,
        1 << 20,
        4096,
        64 << 20,
        // The upper half must hold the largest reply.
        Math.max(Runtime.getRuntime().maxMemory() / 4, 5L * ReplyWriter.MAX_REPLY_BYTES / 2),
        // Longer than an election.
        Duration.ofSeconds(2),
        Duration.ofSeconds(30));
  }
}
