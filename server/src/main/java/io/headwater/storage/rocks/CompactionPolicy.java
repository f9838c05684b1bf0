package io.headwater.storage.rocks;

import java.util.SplittableRandom;

/**
 * The thresholds of one family's {@link CompactionPicker} (journal/decisions/tiered-compaction.md).
 *
 * @param level0RunLimit the number of files in level 0 that starts a merge there
 * @param groupRunLimit the number of a slot group's runs below level 0 that starts a merge
 * @param level0ByteLimit the size at which level 0 of a large family moves to the slot groups. A
 *     family below half of it stays in level 0, where a run is one file instead of 64.
 * @param meanSpaceRatio the size of the newer runs, relative to the oldest, that starts a full
 *     merge
 * @param seed selects each slot group's deviation from {@code meanSpaceRatio}
 */
record CompactionPolicy(
    int level0RunLimit, int groupRunLimit, long level0ByteLimit, double meanSpaceRatio, long seed) {
  private static final double SPACE_RATIO_VARIATION = 0.4;

  CompactionPolicy {
    if (level0RunLimit < 2 || groupRunLimit < 2) {
      throw new IllegalArgumentException(
          "level0RunLimit=%d and groupRunLimit=%d must be at least 2"
              .formatted(level0RunLimit, groupRunLimit));
    }
  }

  /**
   * All slot groups, partitions and replicas grow at the same rate, so with equal ratios their full
   * merges would be due together.
   */
  double getSpaceRatio(int slotGroup) {
    double deviation = new SplittableRandom(seed + slotGroup).nextDouble(-1, 1);
    return meanSpaceRatio * (1 + SPACE_RATIO_VARIATION * deviation);
  }

  /**
   * Returns a size up to {@code maxBytes}, so that moves of level 0 are not due together either.
   */
  long varyMoveBytes(long maxBytes) {
    return (long) (maxBytes * (1 - new SplittableRandom(~seed).nextDouble(SPACE_RATIO_VARIATION)));
  }
}
