package io.headwater.forwarding;

import java.math.BigDecimal;
import java.util.List;
import java.util.OptionalLong;

/**
 * The source, as one node knows it.
 *
 * @param site empty if no source is known
 * @param epoch the epoch's number
 * @param lagMillis the highest lag of the partitions that the node leads; empty if it is unknown or
 *     the node leads none
 */
public record SourceInfo(String site, int epoch, OptionalLong lagMillis) {
  private static final String UNKNOWN = "unknown";

  /** Returns the fields for clients, each as its name, {@code separator} and its value. */
  public List<String> formatFields(char separator) {
    return List.of(
        "source_site" + separator + (site.isEmpty() ? UNKNOWN : site),
        "epoch" + separator + epoch,
        "lag_seconds"
            + separator
            + (lagMillis.isEmpty() ? UNKNOWN : BigDecimal.valueOf(lagMillis.getAsLong(), 3)));
  }
}
