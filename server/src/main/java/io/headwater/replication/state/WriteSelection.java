package io.headwater.replication.state;

import java.util.List;

/**
 * Selects groups of {@link UnresolvedWrite}s.
 *
 * @param epoch an epoch number or {@link #NO_EPOCH}
 * @param keys unless empty, only the groups that contain one of them are selected
 * @param partial whether the list may lack the slot groups that no source has repaired yet
 */
public record WriteSelection(int epoch, List<byte[]> keys, boolean partial) {
  /** Selects what {@link Incidents#isSelectedByDefault} for an apply, and otherwise all epochs. */
  public static final int NO_EPOCH = 0;

  public static final WriteSelection DEFAULT = new WriteSelection(NO_EPOCH, List.of());

  public WriteSelection(int epoch, List<byte[]> keys) {
    this(epoch, keys, /* partial= */ false);
  }
}
