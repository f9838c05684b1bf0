package io.headwater.simulation.sites;

import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The configuration of one run.
 *
 * @param nodeCounts by site; the first site is the initial source
 * @param keyCount the keys of each partition
 * @param bodyBytes a third of the size of the largest records
 * @param queueMaxBytes the bound of one partition
 * @param tombstoneMaxBytes the bound of one partition
 * @param tinyLog whether the log is so short that lagging replicas need snapshots
 */
record RunParameters(
    List<Integer> nodeCounts,
    int partitionCount,
    int keyCount,
    int bodyBytes,
    long queueMaxBytes,
    long tombstoneMaxBytes,
    Duration fullsyncInterval,
    boolean tinyLog) {
  static final long LARGE_BOUND = 1L << 30;
  static final int MAX_SITE_COUNT = 6;

  /** Returns parameters with bounds that no test reaches. */
  static RunParameters createDefault(int nodeCount, int partitionCount, int keyCount) {
    return new RunParameters(
        List.of(nodeCount, nodeCount, nodeCount),
        partitionCount,
        keyCount,
        100,
        LARGE_BOUND,
        LARGE_BOUND,
        Duration.ofDays(1),
        false);
  }

  static RunParameters drawParameters(RandomGenerator random) {
    int sizeClass = random.nextInt(100);
    int keyCount = sizeClass == 0 ? 4500 : sizeClass < 8 ? 400 : random.nextInt(8, 40);
    return new RunParameters(
        IntStream.range(0, 3)
            .mapToObj(_ -> pickElement(random, List.of(1, 1, 1, 1, 3, 3, 3, 3, 3, 5)))
            .toList(),
        sizeClass == 0 ? 1 : pickElement(random, List.of(1, 1, 1, 2, 2, 3, 4)),
        keyCount,
        sizeClass == 1 ? 2000 : sizeClass == 8 ? 20_000 : 100,
        pickElement(random, List.of(1L << 10, 4L << 10, 32L << 10, LARGE_BOUND, LARGE_BOUND)),
        pickElement(random, List.of(1L, 256L, LARGE_BOUND, LARGE_BOUND)),
        pickElement(random, List.of(Duration.ofSeconds(2), Duration.ofDays(1))),
        random.nextInt(3) == 0);
  }

  static <T> T pickElement(RandomGenerator random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Returns these parameters with one node per site, and 16 partitions with one bank each. */
  RunParameters withSmallPartitions() {
    return new RunParameters(
        List.of(1, 1, 1),
        16,
        KeyLayout.BANK_SIZE + 1,
        100,
        queueMaxBytes,
        tombstoneMaxBytes,
        fullsyncInterval,
        tinyLog);
  }

  /**
   * Returns these parameters with 2 to 5 small sites, and up to 6 partitions with one bank each.
   */
  RunParameters drawSmallSites(RandomGenerator random) {
    return new RunParameters(
        IntStream.range(0, pickElement(random, List.of(2, 3, 3, 3, 3, 3, 4, 4, 5, 5)))
            .mapToObj(_ -> random.nextInt(6) == 0 ? 3 : 1)
            .toList(),
        pickElement(random, List.of(1, 2, 4, 6)),
        2 * KeyLayout.BANK_SIZE,
        100,
        queueMaxBytes,
        tombstoneMaxBytes,
        fullsyncInterval,
        tinyLog);
  }

  /** Returns these parameters with another single-node site. */
  RunParameters withFourthSite() {
    return withSiteCount(4);
  }

  /** Returns these parameters with the first {@code siteCount} sites; new ones have one node. */
  RunParameters withSiteCount(int siteCount) {
    return new RunParameters(
        Stream.concat(nodeCounts.stream(), Stream.generate(() -> 1)).limit(siteCount).toList(),
        partitionCount,
        keyCount,
        bodyBytes,
        queueMaxBytes,
        tombstoneMaxBytes,
        fullsyncInterval,
        tinyLog);
  }

  RunParameters withBounds(long newQueueMaxBytes, long newTombstoneMaxBytes) {
    return new RunParameters(
        nodeCounts,
        partitionCount,
        keyCount,
        bodyBytes,
        newQueueMaxBytes,
        newTombstoneMaxBytes,
        fullsyncInterval,
        tinyLog);
  }
}
