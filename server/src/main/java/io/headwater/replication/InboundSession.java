package io.headwater.replication;

import io.headwater.binary.MalformedDataException;
import io.headwater.link.Packet;
import io.headwater.link.Statement;
import io.headwater.replication.lostwrites.LostWriteRestore;
import io.headwater.replication.protocol.SessionChannel;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.session.InboundBatches;
import io.headwater.replication.session.SessionScope;
import io.headwater.replication.session.StreamLiveness;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.stream.StreamReceiver;
import io.headwater.replication.stream.StreamedGroups;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A sink's end of one session with its source: the handshake, and then the stream. */
final class InboundSession implements InboundPipeline.Handler {
  private final LeaderContext context;
  private final SinkRole role;
  private final SessionChannel channel;
  private final SessionScope scope;
  private final InboundBatches batches;
  private final InboundHandshake handshake;
  private final StreamedGroups groups;
  private final InboundPipeline pipeline;
  private final StreamLiveness liveness;
  private final StreamReceiver streamReceiver;
  private @Nullable LostWriteRestore restore;
  private long lastReceiveNanos;

  InboundSession(LeaderContext context, SinkRole role, SessionChannel channel, boolean reset) {
    this.context = context;
    this.role = role;
    this.channel = channel;
    this.scope = new SessionScope(context);
    this.batches = new InboundBatches(scope);
    this.handshake = new InboundHandshake(context, role, channel, scope, batches, reset);
    this.groups = new StreamedGroups(context, batches);
    this.pipeline = new InboundPipeline(context, channel, scope, batches, groups, this);
    this.liveness = new StreamLiveness(context, channel.getLink());
    this.streamReceiver = new StreamReceiver(context, role, batches, pipeline.getApplier());
  }

  long getSessionId() {
    return channel.getSessionId();
  }

  boolean isReceiving() {
    return !context.hasElapsed(SinkTracker.SILENCE_TIMEOUT, lastReceiveNanos);
  }

  StreamLiveness getLiveness() {
    return liveness;
  }

  boolean isStarted() {
    return handshake.isStarted();
  }

  void closeSession() {
    pipeline.closePipeline();
  }

  /**
   * Lets {@code attached} send in this session and receive its replies, unless a cancelled restore
   * still awaits one.
   */
  void attachRestore(LostWriteRestore attached) {
    if (isAwaitingRestoreReply()) {
      return;
    }
    restore = attached;
    attached.attachSession(channel, scope);
  }

  boolean isAwaitingRestoreReply() {
    return restore != null && restore.isAwaitingReply();
  }

  void receiveMessage(Packet packet, SourceMessage message) {
    lastReceiveNanos = context.getNanoTime();
    if (handshake.isStarted()) {
      liveness.recordPacket();
    }
    pipeline.receiveMessage(packet, message);
  }

  /** Continues with packets that have waited for the link to the source, or for log entries. */
  void runTick() {
    if (handshake.isDiskStateOutdated()) {
      channel.sendMessage(new SinkMessage.Reset());
      onReset();
    } else {
      pipeline.processInbox();
    }
  }

  @Override
  public void checkPhase(SourceMessage message) {
    boolean precedesStream =
        message instanceof SourceMessage.Open
            || message instanceof SourceMessage.Start
            || message instanceof SourceMessage.UnknownPosition;
    if (precedesStream == handshake.isStarted()
        && !message.equals(SourceMessage.Stream.HEARTBEAT)) {
      throw new MalformedDataException(
          message.getClass().getSimpleName() + " arrived in the wrong phase");
    }
  }

  @Override
  public boolean evaluateMessage(SourceMessage message, List<Statement> statements) {
    switch (message) {
      case SourceMessage.Open open -> handshake.evaluateOpen(open);
      case SourceMessage.Start start -> {
        handshake.evaluateStart(start);
        pipeline.replaceDivergentTombstones();
      }
      case SourceMessage.UnknownPosition unknown -> {
        handshake.evaluateUnknownPosition(unknown.knownThrough());
        return false;
      }
      case SourceMessage.Stream stream -> {
        if (handshake.isStarted()) {
          groups.finishRejoining();
          handshake.finishJoining();
        }
        return streamReceiver.evaluateStream(stream, statements);
      }
      case SourceMessage.Skip skip -> streamReceiver.evaluateSkip(skip.position());
      case SourceMessage.RestoreReply reply ->
          batches.runAfterCommit(
              () -> {
                if (restore != null) {
                  restore.receiveReply(reply);
                }
              });
      default ->
          throw new MalformedDataException("a source sent " + message.getClass().getSimpleName());
    }
    return true;
  }

  @Override
  public Supplier<SinkMessage.Ack> prepareAck(long endOffset) {
    return streamReceiver.prepareAck(endOffset);
  }

  @Override
  public void onReset() {
    role.closeSession();
  }
}
