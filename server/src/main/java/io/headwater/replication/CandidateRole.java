package io.headwater.replication;

import io.headwater.record.Epochs;
import io.headwater.record.SlotGroups;
import io.headwater.replication.lostwrites.LostWriteExporter;
import io.headwater.replication.protocol.History;
import io.headwater.replication.state.HeldGroup;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.RequestRefusedException;
import io.headwater.replication.stream.GroupRepairs;
import io.headwater.replication.takeover.DonorSelection;
import io.headwater.replication.takeover.ForkProgress;
import io.headwater.replication.takeover.PartitionAnswer;
import io.headwater.replication.takeover.PromotionRequest;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The leader of a partition that has promised an epoch of its own site. It copies the slot groups
 * that other sites are ahead in, and publishes none of them before its fork.
 */
final class CandidateRole implements SiteRole {
  /** The arguments and the result of a {@link DonorSelection}. */
  record Plan(
      PromotionRequest request,
      Map<String, PartitionAnswer> answers,
      DonorSelection.Choice choice) {}

  private final LeaderContext context;
  private final GroupRepairs repairs;
  private @Nullable Plan plan;

  /** Whether the groups are prepared for the forks of {@link #plan}. */
  private boolean prepared;

  CandidateRole(LeaderContext context) {
    this.context = context;
    this.repairs = new GroupRepairs(context);
  }

  /** Chooses the donors again. A catch-up continues if they are the same. */
  ForkProgress planFork(PromotionRequest request, Map<String, PartitionAnswer> remoteAnswers) {
    if (!repairs.isSettled() && plan == null) {
      return new ForkProgress(false, "it is finishing an earlier repair");
    }
    Map<String, PartitionAnswer> answers = new TreeMap<>(remoteAnswers);
    answers.put(
        request.candidateSite(), PartitionAnswer.describePartition(context, context.state()));
    answers.forEach(
        (site, answer) -> {
          if (answer.promise() > request.epoch()) {
            throw new RequestRefusedException(
                "%s has promised the higher epoch %s"
                    .formatted(site, Epochs.formatEpoch(answer.promise())));
          }
        });
    // Any other site may still advance.
    answers.values().removeIf(answer -> answer.promise() < request.epoch());
    DonorSelection.Choice choice =
        switch (DonorSelection.selectDonors(request, answers)) {
          case DonorSelection.Choice selected -> selected;
          case DonorSelection.Refusal refusal ->
              throw new RequestRefusedException(refusal.message());
        };
    if (plan == null
        || !plan.choice.forks().equals(choice.forks())
        || !plan.choice.copies().equals(choice.copies())) {
      stopRole();
      prepared = false;
    }
    plan = new Plan(request, answers, choice);
    runTick();
    return new ForkProgress(false, describeWait(choice));
  }

  /** Returns the plan once every slot group is at its fork, published or held; otherwise null. */
  @Nullable Plan findCompletePlan() {
    return plan != null
            && prepared
            && repairs.isSettled()
            && findMissingGroups(plan.choice) == SlotGroups.NONE
        ? plan
        : null;
  }

  @Override
  public void runTick() {
    // The listing of an earlier repair depends on the positions that a preparation replaces.
    if (plan != null && !prepared && repairs.isSettled()) {
      prepared = true;
      prepareGroups(plan.choice);
    }
  }

  @Override
  public void stopRole() {}

  /**
   * Keeps only the held groups of {@code choice}, and finds where the others diverge from their
   * donors.
   */
  private void prepareGroups(DonorSelection.Choice choice) {
    long copiedGroups =
        choice.copies().stream()
            .mapToLong(DonorSelection.Copy::slotGroups)
            .reduce(SlotGroups.NONE, (first, second) -> first | second);
    repairs.discardChanges(~copiedGroups | findMissingGroups(choice));
    History ownHistory = context.state().history;
    context
        .getPositions()
        .followLineages(
            choice.history(),
            slotGroup ->
                SlotGroups.containsGroup(copiedGroups, slotGroup)
                    ? choice.forks().getValue(slotGroup)
                    : context.getPositions().getPosition(slotGroup));
    LostWriteExporter.beginExport(context, ownHistory);
    context.commitState(() -> {});
  }

  private long findMissingGroups(DonorSelection.Choice choice) {
    long missingGroups = SlotGroups.NONE;
    for (DonorSelection.Copy copy : choice.copies()) {
      for (int slotGroup : SlotGroups.listGroups(copy.slotGroups())) {
        HeldGroup held = repairs.findHeldGroup(slotGroup);
        if (held == null || !held.position().equals(copy.position().version())) {
          missingGroups |= SlotGroups.createMask(slotGroup);
        }
      }
    }
    return missingGroups;
  }

  private String describeWait(DonorSelection.Choice choice) {
    long missingGroups = findMissingGroups(choice);
    return missingGroups == SlotGroups.NONE
        ? "its fork is being committed"
        : "it is copying %d slot groups from %s"
            .formatted(
                Long.bitCount(missingGroups),
                choice.copies().stream()
                    .filter(copy -> (copy.slotGroups() & missingGroups) != SlotGroups.NONE)
                    .map(DonorSelection.Copy::donorSite)
                    .distinct()
                    .collect(Collectors.joining(" and ")));
  }
}
