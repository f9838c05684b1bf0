package io.headwater.config;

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
 * @param forwardWrites whether a sink forwards writes to the source, so that clients work at every
 *     site and follow a takeover. It is off by default because such a write takes a round trip
 *     between sites, and an application may rely on {@code READONLY}. See
 *     journal/decisions/forwarded-writes.md.
 * @param forwardTimeout how long a forwarded write waits for the source's reply and for the sink to
 *     apply it
 */
public record ClientLimits(
    int maxConnections,
    int maxRequestBytes,
    int maxArgumentCount,
    int maxPendingRequests,
    long connectionMemoryBytes,
    long totalMemoryBytes,
    Duration holdTimeout,
    Duration stallTimeout,
    boolean forwardWrites,
    Duration forwardTimeout) {
  public static final int MAX_REPLY_BYTES = 64 << 20;

  /** Returns the defaults, which give clients a quarter of the Java heap. */
  public static ClientLimits createDefault() {
    return new ClientLimits(
        10_000,
        64 << 20,
        1 << 20,
        4096,
        64 << 20,
        // The upper half must hold the largest reply.
        Math.max(Runtime.getRuntime().maxMemory() / 4, 5L * MAX_REPLY_BYTES / 2),
        // Longer than an election.
        Duration.ofSeconds(2),
        Duration.ofSeconds(30),
        false,
        // Covers an election at the source and a new session.
        Duration.ofSeconds(5));
  }
}
