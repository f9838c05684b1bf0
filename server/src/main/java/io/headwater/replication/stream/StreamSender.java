package io.headwater.replication.stream;

import io.headwater.delta.InflatedDeltas;
import io.headwater.link.SiteLink;
import io.headwater.link.Statement;
import io.headwater.partition.changelog.ChangeQueue;
import io.headwater.partition.log.Change;
import io.headwater.record.Key;
import io.headwater.record.Version;
import io.headwater.replication.protocol.KeyReferences;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.protocol.SourcePeriod;
import io.headwater.replication.protocol.SourceTime;
import io.headwater.replication.protocol.Statements;
import io.headwater.replication.session.SendWindow;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.SinkRecord;
import io.headwater.replication.state.SinkSets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sends a session's real-time stream from the queue, and lets fullsync insert messages at exact
 * positions.
 */
public final class StreamSender implements RepairStream {
  /** Fewer and larger packets cost fewer link bytes and fewer log entries at the sink. */
  private static final Duration BATCH_INTERVAL = Duration.ofMillis(70);

  private static final int MAX_PACKET_CHANGES = 64;

  /** The sink holds all records that a packet's deltas produce until it has committed them. */
  private static final int MAX_PACKET_RECORD_BYTES = 256 << 10;

  private static final int MAX_MARKS = 64;

  private final class PendingInsertion implements Insertion {
    private final Version position = context.getAppliedState().position();
    private @Nullable Runnable action;

    @Override
    public Version getPosition() {
      return position;
    }

    @Override
    public void setAction(Runnable readyAction) {
      action = readyAction;
      sendStream(true);
    }
  }

  private record PendingMark(
      Version position, long probeMillis, SourceTime time, boolean namesSinks) {}

  private final LeaderContext context;
  private final SendWindow window;
  private final GapTracker gaps;
  private final SinkRecord record;
  private final QueueBuffer buffer;
  private final long sinkHeapShareBytes;
  private final KeyReferences references;
  private final boolean inflatedDeltasAllowed;
  private final Deque<PendingInsertion> insertions = new ArrayDeque<>();
  private final Deque<PendingMark> marks = new ArrayDeque<>();

  /** By {@link KeyReferences#getIndex}: whether the sink knows the key of a recent version. */
  private final BitSet sentVersions = new BitSet();

  private Version sentPosition;

  private long lastBatchNanos;
  private boolean blocked;
  private boolean sending;

  private List<SourcePeriod> sentPeriods = List.of();

  /** The coverage of {@code hello} must include the gap that a move to {@code start} leaves. */
  public StreamSender(
      LeaderContext context,
      SendWindow window,
      SinkRecord record,
      Version start,
      SinkMessage.Hello hello) {
    this.context = context;
    this.window = window;
    this.gaps = new GapTracker(hello.coverage(), start, context.getConfig().heapShareBytes());
    this.sinkHeapShareBytes = hello.heapShareBytes();
    this.references = new KeyReferences(sinkHeapShareBytes);
    this.record = record;
    this.inflatedDeltasAllowed = hello.deflaterFingerprint() == InflatedDeltas.DEFLATER_FINGERPRINT;
    this.sentPosition = start;
    this.buffer = new QueueBuffer(context, window, record, start, this::resumeStream);
    record.streamPosition = start;
    record.backlogDropped = false;
    this.lastBatchNanos = context.getNanoTime() - BATCH_INTERVAL.toNanos();
  }

  @Override
  public boolean isFrozen() {
    return false;
  }

  @Override
  public boolean allowsInflatedDeltas() {
    return inflatedDeltasAllowed;
  }

  @Override
  public long getSinkHeapShareBytes() {
    return sinkHeapShareBytes;
  }

  @Override
  public GapTracker getGaps() {
    return gaps;
  }

  public QueueBuffer getBuffer() {
    return buffer;
  }

  @Override
  public Insertion reserveInsertion() {
    insertions.add(new PendingInsertion());
    return insertions.getLast();
  }

  /** See {@link SourceMessage.Mark#confirmingSinksHash} for {@code namesSinks}. */
  public void addMark(Version position, long probeMillis, SourceTime time, boolean namesSinks) {
    if (marks.size() == MAX_MARKS) {
      marks.removeLast();
    }
    marks.add(new PendingMark(position, probeMillis, time, namesSinks));
  }

  @Override
  public void recordRepair(Key key, Version version) {
    if (references.isReferable(key, version, sentPosition)) {
      sentVersions.set(references.getIndex(version));
    }
  }

  /** Continues a stream that stopped for lack of capacity or of rows. */
  public void resumeStream() {
    if (blocked) {
      sendStream(true);
    }
  }

  /** Sends what capacity allows. Unless {@code urgent}, it does so only once per batch interval. */
  public void sendStream(boolean urgent) {
    boolean batchDue = context.hasElapsed(BATCH_INTERVAL, lastBatchNanos);
    if (sending || !(urgent || blocked || batchDue)) {
      return;
    }
    blocked = false;
    sending = true;
    if (batchDue) {
      lastBatchNanos = context.getNanoTime();
    }
    while (!window.getScope().isClosed() && sendNext()) {}
    if (!window.getScope().isClosed()
        && !marks.isEmpty()
        && !marks.element().position.isAfter(sentPosition)) {
      window.sendMessage(new SourceMessage.Stream(0, OptionalInt.empty(), takeMark(), false));
    }
    sending = false;
  }

  /** Takes one step, and returns whether another may follow. */
  private boolean sendNext() {
    PendingInsertion insertion = insertions.peek();
    Version limit = insertion != null ? insertion.position : context.getAppliedState().position();
    if (limit.equals(sentPosition)) {
      if (insertion == null || insertion.action == null) {
        return false;
      }
      insertions.remove();
      insertion.action.run();
      return true;
    }
    if (sentPosition.epoch() != limit.epoch() && tryEnterNextEpoch()) {
      return true;
    }
    buffer.requestRows();
    if (buffer.isEmpty() && !buffer.isReading()) {
      skipStream(limit);
    } else if (!buffer.isEmpty() && window.hasCapacity(SiteLink.Traffic.STREAM)) {
      sendChanges(limit);
    } else {
      blocked = true;
    }
    return !blocked;
  }

  /** Returns whether the stream was at the end of an epoch that the source has raised. */
  private boolean tryEnterNextEpoch() {
    Version continuation = context.state().history.findContinuation(sentPosition);
    if (continuation == null) {
      return false;
    }
    window.sendMessage(new SourceMessage.Skip(continuation));
    sentPosition = continuation;
    buffer.enterEpoch(continuation);
    return true;
  }

  private void skipStream(Version position) {
    gaps.recordSkip(sentPosition, position);
    window.sendMessage(new SourceMessage.Skip(position));
    sentVersions.clear();
    sentPosition = position;
    buffer.skipRows(position);
    record.streamPosition = position;
    record.backlogDropped =
        context.getPendingState().getState().queueStart().position().isAfter(position);
  }

  private void sendChanges(Version limit) {
    boolean hasGap = gaps.getCoverage().hasGap();
    long firstSequence = sentPosition.sequence();
    List<Statement> statements = new ArrayList<>();
    int checksum = 0;
    long recordBytes = 0;
    long rowBytes = 0;
    while (buffer.hasRowAt(sentPosition)
        && limit.isAfter(sentPosition)
        && statements.size() < MAX_PACKET_CHANGES
        && recordBytes < MAX_PACKET_RECORD_BYTES) {
      ChangeQueue.Row row = buffer.removeRow();
      rowBytes += row.byteCount();
      sentPosition = row.getEndPosition();
      for (Change change : row.changes()) {
        boolean withheld = hasGap && gaps.withholdChange(change);
        if (!withheld) {
          statements.add(
              createStatement(change, hasGap)
                  .withTransactional(
                      change.transactional() || (hasGap && mayFollowPurgedDelete(change))));
          recordBytes += change.recordBytes();
          checksum = SourceMessage.Stream.extendChecksum(checksum, change.key(), change.checksum());
        }
        sentVersions.set(
            references.getIndex(change.version()),
            !withheld && references.isReferable(change.key(), change.version(), change.version()));
      }
    }
    SourceMessage message =
        new SourceMessage.Stream(
            sentPosition.sequence() - firstSequence,
            hasGap ? OptionalInt.empty() : OptionalInt.of(checksum),
            takeMark(),
            buffer.recordSentRows(sentPosition, rowBytes));
    window.announceRecords(recordBytes);
    window.sendPacket(message, statements, SiteLink.Traffic.STREAM);
    buffer.releaseRemovedRows();
  }

  /** Returns whether the sink may lack a transaction that deleted the key before {@code change}. */
  private boolean mayFollowPurgedDelete(Change change) {
    int leaf = change.key().getLeaf();
    return change.baseVersion() == null
        && gaps.getCoverage().hasGap(leaf)
        && context
            .getTombstoneHorizon()
            .isAfter(gaps.getCoverage().getCompletePosition(leaf, sentPosition));
  }

  /** With a gap, the sink must be able to accept or reject each statement by itself. */
  private Statement createStatement(Change change, boolean hasGap) {
    Version base = change.baseVersion();
    boolean referable =
        base != null
            && references.isReferable(change.key(), base, change.version())
            && sentVersions.get(references.getIndex(base));
    Key key = referable ? null : change.key();
    OptionalInt checksum = hasGap ? OptionalInt.of(change.checksum()) : OptionalInt.empty();
    byte[] inflatedDelta = inflatedDeltasAllowed ? change.inflatedDelta() : null;
    if (inflatedDelta != null || change.kind() == Change.Kind.DELTA) {
      return new Statement(
          Statement.Kind.DELTA,
          key,
          change.version(),
          referable || hasGap ? base : null,
          checksum,
          inflatedDelta != null ? inflatedDelta : change.payload());
    }
    return Statements.createWhole(
        key,
        change.version(),
        referable || hasGap ? base : null,
        checksum,
        change.kind() == Change.Kind.PUT ? change.payload() : null);
  }

  /** Returns the newest mark that the stream has reached, or null. */
  private SourceMessage.@Nullable Mark takeMark() {
    PendingMark reached = null;
    while (!marks.isEmpty() && !marks.element().position.isAfter(sentPosition)) {
      reached = marks.remove();
    }
    if (reached == null) {
      return null;
    }
    Version confirmed = Version.min(context.getAppliedState().confirmedPosition(), sentPosition);
    boolean known = confirmed.epoch() == sentPosition.epoch();
    return new SourceMessage.Mark(
        reached.probeMillis,
        known ? sentPosition.sequence() - confirmed.sequence() + 1 : 0,
        SinkSets.computeHash(
            known && reached.namesSinks
                ? SinkSets.listCompleteSinks(context.state(), confirmed)
                : Set.of()),
        reached.time.wallMillis(),
        reached.time.backwardStepMillis(),
        reached.time.clockId(),
        takeChangedPeriods());
  }

  /** See {@link SourceMessage.Mark#periods}. */
  private @Nullable List<SourcePeriod> takeChangedPeriods() {
    List<SourcePeriod> previousPeriods = sentPeriods;
    sentPeriods = context.state().history.periods();
    return sentPeriods.equals(previousPeriods) ? null : sentPeriods;
  }
}
