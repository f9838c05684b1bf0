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
  public ApplyResult addResult(ApplyResult other) {
    return new ApplyResult(
        appliedCount + other.appliedCount,
        conflictCount + other.conflictCount,
        refusedCount + other.refusedCount,
        unselectedCount + other.unselectedCount);
  }
}
