package io.headwater.forwarding;

import io.headwater.record.Version;
import java.util.Map;

/**
 * A {@link ConfirmationQuery} for every partition of the site.
 *
 * @param positions by partition; for an absent one, the leader takes a position that includes every
 *     write that the site has acknowledged
 * @param ageMillis at most the time since the wait began. Release 0.4.0 neither sends nor reads it.
 */
public record SiteConfirmationQuery(
    Map<Integer, Version> positions, int requiredCount, long timeoutMillis, long ageMillis) {
  /** Creates the first query of a wait. */
  public SiteConfirmationQuery(
      Map<Integer, Version> positions, int requiredCount, long timeoutMillis) {
    this(positions, requiredCount, timeoutMillis, 0);
  }

  /** The answer of one partition, and the {@code position} to which it refers. */
  public record Answer(Version position, Confirmation confirmation) {}
}
