package io.headwater.replication;

import io.headwater.link.Packet;
import io.headwater.record.Epochs;
import io.headwater.record.SlotGroups;
import io.headwater.replication.lostwrites.LostWriteExporter;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.RequestRefusedException;
import io.headwater.replication.stream.GroupRepairs;
import io.headwater.replication.takeover.DonorSelection;
import io.headwater.replication.takeover.ForkProgress;
import io.headwater.replication.takeover.PartitionAnswer;
import io.headwater.replication.takeover.PromotionRequest;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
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
  private CandidateCatchUp catchUp;

  /** Whether the groups are prepared for the forks of {@link #plan}. */
  private boolean prepared;

  CandidateRole(LeaderContext context) {
    this.context = context;
    this.repairs = new GroupRepairs(context);
    this.catchUp = new CandidateCatchUp(context, List.of());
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
      catchUp = new CandidateCatchUp(context, choice.copies());
    }
    plan = new Plan(request, answers, choice);
    runTick();
    return new ForkProgress(
        false, Objects.requireNonNullElse(catchUp.describeWait(), "its fork is being committed"));
  }

  /** Returns the plan once every slot group is at its fork, published or held; otherwise null. */
  @Nullable Plan findCompletePlan() {
    return plan != null
            && prepared
            && repairs.isSettled()
            && catchUp.findMissingGroups() == SlotGroups.NONE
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
    if (prepared) {
      catchUp.runTick();
    }
  }

  @Override
  public void stopRole() {
    catchUp.closeSession();
  }

  void receiveMessage(String remoteSite, Packet packet, SourceMessage message) {
    catchUp.receiveMessage(remoteSite, packet, message);
  }

  /**
   * Keeps only the held groups of {@code choice}, and finds where the others diverge from their
   * donors.
   */
  private void prepareGroups(DonorSelection.Choice choice) {
    long copiedGroups =
        choice.copies().stream()
            .mapToLong(DonorSelection.Copy::slotGroups)
            .reduce(SlotGroups.NONE, (first, second) -> first | second);
    repairs.discardChanges(~copiedGroups | catchUp.findMissingGroups());
    context
        .getPositions()
        .followLineages(
            choice.history(),
            slotGroup ->
                SlotGroups.containsGroup(copiedGroups, slotGroup)
                    ? choice.forks().getValue(slotGroup)
                    : context.getPositions().getPosition(slotGroup));
    LostWriteExporter.beginExport(context);
    context.commitState(() -> {});
  }
}
