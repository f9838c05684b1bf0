package io.headwater.replication.takeover;

import io.headwater.record.Epochs;
import io.headwater.record.Version;
import io.headwater.replication.protocol.History;
import io.headwater.replication.protocol.HistoryPosition;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SlotGroupMap;
import io.headwater.replication.protocol.SourcePeriod;
import io.headwater.replication.protocol.SourceTime;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.ReplicationStatus.LossWindow;
import io.headwater.replication.state.ReplicationStatus.Promotion;
import io.headwater.replication.state.SiteDirective;
import io.headwater.replication.state.Watermark;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Derives loss windows from a {@link History}. Each known epoch that the head's lineages cut short
 * or omit has one. It starts at the time of the fork that left the epoch, or else with the epoch,
 * and closes when its source has promised a higher epoch.
 */
public final class LossWindows {
  private LossWindows() {}

  /** Returns the report of a promotion that forks {@code choice} at {@code nowMillis}. */
  public static Promotion forecastPromotion(
      PromotionRequest request,
      Map<String, PartitionAnswer> answers,
      DonorSelection.Choice choice,
      long nowMillis) {
    History history = forkHistory(request, answers, choice, /* branchId= */ 0, nowMillis);
    return Objects.requireNonNull(
        describePromotion(history, request.epoch(), request.members()::contains, nowMillis));
  }

  /** Returns the history in which the candidate of {@code request} continues {@code choice}. */
  static History forkHistory(
      PromotionRequest request,
      Map<String, PartitionAnswer> allAnswers,
      DonorSelection.Choice choice,
      int branchId,
      long nowMillis) {
    Map<String, PartitionAnswer> answers = DonorSelection.selectRelatedAnswers(request, allAnswers);
    var branch =
        new History.Branch(
            request.epoch(), branchId, choice.forks(), computeForkTime(request, answers, choice));
    History history =
        addKnownEpochs(choice.history(), request.knownEpochs())
            .appendBranch(branch)
            .mergePeriods(
                List.of(
                    SourcePeriod.createOpen(request.epoch(), request.candidateSite(), nowMillis)));
    for (Map.Entry<String, PartitionAnswer> answer : answers.entrySet()) {
      history = recordPositions(history, answer.getValue()::getPosition);
      history = closePeriods(history, answer.getKey(), answer.getValue().promise(), nowMillis);
    }
    return markReportedPeriods(history);
  }

  /** At the source, records what {@code site} knows, and that it has promised this epoch. */
  public static void recordHello(LeaderContext context, String site, SinkMessage.Hello hello) {
    ReplicationState state = context.state();
    long nowMillis = context.getClock().getWallTimeMillis();
    History known = state.history;
    // Other partitions may have forked such an epoch earlier, and may not report it yet.
    List<SiteDirective.KnownEpoch> reportedEpochs =
        context.getDirective().knownEpochs().stream()
            .filter(epoch -> epoch.epoch() < known.getLastEpoch())
            .filter(
                epoch ->
                    hello.periods().stream().anyMatch(period -> period.epoch() == epoch.epoch()))
            .toList();
    History merged =
        closePeriods(
            addKnownEpochs(known, reportedEpochs).mergePeriods(hello.periods()),
            site,
            state.epoch,
            nowMillis);
    // A window that closes now ends no earlier on this site's clock either.
    merged =
        merged.updatePeriods(
            period ->
                period.isClosed() && period.reportedEpoch() == Epochs.NONE
                    ? period.withEnd(Math.max(period.endMillis(), nowMillis))
                    : period);
    state.history = markReportedPeriods(merged);
    if (!state.history.equals(known)) {
      context.commitState(() -> {});
    }
  }

  /**
   * Returns {@code history} with the writes that the slot groups at {@code positions} prove lost.
   */
  public static History recordPositions(History history, IntFunction<HistoryPosition> positions) {
    History result = history;
    for (int slotGroup : SlotGroupMap.listSlotGroups().toArray()) {
      HistoryPosition position = positions.apply(slotGroup);
      Version common = history.findCommonPosition(slotGroup, history.getHead(), position).version();
      History.Branch branch = history.findFirstBranch(position.getEpoch());
      if (branch == null
          || common.equals(position.version())
          || !position.version().isAfter(branch.getStart())) {
        continue;
      }
      boolean rolledBack =
          common.epoch() == position.getEpoch()
              && history.containsVersion(slotGroup, common.getNext());
      result =
          result.updatePeriods(
              period ->
                  period.epoch() != position.getEpoch()
                      ? period
                      : (rolledBack ? period.withRollback() : period)
                          .withLastSequence(
                              Math.max(period.lastSequence(), position.getSequence())));
    }
    return result;
  }

  /**
   * Adds the epochs of the deployment that may have been forked without this partition's knowledge.
   */
  static History addKnownEpochs(History history, List<SiteDirective.KnownEpoch> knownEpochs) {
    return history.mergePeriods(
        knownEpochs.stream()
            .filter(known -> known.epoch() > history.getRootEpoch())
            // An ancestor without a period is from an earlier release, which has reported its
            // window.
            .filter(
                known ->
                    known.epoch() >= history.getLastEpoch()
                        || history.findFirstBranch(known.epoch()) == null)
            .map(
                known ->
                    SourcePeriod.createOpen(known.epoch(), known.sourceSite(), known.startMillis()))
            .toList());
  }

  /** Assigns each closed window that no ancestor has reported to the head. */
  static History markReportedPeriods(History history) {
    Set<Long> ancestors =
        EpochExtent.computeExtents(history).entrySet().stream()
            .filter(extent -> extent.getValue().inAllLineages())
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    return history.updatePeriods(
        period ->
            !period.isClosed()
                    || (period.reportedEpoch() > period.epoch()
                        && ancestors.contains(period.reportedEpoch()))
                ? period
                : period.withReportedEpoch(history.getLastEpoch()));
  }

  /**
   * Returns the report of the source of the head, or null if it has created the deployment and
   * knows of no rival.
   *
   * @param takeoverEpoch the epoch of its fork
   * @param nowMillis ends the open windows if a release before 0.4.0, which stored no such time,
   *     has forked that epoch
   */
  public static @Nullable Promotion describePromotion(
      History history, long takeoverEpoch, Predicate<String> isMember, long nowMillis) {
    History.Branch takeover = history.findFirstBranch(takeoverEpoch);
    Map<Long, EpochExtent> extents = EpochExtent.computeExtents(history);
    long promotionMillis =
        history.periods().stream()
            .filter(period -> period.epoch() == takeoverEpoch)
            .mapToLong(SourcePeriod::startMillis)
            .max()
            .orElse(0);
    List<LossWindow> windows = new ArrayList<>();
    for (SourcePeriod period : history.periods()) {
      EpochExtent extent = extents.get(period.epoch());
      if (period.epoch() != history.getLastEpoch() && !isLossless(history, period, extent)) {
        SourceTime forkTime =
            extent != null && extent.inAllLineages()
                ? extent.completeThrough()
                : SourceTime.UNKNOWN;
        windows.add(
            createWindow(
                period,
                forkTime,
                takeoverEpoch,
                promotionMillis != 0 ? promotionMillis : nowMillis));
      }
    }
    if (takeover == null || (takeoverEpoch == history.getRootEpoch() && windows.isEmpty())) {
      return null;
    }
    return combineWindows(history, takeover, promotionMillis, windows, isMember);
  }

  /**
   * A closed window spans the readings from before and after each backward step of its source's
   * clock.
   */
  private static LossWindow createWindow(
      SourcePeriod period, SourceTime forkTime, long takeoverEpoch, long provisionalEndMillis) {
    SourceTime start =
        forkTime.wallMillis() == 0 || period.rolledBack()
            ? new SourceTime(period.epoch(), period.startMillis(), 0, 0)
            : forkTime;
    long stepMillis = Math.max(0, period.backwardStepMillis() - start.backwardStepMillis());
    long startMillis = Watermark.subtractClockStep(start.wallMillis(), stepMillis);
    long endMillis = period.isClosed() ? period.endMillis() + stepMillis : provisionalEndMillis;
    return new LossWindow(
        period.epoch(),
        period.sourceSite(),
        startMillis,
        Math.max(startMillis, endMillis),
        period.isClosed(),
        period.isClosed() && period.reportedEpoch() < takeoverEpoch);
  }

  /**
   * The open window of a site that was removed before this takeover is reported separately, so that
   * a site which is lost for good widens no later report.
   */
  private static Promotion combineWindows(
      History history,
      History.Branch takeover,
      long promotionMillis,
      List<LossWindow> windows,
      Predicate<String> isMember) {
    long previousEpoch =
        takeover.forks().listValues().mapToLong(HistoryPosition::getEpoch).max().orElseThrow();
    Map<String, Long> removedSites = new TreeMap<>();
    List<LossWindow> current = new ArrayList<>();
    for (LossWindow window : windows) {
      boolean removed = !window.closed() && !isMember.test(window.sourceSite());
      if (removed) {
        removedSites.merge(window.sourceSite(), window.startMillis(), Math::min);
      }
      if (!window.inherited() && (!removed || window.epoch() >= previousEpoch)) {
        current.add(window);
      }
    }
    // A later epoch that the forks omit counts if the previous source has lost nothing.
    List<LossWindow> previous =
        current.stream().filter(window -> window.epoch() >= previousEpoch).toList();
    long startMillis =
        current.stream().mapToLong(LossWindow::startMillis).min().orElse(promotionMillis);
    return new Promotion(
        Objects.requireNonNullElse(
            history.findSourceSite(previousEpoch == Epochs.NONE ? takeover.epoch() : previousEpoch),
            ""),
        previous.isEmpty() ? promotionMillis : previous.getFirst().startMillis(),
        startMillis,
        current.stream().mapToLong(LossWindow::endMillis).max().orElse(promotionMillis),
        current.stream().allMatch(LossWindow::closed),
        previous.isEmpty() && current.stream().noneMatch(LossWindow::closed),
        removedSites,
        windows);
  }

  /**
   * A lineage that continues beyond the last sequence number shows that the source had lost writes.
   */
  private static boolean isLossless(
      History history, SourcePeriod period, @Nullable EpochExtent extent) {
    if (!period.isClosed()
        || period.rolledBack()
        || period.lastSequence() == SourcePeriod.UNKNOWN_SEQUENCE) {
      return false;
    }
    if (period.lastSequence() != SourcePeriod.NO_WRITES) {
      return extent != null
          && extent.inAllLineages()
          && extent.lowestSequence() == period.lastSequence()
          && extent.highestSequence() == period.lastSequence();
    }
    History.Branch branch = history.findFirstBranch(period.epoch());
    return extent == null
        || branch == null
        || extent.highestSequence() <= branch.getStart().sequence();
  }

  /**
   * Returns the time through which the forks in the lowest epoch are complete in it. It is moved
   * back by the lead of the source's clock, so that it holds on the candidate's clock too.
   */
  private static SourceTime computeForkTime(
      PromotionRequest request,
      Map<String, PartitionAnswer> answers,
      DonorSelection.Choice choice) {
    long epoch =
        choice.forks().listValues().mapToLong(HistoryPosition::getEpoch).min().orElseThrow();
    SourceTime latest =
        SlotGroupMap.listSlotGroups()
            .filter(slotGroup -> choice.forks().getValue(slotGroup).getEpoch() == epoch)
            .mapToObj(slotGroup -> findLatestTime(answers, choice, slotGroup))
            .min(SourceTime.ORDER)
            .orElseThrow();
    PartitionAnswer own = Objects.requireNonNull(answers.get(request.candidateSite()));
    long leadMillis =
        own.completeThrough().epoch() == latest.epoch() ? own.sourceClockLeadMillis() : 0;
    return new SourceTime(
        latest.epoch(),
        Watermark.subtractClockStep(latest.wallMillis(), leadMillis),
        latest.backwardStepMillis(),
        latest.clockId());
  }

  /**
   * A repair that has taken a group to another epoch may have removed writes that its time covers.
   */
  private static SourceTime findLatestTime(
      Map<String, PartitionAnswer> answers, DonorSelection.Choice choice, int slotGroup) {
    HistoryPosition fork = choice.forks().getValue(slotGroup);
    return answers.values().stream()
        .filter(answer -> answer.completeThrough().epoch() == fork.getEpoch())
        .filter(answer -> answer.getPosition(slotGroup).getEpoch() == fork.getEpoch())
        .filter(
            answer ->
                choice.history().containsPosition(slotGroup, fork, answer.getPosition(slotGroup)))
        .map(PartitionAnswer::completeThrough)
        .max(SourceTime.ORDER)
        .orElse(SourceTime.UNKNOWN);
  }

  /** Returns whether each fork of {@code choice} derives from the position in {@code answer}. */
  static boolean includesAnswer(DonorSelection.Choice choice, PartitionAnswer answer) {
    return SlotGroupMap.listSlotGroups()
        .allMatch(
            slotGroup ->
                choice
                    .history()
                    .containsPosition(
                        slotGroup,
                        choice.forks().getValue(slotGroup),
                        answer.getPosition(slotGroup)));
  }

  /**
   * A site that has not closed its own period has lost its disks, or has skipped the epoch as a
   * learner.
   */
  private static History closePeriods(History history, String site, long promise, long nowMillis) {
    return history.updatePeriods(
        period ->
            period.sourceSite().equals(site) && period.epoch() < promise && !period.isClosed()
                ? period.withEnd(nowMillis).withLastSequence(SourcePeriod.UNKNOWN_SEQUENCE)
                : period);
  }
}
