package io.headwater.replication.lostwrites;

/**
 * What happened to a site's lost writes, in keys.
 *
 * @param conflictCount kept because a key of their group may have changed since
 * @param refusedCount kept because their group exceeds the limits of one write, or may be
 *     incomplete
 * @param unselectedCount kept because they were not selected
 */
public record ApplyResult(
    long appliedCount, long conflictCount, long refusedCount, long unselectedCount) {
  /** Counts as applied all of the {@code initialCount} lost writes that are no longer kept. */
  public ApplyResult withInitialCount(long initialCount) {
    long keptCount = conflictCount + refusedCount + unselectedCount;
    return new ApplyResult(
        Math.max(appliedCount, initialCount - keptCount),
        conflictCount,
        refusedCount,
        unselectedCount);
  }

  public ApplyResult addResult(ApplyResult other) {
    return new ApplyResult(
        appliedCount + other.appliedCount,
        conflictCount + other.conflictCount,
        refusedCount + other.refusedCount,
        unselectedCount + other.unselectedCount);
  }
}
