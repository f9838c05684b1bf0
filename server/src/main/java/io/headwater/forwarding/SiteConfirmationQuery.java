package io.headwater.forwarding;

import io.headwater.record.Version;
import java.util.Map;

/**
 * A {@link ConfirmationQuery} for every partition of the site.
 *
 * @param positions by partition; for an absent one, the leader takes a position that includes every
 *     write that the site has acknowledged
 */
public record SiteConfirmationQuery(
    Map<Integer, Version> positions, int requiredCount, long timeoutMillis) {
  /** The answer of one partition, and the {@code position} to which it refers. */
  public record Answer(Version position, Confirmation confirmation) {}
}
