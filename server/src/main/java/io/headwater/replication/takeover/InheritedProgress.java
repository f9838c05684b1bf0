package io.headwater.replication.takeover;

import io.headwater.replication.protocol.HistoryPosition;
import io.headwater.replication.protocol.SlotGroupMap;
import io.headwater.replication.protocol.SourceTime;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.SinkProgress;
import io.headwater.replication.state.SinkRecord;
import java.util.Comparator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a new source knows about its sinks' lag before their first acknowledgements. It never
 * overstates their progress.
 */
final class InheritedProgress {
  private final ReplicationState state;
  private final Map<String, PartitionAnswer> answers;
  private final DonorSelection.Choice choice;

  /** {@code state} has the times of completeness that the candidate had as a sink. */
  InheritedProgress(
      ReplicationState state,
      PromotionRequest request,
      Map<String, PartitionAnswer> answers,
      DonorSelection.Choice choice) {
    this.state = state;
    this.answers = DonorSelection.selectRelatedAnswers(request, answers);
    this.choice = choice;
  }

  SinkRecord createRecord(String site) {
    var record = new SinkRecord();
    SinkProgress progress = findProgress(site);
    if (progress != null) {
      record.inheritedSequence = progress.sequence();
      record.completeThroughMillis = convertTime(progress.completeThrough());
      record.confirmedMergedWriteCount =
          -answers.values().stream()
              .flatMap(source -> source.formerSinks().stream())
              .filter(former -> former.site().equals(site))
              .mapToLong(SinkProgress::mergedWriteCount)
              .max()
              .orElse(0);
    }
    return record;
  }

  private @Nullable SinkProgress findProgress(String site) {
    PartitionAnswer answer = answers.get(site);
    if (answer != null) {
      long sequence =
          SlotGroupMap.listSlotGroups()
              .mapToLong(
                  slotGroup ->
                      choice
                          .history()
                          .findCommonPosition(
                              slotGroup,
                              choice.forks().getValue(slotGroup),
                              answer.getPosition(slotGroup))
                          .getSequence())
              .min()
              .orElseThrow();
      // A repair towards an abandoned epoch may have removed writes that the time covers.
      boolean timeValid =
          LossWindows.includesAnswer(choice, answer)
              || answer
                  .groups()
                  .listValues()
                  .allMatch(
                      group -> group.position().getEpoch() == answer.completeThrough().epoch());
      return new SinkProgress(
          site, sequence, timeValid ? answer.completeThrough() : SourceTime.UNKNOWN);
    }
    // A silent site may hold any state, unless it wrote all forks itself or their source reports on
    // it.
    if (choice
        .forks()
        .listValues()
        .allMatch(fork -> site.equals(choice.history().findSourceSite(fork.getEpoch())))) {
      return new SinkProgress(
          site,
          choice.forks().listValues().mapToLong(HistoryPosition::getSequence).min().orElseThrow(),
          state.sink.sourceTime);
    }
    return answers.values().stream()
        .filter(source -> LossWindows.includesAnswer(choice, source))
        .flatMap(source -> source.formerSinks().stream())
        .filter(progress -> progress.site().equals(site))
        .max(Comparator.comparing(SinkProgress::completeThrough, SourceTime.ORDER))
        .orElse(null);
  }

  /** Converts {@code time} to this site's clock by its distance from the candidate's own time. */
  private long convertTime(SourceTime time) {
    SourceTime own = state.sink.sourceTime;
    if (time.epoch() != own.epoch() || time.clockId() != own.clockId() || time.wallMillis() == 0) {
      return 0;
    }
    return Math.max(
        0,
        state.sink.completeThroughMillis
            - Math.max(0, own.getSteadyMillis() - time.getSteadyMillis()));
  }
}
