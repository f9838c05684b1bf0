package io.headwater.cluster.sites;

import io.headwater.cluster.model.SiteMember;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.record.Version;
import io.headwater.replication.state.TakeoverStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Decides at the source whether a site has caught up, which it must before it becomes a member or a
 * voter. An exact copy is not enough: that may be of any earlier position. The site must have
 * confirmed, with its current disks and in the current epoch, every write that the source had
 * applied after the last addition or removal of a sink. It then holds all that a removed sink, or
 * its own former disks, have confirmed or served.
 *
 * <p>The state is in memory. A new coordinator sets a later barrier.
 */
final class CatchUpBarrier {
  /** Covers a mark and its acknowledgement. A slower site passes in a later call. */
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

  /** A moment at which the source had {@code epoch} and {@code revision} of the membership. */
  private static final class Barrier {
    final long epoch;
    final Version revision;
    final long incarnation;
    final long startNanos;
    boolean passed;

    Barrier(SiteMetadata document, long incarnation, long startNanos) {
      this.epoch = document.epoch();
      this.revision = document.membership().revision();
      this.incarnation = incarnation;
      this.startNanos = startNanos;
    }

    boolean isValid(SiteMetadata document, SiteReport report) {
      return epoch == document.epoch()
          && incarnation == report.incarnation()
          && document.membership().sites().stream()
              .filter(site -> site.state() != SiteMember.State.MEMBER)
              .noneMatch(site -> site.changeRevision().isAfter(revision));
    }
  }

  private final SiteContext context;
  private final SiteQueries queries;
  private final Map<String, Barrier> barriersBySite = new HashMap<>();

  CatchUpBarrier(SiteContext context, SiteQueries queries) {
    this.context = context;
    this.queries = queries;
  }

  /** Returns whether the site of {@code report} is known to have caught up. */
  boolean hasCaughtUp(SiteMetadata document, SiteReport report) {
    Barrier barrier = barriersBySite.get(report.site());
    return barrier != null && barrier.passed && barrier.isValid(document, report);
  }

  /** Completes once {@link #hasCaughtUp} holds, or after a timeout. */
  CompletableFuture<?> awaitCatchUp(SiteMetadata document, SiteReport report) {
    if (hasCaughtUp(document, report)) {
      return CompletableFuture.completedFuture(null);
    }
    return findOrCreateBarrier(document, report)
        .thenCompose(
            barrier ->
                context
                    .control()
                    .pollUntil(
                        () -> samplePartitions(barrier, report.site()),
                        passed -> passed,
                        context.control().computeDeadline(POLL_TIMEOUT))
                    .thenAccept(passed -> barrier.passed |= passed));
  }

  private CompletableFuture<Barrier> findOrCreateBarrier(SiteMetadata document, SiteReport report) {
    Barrier known = barriersBySite.get(report.site());
    if (known != null && known.isValid(document, report)) {
      return CompletableFuture.completedFuture(known);
    }
    // A leader with an older directive could let a removed sink confirm writes after the barrier.
    boolean needsRevision =
        !document.membership().isMember(report.site())
            && !context.control().config().replication().synchronousKeys().isEmpty();
    return queries
        .requireRevision(document, needsRevision ? context.getPartitions() : List.of())
        .thenApply(
            _ -> {
              var barrier =
                  new Barrier(
                      document, report.incarnation(), context.control().clock().getNanoTime());
              barriersBySite.put(report.site(), barrier);
              return barrier;
            });
  }

  /** The time is read before the statuses, whose lag is never understated. */
  private CompletableFuture<Boolean> samplePartitions(Barrier barrier, String site) {
    long elapsedMillis =
        Duration.ofNanos(context.control().clock().getNanoTime() - barrier.startNanos).toMillis();
    return context
        .collector()
        .sampleTakeoverStatuses()
        .thenApply(
            statuses ->
                statuses.errors().isEmpty()
                    && statuses.values().values().stream()
                        .map(TakeoverStatus::replication)
                        .allMatch(
                            status ->
                                status.epoch() == barrier.epoch
                                    && status.sinks().stream()
                                        .anyMatch(
                                            sink ->
                                                sink.name().equals(site)
                                                    && sink.progress().lagMillis()
                                                        < elapsedMillis)));
  }
}
