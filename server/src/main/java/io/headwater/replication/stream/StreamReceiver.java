package io.headwater.replication.stream;

import io.headwater.binary.MalformedDataException;
import io.headwater.link.Statement;
import io.headwater.partition.log.PartitionState;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import io.headwater.replication.protocol.History;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.protocol.SourceTime;
import io.headwater.replication.session.InboundBatches;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.UnresolvedWrite;
import io.headwater.replication.state.Watermark;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The sink's side of a session's real-time stream: its changes, marks and skips. */
public final class StreamReceiver {
  /** Keeps what the marks of a stream prove beyond the end of its session. */
  public interface MarkListener {
    /**
     * Records {@code time} for the next entry, and returns whether it is worth an entry of its own.
     */
    boolean proposeCompleteThrough(Watermark time, boolean entryPending);

    /** Every write acknowledged before {@code time} is now durable here. */
    void setCompleteThrough(Watermark time);

    void setConfirmedByAllSinks(Version position);

    /** See {@link SourceMessage.Mark#confirmingSinksHash}. The mark follows {@code time}. */
    void setConfirmingSinks(int sinkSetHash, Watermark time);
  }

  private final LeaderContext context;
  private final MarkListener listener;
  private final InboundBatches batches;
  private final StatementApplier applier;
  private final ReplicationState state;
  private final long openNanos;

  public StreamReceiver(
      LeaderContext context,
      MarkListener listener,
      InboundBatches batches,
      StatementApplier applier) {
    this.context = context;
    this.listener = listener;
    this.batches = batches;
    this.applier = applier;
    this.state = context.state();
    this.openNanos = context.getNanoTime();
  }

  /**
   * Returns the supplier of the acknowledgement of the evaluated state, for the packets below
   * {@code endOffset}. Call it once that state is applied.
   */
  public Supplier<SinkMessage.Ack> prepareAck(long endOffset) {
    Version position = context.getPendingState().getState().position();
    Version completePosition = state.coverage.getCompletePosition(position);
    long gapGroups = state.coverage.getGapGroups(position);
    boolean learner = state.learner || state.sink.joining;
    var lostWrites =
        new SinkMessage.LostWriteReport(
            state.incidents.export != null,
            state.incidents.needsTombstones(),
            state.incidents.countWrites(UnresolvedWrite.Kind.LOST),
            state.incidents.countWrites(UnresolvedWrite.Kind.CONFLICT),
            context.getPendingState().getState().getQuarantinedKeyCount());
    return () ->
        new SinkMessage.Ack(
            endOffset,
            position,
            completePosition,
            gapGroups,
            TimeUnit.NANOSECONDS.toMillis(context.getNanoTime() - openNanos),
            learner,
            lostWrites);
  }

  /** Returns false if {@code stream} opened a gap that the source does not know of. */
  public boolean evaluateStream(SourceMessage.Stream stream, List<Statement> statements) {
    boolean complete = true;
    if (stream.changeCount() > 0) {
      batches.requireEntry();
      complete = applier.applyStream(stream, statements);
    }
    if (stream.mark() != null) {
      evaluateMark(stream.mark());
    }
    return complete;
  }

  public void evaluateSkip(Version position) {
    PartitionState partition = context.getPendingState().getState();
    boolean skipsChanges = !position.equals(state.history.findContinuation(partition.position()));
    if ((skipsChanges && position.epoch() != state.epoch)
        || partition.position().isAfter(position)) {
      throw new MalformedDataException(
          "Skip to position=%s from %s".formatted(position, partition.position()));
    }
    if (skipsChanges) {
      state.coverage.openGap(LeafRange.ALL, partition.position());
    }
    context.getEntryBuilder().setState(partition.withPosition(position));
    batches.requireEntry();
  }

  private void evaluateMark(SourceMessage.Mark mark) {
    Version position = context.getPendingState().getState().position();
    state.sink.lastMarkTime =
        new SourceTime(
            position.epoch(), mark.sourceMillis(), mark.backwardStepMillis(), mark.clockId());
    Watermark time =
        Watermark.convertNanoTime(
            openNanos + TimeUnit.MILLISECONDS.toNanos(mark.probeMillis()), context.getClock());
    listener.setConfirmingSinks(mark.confirmingSinksHash(), time);
    if (mark.periods() != null) {
      History known = state.history;
      state.history = known.mergePeriods(mark.periods());
      if (!state.history.equals(known)) {
        batches.requireEntry();
      }
    }
    if (mark.confirmedDistance() > 0) {
      listener.setConfirmedByAllSinks(
          new Version(position.epoch(), position.sequence() - (mark.confirmedDistance() - 1)));
    }
    if (!state.coverage.hasGap() && position.epoch() == state.epoch) {
      if (listener.proposeCompleteThrough(time, batches.isEntryRequired())) {
        state.sink.sourceTime = state.sink.lastMarkTime;
        state.sink.sourceClockLeadMillis = Math.max(0, mark.sourceMillis() - time.wallMillis());
        batches.requireEntry();
      }
      batches.runAfterCommit(() -> listener.setCompleteThrough(time));
    }
  }
}
