package io.headwater.replication.state;

import io.headwater.record.Epochs;
import java.util.List;

/**
 * Selects groups of {@link UnresolvedWrite}s.
 *
 * @param epoch an epoch number or {@link #NO_EPOCH}
 * @param keys unless empty, only the groups that contain one of them are selected
 * @param partial whether the list may lack the slot groups that no source has repaired yet
 * @param lastIncidentEpoch for an apply with {@link #NO_EPOCH}; see {@link
 *     Incidents#isInLastIncident}
 * @param upgradeEpoch for an apply, the highest epoch that any site has had under a release before
 *     0.4.0, or {@link Epochs#NONE}
 */
public record WriteSelection(
    int epoch, List<byte[]> keys, boolean partial, long lastIncidentEpoch, long upgradeEpoch) {
  /** Selects the site's last incident for an apply, and otherwise all epochs. */
  public static final int NO_EPOCH = 0;

  public static final WriteSelection DEFAULT = new WriteSelection(NO_EPOCH, List.of());

  public WriteSelection(int epoch, List<byte[]> keys) {
    this(epoch, keys, /* partial= */ false);
  }

  public WriteSelection(int epoch, List<byte[]> keys, boolean partial) {
    this(epoch, keys, partial, Epochs.NONE, Epochs.NONE);
  }

  public WriteSelection withLastIncidentEpoch(long value) {
    return new WriteSelection(epoch, keys, partial, value, upgradeEpoch);
  }

  public WriteSelection withUpgradeEpoch(long value) {
    return new WriteSelection(epoch, keys, partial, lastIncidentEpoch, value);
  }

  /** Returns whether the operator has named an epoch or a key. */
  public boolean isExplicit() {
    return epoch != NO_EPOCH || !keys.isEmpty();
  }
}
