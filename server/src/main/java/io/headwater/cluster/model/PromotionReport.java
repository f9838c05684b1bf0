package io.headwater.cluster.model;

import io.headwater.record.Epochs;
import io.headwater.replication.state.ReplicationStatus.Promotion;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The result of a promotion or, in a dry run, its forecast.
 *
 * @param drain what this command did about the previous source; null in a status, in a dry run, and
 *     if the site was the source already
 * @param lossless whether the previous source has handed over all its writes
 * @param revocable whether no other site has accepted the promotion yet, so that another source can
 *     still undo it
 * @param completeThrough the start of {@code lossWindow} if no awaited site was promoted too; null
 *     in a report that 0.1.0 has stored
 * @param lossWindow spans the windows of all partitions
 * @param unfencedRemovedSites the further loss windows of sites that were removed before they had
 *     accepted a later epoch
 */
public record PromotionReport(
    int epoch,
    String previousSource,
    boolean dryRun,
    @Nullable DrainResult drain,
    boolean lossless,
    boolean revocable,
    @Nullable Instant completeThrough,
    LossWindow lossWindow,
    List<RemovedSite> unfencedRemovedSites,
    List<Partition> partitions) {

  /**
   * Every write acknowledged before {@code start} is present or superseded. Until {@code
   * sourceFenced}, another site may still acknowledge writes after {@code end}.
   */
  public record LossWindow(Instant start, Instant end, boolean sourceFenced) {}

  /**
   * Writes that {@code site} has acknowledged from {@code start} on may be missing. The window has
   * no end, because the site may still accept writes.
   */
  public record RemovedSite(String site, Instant start) {}

  /** The loss window of one partition. */
  public record Partition(int partition, Instant start, Instant end, boolean sourceFenced) {}

  public PromotionReport {
    // A report that an earlier release has stored lacks this field.
    unfencedRemovedSites = Objects.requireNonNullElse(unfencedRemovedSites, List.of());
  }

  /** Combines {@code promotions}, which has an entry for every partition. */
  public static PromotionReport combinePartitions(
      long epoch, boolean dryRun, boolean revocable, SortedMap<Integer, Promotion> promotions) {
    boolean lossless = promotions.values().stream().allMatch(Promotion::lossless);
    boolean fenced = promotions.values().stream().allMatch(Promotion::sourceFenced);
    long endMillis =
        promotions.values().stream().mapToLong(Promotion::lossEndMillis).max().orElseThrow();
    boolean empty = lossless && fenced;
    List<Partition> partitions = new ArrayList<>();
    promotions.forEach(
        (partition, promotion) ->
            partitions.add(
                new Partition(
                    partition,
                    Instant.ofEpochMilli(empty ? endMillis : promotion.lossStartMillis()),
                    Instant.ofEpochMilli(empty ? endMillis : promotion.lossEndMillis()),
                    promotion.sourceFenced())));
    return new PromotionReport(
        Epochs.getNumber(epoch),
        promotions.firstEntry().getValue().previousSource(),
        dryRun,
        null,
        lossless,
        revocable,
        Instant.ofEpochMilli(
            promotions.values().stream()
                .mapToLong(Promotion::completeThroughMillis)
                .min()
                .orElseThrow()),
        new LossWindow(
            partitions.stream().map(Partition::start).min(Comparator.naturalOrder()).orElseThrow(),
            Instant.ofEpochMilli(endMillis),
            fenced),
        listRemovedSites(promotions.values()),
        List.copyOf(partitions));
  }

  /** Returns the removed sites of {@code promotions} by name, each with its earliest start. */
  public static List<RemovedSite> listRemovedSites(Collection<Promotion> promotions) {
    SortedMap<String, Long> startMillisBySite = new TreeMap<>();
    for (Promotion promotion : promotions) {
      promotion
          .removedSiteStartMillis()
          .forEach((site, startMillis) -> startMillisBySite.merge(site, startMillis, Math::min));
    }
    return startMillisBySite.entrySet().stream()
        .map(site -> new RemovedSite(site.getKey(), Instant.ofEpochMilli(site.getValue())))
        .toList();
  }

  public PromotionReport withoutDetail() {
    return withDetail(null, List.of());
  }

  public PromotionReport withDetail(
      @Nullable DrainResult drainResult, List<Partition> partitionWindows) {
    return new PromotionReport(
        epoch,
        previousSource,
        dryRun,
        drainResult,
        lossless,
        revocable,
        completeThrough,
        lossWindow,
        unfencedRemovedSites,
        partitionWindows);
  }
}
