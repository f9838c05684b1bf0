package io.headwater.forwarding;

import io.headwater.record.Version;
import java.time.Duration;

/**
 * Asks a partition's leader which sinks hold {@code position}. It answers once there are {@code
 * requiredCount}, or after {@code timeoutMillis}.
 */
public record ConfirmationQuery(Version position, int requiredCount, long timeoutMillis) {
  /** The limit on {@code timeoutMillis}, so that the queries of a closed connection end soon. */
  public static final Duration MAX_TIMEOUT = Duration.ofMillis(500);
}
