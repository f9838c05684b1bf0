package io.headwater.config;

import java.time.Duration;

/**
 * The keys of {@code [replication]} that govern automatic failover.
 *
 * @param automatic whether sinks replace a silent source without an operator. It is off by default,
 *     because a source that is cut off from a majority then refuses writes. Turn it on where an
 *     outage until an operator acts costs more (journal/decisions/automatic-failover.md).
 * @param timeout for how long a majority must not have heard the source
 * @param maxLag the most that a sink may have lagged at the source's last contact
 */
public record FailoverConfig(boolean automatic, Duration timeout, Duration maxLag) {
  public static final FailoverConfig DEFAULT =
      new FailoverConfig(false, Duration.ofSeconds(10), Duration.ofMinutes(1));

  /** Leaves a lease that outlasts a few round trips. */
  static final Duration MIN_TIMEOUT = Duration.ofSeconds(3);

  /** It outlasts the loss of a node, and bounds the writes of a source that is cut off. */
  public static final long MAX_LEASE_MILLIS = 5000;

  /** Returns the duration of a lease, of which twice must fit into {@link #timeout}. */
  public long getLeaseMillis() {
    return Math.min(MAX_LEASE_MILLIS, timeout.toMillis() / 2);
  }
}
