package io.headwater.replication.stream;

import io.headwater.binary.MalformedDataException;
import io.headwater.link.Statement;
import io.headwater.partition.PartitionState;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.session.InboundBatches;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.UnresolvedWrite;
import io.headwater.replication.state.Watermark;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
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

    /** See {@link SourceMessage.Mark#confirmingSinksHash}. */
    void setConfirmingSinks(int sinkSetHash);
  }

  private final LeaderContext context;
  private final MarkListener listener;
  private final InboundBatches batches;
  private final StatementApplier applier;
  private final ReplicationState state;
  private final long openNanos;

  private List<String> unfencedSites = List.of();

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
  public Supplier<SinkMessage.Ack> prepareAck(long endOffset, BooleanSupplier needsTombstones) {
    Version position = context.leader().getState().position();
    Version completePosition = state.coverage.getCompletePosition(position);

    return () ->
        new SinkMessage.Ack(
            endOffset,
            position,
            completePosition,
            TimeUnit.NANOSECONDS.toMillis(context.getNanoTime() - openNanos),
            needsTombstones.getAsBoolean(),
            state.incidents.countWrites(UnresolvedWrite.Kind.LOST),
            state.incidents.countWrites(UnresolvedWrite.Kind.CONFLICT));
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
    PartitionState partition = context.leader().getState();
    boolean skipsChanges = !position.equals(state.history.findContinuation(partition.position()));
    if ((skipsChanges && position.epoch() != state.epoch)
        || partition.position().isAfter(position)) {
      throw new MalformedDataException(
          "Skip to position=%s from %s".formatted(position, partition.position()));
    }
    if (skipsChanges) {
      state.coverage.openGap(LeafRange.ALL, partition.position());
    }
    context.leader().setState(partition.withPosition(position));
    batches.requireEntry();
  }

  /** The source measured the ages after {@code probeTime}, so no start is too late. */
  private void recordUnfencedSites(List<SourceMessage.UnfencedSite> sites, Watermark probeTime) {
    unfencedSites = sites.stream().map(SourceMessage.UnfencedSite::name).toList();
    for (SourceMessage.UnfencedSite site : sites) {
      long sinceMillis = Math.max(0, probeTime.wallMillis() - site.ageMillis());
      if (state.takeover.unfencedSinceMillis.putIfAbsent(site.name(), sinceMillis) == null) {
        batches.requireEntry();
      }
    }
  }

  /** Every site has confirmed a position of this epoch, unless the source has removed it. */
  private void recordConfirmedEpoch() {
    state.takeover.unfencedSources.clear();
    state.takeover.unfencedSinceMillis.keySet().retainAll(unfencedSites);
  }

  private void evaluateMark(SourceMessage.Mark mark) {
    Version position = context.leader().getState().position();
    listener.setConfirmingSinks(mark.confirmingSinksHash());

    Watermark time =
        Watermark.convertNanoTime(
            openNanos + TimeUnit.MILLISECONDS.toNanos(mark.probeMillis()), context.getClock());
    if (mark.unfencedSites() != null) {
      recordUnfencedSites(mark.unfencedSites(), time);
    }
    if (mark.confirmedDistance() > 0) {
      recordConfirmedEpoch();
      listener.setConfirmedByAllSinks(
          new Version(position.epoch(), position.sequence() - (mark.confirmedDistance() - 1)));
    }
    // The source measured the age after the probe was sent.
    state.agreementMillis = Math.max(0, time.wallMillis() - mark.agreementAgeMillis());
    state.sink.confirmedSequence = position.sequence() - mark.pendingCount();
    if (!mark.coveredSites().isEmpty() && !mark.coveredSites().equals(state.sink.coveredSites)) {
      state.sink.coveredSites = mark.coveredSites();
      batches.requireEntry();
    }
    // All sites have followed the source since this session began.
    state.takeover.continuous |= mark.agreementAgeMillis() <= mark.probeMillis();
    if (!state.coverage.hasGap()) {
      if (state.entriesLost) {
        // The probe was sent after the loss, so the stream now holds everything shown before it.
        state.entriesLost = false;
        batches.requireEntry();
      }
      if (listener.proposeCompleteThrough(time, batches.isEntryRequired())) {
        batches.requireEntry();
      }
      batches.runAfterCommit(() -> listener.setCompleteThrough(time));
    }
  }
}
