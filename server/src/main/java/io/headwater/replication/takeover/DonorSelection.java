package io.headwater.replication.takeover;

import io.headwater.record.Epochs;
import io.headwater.record.SlotGroups;
import io.headwater.replication.protocol.History;
import io.headwater.replication.protocol.HistoryPosition;
import io.headwater.replication.protocol.SlotGroupMap;
import io.headwater.replication.protocol.SourcePeriod;
import io.headwater.replication.state.SiteDirective;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses, for each slot group of one partition, the state that a promotion continues. It has no
 * side effects.
 */
public final class DonorSelection {
  /** The result of {@link #selectDonors}. */
  public sealed interface Result {}

  /**
   * The state to continue.
   *
   * @param history the union of the answers' histories, with the candidate's head
   * @param copies the groups that the candidate lacks; empty if it is the most advanced site
   */
  public record Choice(History history, SlotGroupMap<HistoryPosition> forks, List<Copy> copies)
      implements Result {}

  /** A mask of {@link SlotGroups} that {@code donorSite} holds at {@code position}. */
  public record Copy(String donorSite, long slotGroups, HistoryPosition position) {}

  /**
   * Why the partition cannot fork.
   *
   * @param alternativeSite a site whose promotion would keep what this one loses, or null
   */
  public record Refusal(Cause cause, @Nullable String alternativeSite, String message)
      implements Result {
    /** Returns whether {@link PromotionRequest#forced} overrides it. */
    public boolean needsForce() {
      return cause == Cause.MEMBERS_MISSING
          || cause == Cause.SINK_CONTRADICTED
          || cause == Cause.UNCONFIRMED_WRITES;
    }
  }

  /** The kinds of {@link Refusal}. */
  public enum Cause {
    /** No usable answer has some slot group. */
    NO_DATA,
    /** The candidate refuses reads of some keys. */
    QUARANTINED_KEYS,
    /** The most advanced state lacks what the candidate has shown. */
    SHOWN_DATA_LOST,
    /** A site that has not answered may have shown a later state. */
    MEMBERS_MISSING,
    /**
     * The most advanced state lacks what an answering sink has shown, and no earlier fork has
     * decided that.
     */
    SINK_CONTRADICTED,

    /** The candidate holds writes of synchronous keys that a missing successor has dropped. */
    UNCONFIRMED_WRITES
  }

  private final PromotionRequest request;
  private final PartitionAnswer own;

  /** The answers of the members of the candidate's deployment, by site. */
  private final SortedMap<String, PartitionAnswer> answers;

  private final History history;

  private DonorSelection(PromotionRequest request, Map<String, PartitionAnswer> allAnswers) {
    this.request = request;
    this.own =
        Objects.requireNonNull(
            allAnswers.get(request.candidateSite()), "the candidate has not answered");
    this.answers = selectRelatedAnswers(request, allAnswers);
    this.history =
        answers.values().stream()
            .map(PartitionAnswer::history)
            .reduce(own.history(), History::mergeHistory);
  }

  /** {@code answers} are by site, and include that of the candidate. */
  public static Result selectDonors(
      PromotionRequest request, Map<String, PartitionAnswer> answers) {
    return new DonorSelection(request, answers).computeResult();
  }

  /** Omits the sites outside the membership, and those that hold the data of another deployment. */
  static SortedMap<String, PartitionAnswer> selectRelatedAnswers(
      PromotionRequest request, Map<String, PartitionAnswer> allAnswers) {
    SortedMap<String, PartitionAnswer> related = new TreeMap<>(allAnswers);
    related
        .keySet()
        .removeIf(
            site -> !site.equals(request.candidateSite()) && !request.members().contains(site));
    long rootEpoch =
        related.entrySet().stream()
            .filter(answer -> !answer.getValue().history().isEmpty())
            .min(
                Comparator.comparing(
                        (Map.Entry<String, PartitionAnswer> answer) ->
                            !answer.getKey().equals(request.candidateSite()))
                    .thenComparing(answer -> answer.getValue().learner()))
            .map(answer -> answer.getValue().history().getRootEpoch())
            .orElse(Epochs.NONE);
    related
        .values()
        .removeIf(
            answer -> !answer.history().isEmpty() && answer.history().getRootEpoch() != rootEpoch);
    return related;
  }

  private Result computeResult() {
    SlotGroupMap<String> donors = SlotGroupMap.computeValues(this::selectDonor);
    SlotGroupMap<HistoryPosition> forks =
        SlotGroupMap.computeValues(
            slotGroup -> getAnswer(donors.getValue(slotGroup)).getPosition(slotGroup));
    Refusal refusal = findCandidateRefusal(donors, forks);
    if (refusal == null && !request.forced()) {
      refusal = findMissingMembers(forks);
    }
    if (refusal == null && !request.forced()) {
      refusal = findContradictedSink(forks);
    }
    if (refusal == null && !request.forced()) {
      refusal = findDroppedWrites(forks);
    }
    return refusal != null ? refusal : new Choice(history, forks, listCopies(donors, forks));
  }

  /** Returns the site with the highest position, and the candidate if it has that too. */
  private String selectDonor(int slotGroup) {
    PartitionAnswer.Group ownGroup = own.groups().getValue(slotGroup);
    Predicate<HistoryPosition> keepsShownState =
        position -> history.containsPosition(slotGroup, position, ownGroup.shownPosition());
    // Positions of one epoch are unordered if its source has lost writes and has continued.
    Comparator<HistoryPosition> order =
        Comparator.comparingLong(HistoryPosition::getEpoch)
            .thenComparing(keepsShownState::test)
            .thenComparingLong(HistoryPosition::getSequence);
    String donor = request.candidateSite();
    HistoryPosition highest = ownGroup.position();
    for (Map.Entry<String, PartitionAnswer> answer : answers.entrySet()) {
      PartitionAnswer.Group group = answer.getValue().groups().getValue(slotGroup);
      boolean usable =
          !request.ignoresDonors()
              && !group.inexact()
              && (request.usesLearners() || !answer.getValue().learner())
              && (!ownGroup.inexact() || keepsShownState.test(group.position()));
      boolean replacesInexactGroup =
          ownGroup.inexact()
              && donor.equals(request.candidateSite())
              && group.position().equals(highest);
      if (usable && (order.compare(group.position(), highest) > 0 || replacesInexactGroup)) {
        donor = answer.getKey();
        highest = group.position();
      }
    }
    return donor;
  }

  private @Nullable Refusal findCandidateRefusal(
      SlotGroupMap<String> donors, SlotGroupMap<HistoryPosition> forks) {
    String candidate = request.candidateSite();
    if (forks.listValues().anyMatch(HistoryPosition.ZERO::equals)) {
      return new Refusal(
          Cause.NO_DATA,
          null,
          "neither %s nor a site that may supply it has all of its data".formatted(candidate));
    }
    if (own.quarantinedKeyCount() > 0) {
      String alternative =
          answers.entrySet().stream()
              .filter(
                  answer ->
                      !answer.getValue().learner() && answer.getValue().quarantinedKeyCount() == 0)
              .map(Map.Entry::getKey)
              .findFirst()
              .orElse(null);
      return new Refusal(
          Cause.QUARANTINED_KEYS,
          alternative,
          "%s has %d quarantined keys".formatted(candidate, own.quarantinedKeyCount()));
    }
    for (int slotGroup : SlotGroupMap.listSlotGroups().toArray()) {
      String donor = donors.getValue(slotGroup);
      HistoryPosition shown = own.groups().getValue(slotGroup).shownPosition();
      if (!donor.equals(candidate)
          && !history.containsPosition(slotGroup, forks.getValue(slotGroup), shown)) {
        return new Refusal(
            Cause.SHOWN_DATA_LOST,
            donor,
            "%s has shown position %s, which the later position %s of %s does not include"
                .formatted(candidate, shown.version(), forks.getValue(slotGroup).version(), donor));
      }
    }
    return null;
  }

  /**
   * A source has everything that its sinks have shown. So with one missing member, either it is the
   * source, or the source covers it, unless that one was removed. With more, the source of every
   * epoch that may continue a fork must answer.
   */
  private @Nullable Refusal findMissingMembers(SlotGroupMap<HistoryPosition> forks) {
    List<String> missing = request.members().stream().filter(site -> !isVoter(site)).toList();
    if (missing.isEmpty()) {
      return null;
    }
    long firstEpoch = forks.listValues().mapToLong(HistoryPosition::getEpoch).min().orElseThrow();
    History known = LossWindows.addKnownEpochs(history, request.knownEpochs());
    List<Long> epochs =
        LongStream.concat(
                known.branches().stream().mapToLong(History.Branch::epoch),
                known.periods().stream().mapToLong(SourcePeriod::epoch))
            .filter(epoch -> epoch >= firstEpoch && epoch != request.epoch())
            .boxed()
            .toList();
    boolean sourcesAnswered =
        missing.size() == 1
            ? !followsRemovedSource(known, epochs, missing.getFirst())
            : epochs.stream().allMatch(epoch -> isVoter(known.findSourceSite(epoch)));
    return sourcesAnswered
        ? null
        : new Refusal(
            Cause.MEMBERS_MISSING,
            null,
            "%s have not answered with their data, and one of them may have shown later writes"
                .formatted(String.join(" and ", missing)));
  }

  /**
   * Returns whether {@code site} has become the source after a removed one, within {@code epochs}.
   * An epoch without a majority, such as a drill, counts only through its ratification.
   */
  private boolean followsRemovedSource(History known, List<Long> epochs, String site) {
    long ownEpoch =
        epochs.stream()
            .filter(epoch -> site.equals(known.findSourceSite(epoch)))
            .reduce(Epochs.NONE, Math::max);
    return epochs.stream()
        .filter(epoch -> epoch < ownEpoch && Epochs.hasMajorityLevel(epoch))
        .map(known::findSourceSite)
        .anyMatch(source -> source != null && !request.members().contains(source));
  }

  private @Nullable Refusal findContradictedSink(SlotGroupMap<HistoryPosition> forks) {
    for (Map.Entry<String, PartitionAnswer> answer : answers.entrySet()) {
      for (int slotGroup : SlotGroupMap.listSlotGroups().toArray()) {
        HistoryPosition shown = answer.getValue().groups().getValue(slotGroup).shownPosition();
        HistoryPosition fork = forks.getValue(slotGroup);
        if (shown.getEpoch() >= fork.getEpoch()
            && !history.containsPosition(slotGroup, fork, shown)) {
          return new Refusal(
              Cause.SINK_CONTRADICTED,
              answer.getKey().equals(request.candidateSite()) ? null : answer.getKey(),
              "%s has shown position %s, which the most advanced complete state, at %s, does not include"
                  .formatted(answer.getKey(), shown.version(), fork.version()));
        }
      }
    }
    return null;
  }

  /**
   * Of two sites, a promoted one shows its synchronous keys without a sink. The other must not then
   * continue its own unconfirmed writes.
   */
  private @Nullable Refusal findDroppedWrites(SlotGroupMap<HistoryPosition> forks) {
    long forkEpoch =
        Arrays.stream(SlotGroups.listGroups(own.unconfirmedGroups()))
            .mapToLong(slotGroup -> forks.getValue(slotGroup).getEpoch())
            .min()
            .orElse(Long.MAX_VALUE);
    return request.knownEpochs().stream()
        .filter(known -> request.members().size() == 2 && known.epoch() > forkEpoch)
        .map(SiteDirective.KnownEpoch::sourceSite)
        .filter(
            site ->
                request.members().contains(site)
                    && !site.equals(request.candidateSite())
                    && !isVoter(site))
        .findFirst()
        .map(
            site ->
                new Refusal(
                    Cause.UNCONFIRMED_WRITES,
                    null,
                    "%s holds unconfirmed writes of synchronous keys, which %s may have shown as not having happened"
                        .formatted(request.candidateSite(), site)))
        .orElse(null);
  }

  private List<Copy> listCopies(SlotGroupMap<String> donors, SlotGroupMap<HistoryPosition> forks) {
    Map<Map.Entry<String, HistoryPosition>, Long> masks = new LinkedHashMap<>();
    SlotGroupMap.listSlotGroups()
        .filter(slotGroup -> !donors.getValue(slotGroup).equals(request.candidateSite()))
        .forEach(
            slotGroup ->
                masks.merge(
                    Map.entry(donors.getValue(slotGroup), forks.getValue(slotGroup)),
                    SlotGroups.createMask(slotGroup),
                    (first, second) -> first | second));
    return masks.entrySet().stream()
        .map(mask -> new Copy(mask.getKey().getKey(), mask.getValue(), mask.getKey().getValue()))
        .toList();
  }

  private boolean isVoter(@Nullable String site) {
    return site != null && answers.containsKey(site) && !getAnswer(site).learner();
  }

  private PartitionAnswer getAnswer(String site) {
    return Objects.requireNonNull(answers.get(site));
  }
}
