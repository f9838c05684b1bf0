package io.headwater.replication;

import io.headwater.binary.MalformedDataException;
import io.headwater.delta.InflatedDeltas;
import io.headwater.partition.PartitionState;
import io.headwater.partition.Role;
import io.headwater.record.Version;
import io.headwater.replication.lostwrites.LostWriteExporter;
import io.headwater.replication.protocol.Coverage;
import io.headwater.replication.protocol.History;
import io.headwater.replication.protocol.SessionChannel;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.session.InboundBatches;
import io.headwater.replication.session.SessionScope;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.Watermark;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sink's side of a session until its stream starts: Open and Start. */
final class InboundHandshake {
  private final LeaderContext context;
  private final SinkRole role;
  private final SessionChannel channel;

  private final SessionScope scope;
  private final InboundBatches batches;

  private final boolean reset;
  private final ReplicationState state;
  private SourceMessage.@Nullable Open open;
  private SinkMessage.@Nullable Hello hello;

  private boolean started;

  InboundHandshake(
      LeaderContext context,
      SinkRole role,
      SessionChannel channel,
      SessionScope scope,
      InboundBatches batches,
      boolean reset) {
    this.context = context;
    this.role = role;
    this.channel = channel;

    this.scope = scope;
    this.batches = batches;

    this.reset = reset;
    this.state = context.state();
  }

  boolean isStarted() {
    return started;
  }

  /**
   * The entry proves that this replica leads, and that the previous session's entries are applied.
   */
  void evaluateOpen(SourceMessage.Open received) {
    open = received;

    batches.requireEntry();
    batches.runAfterCommit(
        () -> {
          if (reset) {
            hello =
                new SinkMessage.Hello(
                    context.createRandomId(),
                    List.of(),
                    // The sink may have belonged to another deployment.
                    List.of(),
                    History.EMPTY,
                    Version.ZERO,
                    new Coverage(),
                    0,
                    InflatedDeltas.DEFLATER_FINGERPRINT,
                    scope.getHeapShareBytes(),
                    /* continuous= */ false,

                    /* epochKnownToSource= */ false);
          } else {

            hello =
                new SinkMessage.Hello(
                    context.createRandomId(),
                    List.of(),
                    List.copyOf(state.takeover.unfencedSinceMillis.keySet()),
                    state.history,
                    context.getAppliedState().position(),
                    state.coverage.createCopy(),
                    state.sink.runId,
                    InflatedDeltas.DEFLATER_FINGERPRINT,
                    scope.getHeapShareBytes(),
                    state.takeover.continuous,
                    state.isLastEpochKnownTo(state.sourceSite, state.epoch));
          }
          channel.sendMessage(hello);
        });
  }

  void evaluateStart(SourceMessage.Start start) {
    if (open == null
        || hello == null
        || start.nonce() != hello.nonce()
        || hello.position().isAfter(start.position())
        || (start.position().epoch() != state.epoch
            && !(start.position().equals(hello.position())
                && hello.isCompleteIn(open.history())))) {
      throw new MalformedDataException(
          "Start at position=" + start.position() + " does not answer this session's Hello");
    }
    LostWriteExporter.beginExport(context, open.history());
    PartitionState partition = context.leader().getState();
    if (reset) {
      state.sink.resetId = open.resetId();
      state.seeded = false;
      state.sink.completeThroughMillis = 0;
      state.agreementMillis = 0;
      state.sink.confirmedSequence = 0;
      state.takeover.continuous = false;
      state.inheritedHorizon = start.position();

      role.setCompleteThrough(Watermark.convertWallTime(0, context.getClock()));
    }
    state.takeover.continuous |= start.firstStream() && state.history.isEmpty();
    Version shared =
        Version.min(partition.position(), state.history.findCommonPrefix(open.history()));

    state.sink.divergentChangeCount =
        state.getDivergentChangeCount()
            + Math.max(0, partition.position().sequence() - shared.sequence());
    hello.openStartGap(state.coverage, open.history(), start.position());
    state.history = open.history();
    state.sink.runId = start.runId();

    context
        .leader()
        .setState(partition.withRole(reset ? Role.REJOINING : partition.role(), start.position()));

    started = true;
    batches.requireEntry();
  }
}
