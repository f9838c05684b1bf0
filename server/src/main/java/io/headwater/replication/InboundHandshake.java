package io.headwater.replication;

import io.headwater.binary.MalformedDataException;
import io.headwater.delta.InflatedDeltas;
import io.headwater.partition.PartitionState;
import io.headwater.partition.Role;
import io.headwater.record.Version;
import io.headwater.replication.lostwrites.LostWriteExporter;
import io.headwater.replication.protocol.Coverage;
import io.headwater.replication.protocol.EvidenceBounds;
import io.headwater.replication.protocol.EvidenceCursor;
import io.headwater.replication.protocol.History;
import io.headwater.replication.protocol.HistoryPrefix;
import io.headwater.replication.protocol.SessionChannel;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.session.InboundBatches;
import io.headwater.replication.session.ReplyMemory;
import io.headwater.replication.session.SessionScope;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.Watermark;
import io.headwater.replication.takeover.AdoptionEvidence;
import io.headwater.replication.takeover.OfferReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sink's side of a session until its stream starts: Open, Pull and Start. */
final class InboundHandshake {
  private final LeaderContext context;
  private final SinkRole role;
  private final SessionChannel channel;

  private final SessionScope scope;
  private final InboundBatches batches;
  private final ReplyMemory offerMemory;
  private final boolean reset;
  private final ReplicationState state;
  private SourceMessage.@Nullable Open open;
  private SinkMessage.@Nullable Hello hello;
  private @Nullable OfferReader offers;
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
    this.offerMemory = new ReplyMemory(context, scope);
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
    PartitionState partition = context.leader().getState();
    if (received.restored()
        && !reset
        && state.hasData()
        && !state.restorePending
        && state.takeover.isOwnEpoch(partition.position().epoch())
        && (state.takeover.followed
            || received.history().containsEpoch(partition.position().epoch()))) {
      // A backup does not show which writes of this former source were lost, so it offers them all.
      // Those of a rival would outrank the changes that the sinks have shown.
      state.takeover.forgetOwnEpochs();
      state.takeover.lastForeignPosition =
          new Version(partition.position().epoch(), state.sink.confirmedSequence);
      context.leader().setState(partition.withRole(Role.SINK, partition.position()));
    }
    batches.requireEntry();
    batches.runAfterCommit(
        () -> {
          if (reset) {
            hello =
                new SinkMessage.Hello(
                    context.createRandomId(),
                    context.getDirective().changedSites(),
                    // The sink may have belonged to another deployment.
                    List.of(),
                    History.EMPTY,
                    Version.ZERO,
                    new Coverage(),
                    0,
                    false,
                    Version.ZERO,
                    InflatedDeltas.DEFLATER_FINGERPRINT,
                    scope.getHeapShareBytes(),
                    /* continuous= */ false,
                    EvidenceCursor.ZERO,
                    /* hasEvidenceOffer= */ false,
                    /* epochKnownToSource= */ false,
                    /* formerSource= */ false);
          } else {
            offers = new OfferReader(context, received);
            hello =
                new SinkMessage.Hello(
                    context.createRandomId(),
                    context.getDirective().changedSites(),
                    List.copyOf(state.takeover.unfencedSinceMillis.keySet()),
                    state.history,
                    context.getAppliedState().position(),
                    state.coverage.createCopy(),
                    state.sink.runId,
                    offers.hasOffer(),
                    offers.getTombstoneHorizon(),
                    InflatedDeltas.DEFLATER_FINGERPRINT,
                    scope.getHeapShareBytes(),
                    state.takeover.continuous,
                    findEvidenceCursor(received.history()),
                    offers.hasEvidenceOffer(),
                    state.isLastEpochKnownTo(state.sourceSite, state.epoch),
                    !state.takeover.ownEpochs.isEmpty());
          }
          channel.sendMessage(hello);
        });
  }

  /** A former source has appended its lost writes to older rows, so it needs those again. */
  private EvidenceCursor findEvidenceCursor(History sourceHistory) {
    EvidenceCursor cursor =
        state.evidence.receivedEpoch == state.epoch
            ? state.evidence.receivedCursor
            : EvidenceCursor.ZERO;
    Version shared =
        Version.min(
            context.getAppliedState().position(), state.history.findCommonPrefix(sourceHistory));
    return state.takeover.ownEpochs.isEmpty()
        ? cursor.skipThrough(state.coverage.getCompletePosition(shared))
        : cursor;
  }

  private OfferReader getOfferReader() {
    if (offers == null) {
      throw new MalformedDataException("Pull arrived before Hello was sent");
    }
    return offers;
  }

  void answerEvidencePull(SourceMessage.PullEvidence pull) {
    OfferReader reader = getOfferReader();
    offerMemory.readPage(
        view -> reader.readEvidenceOffer(view, pull.cursor()),
        OfferReader::estimateHeapBytes,
        channel::sendReply);
  }

  void answerPull(SourceMessage.Pull pull) {
    OfferReader reader = getOfferReader();
    Long firstHash = pull.firstHash();
    if (firstHash == null) {
      offerMemory.releasePage();
      return;
    }
    offerMemory.readPage(
        view -> reader.readOffer(view, firstHash),
        OfferReader::estimateHeapBytes,
        channel::sendReply);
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
      AdoptionEvidence.setBounds(context, EvidenceBounds.NONE);
      role.setCompleteThrough(Watermark.convertWallTime(0, context.getClock()));
    }
    state.takeover.continuous |= start.firstStream() && state.history.isEmpty();
    Version shared =
        Version.min(partition.position(), state.history.findCommonPrefix(open.history()));
    recordFormerPrefix(open.history(), partition.position());
    state.sink.divergentChangeCount =
        state.getDivergentChangeCount()
            + Math.max(0, partition.position().sequence() - shared.sequence());
    hello.openStartGap(state.coverage, open.history(), start.position());
    state.history = open.history();
    state.sink.runId = start.runId();
    state.evidence.sourcePurgedKeysStart = null;
    context
        .leader()
        .setState(partition.withRole(reset ? Role.REJOINING : partition.role(), start.position()));
    offers = null;
    started = true;
    batches.requireEntry();
  }

  /** Call this before the partition, which is at {@code position}, takes {@code sourceHistory}. */
  private void recordFormerPrefix(History sourceHistory, Version position) {
    Version completePosition = state.coverage.getCompletePosition(position);
    boolean offeredAllChanges =
        state.seeded && !state.restorePending && state.takeover.ownEpochs.isEmpty();
    if (reset || !offeredAllChanges) {
      state.sink.formerPrefix = HistoryPrefix.EMPTY;
    } else if (completePosition.isAfter(state.history.findCommonPrefix(sourceHistory))) {
      state.sink.formerPrefix = new HistoryPrefix(state.history, completePosition);
    }
  }
}
