package io.headwater.checker.history;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One line of a history. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
@JsonSubTypes({
  @JsonSubTypes.Type(Event.Header.class),
  @JsonSubTypes.Type(Event.Forwarding.class),
  @JsonSubTypes.Type(Operation.class),
  @JsonSubTypes.Type(Event.StatusSample.class),
  @JsonSubTypes.Type(Event.Fault.class),
  @JsonSubTypes.Type(Event.Cut.class),
  @JsonSubTypes.Type(Event.SourceChange.class),
  @JsonSubTypes.Type(Event.Rejoin.class),
  @JsonSubTypes.Type(Event.AutomaticFailover.class),
  @JsonSubTypes.Type(Event.SinkReset.class),
  @JsonSubTypes.Type(Event.DataLoss.class),
  @JsonSubTypes.Type(Event.DeclinedWrite.class),
  @JsonSubTypes.Type(Event.ForcedPromotion.class),
  @JsonSubTypes.Type(Event.Resolution.class),
  @JsonSubTypes.Type(Event.LostSwitchoverReply.class),
  @JsonSubTypes.Type(Event.VerifyWithGaps.class),
  @JsonSubTypes.Type(Event.FinalPhase.class),
  @JsonSubTypes.Type(Event.KeyListing.class),
  @JsonSubTypes.Type(Event.Failure.class)
})
public interface Event {
  /**
   * The first event.
   *
   * @param sites the initial source, then the sinks
   * @param clockToleranceMicros the assumed bound on the offset between the recording process's
   *     clock and any node's clock
   */
  record Header(
      int formatVersion, long seed, List<String> sites, long startMicros, long clockToleranceMicros)
      implements Event {}

  /** While {@code site} is a sink, it forwards writes to the source. */
  record Forwarding(String site) implements Event {}

  /**
   * One node's answer to {@code status}.
   *
   * @param sinks at the source, all sinks; at a sink, that sink
   * @param lossWindow the window of the promotion that began {@code epoch}, if any
   */
  record StatusSample(
      String site,
      long startMicros,
      long endMicros,
      int epoch,
      int unavailablePartitionCount,
      List<SinkProgress> sinks,
      @Nullable LossWindow lossWindow)
      implements Event {}

  /**
   * The reported progress of a sink. {@code pendingWrites} is the maximum long if it is not
   * reported.
   */
  record SinkProgress(
      String name, String state, long lagMicros, long completeThroughMicros, long pendingWrites) {}

  /** A reported loss window. */
  record LossWindow(long startMicros, long endMicros, boolean sourceFenced) {}

  /** An injected fault, from its start until all sites had recovered. */
  record Fault(String kind, long startMicros, long endMicros) implements Event {}

  /** An interval in which {@code site} was cut off and all nodes of {@code source} were healthy. */
  record Cut(String site, String source, long startMicros, long endMicros) implements Event {}

  /**
   * A successful {@code promote} or {@code switchover} to {@code site}, with the command's times.
   *
   * @param lossWindow null if the change must lose nothing
   * @param partitionWindowStartsMicros the start of each partition's loss window
   * @param sourceLossMicros when the former source was killed or cut off
   * @param steadyState whether {@code site} was streaming until then
   */
  record SourceChange(
      String site,
      int epoch,
      long startMicros,
      long endMicros,
      @Nullable LossWindow lossWindow,
      List<Long> partitionWindowStartsMicros,
      long sourceLossMicros,
      boolean steadyState)
      implements Event {}

  /**
   * The interval in which {@code formerSource} was cut off, and {@code site} took over by itself.
   */
  record AutomaticFailover(String formerSource, String site, long startMicros, long endMicros)
      implements Event {}

  /** The former source {@code site} has reported that it streams from the promoted site. */
  record Rejoin(String site, long timeMicros) implements Event {}

  /**
   * An operator's {@code sink reset}, which may take back what {@code site} has shown, until it
   * streamed again.
   */
  record SinkReset(String site, long startMicros, long endMicros) implements Event {}

  /** From the loss of all or most disks of {@code site} until it streamed again. */
  record DataLoss(String site, long startMicros, long endMicros) implements Event {}

  /** An entry of {@code lost-writes list} that the operator has not applied. */
  record DeclinedWrite(String key, String state, long timeMicros) implements Event {}

  /** The start of a {@code promote --force}, which its {@link SourceChange} has too. */
  record ForcedPromotion(String site, long startMicros) implements Event {}

  /**
   * The commands that have ended the quarantine at {@code site}.
   *
   * @param discardedKeys the keys that {@code lost-writes apply} had left quarantined
   */
  record Resolution(String site, List<String> discardedKeys, long startMicros, long endMicros)
      implements Event {}

  /** A switchover to {@code site} got no reply, and {@code status} showed that it had committed. */
  record LostSwitchoverReply(String site, long timeMicros) implements Event {}

  /**
   * A {@code verify} that reported known gaps, and no difference without one.
   *
   * @param attemptNumber 1 for the first {@code verify} after a fault
   */
  record VerifyWithGaps(long timeMicros, int attemptNumber, List<KnownGap> gaps) implements Event {}

  /** A partition of {@code sink} that awaited fullsync at the compared position. */
  record KnownGap(String sink, int partition, boolean differing) {}

  /** Writes have ended and all sinks have reported completeness; later reads must be equal. */
  record FinalPhase(long startMicros) implements Event {}

  /** The run's keys that {@code SCAN} returned at {@code site} in the final phase. */
  record KeyListing(String site, List<String> keys) implements Event {}

  /** A node exited by itself, a site did not recover in time, or an operator command failed. */
  record Failure(long timeMicros, String message) implements Event {}
}
