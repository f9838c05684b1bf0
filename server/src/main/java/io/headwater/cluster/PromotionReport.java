package io.headwater.cluster;

import io.headwater.record.Epochs;
import io.headwater.replication.ReplicationStatus.Promotion;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;

/**
 * The result of a promotion or, in a dry run, its forecast.
 *
 * @param lossWindow spans the windows of all partitions
 * @param adoptedKeys up to about 1,000 of the keys taken from other sinks, in printable ASCII
 * @param awaitedSites sites whose newer records have not been adopted yet
 */
public record PromotionReport(
    int epoch,
    String previousSource,
    boolean dryRun,
    LossWindow lossWindow,
    long adoptedKeyCount,
    List<String> adoptedKeys,
    List<String> awaitedSites,
    List<Partition> partitions) {

  /**
   * Every write acknowledged before {@code start} is present or superseded. Until {@code
   * sourceFenced}, the former source may still acknowledge writes after {@code end}.
   */
  public record LossWindow(Instant start, Instant end, boolean sourceFenced) {}

  /** The loss window of one partition. */
  public record Partition(
      int partition, Instant start, Instant end, boolean sourceFenced, long adoptedKeyCount) {}

  /** Combines {@code promotions}, which has an entry for every partition. */
  static PromotionReport combinePartitions(
      long epoch, boolean dryRun, SortedMap<Integer, Promotion> promotions) {
    List<Partition> partitions = new ArrayList<>();
    promotions.forEach(
        (partition, promotion) ->
            partitions.add(
                new Partition(
                    partition,
                    Instant.ofEpochMilli(promotion.lossStartMillis()),
                    Instant.ofEpochMilli(promotion.lossEndMillis()),
                    promotion.sourceFenced(),
                    promotion.adoptedKeyCount())));
    return new PromotionReport(
        Epochs.getNumber(epoch),
        promotions.firstEntry().getValue().previousSource(),
        dryRun,
        new LossWindow(
            partitions.stream().map(Partition::start).min(Comparator.naturalOrder()).orElseThrow(),
            partitions.stream().map(Partition::end).max(Comparator.naturalOrder()).orElseThrow(),
            partitions.stream().allMatch(Partition::sourceFenced)),
        partitions.stream().mapToLong(Partition::adoptedKeyCount).sum(),
        List.of(),
        promotions.values().stream()
            .flatMap(promotion -> promotion.awaitedSites().stream())
            .distinct()
            .sorted()
            .toList(),
        List.copyOf(partitions));
  }

  PromotionReport withoutDetail() {
    return withDetail(List.of(), List.of());
  }

  PromotionReport withDetail(List<String> keys, List<Partition> partitionWindows) {
    return new PromotionReport(
        epoch,
        previousSource,
        dryRun,
        lossWindow,
        adoptedKeyCount,
        keys,
        awaitedSites,
        partitionWindows);
  }
}
