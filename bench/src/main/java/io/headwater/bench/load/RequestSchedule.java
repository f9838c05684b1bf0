package io.headwater.bench.load;

import java.util.function.LongConsumer;

/** Evenly spaced request times that do not depend on replies. The rate can ramp up at first. */
final class RequestSchedule {
  private static final double MIN_RAMP_FRACTION = 0.05;

  private final long startNanos;
  private final double rampNanos;
  private double requestsPerSecond;
  private double nextNanos = Double.POSITIVE_INFINITY;

  RequestSchedule(long startNanos, double rampNanos, double requestsPerSecond) {
    this.startNanos = startNanos;
    this.rampNanos = Math.max(1, rampNanos);
    setRate(requestsPerSecond, startNanos);
  }

  double getRate() {
    return requestsPerSecond;
  }

  void setRate(double requestsPerSecond, long nowNanos) {
    this.requestsPerSecond = requestsPerSecond;
    nextNanos =
        requestsPerSecond > 0 ? Math.min(nextNanos, (double) nowNanos) : Double.POSITIVE_INFINITY;
  }

  /** Passes the scheduled time of each request that is due to {@code issuer}. */
  void issueDueRequests(long nowNanos, LongConsumer issuer) {
    while (nextNanos <= nowNanos) {
      issuer.accept((long) nextNanos);
      double fraction = Math.clamp((nextNanos - startNanos) / rampNanos, MIN_RAMP_FRACTION, 1);
      nextNanos += 1e9 / (requestsPerSecond * fraction);
    }
  }
}
