package io.headwater.cluster.rpc;

import io.headwater.cluster.model.ControlContext;
import java.time.Duration;

/**
 * Bounds the age of a request without comparing the clocks of two nodes. The receiver issues a
 * token, and acts only on a request that returns it in time. A sender that stops sending therefore
 * knows that none of its requests starts later than one lease duration after it got its last token.
 */
public final class RequestLeases {
  public static final long NO_TOKEN = 0;

  private final ControlContext context;
  private final Duration duration;

  /** Random, so the tokens of other processes are invalid. */
  private final long clockOffsetNanos;

  public RequestLeases(ControlContext context, Duration duration) {
    this.context = context;
    this.duration = duration;
    clockOffsetNanos = context.random().nextLong();
  }

  public long issueToken() {
    return context.clock().getNanoTime() + clockOffsetNanos;
  }

  /** Returns whether this object issued {@code token} within the lease duration. Thread-safe. */
  public boolean isValid(long token) {
    long ageNanos = issueToken() - token;
    return ageNanos >= 0 && ageNanos < duration.toNanos();
  }
}
