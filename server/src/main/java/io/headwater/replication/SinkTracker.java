package io.headwater.replication;

import io.headwater.binary.MalformedDataException;
import io.headwater.link.Packet;
import io.headwater.link.SiteLink;
import io.headwater.partition.log.PartitionState;
import io.headwater.record.Version;
import io.headwater.replication.fullsync.FullsyncRequests;
import io.headwater.replication.fullsync.FullsyncResult;
import io.headwater.replication.fullsync.VerifyResult;
import io.headwater.replication.lostwrites.LostWriteReceiver;
import io.headwater.replication.protocol.Coverage;
import io.headwater.replication.protocol.History;
import io.headwater.replication.protocol.Probe;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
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
import io.headwater.replication.stream.RepairProgress;
import io.headwater.replication.stream.StreamSender;
import io.headwater.replication.synchronous.PendingWrites;
import io.headwater.replication.takeover.LossWindows;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One sink of a source partition: its progress, and the sessions with it, one after another. */
final class SinkTracker {
  private static final Logger LOGGER = LoggerFactory.getLogger(SinkTracker.class);

  /** After this long without a packet, either end reports the other as disconnected. */
  static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(3);

  /** The longest wait for the reply to a request for a session before the next session begins. */
  static final Duration MAX_OPEN_TIMEOUT = Duration.ofSeconds(8);

  private static final Duration FIRST_OPEN_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration REOPEN_DELAY = Duration.ofMillis(50);
  private static final Duration REFUSAL_DELAY = Duration.ofSeconds(2);
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

  /** Writes may wait for the first reply, which a link that is still connecting drops. */
  private static final Duration FIRST_PROBE_TIMEOUT = Duration.ofMillis(250);

  /** How long an operator's request survives without a connected sink. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  /** A leader change or a reconnection is shorter, and must not cost the sink its backlog. */
  private static final Duration MIN_ABSENCE = Duration.ofSeconds(10);

  /** How this leader is trying to reach the sink. */
  private sealed interface Contact {}

  private record Idle() implements Contact {}

  /** The sink is paused. A reply with another identifier than {@code probeId} may be outdated. */
  private record Probing(long probeId, long nextProbeNanos) implements Contact {}

  private record InSession(OutboundSession session) implements Contact {}

  /** The result of the last handshake or probe. It outlasts its session. */
  private sealed interface Answer {}

  private record Awaited() implements Answer {}

  private record Accepted() implements Answer {}

  private record Refused(String cause) implements Answer {}

  private final LeaderContext context;
  private final String name;
  private final SinkRecord record;
  private final SiteLink link;
  private final FullsyncRequests requests;
  private final SessionContinuity continuity;
  private final RepairProgress repairProgress = new RepairProgress();
  private final LostWriteReceiver lostWriteReceiver;
  private final SinkLag lag;
  private final PendingWriteCounter pendingWriteCounter;
  private final SinkBacklog backlog;
  private final SinkConfirmations confirmations;

  private Contact contact = new Idle();
  private Answer answer = new Awaited();
  private Duration openTimeout = FIRST_OPEN_TIMEOUT;
  private long nextOpenNanos;
  private long lastConnectedNanos;

  SinkTracker(LeaderContext context, PendingWrites synchronousWrites, String name) {
    this.context = context;
    this.name = name;
    SinkRecord known = context.state().source.sinks.get(name);
    this.record = known != null ? known : createRecord(context, name);
    this.lostWriteReceiver = new LostWriteReceiver(context, synchronousWrites, name, record);
    this.link = context.site().links().apply(name);
    this.requests = new FullsyncRequests(context, record, link);
    this.pendingWriteCounter = new PendingWriteCounter(record);
    this.lag = new SinkLag(context, record);
    this.backlog = new SinkBacklog(context, name, record, this::getStream);
    this.confirmations = new SinkConfirmations(context, this, link);
    this.nextOpenNanos = context.getNanoTime();
    this.lastConnectedNanos = nextOpenNanos;
    this.continuity = new SessionContinuity(context);
    if (record.completePosition.epoch() == context.state().epoch) {
      continuity.inheritState(
          record.streamPosition.isAfter(record.completePosition), lag.getCompleteThrough());
    }
  }

  private static SinkRecord createRecord(LeaderContext context, String name) {
    ReplicationState state = context.state();

    SinkRecord record = state.source.addSink(name, context.getPendingState().getState().position());
    state.source.additionRevision =
        Math.max(state.source.additionRevision, context.getDirective().revision());
    record.tombstonesReleased = true;
    record.completeThroughMillis = state.source.emptyThroughMillis;
    return record;
  }

  String getName() {
    return name;
  }

  SinkRecord getRecord() {
    return record;
  }

  SinkLag getLag() {
    return lag;
  }

  RepairProgress getRepairProgress() {
    return repairProgress;
  }

  SinkBacklog getBacklog() {
    return backlog;
  }

  SinkConfirmations getConfirmations() {
    return confirmations;
  }

  FullsyncRequests getRequests() {
    return requests;
  }

  LostWriteReceiver getLostWriteReceiver() {
    return lostWriteReceiver;
  }

  void runTick() {
    pendingWriteCounter.recordSample(context.getAppliedState());
    SiteDirective.RemoteSite site = context.getDirective().findRemoteSite(name);
    boolean enabled = site != null && !site.paused() && link.isConnected();
    long pendingResetId = getPendingResetId();
    OutboundSession session = findSession();
    if (session != null
        && (!enabled
            || session.isLinkReplaced()
            || pendingResetId > session.getResetId()
            || session.isJoining() != isJoining())) {
      closeSession();
      nextOpenNanos = context.getNanoTime();
      openTimeout = FIRST_OPEN_TIMEOUT;
    } else if (session != null && session.isUnansweredFor(openTimeout)) {
      closeSession();
      openTimeout = Collections.min(List.of(openTimeout.multipliedBy(2), MAX_OPEN_TIMEOUT));
    }

    if (site != null
        && enabled
        && findSession() == null
        && context.getNanoTime() - nextOpenNanos >= 0) {
      // A sink that has begun the reset ignores it, but one that was emptied since needs it again.
      lag.recordOpen();
      contact = new InSession(new OutboundSession(context, this, site.resetId()));
    }
    switch (contact) {
      case InSession(OutboundSession current) -> current.runTick();
      case Probing(long _, long nextProbeNanos)
          when context.getNanoTime() - nextProbeNanos < 0 -> {}
      case Idle _, Probing _ -> {
        if (isPaused() && link.isConnected()) {
          sendProbe();
        }
      }
    }
    if (isConnected()) {
      lastConnectedNanos = context.getNanoTime();
    } else if (requests.isPending() && context.hasElapsed(REQUEST_TIMEOUT, lastConnectedNanos)) {
      requests.failRequests(new RequestRefusedException(describeUnavailability()));
    }
  }

  /** Call this before each periodic trim of the queue. */
  void updateRetention() {
    backlog.updateRetention(!isConnected() && context.hasElapsed(MIN_ABSENCE, lastConnectedNanos));
  }

  /**
   * Forgets that a sink with a pending reset is ahead, and returns whether it was. The caller
   * commits that.
   */
  boolean discardLeadIfReset() {
    boolean discarded = record.aheadOfSource && getPendingResetId() != 0;
    record.aheadOfSource &= !discarded;
    return discarded;
  }

  /** A paused sink has no session that would reveal a higher epoch or lost data at either site. */
  private void sendProbe() {
    long probeId = contact instanceof Probing probing ? probing.probeId : context.createRandomId();
    Duration interval = hasAnswered() ? PROBE_INTERVAL : FIRST_PROBE_TIMEOUT;
    contact = new Probing(probeId, context.getNanoTime() + interval.toNanos());
    ReplicationState state = context.state();
    context
        .createChannel(name, probeId)
        .sendMessage(new Probe(state.history.getRootEpoch(), state.epoch));
  }

  private void receiveProbeReply(SinkMessage.ProbeReply reply) {
    answer = hasAnswered() ? answer : new Accepted();
    lag.checkForLostData(reply.completePosition());
    // A sink that is about to be reset counts as empty, as in its next Hello.
    if (getPendingResetId() == 0) {
      var _ = checkPosition(reply.runId(), reply.position());
    }
    // A paused sink may follow a rival, and one of the two must be fenced.
    if (!context.state().takeover.isOwnEpoch(reply.position().epoch())) {
      context.announceEpoch(name);
    }
  }

  void receiveMessage(Packet packet, SinkMessage message) {
    if (message instanceof SinkMessage.ProbeReply reply) {
      if (contact instanceof Probing && isCurrentContact(packet.sessionId())) {
        receiveProbeReply(reply);
      }
      return;
    }
    OutboundSession current = findSession();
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

    try {
      current.receiveMessage(packet, message);
    } catch (MalformedDataException exception) {
      refuseSession("it sent an invalid message: " + exception.getMessage());
    }
  }

  void closeSession() {
    if (contact instanceof InSession(OutboundSession session)) {
      session.closeSession();
      contact = new Idle();
    }
    nextOpenNanos = context.getNanoTime() + REOPEN_DELAY.toNanos();
  }

  void refuseSession(String cause) {
    if (!answer.equals(new Refused(cause))) {
      LOGGER.warn(
          "partition={} cannot replicate to {}: {}",
          context.getReplica().getPartition(),
          name,
          cause);
    }
    answer = new Refused(cause);
    closeSession();
    nextOpenNanos += REFUSAL_DELAY.toNanos();
  }

  /**
   * Returns whether this source has all its own writes through the sink's {@code position} in the
   * run {@code runId}, and records whether it has lost some.
   */
  private boolean checkPosition(long runId, Version position) {
    ReplicationState state = context.state();
    // A sink in no stream has its position from a backup, and has shown nothing that could be lost.
    boolean restored = runId == 0 && !position.isAfter(context.getAppliedState().position());
    boolean unknownPosition =
        !restored
            && state.takeover.isOwnEpoch(position.epoch())
            && !record.isKnownPosition(runId, position);
    // Earlier releases kept no record of a removed sink, so its absence is no evidence of a loss.
    if (unknownPosition
        && position.isAfter(state.source.getAdditionPosition(name))
        && !record.aheadOfSource) {
      record.aheadOfSource = true;
      context.commitState(() -> {});
    }
    return !unknownPosition;
  }

  TakeoverStatus.Peer describePeer() {
    OutboundSession session = findSession();
    return new TakeoverStatus.Peer(
        name,
        session != null && session.getLiveness().isLive(),
        session != null && session.getLiveness().isEstablished(),
        session != null && session.isDrainConfirmed(),
        record.aheadOfSource);
  }

  void stopTracking(RequestRefusedException refusal) {
    closeSession();
    requests.failRequests(refusal);
  }

  /** Records an acknowledgement of the current stream, at which the sink has {@code coverage}. */
  void recordAck(SinkMessage.Ack ack, Coverage coverage) {
    lostWriteReceiver.recordReport(ack.lostWrites());
    record.learner = ack.learner();
    continuity.recordPacket(coverage);
    lag.recordAck(ack, coverage.hasGap());
  }

  /**
   * Returns the receiver of a position that holds every write acknowledged before {@code time},
   * which is now.
   */
  Consumer<Version> prepareMark(Watermark time, boolean namesSinks) {
    OutboundSession session = findSession();
    Consumer<Version> sessionReceiver =
        session == null ? _ -> {} : session.prepareMark(context.readSourceTime(), namesSinks);
    return position -> {
      lag.addMark(position, time);
      sessionReceiver.accept(position);
    };
  }

  /**
   * Returns whether the sink has sent its position or a refusal to this role, in reply to a request
   * that followed the last {@link #discardAnswer}.
   */
  boolean hasAnswered() {
    return !(answer instanceof Awaited);
  }

  /** Asks the sink again, and ignores its replies to earlier requests. */
  void discardAnswer() {
    closeSession();
    contact = new Idle();
    answer = new Awaited();
  }

  /**
   * Returns whether the stream may start. Otherwise {@code sender} has got the answer, or the
   * session has ended. Diverged data is no cause for a refusal, unless it proves that this source
   * has lost writes.
   */
  boolean acceptHello(SinkMessage.Hello hello, Consumer<SourceMessage> sender) {
    lag.checkForLostData(hello.coverage().getCompletePosition(hello.position()));
    LossWindows.recordHello(context, name, hello);
    OutboundSession session = findSession();
    if (session != null && !hello.position().equals(Version.ZERO)) {
      // The sink has begun any reset of this session before, so that reset does not end its lead.
      record.resetId = Math.max(record.resetId, session.getResetId());
    }
    boolean known = checkPosition(hello.runId(), hello.position());
    if (record.aheadOfSource) {
      refuseSession(
          known
              ? "it has held writes that this source has lost; promote a site that still has them, or accept their loss with `sink reset`"
              : "it holds writes through position %s that this source has lost; promote it"
                  .formatted(hello.position()));
      return false;
    }
    answer = new Accepted();
    if (known) {
      lag.adoptSinkLag(hello);
      context.state().source.completeAddition(name);
    } else {
      History.Branch first = context.state().history.findFirstBranch(hello.position().epoch());
      sender.accept(
          new SourceMessage.UnknownPosition(
              Version.max(
                  record.getKnownPosition(hello.runId()),
                  Objects.requireNonNull(first).getStart())));
    }
    return known;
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
    OutboundSession session = findSession();
    Watermark completeThrough = lag.getCompleteThrough();
    if (session == null || !isConnected()) {
      state = isPaused() ? ReplicationStatus.State.PAUSED : ReplicationStatus.State.DISCONNECTED;
      cause = describeUnavailability();
    } else if (session.hasGap()) {
      state = ReplicationStatus.State.FULLSYNC;
      cause = "fullsync is repairing keys that changed after position " + record.completePosition;
    } else if (session.isSinkListing()) {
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
            silent ? ReplicationStatus.State.selectByGap(expectsGap(session)) : null);
    return silent ? continuity.applyTo(progress, record.learner) : progress;
  }

  /** Until the sink has answered, its last acknowledgement and the queue decide. */
  private boolean expectsGap(@Nullable OutboundSession session) {
    return (session == null || session.isOpening())
        ? record.learner
            || record.backlogDropped
            || record.streamPosition.isAfter(record.completePosition)
        : session.hasGap();
  }

  ReplicationStatus.Sink getStatus() {
    PartitionState applied = context.getAppliedState();
    return new ReplicationStatus.Sink(
        name,
        getProgress(),
        pendingWriteCounter.countWrites(applied),
        backlog.countQueuedBytes(),
        record.overflowCount,
        record.fullsyncCount,
        record.fullsyncKeysSent,
        new UnresolvedWrite.Counts(
            record.lostWriteCount, record.conflictCount, record.quarantinedKeyCount));
  }

  boolean isStreamingIn(long sessionId) {
    return contact instanceof InSession(OutboundSession session)
        && session.getSessionId() == sessionId
        && session.getStream() != null;
  }

  /** Returns whether replies with {@code sessionId} belong to the current session or probe. */
  boolean isCurrentContact(long sessionId) {
    return switch (contact) {
      case Idle _ -> false;
      case Probing probing -> probing.probeId == sessionId;
      case InSession(OutboundSession session) -> session.getSessionId() == sessionId;
    };
  }

  @Nullable StreamSender getStream() {
    return contact instanceof InSession(OutboundSession session) ? session.getStream() : null;
  }

  @Nullable OutboundSession findSession() {
    return contact instanceof InSession(OutboundSession session) ? session : null;
  }

  private boolean isConnected() {
    return contact instanceof InSession(OutboundSession session) && session.isAnswering();
  }

  /** Returns 0 if no reset is pending. */
  private long getPendingResetId() {
    SiteDirective.RemoteSite site = context.getDirective().findRemoteSite(name);
    return site != null && site.resetId() > record.resetId ? site.resetId() : 0;
  }

  boolean isJoining() {
    SiteDirective.RemoteSite site = context.getDirective().findRemoteSite(name);
    return site == null || site.joining();
  }

  private boolean isPaused() {
    SiteDirective.RemoteSite site = context.getDirective().findRemoteSite(name);
    return site != null && site.paused();
  }

  private boolean isReachable() {
    return !isPaused() && !(answer instanceof Refused) && link.isConnected();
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
    return answer instanceof Refused(String cause)
        ? name + " cannot be replicated to: " + cause
        : "the partition's leader at " + name + " does not answer";
  }
}
