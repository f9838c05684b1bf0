package io.headwater.replication;

import io.headwater.binary.MalformedDataException;
import io.headwater.link.Packet;
import io.headwater.record.Epochs;
import io.headwater.record.Version;
import io.headwater.replication.fullsync.Fullsync;
import io.headwater.replication.protocol.EpochClaim;
import io.headwater.replication.protocol.History;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.protocol.Statements;
import io.headwater.replication.session.SendWindow;
import io.headwater.replication.session.StreamLiveness;
import io.headwater.replication.state.BarrierCause;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.SiteDirective;
import io.headwater.replication.stream.CatchUpPolicy;
import io.headwater.replication.stream.StreamSender;
import io.headwater.replication.takeover.Adoption;
import io.headwater.replication.takeover.EvidenceAdoption;
import io.headwater.replication.takeover.EvidenceSender;
import io.headwater.replication.takeover.LossWindows;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The source's end of one session: the handshake, then adoption if needed, then the stream and
 * fullsync.
 */
final class OutboundSession {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(250);
  private static final Duration MIN_STABLE_AGE = Duration.ofSeconds(1);
  private static final Duration FIRST_HANDSHAKE_HEARTBEAT_INTERVAL = Duration.ofMillis(50);

  private final LeaderContext context;
  private final SinkTracker sink;
  private final SendWindow window;
  private final long resetId;
  private final long connectionNumber;
  private final long openNanos;
  private final StreamLiveness liveness;
  private final boolean restored;
  private final History latestSinkHistory;
  private SinkMessage.@Nullable Hello hello;
  private boolean helloAnswered;
  private boolean adoptionDeferred;
  private boolean streamDeferred;
  private @Nullable EvidenceAdoption evidenceAdoption;
  private @Nullable Adoption adoption;
  private @Nullable EvidenceSender evidence;
  private @Nullable StreamSender stream;
  private @Nullable Fullsync fullsync;
  private long startOffset;
  private long confirmedOffset;

  /** The last drain for which this session has sent a packet, and that packet's offset. */
  private long probedDrainRevision;

  private long drainProbeOffset;
  private long lastReceiveNanos;
  private long probeMillis = -1;
  private Duration handshakeHeartbeatInterval = FIRST_HANDSHAKE_HEARTBEAT_INTERVAL;

  OutboundSession(LeaderContext context, SinkTracker sink, EpochClaim claim, long resetId) {
    this.context = context;
    this.sink = sink;
    this.resetId = resetId;
    this.window =
        new SendWindow(
            context,
            context.createChannel(sink.getName(), context.createRandomId()),
            sink.getName());
    this.connectionNumber = window.getLink().getConnectionNumber();
    this.openNanos = context.getNanoTime();
    this.liveness = new StreamLiveness(context, window.getLink());
    this.restored = sink.mayHoldOnlyCopy();
    this.latestSinkHistory = context.state().takeover.latestSinkHistory;
    window.sendMessage(
        new SourceMessage.Open(
            claim,
            context.state().history,
            context.state().takeover.flushEpoch,
            resetId,
            restored,
            context.state().isAdoptingOverBackup(),
            latestSinkHistory));
  }

  long getSessionId() {
    return window.getChannel().getSessionId();
  }

  @Nullable StreamSender getStream() {
    return stream;
  }

  StreamLiveness getLiveness() {
    return liveness;
  }

  /** Returns whether the sink has confirmed a packet that was sent after the last drain began. */
  boolean isDrainConfirmed() {
    return probedDrainRevision != 0
        && probedDrainRevision == context.state().source.drainRevision
        && confirmedOffset > drainProbeOffset;
  }

  boolean isLinkReplaced() {
    return window.getLink().getConnectionNumber() != connectionNumber;
  }

  long getResetId() {
    return resetId;
  }

  boolean isUnansweredFor(Duration timeout) {
    return hello == null && context.hasElapsed(timeout, openNanos);
  }

  boolean isAdopting() {
    return adoption != null && stream == null;
  }

  boolean isAnswering() {
    return hello != null && !context.hasElapsed(SinkTracker.SILENCE_TIMEOUT, lastReceiveNanos);
  }

  /** Returns whether the sink has answered before, but has missed a heartbeat since. */
  boolean isStalled() {
    return hello != null
        && context.hasElapsed(HEARTBEAT_INTERVAL.multipliedBy(2), lastReceiveNanos);
  }

  /** Returns whether {@code reply} shows a working path. On a lossy one, sessions end early. */
  boolean provesDelivery(SinkMessage reply) {
    return reply instanceof SinkMessage.Refuse
        || (!(reply instanceof SinkMessage.Reset) && context.hasElapsed(MIN_STABLE_AGE, openNanos));
  }

  boolean hasGap() {
    if (stream != null) {
      return stream.getGaps().getCoverage().hasGap();
    }
    return hello == null || hello.coverage().hasGap() || !isInQueue(hello);
  }

  double getRepairedFraction() {
    return stream == null ? 0 : stream.getGaps().getCoverage().getCurrentFraction();
  }

  void closeSession() {
    window.getScope().closeScope();
  }

  void runTick() {
    if (stream != null && fullsync != null) {
      stream.sendStream(false);
      advanceFullsync();
      if (probedDrainRevision != context.state().source.drainRevision) {
        probedDrainRevision = context.state().source.drainRevision;
        drainProbeOffset = window.sendMessage(SourceMessage.Stream.HEARTBEAT);
      }
    }
    if (hello == null) {
      sendHandshakeHeartbeat();
    } else if (!helloAnswered) {
      answerHello(hello);
    } else if (adoptionDeferred && !sink.hasPrecedingSink()) {
      beginAdoption(hello);
    } else if (streamDeferred && !mustDeferStream(hello)) {
      streamDeferred = false;
      beginStream(hello);
    } else if (window.isIdleFor(HEARTBEAT_INTERVAL)) {
      window.sendMessage(SourceMessage.Stream.HEARTBEAT);
    }
  }

  /**
   * A leader change drops packets. If it dropped Open or Hello, the reply to a heartbeat ends this
   * session before the open timeout does (journal/leader-change.md). A sink that has not entered
   * this epoch gets none, because it would answer Reset while it commits the epoch.
   */
  private void sendHandshakeHeartbeat() {
    if (sink.getRecord().completePosition.epoch() == context.state().epoch
        && window.isIdleFor(handshakeHeartbeatInterval)) {
      handshakeHeartbeatInterval = handshakeHeartbeatInterval.multipliedBy(2);
      window.sendMessage(SourceMessage.Stream.HEARTBEAT);
    }
  }

  /**
   * Returns the receiver of a position that holds every write acknowledged before the sink's latest
   * probe.
   */
  Consumer<Version> prepareMark() {
    StreamSender current = stream;
    long probe = probeMillis;
    return current == null || probe < 0 ? _ -> {} : position -> current.addMark(position, probe);
  }

  void receiveMessage(Packet packet, SinkMessage message) {
    lastReceiveNanos = context.getNanoTime();
    if (!window.getChannel().acceptPacket(packet)) {
      sink.closeSession();
      return;
    }
    switch (message) {
      case SinkMessage.Reset _, SinkMessage.Announce _, SinkMessage.ProbeReply _ ->
          sink.closeSession();
      case SinkMessage.Refuse refuse -> receiveRefusal(refuse);
      case SinkMessage.Hello received -> receiveHello(received);
      case SinkMessage.Offer offer ->
          requirePhase(adoption, message).receiveOffer(offer, packet.statements());
      case SinkMessage.EvidenceOffer offer ->
          requirePhase(evidenceAdoption, message).receiveOffer(offer);
      case SinkMessage.Ack ack -> receiveAck(ack);
      case SinkMessage.CheckReply reply -> requirePhase(fullsync, message).receiveCheckReply(reply);
      case SinkMessage.SketchReply reply ->
          requirePhase(fullsync, message)
              .receiveSketchReply(reply, Statements.getKeys(packet.statements()));
      case SinkMessage.VersionReply reply ->
          requirePhase(fullsync, message).receiveVersionReply(reply, packet.statements());
      case SinkMessage.Restore restore ->
          sink.getLostWriteReceiver()
              .applyGroups(restore, packet.statements(), window::sendMessage);
    }
  }

  private static <T> T requirePhase(@Nullable T phase, SinkMessage message) {
    if (phase == null) {
      throw new MalformedDataException(
          message.getClass().getSimpleName() + " arrived before it was requested");
    }
    return phase;
  }

  private void receiveRefusal(SinkMessage.Refuse refuse) {
    if (resetId != 0 && refuse.epoch() != Epochs.NONE) {
      // The site rejects this claim, and raises its epoch above it only if it is still the source.
      // All partitions derive the same claim, so that happens once.
      long epoch =
          Epochs.getHighestEpoch(Epochs.getNumber(Math.max(context.state().epoch, refuse.epoch())));
      context
          .site()
          .claimListener()
          .accept(EpochClaim.createFollowed(epoch, context.getConfig().siteName()));
    }
    if (refuse.epoch() != Epochs.NONE) {
      // It holds the data of another deployment, or is about to discard its own.
      sink.checkForLostData(Version.ZERO);
    }
    sink.refuseSession(refuse.cause());
    if (refuse.abstains()) {
      sink.recordAbstention();
    }
  }

  private void receiveHello(SinkMessage.Hello received) {
    hello = received;
    sink.recordHello(received);
    LossWindows.recordHello(context, sink.getName(), received);
    answerHello(received);
  }

  /** The sink gets no change until the site's metadata has recorded that it follows this epoch. */
  private void answerHello(SinkMessage.Hello received) {
    ReplicationState state = context.state();
    EpochClaim claim = context.findClaim();
    if (claim == null || !claim.isFollowed()) {
      context
          .site()
          .claimListener()
          .accept(EpochClaim.createFollowed(state.epoch, state.sourceSite));
      return;
    }
    if (state.isAdoptingOverBackup()
        && !received.changedSites().stream().allMatch(this::isKnownSite)) {
      // Gossip will add that site, which may hold newer data than this sink does.
      return;
    }
    helloAnswered = true;
    boolean unknownPosition =
        !sink.checkPosition(received.runId(), received.position(), received.epochKnownToSource());
    boolean aheadOfSource = sink.getRecord().aheadOfSource;
    if (unknownPosition && !aheadOfSource) {
      sink.refuseSession(
          "this source has no record of its stream through position "
              + received.position()
              + ", from before `sink add`; back it up if it may hold the only copy of a write, and then run `sink reset`");
    } else if (aheadOfSource) {
      sink.refuseSession(
          "it holds writes through position "
              + received.position()
              + " that this source has lost; promote it");
    } else {
      beginAdoption(received);
    }
  }

  private void beginAdoption(SinkMessage.Hello received) {
    sink.beginAdoption();
    adoptionDeferred = sink.hasPrecedingSink();
    if (adoptionDeferred) {
      return;
    }
    if ((!restored && sink.mayHoldOnlyCopy())
        || (sink.isReplacedSource()
            && !latestSinkHistory.equals(context.state().takeover.latestSinkHistory))) {
      // Only the Hellos have shown that, so the next Open tells the sink.
      sink.closeSession();
      return;
    }
    if (received.hasEvidenceOffer()) {
      evidenceAdoption =
          new EvidenceAdoption(
              context, sink, window, received, sink.getCheckpoint(), () -> adoptRecords(received));
      evidenceAdoption.requestRows();
    } else {
      adoptRecords(received);
    }
  }

  private void adoptRecords(SinkMessage.Hello received) {
    if (received.hasOffer()) {
      adoption =
          new Adoption(
              context,
              sink,
              window,
              received,
              sink.getCheckpoint(),
              basis -> {
                if (!sink.adoptHistory(basis)) {
                  finishAdoption(received);
                }
              });
    } else {
      finishAdoption(received);
    }
  }

  /** Returns whether {@code site} is this one, one of its sinks, or removed. */
  private boolean isKnownSite(String site) {
    SiteDirective directive = context.getDirective();
    return site.equals(context.getConfig().siteName())
        || context.state().source.sinks.containsKey(site)
        || (directive.changedSites().contains(site) && directive.findRemoteSite(site) == null);
  }

  /**
   * Returns whether a stream could take the sink back to a value that another sink's offer will
   * replace: one from a backup, or one that is older than what the sink showed before it lost its
   * data.
   */
  private boolean mustDeferStream(SinkMessage.Hello received) {
    return context.state().isAdoptingOverBackup()
        || (!received.continuous() && context.state().source.barrier != BarrierCause.NONE);
  }

  private void finishAdoption(SinkMessage.Hello received) {
    sink.finishAdoption();
    streamDeferred = mustDeferStream(received);
    if (!streamDeferred) {
      beginStream(received);
    }
  }

  private void beginStream(SinkMessage.Hello received) {
    long runId = context.createRandomId();
    boolean firstStream =
        sink.getRecord().newMember && LossWindows.hasFencedAllSites(context.state());
    sink.getRecord().beginRun(received.runId(), runId);
    if (context.state().takeover.isOwnEpoch(received.position().epoch())) {
      // A sink that later loses entries may return to a run that is no longer listed.
      sink.getRecord().streamPosition =
          Version.max(sink.getRecord().streamPosition, received.position());
    }
    window
        .getScope()
        .commitState(
            () -> {
              boolean replays =
                  isInQueue(received) && CatchUpPolicy.shouldReplay(context, received);
              Version start = replays ? received.position() : context.getAppliedState().position();
              sink.countOverflow();

              received.openStartGap(received.coverage(), context.state().history, start);
              startOffset =
                  window.sendMessage(
                      new SourceMessage.Start(received.nonce(), runId, start, firstStream));
              evidence =
                  new EvidenceSender(context, sink.getName(), window, received.evidenceCursor());
              stream =
                  new StreamSender(context, window, sink.getRecord(), start, received, evidence);
              fullsync = new Fullsync(context, window, stream, sink.getRequests());
              runTick();
            });
  }

  private void advanceFullsync() {
    if (fullsync != null && evidence != null && evidence.hasSentSkippedRows()) {
      fullsync.advanceFullsync();
    }
  }

  private boolean isInQueue(SinkMessage.Hello received) {
    Version position = received.position();
    return !context.leader().getState().queueStart().position().isAfter(position)
        && (position.epoch() == context.state().epoch
            || received.isCompleteIn(context.state().history));
  }

  private void receiveAck(SinkMessage.Ack ack) {
    window.confirmPackets(ack.offset());
    probeMillis = ack.probeMillis();
    if (stream != null && fullsync != null && ack.offset() > startOffset) {
      confirmedOffset = ack.offset();
      liveness.recordPacket();
      if (resetId != 0) {
        sink.getRecord().resetId = resetId;
      }
      sink.recordAck(ack, window.getConfirmedSendMillis());
      stream.resumeStream();
      advanceFullsync();
    }
  }
}
