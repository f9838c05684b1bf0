package io.headwater.forwarding;

import java.util.Set;

/**
 * The answer to a {@link ConfirmationQuery}.
 *
 * @param sinkNames the sinks that are known to hold the position
 * @param lost whether a promotion has started an epoch without the position. For a {@link
 *     SiteConfirmationQuery}, also whether the partition lists lost writes.
 */
public record Confirmation(Set<String> sinkNames, boolean lost) {
  public static final Confirmation NONE = new Confirmation(Set.of(), false);
  public static final Confirmation LOST = new Confirmation(Set.of(), true);
}
