package io.headwater.cluster.operations;

import io.headwater.cluster.model.Candidacy;
import io.headwater.cluster.sites.PromotionQuorum;
import io.headwater.cluster.sites.SiteAnswer;
import io.headwater.record.Epochs;
import io.headwater.replication.protocol.HistoryPosition;
import io.headwater.replication.protocol.SlotGroupMap;
import io.headwater.replication.takeover.DonorSelection;
import io.headwater.replication.takeover.PartitionAnswer;
import io.headwater.replication.takeover.PromotionRequest;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether enough sites have answered the probe of a restored {@code candidate}. It has lost
 * its metadata, so each site that may be a member must answer, unless it is in {@code
 * ignoredSites}.
 *
 * @param answers by site, also those that {@code quorum} does not count
 */
record RestoreQuorum(
    String candidate,
    PromotionQuorum quorum,
    Map<String, SiteAnswer> answers,
    List<String> ignoredSites) {
  /**
   * Returns null if the candidate can fork {@code epoch}.
   *
   * @param knownSites the other sites of the candidate's configuration, commands and marker
   *     directory
   */
  PromotionQuorum.@Nullable Refusal findRefusal(long epoch, List<String> knownSites) {
    Set<String> expectedSites = new TreeSet<>(quorum.getMembership().listMembersExcept(candidate));
    // Only a majority proves that no later change of the members has added a removed site again.
    if (!quorum.hasMajority()) {
      expectedSites.addAll(knownSites);
    }
    ignoredSites.forEach(expectedSites::remove);
    List<String> missingSites = expectedSites.stream().filter(this::isMissing).toList();
    if (missingSites.isEmpty()) {
      PromotionQuorum.Refusal refusal =
          quorum.findRefusal(
              epoch,
              Candidacy.Kind.RESTORE,
              quorum.listAnsweringSites().stream().filter(expectedSites::contains).toList());
      return refusal != null ? refusal : findRollback(epoch);
    }
    return new PromotionQuorum.Refusal(
        "%s. A missing site may have served newer values than the backup holds. Bring it back and repeat the command, or add %s: those writes then become lost writes, and that site answers DIVERGED for their keys until `lost-writes apply` or `discard`"
            .formatted(
                missingSites.stream()
                    .map(
                        site ->
                            site
                                + (answers.containsKey(site)
                                    ? " holds the data of another deployment"
                                    : " does not answer"))
                    .collect(Collectors.joining(", and ")),
                missingSites.stream()
                    .map(site -> "--ignore-site " + site)
                    .collect(Collectors.joining(" "))),
        /* lacksSites= */ true);
  }

  /** Refuses a backup that would replace what a sink has served only because its epoch is later. */
  private PromotionQuorum.@Nullable Refusal findRollback(long epoch) {
    PromotionRequest request = quorum.createRequest(epoch, Candidacy.Kind.RESTORE);
    for (int partition : Objects.requireNonNull(answers.get(candidate)).partitions().keySet()) {
      String sink = findRolledBackSink(request, quorum.getAnswers(partition));
      if (sink != null) {
        return new PromotionQuorum.Refusal(
            "the backup is from an epoch that no other site has followed, as after a drill, and lacks values of partition %d that %s has served. Promote %2$s instead, or add --force: those values then become lost writes, and %2$s answers DIVERGED for their keys until `lost-writes apply` or `discard`"
                .formatted(partition, sink),
            /* lacksSites= */ false);
      }
    }
    return null;
  }

  /** If another site holds the backup's epoch too, its promotion has made the decision already. */
  private @Nullable String findRolledBackSink(
      PromotionRequest request, SortedMap<String, PartitionAnswer> partitionAnswers) {
    PartitionAnswer own = partitionAnswers.get(candidate);
    if (own == null
        || !own.learner()
        || !(DonorSelection.selectDonors(request, partitionAnswers)
            instanceof DonorSelection.Choice choice)) {
      return null;
    }
    SortedMap<String, PartitionAnswer> others = new TreeMap<>(partitionAnswers);
    others.remove(candidate);
    others
        .values()
        .removeIf(answer -> answer.history().getRootEpoch() != choice.history().getRootEpoch());
    for (int slotGroup : SlotGroupMap.listSlotGroups().toArray()) {
      HistoryPosition fork = choice.forks().getValue(slotGroup);
      if (others.values().stream()
          .anyMatch(answer -> answer.history().findFirstBranch(fork.getEpoch()) != null)) {
        continue;
      }
      for (Map.Entry<String, PartitionAnswer> other : others.entrySet()) {
        HistoryPosition shown = other.getValue().groups().getValue(slotGroup).shownPosition();
        if (!choice.history().containsPosition(slotGroup, fork, shown)) {
          return other.getKey();
        }
      }
    }
    return null;
  }

  /**
   * A sink that has only followed an unused {@code create} holds nothing that a restore could lose.
   */
  private boolean isMissing(String site) {
    SiteAnswer answer = answers.get(site);
    if (answer == null) {
      return true;
    }
    long rootEpoch = answer.report().epochs().rootEpoch();
    return rootEpoch != Epochs.NONE
        && rootEpoch != quorum.getRootEpoch()
        && !answer.report().partitions().unwritten();
  }
}
