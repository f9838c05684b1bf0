package io.headwater.replication;

import io.headwater.binary.MalformedDataException;
import io.headwater.link.Packet;
import io.headwater.record.Epochs;
import io.headwater.record.Key;
import io.headwater.record.LeafRange;
import io.headwater.replication.fullsync.Fullsync;
import io.headwater.replication.fullsync.FullsyncRequests;
import io.headwater.replication.protocol.HistoryPosition;
import io.headwater.replication.protocol.SessionChannel;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.session.SendWindow;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.SinkRecord;
import io.headwater.replication.stream.FrozenStream;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The donor's end of a {@link CandidateCatchUp}. A partition that has promised the candidate's
 * epoch changes no record, so {@link Fullsync} can send its slot groups at their stored position,
 * with their original versions. It stores nothing: the candidate repeats its request at any leader.
 */
final class FrozenSender {
  private static final Logger LOGGER = LoggerFactory.getLogger(FrozenSender.class);
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(250);

  /** A candidate that has lost its leader sends no Reset. Its next one starts another session. */
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(30);

  /** One {@link SinkMessage.CopyRequest}. */
  private final class Session {
    private final String candidateSite;
    private final SinkMessage.CopyRequest request;
    private final SendWindow window;
    private long lastReceiveNanos = context.getNanoTime();

    /** Null until the records are those of the published state. */
    private @Nullable Fullsync fullsync;

    Session(String candidateSite, SessionChannel channel, SinkMessage.CopyRequest request) {
      this.candidateSite = candidateSite;
      this.request = request;
      this.window = new SendWindow(context, channel, candidateSite);
    }

    void advanceSession() {
      if (fullsync == null && context.isSettled()) {
        fullsync =
            new Fullsync(
                context,
                window,
                new FrozenStream(request, context.getConfig().heapShareBytes()),
                new FullsyncRequests(context, new SinkRecord(), window.getLink()));
      }
      if (fullsync != null) {
        fullsync.advanceFullsync();
      }
    }
  }

  private final LeaderContext context;
  private @Nullable Session session;

  FrozenSender(LeaderContext context) {
    this.context = context;
  }

  void runTick() {
    Session current = session;
    if (current == null) {
      return;
    }
    if (!isFrozen() || context.hasElapsed(SILENCE_TIMEOUT, current.lastReceiveNanos)) {
      stopSending();
      return;
    }
    current.advanceSession();
    if (current.window.isIdleFor(HEARTBEAT_INTERVAL)) {
      current.window.sendMessage(SourceMessage.Stream.HEARTBEAT);
    }
  }

  /** Call this when the role ends, and when the candidate has forked and opens its stream. */
  void stopSending() {
    if (session != null) {
      session.window.getScope().closeScope();
      session = null;
    }
  }

  void receiveMessage(String remoteSite, Packet packet, SinkMessage message) {
    if (message instanceof SinkMessage.CopyRequest request) {
      startSession(remoteSite, packet, request);
      return;
    }
    Session current = session;
    if (current == null
        || current.window.getChannel().getSessionId() != packet.sessionId()
        || !current.candidateSite.equals(remoteSite)) {
      return;
    }
    current.lastReceiveNanos = context.getNanoTime();
    try {
      if (!current.window.getChannel().acceptPacket(packet)
          || message instanceof SinkMessage.Reset) {
        stopSending();
      } else if (message instanceof SinkMessage.Ack ack) {
        current.window.confirmPackets(ack.offset());
        current.advanceSession();
      } else if (current.fullsync != null) {
        current.fullsync.receiveReply(message, packet.statements());
      }
    } catch (MalformedDataException exception) {
      LOGGER.warn(
          "partition={} got an invalid message from {}: {}",
          packet.partition(),
          remoteSite,
          exception.getMessage());
      stopSending();
    }
  }

  /** A sink's role begins once its promise is applied, so its evaluated groups are durable. */
  private boolean isFrozen() {
    return context.state().history.getLastEpoch() != context.state().epoch;
  }

  private void startSession(String remoteSite, Packet packet, SinkMessage.CopyRequest request) {
    SessionChannel channel = context.createChannel(remoteSite, packet.sessionId());
    if (!channel.acceptPacket(packet)) {
      return;
    }
    String refusal = findRefusal(request);
    if (refusal != null) {
      channel.sendMessage(new SourceMessage.CopyRefusal(refusal));
      return;
    }
    stopSending();
    session = new Session(remoteSite, channel, request);
    session.advanceSession();
  }

  /**
   * Returns null if the requested groups are frozen at the requested position. A position names one
   * state for ever, so even a deposed leader can send it.
   */
  private @Nullable String findRefusal(SinkMessage.CopyRequest request) {
    ReplicationState state = context.state();
    if (state.epoch != request.epoch()) {
      return "it has promised epoch=%s; expected %s"
          .formatted(Epochs.formatEpoch(state.epoch), Epochs.formatEpoch(request.epoch()));
    }
    if (!isFrozen()) {
      return "it already follows epoch=" + Epochs.formatEpoch(request.epoch());
    }
    for (int slotGroup = 0; slotGroup < Key.SLOT_GROUP_COUNT; slotGroup++) {
      HistoryPosition position = context.getPositions().getExactPosition(slotGroup);
      if (request.coverage().hasGap(LeafRange.getSlotGroupLeaves(slotGroup).start())
          && !position.equals(request.position())) {
        return "slotGroup=%d is at position=%s; expected %s"
            .formatted(slotGroup, position.version(), request.position().version());
      }
    }
    return null;
  }
}
