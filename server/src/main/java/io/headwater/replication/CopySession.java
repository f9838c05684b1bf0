package io.headwater.replication;

import io.headwater.binary.MalformedDataException;
import io.headwater.link.Packet;
import io.headwater.link.Statement;
import io.headwater.record.SlotGroups;
import io.headwater.record.Version;
import io.headwater.replication.protocol.HistoryPosition;
import io.headwater.replication.protocol.SessionChannel;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.session.InboundBatches;
import io.headwater.replication.session.SessionScope;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.stream.CopiedGroups;
import java.util.List;
import java.util.function.Supplier;

/**
 * A candidate's end of a session with a frozen donor. It has no handshake and no stream: it
 * receives repairs, and holds each group whose hash is equal.
 */
final class CopySession implements InboundPipeline.Handler {
  private final SessionChannel channel;
  private final Version position;
  private final Runnable onClosed;
  private final InboundPipeline pipeline;

  /**
   * Receives the slot groups in the mask {@code groups}, which the donor has at {@code position}.
   * {@code onClosed} runs if the session resets itself.
   */
  CopySession(
      LeaderContext context,
      SessionChannel channel,
      HistoryPosition position,
      long groups,
      Runnable onClosed) {
    this.channel = channel;
    this.position = position.version();
    this.onClosed = onClosed;
    var scope = new SessionScope(context);
    var batches = new InboundBatches(scope);
    var target = new CopiedGroups(context, batches, position, groups);
    this.pipeline = new InboundPipeline(context, channel, scope, batches, target, this);
    pipeline.replaceDivergentTombstones();
  }

  long getSessionId() {
    return channel.getSessionId();
  }

  void receiveMessage(Packet packet, SourceMessage message) {
    pipeline.receiveMessage(packet, message);
  }

  void runTick() {
    pipeline.processInbox();
  }

  void closeSession() {
    pipeline.closePipeline();
  }

  @Override
  public void checkPhase(SourceMessage message) {}

  @Override
  public boolean evaluateMessage(SourceMessage message, List<Statement> statements) {
    if (!message.equals(SourceMessage.Stream.HEARTBEAT)) {
      throw new MalformedDataException("a donor sent " + message.getClass().getSimpleName());
    }
    return true;
  }

  @Override
  public Supplier<SinkMessage.Ack> prepareAck(long endOffset) {
    return () ->
        new SinkMessage.Ack(
            endOffset,
            position,
            Version.ZERO,
            SlotGroups.ALL,
            0,
            false,
            SinkMessage.LostWriteReport.NONE);
  }

  @Override
  public void onReset() {
    closeSession();
    onClosed.run();
  }
}
