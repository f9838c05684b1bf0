package io.headwater.replication.lostwrites;

/**
 * What happened to a site's lost writes, in keys.
 *
 * @param conflictCount kept because a key of their group may have changed since
 * @param refusedCount kept because they are uncertain, or their group exceeds the limits of one
 *     write or may be incomplete
 * @param unselectedCount kept because they were not selected
 * @param preUpgradeCount the part of {@code appliedCount} from a takeover by an earlier release,
 *     which may not have recorded all that the conflict check needs
 * @param preUpgradeRefusedCount the part of {@code refusedCount} that is from such a takeover, and
 *     needs an explicit selection
 */
public record ApplyResult(
    long appliedCount,
    long conflictCount,
    long refusedCount,
    long unselectedCount,
    long preUpgradeCount,
    long preUpgradeRefusedCount) {
  public ApplyResult(
      long appliedCount, long conflictCount, long refusedCount, long unselectedCount) {
    this(appliedCount, conflictCount, refusedCount, unselectedCount, 0, 0);
  }

  public ApplyResult addResult(ApplyResult other) {
    return new ApplyResult(
        appliedCount + other.appliedCount,
        conflictCount + other.conflictCount,
        refusedCount + other.refusedCount,
        unselectedCount + other.unselectedCount,
        preUpgradeCount + other.preUpgradeCount,
        preUpgradeRefusedCount + other.preUpgradeRefusedCount);
  }
}
