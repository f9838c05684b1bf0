package io.headwater.replication.state;

import java.util.List;

/**
 * Selects groups of {@link UnresolvedWrite}s.
 *
 * @param epoch an epoch number or {@link #NO_EPOCH}
 * @param keys unless empty, only the groups that contain one of them are selected
 */
public record WriteSelection(int epoch, List<byte[]> keys) {
  /** Selects the site's last period as the source for an apply, and otherwise all epochs. */
  public static final int NO_EPOCH = 0;

  public static final WriteSelection DEFAULT = new WriteSelection(NO_EPOCH, List.of());
}
