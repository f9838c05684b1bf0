package io.headwater.replication;

import io.headwater.binary.MalformedDataException;
import io.headwater.link.Packet;
import io.headwater.link.Statement;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import io.headwater.replication.fullsync.Fullsync;
import io.headwater.replication.protocol.History;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.protocol.SourceTime;
import io.headwater.replication.session.SendWindow;
import io.headwater.replication.session.StreamLiveness;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.stream.CatchUpPolicy;
import io.headwater.replication.stream.StreamSender;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The source's end of one session: the handshake, then the stream and fullsync. */
final class OutboundSession {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(250);
  private static final Duration FIRST_HANDSHAKE_HEARTBEAT_INTERVAL = Duration.ofMillis(50);

  /** The phases of a session, in their order. */
  private sealed interface Phase {}

  /**
   * {@code Open} is unanswered. The next heartbeat follows {@code heartbeatInterval} of silence.
   */
  private record Opening(Duration heartbeatInterval) implements Phase {}

  /** The sink has answered. Its run is being committed, unless the session is about to end. */
  private record Starting(SinkMessage.Hello hello) implements Phase {}

  /** {@code Start} was sent as the packet at {@code startOffset}. */
  private record Streaming(StreamSender stream, Fullsync fullsync, long startOffset)
      implements Phase {}

  private final LeaderContext context;
  private final SinkTracker sink;
  private final SendWindow window;
  private final long resetId;
  private final boolean joining;
  private final long connectionNumber;
  private final long openNanos;
  private final StreamLiveness liveness;

  private Phase phase = new Opening(FIRST_HANDSHAKE_HEARTBEAT_INTERVAL);
  private long confirmedOffset;

  /** See {@link SinkMessage.Hello#maxRecordBytes}. */
  private long maxRecordBytes = SinkMessage.Hello.NO_LIMIT;

  /** Whether the accepted {@code Hello} waits until the partition fits into the sink's disk. */
  private boolean awaitingSpace;

  /** The last drain for which this session has sent a packet, and that packet's offset. */
  private long probedDrainRevision;

  private long drainProbeOffset;
  private long lastReceiveNanos;
  private long probeMillis = -1;
  private SinkMessage.@Nullable Ack lastAck;
  private final ContactProbes contactProbes;

  OutboundSession(LeaderContext context, SinkTracker sink, long resetId) {
    this.context = context;
    this.sink = sink;
    this.resetId = resetId;
    this.joining = sink.isJoining();
    this.window =
        new SendWindow(
            context,
            context.createChannel(sink.getName(), context.createRandomId()),
            sink.getName());
    this.connectionNumber = window.getLink().getConnectionNumber();
    this.openNanos = context.getNanoTime();
    this.contactProbes = sink.getConfirmations().getContactProbes();
    contactProbes.beginSession(openNanos);
    this.liveness = new StreamLiveness(context, window.getLink());

    window.sendMessage(new SourceMessage.Open(context.state().history, resetId, joining));
    window.getLink().flushPackets();
  }

  long getSessionId() {
    return window.getChannel().getSessionId();
  }

  @Nullable StreamSender getStream() {
    return phase instanceof Streaming streaming ? streaming.stream : null;
  }

  /** Returns whether the sink's last acknowledgement precedes the listing of some lost write. */
  boolean isSinkListing() {
    return lastAck != null && lastAck.lostWrites().listing();
  }

  /** Returns the last acknowledgement of the started stream, or null. */
  SinkMessage.@Nullable Ack getLastAck() {
    return lastAck;
  }

  /** Sends the applied changes, and has them acknowledged, without waiting for any batch. */
  void requestAck() {
    if (phase instanceof Streaming streaming) {
      streaming.stream.sendStream(true);
      contactProbes.addProbe(
          window.sendMessage(new SourceMessage.AckRequest()), context.getNanoTime());
      window.getLink().flushPackets();
    }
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

  boolean isJoining() {
    return joining;
  }

  long getResetId() {
    return resetId;
  }

  boolean isUnansweredFor(Duration timeout) {
    return phase instanceof Opening && context.hasElapsed(timeout, openNanos);
  }

  boolean isAnswering() {
    return !(phase instanceof Opening)
        && !context.hasElapsed(SinkTracker.SILENCE_TIMEOUT, lastReceiveNanos);
  }

  /** Returns whether the sink has answered before, but has missed a heartbeat since. */
  boolean isStalled() {
    return !(phase instanceof Opening)
        && context.hasElapsed(HEARTBEAT_INTERVAL.multipliedBy(2), lastReceiveNanos);
  }

  boolean hasGap() {
    return switch (phase) {
      case Opening _ -> true;
      case Starting(SinkMessage.Hello hello) -> hello.coverage().hasGap() || !isInQueue(hello);
      case Streaming streaming -> streaming.stream.getGaps().getCoverage().hasGap();
    };
  }

  /** Returns whether the sink has yet to report what it holds. */
  boolean isOpening() {
    return phase instanceof Opening;
  }

  double getRepairedFraction() {
    return phase instanceof Streaming ? sink.getRepairProgress().computeSentFraction() : 0;
  }

  void closeSession() {
    window.getScope().closeScope();
  }

  void runTick() {
    if (awaitingSpace && phase instanceof Starting(SinkMessage.Hello hello)) {
      beginRunIfSinkHasSpace(hello);
    } else if (phase instanceof Streaming && exceedsSinkSpace()) {
      sink.closeSession();
      return;
    }
    if (phase instanceof Streaming streaming) {
      streaming.stream.sendStream(false);
      streaming.fullsync.advanceFullsync();
      if (probedDrainRevision != context.state().source.drainRevision) {
        probedDrainRevision = context.state().source.drainRevision;
        drainProbeOffset = window.sendMessage(SourceMessage.Stream.HEARTBEAT);
      }
    }
    if (phase instanceof Opening(Duration heartbeatInterval)) {
      sendHandshakeHeartbeat(heartbeatInterval);
    } else if (window.isIdleFor(HEARTBEAT_INTERVAL)) {
      window.sendMessage(SourceMessage.Stream.HEARTBEAT);
    }
  }

  /**
   * A leader change drops packets. If it dropped Open or Hello, the reply to a heartbeat ends this
   * session before the open timeout does (journal/decisions/leader-change.md). A sink that has not
   * entered this epoch gets none, because it would answer Reset while it commits the epoch.
   */
  private void sendHandshakeHeartbeat(Duration interval) {
    if (sink.getRecord().completePosition.epoch() == context.state().epoch
        && window.isIdleFor(interval)) {
      phase = new Opening(interval.multipliedBy(2));
      window.sendMessage(SourceMessage.Stream.HEARTBEAT);
    }
  }

  /**
   * Returns the receiver of a position that holds every write acknowledged before the sink's latest
   * probe.
   */
  Consumer<Version> prepareMark(SourceTime time, boolean namesSinks) {
    StreamSender current = getStream();
    long probe = probeMillis;
    return current == null || probe < 0
        ? _ -> {}
        : position -> current.addMark(position, probe, time, namesSinks);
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
      case SinkMessage.CheckReply _,
          SinkMessage.DivergenceReply _,
          SinkMessage.SketchReply _,
          SinkMessage.VersionReply _ ->
          requireStreaming(message).fullsync.receiveReply(message, packet.statements());
      case SinkMessage.Restore restore -> receiveRestore(restore, packet.statements());
    }
  }

  private void receiveRestore(SinkMessage.Restore restore, List<Statement> statements) {
    StreamSender stream = requireStreaming(restore).stream;
    sink.getLostWriteReceiver()
        .applyGroups(
            restore,
            statements,
            reply -> {
              // The sink acts on the reply once it has the applied writes.
              stream.sendStream(true);
              window.sendMessage(reply);
            });
  }

  private Streaming requireStreaming(SinkMessage message) {
    if (phase instanceof Streaming streaming) {
      return streaming;
    }
    throw new MalformedDataException(message.getClass().getSimpleName() + " arrived before Start");
  }

  private void receiveRefusal(SinkMessage.Refuse refuse) {
    sink.getLag().checkForLostData(Version.ZERO);
    sink.refuseSession(refuse.cause());
  }

  private void receiveHello(SinkMessage.Hello received) {
    if (!(phase instanceof Opening)) {
      throw new MalformedDataException("Hello arrived twice");
    }
    phase = new Starting(received);
    if (sink.acceptHello(received, window::sendMessage)) {
      maxRecordBytes = received.maxRecordBytes();
      beginRunIfSinkHasSpace(received);
    }
  }

  private void beginRunIfSinkHasSpace(SinkMessage.Hello received) {
    awaitingSpace = exceedsSinkSpace();
    if (!awaitingSpace) {
      beginRun(received);
    }
  }

  private boolean exceedsSinkSpace() {
    return maxRecordBytes != SinkMessage.Hello.NO_LIMIT
        && context.getStore().summarizeLeaves(LeafRange.ALL).recordBytes() > maxRecordBytes;
  }

  private void beginRun(SinkMessage.Hello received) {
    long runId = context.createRandomId();
    sink.getRecord().beginRun(received.runId(), runId);
    if (context.state().takeover.isOwnEpoch(received.position().epoch())) {
      // A sink that later loses entries may return to a run that is no longer listed.
      sink.getRecord().streamPosition =
          Version.max(sink.getRecord().streamPosition, received.position());
    }
    window.getScope().commitState(() -> startStream(received, runId));
  }

  /** Each group with a gap is repaired from its own position; the others continue in the stream. */
  private void startStream(SinkMessage.Hello received, long runId) {
    // The backlog of a full sink may grow the partition before it shrinks it.
    boolean replays =
        !received.isDiskFull()
            && isInQueue(received)
            && CatchUpPolicy.shouldReplay(context, received);
    Version start = replays ? received.position() : context.getAppliedState().position();
    sink.getBacklog().countOverflow();
    received.openStartGap(received.coverage(), start);
    long startOffset = window.sendMessage(new SourceMessage.Start(received.nonce(), runId, start));
    var stream = new StreamSender(context, window, sink.getRecord(), start, received);
    stream.getGaps().preferGroups(context.state().synchronous.usedGroups());
    sink.getRepairProgress().beginSession(stream.getGaps(), received.position());
    phase =
        new Streaming(
            stream, new Fullsync(context, window, stream, sink.getRequests()), startOffset);
    runTick();
    window.getLink().flushPackets();
  }

  private boolean isInQueue(SinkMessage.Hello received) {
    Version position = received.position();
    return !context.getPendingState().getState().queueStart().position().isAfter(position)
        && (received.isComplete()
            || (position.epoch() == context.state().epoch && !mayPrecedeRollback(received)));
  }

  /**
   * Returns whether the stream position of a sink with a gap may be on a branch that older disks
   * have lost. The same sequence number can lie inside a transaction of the queue.
   */
  private boolean mayPrecedeRollback(SinkMessage.Hello received) {
    Version complete = received.coverage().getCompletePosition(received.position());
    return context.state().history.branches().stream()
        .filter(History.Branch::isMarker)
        .map(History.Branch::getStart)
        .anyMatch(start -> !complete.isAfter(start) && received.position().isAfter(start));
  }

  private void receiveAck(SinkMessage.Ack ack) {
    window.confirmPackets(ack.offset());
    probeMillis = ack.probeMillis();
    if (phase instanceof Streaming(StreamSender stream, Fullsync fullsync, long startOffset)
        && ack.offset() > startOffset) {
      confirmedOffset = ack.offset();
      liveness.recordPacket();
      if (resetId != 0) {
        sink.getRecord().resetId = resetId;
      }
      lastAck = ack;
      contactProbes.recordAck(ack.offset());
      sink.recordAck(ack, stream.getGaps().getCoverage());
      stream.resumeStream();
      fullsync.advanceFullsync();
    }
  }
}
