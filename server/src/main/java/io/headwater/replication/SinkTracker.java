package io.headwater.replication;

import io.headwater.binary.MalformedDataException;
import io.headwater.link.Packet;
import io.headwater.link.SiteLink;
import io.headwater.partition.PartitionState;
import io.headwater.record.Version;
import io.headwater.replication.fullsync.FullsyncRequests;
import io.headwater.replication.fullsync.FullsyncResult;
import io.headwater.replication.fullsync.VerifyResult;
import io.headwater.replication.lostwrites.LostWriteReceiver;
import io.headwater.replication.protocol.Probe;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.session.SessionOwner;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.LoadingCause;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.ReplicationStatus;
import io.headwater.replication.state.RequestRefusedException;
import io.headwater.replication.state.SinkRecord;
import io.headwater.replication.state.SiteDirective;
import io.headwater.replication.state.TakeoverStatus;
import io.headwater.replication.state.UnresolvedWrite;
import io.headwater.replication.state.Watermark;
import io.headwater.replication.stream.StreamSender;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One sink of a source partition: its progress, and the sessions with it, one after another. */
final class SinkTracker implements SessionOwner {
  private static final Logger LOGGER = LoggerFactory.getLogger(SinkTracker.class);

  /** After this long without a packet, either end reports the other as disconnected. */
  static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration FIRST_OPEN_TIMEOUT = Duration.ofSeconds(1);

  private static final Duration REOPEN_DELAY = Duration.ofMillis(50);
  private static final Duration REFUSAL_DELAY = Duration.ofSeconds(2);
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

  /** Writes may wait for the first reply, which a link that is still connecting drops. */
  private static final Duration FIRST_PROBE_TIMEOUT = Duration.ofMillis(250);

  /** How long an operator's request survives without a connected sink. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  private static final int MAX_MARKS = 512;

  /** Every write acknowledged before {@code time} is at or below {@code position}. */
  private record TimeMark(Version position, Watermark time) {}

  private final LeaderContext context;
  private final String name;
  private final SourceRole source;
  private final SinkRecord record;
  private final SiteLink link;
  private final RelayProbe relayProbe;
  private final FullsyncRequests requests;
  private final SessionContinuity continuity;
  private final LostWriteReceiver lostWriteReceiver;

  private final Deque<TimeMark> marks = new ArrayDeque<>();

  private Watermark completeThrough;
  private @Nullable OutboundSession session;
  private Duration openTimeout = FIRST_OPEN_TIMEOUT;
  private long nextOpenNanos;
  private long lastConnectedNanos;
  private long nextProbeNanos;

  /** See {@link #hasAnswered}. */
  private boolean answered;

  /** Identifies the probes since the last session, or is 0. An older reply may be outdated. */
  private long probeId;

  private @Nullable String refusal;
  private boolean listing;

  SinkTracker(LeaderContext context, String name, SourceRole source) {
    this.context = context;
    this.name = name;
    this.source = source;
    SinkRecord known = context.state().source.sinks.get(name);
    this.record = known != null ? known : createRecord(context, name);
    this.lostWriteReceiver = new LostWriteReceiver(context, name, record);
    this.link = context.site().links().apply(name);
    this.relayProbe = new RelayProbe(context, link);

    this.requests = new FullsyncRequests(context, record, link);
    this.completeThrough =
        Watermark.convertWallTime(record.completeThroughMillis, context.getClock());
    this.nextOpenNanos = context.getNanoTime();
    this.lastConnectedNanos = nextOpenNanos;
    this.nextProbeNanos = nextOpenNanos;
    this.continuity = new SessionContinuity(context);
    if (record.completePosition.epoch() == context.state().epoch) {
      continuity.inheritState(
          record.streamPosition.isAfter(record.completePosition), completeThrough);
    }
  }

  private static SinkRecord createRecord(LeaderContext context, String name) {
    ReplicationState state = context.state();

    SinkRecord record = state.source.addSink(name, context.leader().getState().position());
    state.source.additionRevision =
        Math.max(state.source.additionRevision, context.getDirective().revision());
    record.tombstonesReleased = true;

    // The creation time is on the clock of the first source.
    record.completeThroughMillis =
        state.takeover.isOwnEpoch(state.history.getRootEpoch())
            ? Watermark.subtractClockStep(
                state.history.createdMillis(), state.clockOffset.backwardStepMillis())
            : 0;

    return record;
  }

  @Override
  public String getName() {
    return name;
  }

  SinkRecord getRecord() {
    return record;
  }

  FullsyncRequests getRequests() {
    return requests;
  }

  LostWriteReceiver getLostWriteReceiver() {
    return lostWriteReceiver;
  }

  void runTick() {
    SiteDirective.RemoteSite site = context.getDirective().findRemoteSite(name);
    boolean enabled = site != null && !site.paused() && link.isConnected();
    long pendingResetId = getPendingResetId();
    if (session != null
        && (!enabled || session.isLinkReplaced() || pendingResetId > session.getResetId())) {
      closeSession();
      nextOpenNanos = context.getNanoTime();
      openTimeout = FIRST_OPEN_TIMEOUT;
    } else if (session != null && session.isUnansweredFor(openTimeout)) {
      closeSession();
      openTimeout = Collections.min(List.of(openTimeout.multipliedBy(2), MAX_OPEN_TIMEOUT));
    }

    if (enabled && context.getNanoTime() - nextOpenNanos >= 0 && session == null) {
      record.aheadOfSource &= pendingResetId == 0;
      probeId = 0;
      session = new OutboundSession(context, this, pendingResetId);
    }
    if (session != null) {
      link.reportSessionProgress(/* answered= */ false);
      relayProbe.runTick();
      session.runTick();
    } else if (isPaused() && link.isConnected() && context.getNanoTime() - nextProbeNanos >= 0) {
      sendProbe();
    }

    if (isConnected()) {
      lastConnectedNanos = context.getNanoTime();
    } else if (requests.isPending() && context.hasElapsed(REQUEST_TIMEOUT, lastConnectedNanos)) {
      requests.failRequests(describeUnavailability());
    }
  }

  /** A paused sink has no session that would reveal a higher epoch or lost data at either site. */
  private void sendProbe() {
    nextProbeNanos =
        context.getNanoTime() + (answered ? PROBE_INTERVAL : FIRST_PROBE_TIMEOUT).toNanos();
    ReplicationState state = context.state();
    if (probeId == 0) {
      probeId = context.createRandomId();
    }
    context
        .createChannel(name, probeId)
        .sendMessage(new Probe(state.history.getRootEpoch(), state.epoch));
  }

  private void receiveProbeReply(SinkMessage.ProbeReply reply) {
    checkForLostData(reply.completePosition());
    // A sink that is about to be reset counts as empty, as in its next Hello.
    var _ =
        getPendingResetId() == 0
            ? checkPosition(reply.runId(), reply.position())
            : checkPosition(0, Version.ZERO);
    // A paused sink may follow a rival, and one of the two must be fenced.
    if (!context.state().takeover.isOwnEpoch(reply.position().epoch())) {
      context.announceEpoch(name);
    }
  }

  void receiveMessage(Packet packet, SinkMessage message) {
    if (message instanceof SinkMessage.ProbeReply reply) {
      if (relayProbe.acceptReply(packet)) {
        // The sink answers, so the backoff must not prolong the relay's silence.
        openTimeout = FIRST_OPEN_TIMEOUT;
        // Any other position may be older than the session's last acknowledgement.
        if (reply.completePosition().equals(Version.ZERO)) {
          checkForLostData(Version.ZERO);
        }
      } else if (probeId != 0 && packet.sessionId() == probeId) {
        receiveProbeReply(reply);
      }
      return;
    }
    OutboundSession current = session;
    if (current != null
        && message instanceof SinkMessage.Reset
        && current.isStalled()
        && (packet.sessionId() == 0 || packet.sessionId() == current.getSessionId())) {
      closeSession();
      nextOpenNanos = context.getNanoTime();
      runTick();
      return;
    }
    if (current == null || current.getSessionId() != packet.sessionId()) {
      return;
    }
    openTimeout = FIRST_OPEN_TIMEOUT;
    link.reportSessionProgress(current.provesDelivery(message));

    try {
      current.receiveMessage(packet, message);
    } catch (MalformedDataException exception) {
      refuseSession("it sent an invalid message: " + exception.getMessage());
    }
  }

  @Override
  public void closeSession() {
    if (session != null) {
      session.closeSession();
      session = null;
    }
    nextOpenNanos = context.getNanoTime() + REOPEN_DELAY.toNanos();
  }

  @Override
  public void refuseSession(String cause) {
    if (!cause.equals(refusal)) {
      LOGGER.warn(
          "partition={} cannot replicate to {}: {}",
          context.getReplica().getPartition(),
          name,
          cause);
    }
    refusal = cause;

    answered = true;

    closeSession();
    nextOpenNanos += REFUSAL_DELAY.toNanos();
  }

  /**
   * Returns whether this source has all its own writes through the sink's {@code position} in the
   * run {@code runId}, and records whether it has lost some.
   */
  boolean checkPosition(long runId, Version position) {
    answered = true;
    ReplicationState state = context.state();

    // A sink in no stream has its position from a backup, and has shown nothing that could be lost.
    boolean restored = runId == 0 && !position.isAfter(context.getAppliedState().position());
    boolean unknownPosition =
        !restored
            && state.takeover.isOwnEpoch(position.epoch())
            && !record.isKnownPosition(runId, position);
    // Earlier releases kept no record of a removed sink, so its absence is no evidence of a loss.
    boolean aheadOfSource =
        unknownPosition && position.isAfter(state.source.getAdditionPosition(name));
    setAheadOfSource(aheadOfSource);
    return !unknownPosition;
  }

  private void setAheadOfSource(boolean value) {
    if (record.aheadOfSource != value) {
      record.aheadOfSource = value;
      context.commitState(() -> {});
    }
  }

  TakeoverStatus.Peer describePeer() {
    return new TakeoverStatus.Peer(
        name,
        session != null && session.getLiveness().isLive(),
        session != null && session.getLiveness().isEstablished(),
        session != null && session.isDrainConfirmed(),
        record.aheadOfSource);
  }

  void stopTracking(String cause) {
    closeSession();
    requests.failRequests(cause);
  }

  void recordAck(SinkMessage.Ack ack) {
    lostWriteReceiver.recordReport(ack.lostWrites());
    listing = ack.lostWrites().listing();
    refusal = null;
    record.streamPosition = Version.max(record.streamPosition, ack.position());
    checkForLostData(ack.completePosition());
    record.completePosition = ack.completePosition();

    record.inheritedSequence = 0;
    record.learner = ack.learner();
    StreamSender stream = getStream();
    if (stream != null) {
      continuity.recordPacket(stream.getGaps().getCoverage());
    }
    boolean gapFree = session != null && !session.hasGap();
    // With a gap at the complete position itself, a mark there may be newer than the missing data.
    while (!marks.isEmpty()
        && marks.element().position.compareTo(ack.completePosition()) < (gapFree ? 1 : 0)) {
      completeThrough = marks.remove().time;
      record.completeThroughMillis = completeThrough.getEarliestWallMillis(context.getClock());
    }
  }

  /**
   * Withdraws the sink's completeness if it lacks what it confirmed to this or an earlier source.
   */
  void checkForLostData(Version completePosition) {
    if (record.completePosition.isAfter(completePosition)
        || record.inheritedSequence > completePosition.sequence()
        || (completePosition.equals(Version.ZERO)
            && !context.state().takeover.isOwnEpoch(context.state().history.getRootEpoch()))) {
      boolean changed =
          record.completeThroughMillis != 0
              || record.getConfirmedSequence() > completePosition.sequence();
      record.completeThroughMillis = 0;
      record.completePosition = Version.min(record.completePosition, completePosition);
      record.inheritedSequence = 0;
      completeThrough = Watermark.convertWallTime(0, context.getClock());
      if (changed) {
        context.commitState(() -> {});
      }
    }
  }

  /**
   * Returns the receiver of a position that holds every write acknowledged before {@code time},
   * which is now.
   */
  Consumer<Version> prepareMark(Watermark time) {
    Consumer<Version> sessionReceiver =
        session == null ? _ -> {} : session.prepareMark(context.readSourceTime());
    return position -> {
      if (marks.size() >= MAX_MARKS) {
        for (int index = 0; index < MAX_MARKS / 2; index++) {
          marks.remove();
          marks.add(marks.remove());
        }
      }
      marks.add(new TimeMark(position, time));
      sessionReceiver.accept(position);
    };
  }

  /**
   * Returns whether the sink has sent its position or a refusal to this role, in reply to a request
   * that followed the last {@link #discardAnswer}.
   */
  boolean hasAnswered() {
    return answered;
  }

  /** Asks the sink again, and ignores its replies to earlier requests. */
  void discardAnswer() {
    answered = false;
    probeId = 0;
    nextProbeNanos = context.getNanoTime();
    closeSession();
  }

  void recordHello(SinkMessage.Hello hello) {
    checkForLostData(hello.coverage().getCompletePosition(hello.position()));
  }

  /** Records that the handshake has found no reason to refuse the sink. */
  void acceptSink() {
    context.state().source.completeAddition(name);
    refusal = null;
  }

  /** Moves as much of the queue as fits into the session's send buffer. */
  void readQueue() {
    StreamSender stream = getStream();
    if (stream != null) {
      stream.getBuffer().fillBuffer();
    }
  }

  /** Returns the position of the first change that no session has read from the queue. */
  Version getUnreadPosition() {
    StreamSender stream = getStream();
    return stream != null ? stream.getBuffer().getReadPosition() : record.streamPosition;
  }

  /** Returns the position from which this sink may need the queue, or the end of the queue. */
  Version getOldestQueuedPosition() {
    Version queueStart = context.leader().getState().queueStart().position();
    if (queueStart.isAfter(getUnreadPosition())) {
      return context.getAppliedState().position();
    }
    return Version.max(queueStart, record.streamPosition);
  }

  /**
   * Returns the position through which the current session must find changed keys without the
   * stream.
   */
  Version getSkippedThrough() {
    StreamSender stream = getStream();
    return stream != null && stream.getGaps().getCoverage().hasGap()
        ? stream.getGaps().getSkippedThrough()
        : Version.ZERO;
  }

  /**
   * Returns the lowest position, from {@code indexStart} on, at which the sink has or may get a
   * gap.
   */
  Version findNeededIndexStart(Version indexStart) {
    if (!indexStart.isAfter(record.completePosition)) {
      return record.completePosition;
    }
    StreamSender stream = getStream();
    if (stream == null) {
      return Version.max(indexStart, getOldestQueuedPosition());
    }
    // The first pass must scan, but the index serves the passes after overflows.
    return indexStart.isAfter(stream.getGaps().getLastSkipStart())
        ? Version.max(indexStart, record.streamPosition)
        : indexStart;
  }

  /** Counts an overflow if the queue has newly lost changes that this sink needs. */
  void countOverflow() {
    if (!record.backlogDropped
        && context.leader().getState().queueStart().position().isAfter(getUnreadPosition())) {
      record.backlogDropped = true;
      record.overflowCount++;
      LOGGER.warn(
          "partition={} dropped its backlog for {} at position={}; fullsync will repair it",
          context.getReplica().getPartition(),
          name,
          getUnreadPosition());
    }
  }

  void requestFullsync(CompletableFuture<FullsyncResult> result) {
    requireReachable();
    requests.addFullsync(result);
  }

  void requestVerification(CompletableFuture<VerifyResult> result) {
    requireReachable();
    requests.addVerification(result);
  }

  private ReplicationStatus.Progress getProgress() {
    ReplicationStatus.State state = ReplicationStatus.State.STREAMING;
    String cause = "";
    if (session == null || !isConnected()) {
      state = isPaused() ? ReplicationStatus.State.PAUSED : ReplicationStatus.State.DISCONNECTED;
      cause = describeUnavailability();
    } else if (session.hasGap()) {
      state = ReplicationStatus.State.FULLSYNC;
      cause = "fullsync is repairing keys that changed after position " + record.completePosition;
    } else if (listing) {
      state = ReplicationStatus.State.FULLSYNC;
      cause = "it is listing its lost writes";
    } else if (record.learner) {
      state = ReplicationStatus.State.FULLSYNC;
      cause = LoadingCause.AWAITING_ADMISSION.getDescription();
    }

    boolean silent = !isConnected() && isReachable();
    var progress =
        new ReplicationStatus.Progress(
            state,
            cause,
            completeThrough.getEarliestWallMillis(context.getClock()),
            completeThrough.getAgeMillis(context.getClock()),
            session == null ? 0 : session.getRepairedFraction(),
            silent
                ? ReplicationStatus.State.selectByGap(session == null || session.hasGap())
                : null);
    return silent ? continuity.applyTo(progress) : progress;
  }

  ReplicationStatus.Sink getStatus() {
    PartitionState applied = context.getAppliedState();
    return new ReplicationStatus.Sink(
        name,
        getProgress(),
        Math.max(0, applied.position().sequence() - record.getConfirmedSequence()),
        applied.queueEndOffset()
            - context
                .getReplica()
                .getQueue()
                .findCursor(getOldestQueuedPosition(), applied)
                .byteOffset(),
        record.overflowCount,
        record.fullsyncCount,
        record.fullsyncKeysSent,
        new UnresolvedWrite.Counts(
            record.lostWriteCount, record.conflictCount, record.quarantinedKeyCount));
  }

  boolean isStreamingIn(long sessionId) {
    return session != null && session.getSessionId() == sessionId && getStream() != null;
  }

  /** Returns the age of the oldest mark that the sink's stream has not reached, or 0. */
  long getStreamDelayMillis() {
    long delayMillis = 0;
    for (TimeMark mark : marks.reversed()) {
      if (!mark.position.isAfter(record.streamPosition)) {
        break;
      }
      delayMillis = TimeUnit.NANOSECONDS.toMillis(context.getNanoTime() - mark.time.nanos());
    }
    return delayMillis;
  }

  @Nullable StreamSender getStream() {
    return session == null ? null : session.getStream();
  }

  private boolean isConnected() {
    return session != null && session.isAnswering() && refusal == null;
  }

  /** Returns 0 if no reset is pending. */
  private long getPendingResetId() {
    SiteDirective.RemoteSite site = context.getDirective().findRemoteSite(name);
    return site != null && site.resetId() > record.resetId ? site.resetId() : 0;
  }

  private boolean isPaused() {
    SiteDirective.RemoteSite site = context.getDirective().findRemoteSite(name);
    return site != null && site.paused();
  }

  private boolean isReachable() {
    return !isPaused() && refusal == null && link.isConnected();
  }

  private void requireReachable() {
    if (!isReachable()) {
      throw new RequestRefusedException(describeUnavailability());
    }
  }

  private String describeUnavailability() {
    if (isPaused()) {
      return "replication to " + name + " is paused";
    }
    if (!link.isConnected()) {
      return "the link to " + name + " is down";
    }
    return refusal != null
        ? name + " cannot be replicated to: " + refusal
        : "the partition's leader at " + name + " does not answer";
  }
}
