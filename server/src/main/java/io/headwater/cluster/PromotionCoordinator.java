package io.headwater.cluster;

import static io.headwater.cluster.OperationException.Kind.REFUSED;
import static io.headwater.cluster.OperationException.Kind.UNAVAILABLE;

import io.headwater.record.Epochs;
import io.headwater.replication.ReplicationStatus;
import io.headwater.replication.ReplicationStatus.Promotion;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Makes this site the source. The only decision is one metadata change, which names a new epoch and
 * this site; partition leaders then promote themselves. So a promotion finishes without its
 * coordinator, and repeating the command only waits and reports.
 */
final class PromotionCoordinator {
  private static final Duration PROMOTION_TIMEOUT = Duration.ofMinutes(2);

  private final ControlContext context;
  private final MetadataClient metadata;
  private final StatusCollector collector;

  PromotionCoordinator(ControlContext context, MetadataClient metadata, StatusCollector collector) {
    this.context = context;
    this.metadata = metadata;
    this.collector = collector;
  }

  /** Promotes to an epoch whose number is above {@code aboveEpoch} and all that the site knows. */
  CompletableFuture<PromotionReport> promoteSite(boolean dryRun, int aboveEpoch) {
    return metadata
        .readDocument()
        .thenCompose(
            document ->
                collector
                    .getConfirmedStatuses()
                    .thenCompose(
                        results ->
                            startPromotion(document, results.requireAll(), dryRun, aboveEpoch)));
  }

  private CompletableFuture<PromotionReport> startPromotion(
      SiteMetadata document, List<ReplicationStatus> statuses, boolean dryRun, int aboveEpoch) {
    SiteMetadata known = document;
    for (ReplicationStatus status : statuses) {
      known = known.raiseEpoch(status.epoch(), status.sourceSite());
    }
    if (isLocalSource(known) && Epochs.getNumber(known.epoch()) <= 1 && aboveEpoch == 0) {
      throw new OperationException(REFUSED, context.getSiteName() + " is already the source");
    }
    if (isLocalSource(known) && Epochs.getNumber(known.epoch()) > aboveEpoch) {
      return awaitPromotion(known.epoch());
    }
    long unseededCount = statuses.stream().filter(status -> !status.seeded()).count();
    if (unseededCount > 0) {
      throw new OperationException(
          REFUSED,
          "%d of %d partitions of %s have never completed a fullsync, so their data is incomplete"
              .formatted(unseededCount, statuses.size(), context.getSiteName()));
    }
    long knownEpoch = known.epoch();
    long newEpoch = Epochs.createAbove(knownEpoch, aboveEpoch, context.random());
    if (dryRun) {
      return CompletableFuture.completedFuture(forecastLoss(newEpoch, statuses));
    }
    return metadata
        .updateDocument(
            current ->
                // A concurrent request at this site must not start a second promotion.
                isLocalSource(current) && current.epoch() > knownEpoch
                    ? current
                    : current.raiseEpoch(newEpoch, context.getSiteName()))
        .thenCompose(
            committed -> {
              if (!isLocalSource(committed)) {
                throw createSupersededError(committed.epoch(), committed.sourceSite());
              }
              return awaitPromotion(committed.epoch());
            });
  }

  private boolean isLocalSource(SiteMetadata document) {
    return document.sourceSite().equals(context.getSiteName());
  }

  private PromotionReport forecastLoss(long epoch, List<ReplicationStatus> statuses) {
    long nowMillis = context.clock().getWallTimeMillis();
    SortedMap<Integer, Promotion> forecasts = new TreeMap<>();
    for (ReplicationStatus status : statuses) {
      ReplicationStatus.Progress upstream = status.upstream();
      long startMillis = upstream == null ? nowMillis : upstream.completeThroughMillis();
      forecasts.put(
          forecasts.size(),
          new Promotion(status.sourceSite(), startMillis, nowMillis, false, 0, List.of()));
    }
    return PromotionReport.combinePartitions(epoch, true, forecasts);
  }

  private CompletableFuture<PromotionReport> awaitPromotion(long epoch) {
    return context
        .pollUntil(
            collector::getConfirmedStatuses,
            results ->
                results.errors().isEmpty()
                    && collectPromotions(results, epoch).size() == results.values().size(),
            context.computeDeadline(PROMOTION_TIMEOUT))
        .thenCompose(
            results -> {
              int partitionCount = results.requireAll().size();
              SortedMap<Integer, Promotion> promotions = collectPromotions(results, epoch);
              if (promotions.size() < partitionCount) {
                throw new OperationException(
                    UNAVAILABLE,
                    ("only %d of %d partitions accept writes after %d s; the promotion continues,"
                            + " and repeating this command waits for it")
                        .formatted(
                            promotions.size(), partitionCount, PROMOTION_TIMEOUT.toSeconds()));
              }
              return storeReport(
                  epoch, PromotionReport.combinePartitions(epoch, false, promotions));
            });
  }

  private CompletableFuture<PromotionReport> storeReport(long epoch, PromotionReport report) {
    return metadata
        .updateDocument(
            current ->
                current.epoch() == epoch ? current.withPromotion(report.withoutDetail()) : current)
        .thenApply(_ -> report);
  }

  /** Returns the promotions of the partitions that accept writes in {@code epoch}. */
  private static SortedMap<Integer, Promotion> collectPromotions(
      CallResults<ReplicationStatus> results, long epoch) {
    SortedMap<Integer, Promotion> promotions = new TreeMap<>();
    results
        .values()
        .forEach(
            (partition, status) -> {
              if (status.epoch() > epoch) {
                throw createSupersededError(status.epoch(), status.sourceSite());
              }
              Promotion promotion = status.promotion();
              if (status.epoch() == epoch && status.acceptingWrites() && promotion != null) {
                promotions.put(partition, promotion);
              }
            });
    return promotions;
  }

  private static OperationException createSupersededError(long epoch, String sourceSite) {
    return new OperationException(
        REFUSED,
        "the promotion was superseded: %s is the source in the higher epoch %s"
            .formatted(sourceSite, Epochs.formatEpoch(epoch)));
  }
}
