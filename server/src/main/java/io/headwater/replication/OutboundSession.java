package io.headwater.replication;

import io.headwater.binary.MalformedDataException;
import io.headwater.link.Packet;
import io.headwater.record.Version;
import io.headwater.replication.fullsync.Fullsync;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.protocol.SourceTime;
import io.headwater.replication.session.SendWindow;
import io.headwater.replication.session.StreamLiveness;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.stream.CatchUpPolicy;
import io.headwater.replication.stream.StreamSender;
import io.headwater.replication.takeover.LossWindows;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The source's end of one session: the handshake, then the stream and fullsync. */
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

  private SinkMessage.@Nullable Hello hello;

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

  OutboundSession(LeaderContext context, SinkTracker sink, long resetId) {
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

    window.sendMessage(new SourceMessage.Open(context.state().history, resetId));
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
      fullsync.advanceFullsync();
      if (probedDrainRevision != context.state().source.drainRevision) {
        probedDrainRevision = context.state().source.drainRevision;
        drainProbeOffset = window.sendMessage(SourceMessage.Stream.HEARTBEAT);
      }
    }
    if (hello == null) {
      sendHandshakeHeartbeat();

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
  Consumer<Version> prepareMark(SourceTime time) {
    StreamSender current = stream;
    long probe = probeMillis;
    return current == null || probe < 0
        ? _ -> {}
        : position -> current.addMark(position, probe, time);
  }

  void receiveMessage(Packet packet, SinkMessage message) {
    lastReceiveNanos = context.getNanoTime();
    if (!window.getChannel().acceptPacket(packet)) {
      sink.closeSession();
      return;
    }
    switch (message) {
      case SinkMessage.Reset _,
          SinkMessage.Announce _,
          SinkMessage.ProbeReply _,
          SinkMessage.CopyRequest _ ->
          sink.closeSession();
      case SinkMessage.Refuse refuse -> receiveRefusal(refuse);
      case SinkMessage.Hello received -> receiveHello(received);
      case SinkMessage.Ack ack -> receiveAck(ack);
      case SinkMessage.CheckReply _, SinkMessage.SketchReply _, SinkMessage.VersionReply _ ->
          requirePhase(fullsync, message).receiveReply(message, packet.statements());
      case SinkMessage.Restore restore ->
          sink.getLostWriteReceiver()
              .applyGroups(restore, packet.statements(), this::sendRestoreReply);
    }
  }

  /** The sink acts on {@code reply} once it has the applied writes, so they precede it. */
  private void sendRestoreReply(SourceMessage.RestoreReply reply) {
    if (stream != null) {
      stream.sendStream(true);
    }
    window.sendMessage(reply);
  }

  private static <T> T requirePhase(@Nullable T phase, SinkMessage message) {
    if (phase == null) {
      throw new MalformedDataException(
          message.getClass().getSimpleName() + " arrived before it was requested");
    }
    return phase;
  }

  private void receiveRefusal(SinkMessage.Refuse refuse) {
    sink.checkForLostData(Version.ZERO);
    sink.refuseSession(refuse.cause());
  }

  private void receiveHello(SinkMessage.Hello received) {
    hello = received;
    sink.recordHello(received);
    LossWindows.recordHello(context, sink.getName(), received);

    boolean unknownPosition = !sink.checkPosition(received.runId(), received.position());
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
      sink.acceptSink();
      beginStream(received);
    }
  }

  private void beginStream(SinkMessage.Hello received) {
    long runId = context.createRandomId();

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

              received.openStartGap(received.coverage(), start);
              startOffset =
                  window.sendMessage(new SourceMessage.Start(received.nonce(), runId, start));

              stream = new StreamSender(context, window, sink.getRecord(), start, received);
              fullsync = new Fullsync(context, window, stream, sink.getRequests());
              runTick();
            });
  }

  private boolean isInQueue(SinkMessage.Hello received) {
    Version position = received.position();
    return !context.leader().getState().queueStart().position().isAfter(position)
        && (position.epoch() == context.state().epoch || received.isComplete());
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
      sink.recordAck(ack);
      stream.resumeStream();
      fullsync.advanceFullsync();
    }
  }
}
