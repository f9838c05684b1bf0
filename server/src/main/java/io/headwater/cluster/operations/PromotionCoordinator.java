package io.headwater.cluster.operations;

import static io.headwater.cluster.model.OperationException.Kind.REFUSED;
import static io.headwater.cluster.model.OperationException.Kind.UNAVAILABLE;

import io.headwater.cluster.metadata.MetadataClient;
import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.DrainResult;
import io.headwater.cluster.model.OperationException;
import io.headwater.cluster.model.PromotionReport;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.operations.DrainMessages.Reply;
import io.headwater.cluster.rpc.CallClient;
import io.headwater.cluster.rpc.CallResults;
import io.headwater.cluster.status.StatusCollector;
import io.headwater.record.Epochs;
import io.headwater.replication.protocol.EpochClaim;
import io.headwater.replication.state.ReplicationStatus;
import io.headwater.replication.state.ReplicationStatus.Promotion;
import io.headwater.replication.state.TakeoverStatus;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Makes this site the source. A reachable source is asked for a switchover first. Otherwise the
 * only decision is one metadata change, which names a new epoch and this site; partition leaders
 * then promote themselves. So a promotion finishes without its coordinator, and repeating the
 * command only waits and reports.
 */
final class PromotionCoordinator {
  /**
   * The operator's options.
   *
   * @param aboveEpoch the new epoch's number exceeds this one and all that the site knows
   * @param force see {@link SiteOperations#forcePromotion}
   */
  record Options(boolean dryRun, int aboveEpoch, boolean force) {}

  private static final Duration PROMOTION_TIMEOUT = Duration.ofMinutes(2);

  /** How long the report waits for a drained source to confirm its position in each partition. */
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(5);

  private final ControlContext context;
  private final MetadataClient metadata;
  private final StatusCollector collector;
  private final CallClient calls;
  private final Options options;

  PromotionCoordinator(
      ControlContext context,
      MetadataClient metadata,
      StatusCollector collector,
      CallClient calls,
      Options options) {
    this.context = context;
    this.metadata = metadata;
    this.collector = collector;
    this.calls = calls;
    this.options = options;
  }

  CompletableFuture<PromotionReport> promoteSite() {
    return SiteState.readState(metadata, collector).thenCompose(this::startPromotion);
  }

  private CompletableFuture<PromotionReport> startPromotion(SiteState state) {
    List<TakeoverStatus> statuses = state.statuses();
    long seededCount = statuses.stream().filter(TakeoverStatus::learner).count();
    if (seededCount > 0) {
      throw new OperationException(
          REFUSED,
          "%d of %d partitions of %s were seeded from a backup and have not completed a fullsync since. Promote another sink, or run `restore --as source` at another, empty site, which adopts the newer records of this one. Keep the data of this site: it may be their only copy"
              .formatted(seededCount, statuses.size(), context.getSiteName()));
    }
    SiteMetadata known = state.document();
    for (TakeoverStatus status : statuses) {
      known = known.raiseEpoch(status.replication().epoch(), status.replication().sourceSite());
    }
    long knownEpoch = known.epoch();
    String sourceSite = known.sourceSite();
    if (isLocalSource(known) && Epochs.getNumber(knownEpoch) <= 1 && options.aboveEpoch() == 0) {
      throw new OperationException(REFUSED, context.getSiteName() + " is already the source");
    }
    EpochClaim claim = createClaim(known, statuses);
    if (isLocalSource(known) && isRepetition(known.getClaim(), claim)) {
      return awaitPromotion(knownEpoch, null);
    }
    long unseededCount = statuses.stream().filter(status -> !status.replication().seeded()).count();
    if (unseededCount > 0) {
      throw new OperationException(
          REFUSED,
          "%d of %d partitions of %s have never completed a fullsync or have lost replicas since, so their data is incomplete"
              .formatted(unseededCount, statuses.size(), context.getSiteName()));
    }
    if (options.dryRun()) {
      SortedMap<Integer, Promotion> forecasts = new TreeMap<>();

      return CompletableFuture.completedFuture(
          PromotionReport.combinePartitions(claim.epoch(), true, false, forecasts));
    }
    if (isLocalSource(known) || options.force()) {
      return commitEpoch(
          knownEpoch,
          current ->
              current.claimEpoch(createClaim(current.raiseEpoch(knownEpoch, sourceSite), statuses)),
          isLocalSource(known) ? null : DrainResult.SKIPPED);
    }
    var drain = new SourceDrain(context, collector, calls, known);
    return drain
        .drainSource()
        .thenCompose(
            reply ->
                commitEpoch(
                    knownEpoch,
                    current ->
                        applyReply(
                            current.raiseEpoch(drain.getSourceEpoch(), sourceSite),
                            statuses,
                            reply),
                    reply.result()));
  }

  private EpochClaim createClaim(SiteMetadata known, List<TakeoverStatus> statuses) {
    // Writes of an epoch that no sink followed may be older than those that sinks have shown
    // since. Until they are exported, the site's data derives only from that epoch's base.
    EpochClaim previous = known.ownClaim();
    EpochClaim handover = known.relayedHandover();
    long baseEpoch = handover == null ? known.epoch() : handover.baseEpoch();
    long handoverEpoch = handover == null ? Epochs.NONE : handover.epoch();
    if (previous != null
        && !previous.isFollowed()
        && (previous.epoch() == known.epoch()
            || (!previous.isHandover() && statuses.stream().anyMatch(TakeoverStatus::source)))) {
      baseEpoch = previous.baseEpoch();
      handoverEpoch = previous.handoverEpoch();
    }
    return new EpochClaim(
        Epochs.createAbove(known.epoch(), options.aboveEpoch(), context.random()),
        context.getSiteName(),
        options.force()
            ? Math.max(baseEpoch, Epochs.getHighestEpoch(options.aboveEpoch()))
            : baseEpoch,
        options.force(),
        handoverEpoch);
  }

  /** Returns whether this site's {@code current} claim achieves all that {@code next} would. */
  private boolean isRepetition(EpochClaim current, EpochClaim next) {
    boolean stronger = next.hasLaterBase(current) || (next.forced() && !current.forced());
    return Epochs.getNumber(current.epoch()) > options.aboveEpoch()
        && (current.isFollowed() || !stronger);
  }

  private SiteMetadata applyReply(
      SiteMetadata current, List<TakeoverStatus> statuses, Reply reply) {
    if (reply.result() == DrainResult.DRAINED) {
      return current.raiseEpoch(reply.newEpoch(), context.getSiteName());
    }
    EpochClaim claim = createClaim(current, statuses);
    // A source that has lost data may still stream its other partitions to a sink.
    return current.claimEpoch(
        new EpochClaim(
            claim.epoch(),
            claim.sourceSite(),
            claim.baseEpoch(),
            reply.result() == DrainResult.SOURCE_LOST_DATA,
            claim.handoverEpoch()));
  }

  /**
   * Commits {@code change} unless the site has left {@code knownEpoch} meanwhile, other than by a
   * raise of that epoch.
   */
  private CompletableFuture<PromotionReport> commitEpoch(
      long knownEpoch, UnaryOperator<SiteMetadata> change, @Nullable DrainResult drain) {
    return metadata
        .updateDocument(
            current ->
                current.epoch() <= knownEpoch
                        || Epochs.hasSameIdentifier(current.epoch(), knownEpoch)
                    ? change.apply(current)
                    : current)
        .thenCompose(
            committed -> {
              if (!isLocalSource(committed)) {
                throw createSupersededError(committed.epoch(), committed.sourceSite());
              }
              // A concurrent command may have started the epoch in another way.
              boolean handedOver = committed.ownClaim() == null;
              return awaitPromotion(
                  committed.epoch(), handedOver == (drain == DrainResult.DRAINED) ? drain : null);
            });
  }

  private boolean isLocalSource(SiteMetadata document) {
    return document.sourceSite().equals(context.getSiteName());
  }

  /** Waits until all partitions accept writes in {@code epoch}, or in a later one of this site. */
  private CompletableFuture<PromotionReport> awaitPromotion(
      long epoch, @Nullable DrainResult drain) {
    long confirmationDeadlineNanos =
        context.computeDeadline(
            drain == DrainResult.DRAINED ? CONFIRMATION_TIMEOUT : Duration.ZERO);
    return context
        .pollUntil(
            collector::getTakeoverStatuses,
            results -> {
              var promotions = collectPromotions(results, findLatestEpoch(results, epoch)).values();
              return results.errors().isEmpty()
                  && promotions.size() == results.values().size()
                  && (context.hasPassed(confirmationDeadlineNanos)
                      || promotions.stream().allMatch(Promotion::lossless));
            },
            context.computeDeadline(PROMOTION_TIMEOUT))
        .thenCompose(
            results -> {
              int partitionCount = results.requireAll().size();
              long latestEpoch = findLatestEpoch(results, epoch);
              SortedMap<Integer, Promotion> promotions = collectPromotions(results, latestEpoch);
              if (promotions.size() < partitionCount) {
                throw new OperationException(
                    UNAVAILABLE,
                    ("only %d of %d partitions accept writes after %d s; the promotion continues,"
                            + " and repeating this command waits for it; `status` shows whether it waits for a sink's newer records")
                        .formatted(
                            promotions.size(), partitionCount, PROMOTION_TIMEOUT.toSeconds()));
              }
              return storeReport(latestEpoch, promotions);
            })
        .thenApply(report -> report.withDetail(drain, report.partitions()));
  }

  private CompletableFuture<PromotionReport> storeReport(
      long epoch, SortedMap<Integer, Promotion> promotions) {
    Function<SiteMetadata, PromotionReport> createReport =
        document ->
            PromotionReport.combinePartitions(
                epoch, false, !document.getClaim().isFollowed(), promotions);
    return metadata
        .updateDocument(
            current ->
                current.epoch() == epoch
                    ? current.withPromotion(createReport.apply(current).withoutDetail())
                    : current)
        .thenApply(createReport);
  }

  /** Returns the highest epoch from {@code epoch} on. Throws if another site is its source. */
  private long findLatestEpoch(CallResults<TakeoverStatus> results, long epoch) {
    long latestEpoch = epoch;
    for (TakeoverStatus partition : results.values().values()) {
      ReplicationStatus status = partition.replication();
      if (status.epoch() > epoch && !status.sourceSite().equals(context.getSiteName())) {
        throw createSupersededError(status.epoch(), status.sourceSite());
      }
      latestEpoch = Math.max(latestEpoch, status.epoch());
    }
    return latestEpoch;
  }

  /** Returns the promotions of the partitions that accept writes in {@code epoch}. */
  private static SortedMap<Integer, Promotion> collectPromotions(
      CallResults<TakeoverStatus> results, long epoch) {
    SortedMap<Integer, Promotion> promotions = new TreeMap<>();
    results
        .values()
        .forEach(
            (partition, takeoverStatus) -> {
              ReplicationStatus status = takeoverStatus.replication();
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
        ("the promotion was superseded: %s is the source in the higher epoch %s. To replace a"
                + " source that another sink follows, use `switchover` or `promote --force`")
            .formatted(sourceSite, Epochs.formatEpoch(epoch)));
  }
}
