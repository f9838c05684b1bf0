package io.headwater.replication;

import io.headwater.binary.MalformedDataException;
import io.headwater.link.Packet;
import io.headwater.link.Statement;
import io.headwater.partition.leader.EntryReservation;
import io.headwater.partition.repair.UndoLog;
import io.headwater.partition.write.Prefetcher;
import io.headwater.record.Key;
import io.headwater.replication.fullsync.FullsyncReceiver;
import io.headwater.replication.lostwrites.LostCollections;
import io.headwater.replication.protocol.KeyReferences;
import io.headwater.replication.protocol.SessionChannel;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.protocol.Statements;
import io.headwater.replication.session.InboundBatches;
import io.headwater.replication.session.SessionScope;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.stream.DivergentTombstones;
import io.headwater.replication.stream.GroupRepairs;
import io.headwater.replication.stream.RepairTarget;
import io.headwater.replication.stream.StatementApplier;
import io.headwater.runtime.HeapBudget;
import io.headwater.storage.KeyReads;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The receiving end of one session. It evaluates packets in order and in small batches, and sends
 * replies and acknowledgements only once a batch is applied. It answers fullsync itself, and passes
 * the other messages to its {@link Handler}.
 */
final class InboundPipeline {
  /** What distinguishes a sink's session from a candidate's. */
  interface Handler {
    /** Throws {@link MalformedDataException} if {@code message} may not arrive now. */
    void checkPhase(SourceMessage message);

    /** Returns false if {@code message} opened a gap that the sender does not know of. */
    boolean evaluateMessage(SourceMessage message, List<Statement> statements);

    /**
     * Returns the supplier of the acknowledgement of the evaluated state, for the packets below
     * {@code endOffset}. It is called once that state is applied.
     */
    Supplier<SinkMessage.Ack> prepareAck(long endOffset);

    /** The sender has been told that the session has ended. */
    void onReset();
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(InboundPipeline.class);

  /** Reads wait while an entry is applied, so entries are small. */
  private static final long MAX_ENTRY_BYTES = 96 << 10;

  /**
   * With one entry at a time, the commit latency would limit a replay
   * (journal/decisions/link-use.md).
   */
  private static final int MAX_UNAPPLIED_ENTRIES = 6;

  /**
   * The keys of the next packets are loaded while earlier ones are evaluated. One step covers at
   * least a packet and then up to this many statements (journal/decisions/repair-pipeline.md).
   */
  private static final int MAX_PREFETCHED_STATEMENTS = 256;

  /** Each statement with the key at the same index. */
  private record KeyedStatements(List<Key> keys, List<Statement> statements, boolean streamed) {}

  private record Received(Packet packet, SourceMessage message) {
    boolean hasChanges() {
      return (message instanceof SourceMessage.Stream || message instanceof SourceMessage.Repair)
          && !packet.statements().isEmpty();
    }

    /** Returns whether it compares stored data with the source's at the stream position. */
    boolean readsAppliedState() {
      return message instanceof SourceMessage.Check || message instanceof SourceMessage.Sketch;
    }
  }

  private final LeaderContext context;
  private final SessionChannel channel;
  private final SessionScope scope;
  private final Handler handler;
  private final HeapBudget.Account inboxMemory;
  private final EntryReservation entryMemory;
  private final InboundBatches batches;
  private final GroupRepairs repairs;
  private final DivergentTombstones divergentTombstones;
  private final StatementApplier applier;
  private final FullsyncReceiver fullsyncReceiver;
  private final Deque<Received> inbox = new ArrayDeque<>();

  /** The number of packets of {@link #inbox} that have changes. */
  private int changePacketCount;

  /** Where the first packet of {@link #inbox} continues, if it is a repair of several entries. */
  private int nextStatementIndex;

  private long evaluatedOffset;
  private boolean ackRequested;

  /** The last packets that were submitted to the background rate limit, and that passed it. */
  private long chargedOffset = -1;

  private long admittedOffset = -1;

  /** The last packet whose keys are being loaded, and the last whose keys are loaded. */
  private long prefetchedOffset = -1;

  private long loadedOffset = -1;

  /** Set when the sink has a gap that the source does not know of. The next session tells it. */
  private boolean failed;

  /**
   * Set after a lost packet. The earlier ones are still applied, so a sink that lacks memory
   * advances.
   */
  private boolean packetLost;

  /** The size of the next packet's records, if the source has announced it. */
  private long announcedBytes;

  InboundPipeline(
      LeaderContext context,
      SessionChannel channel,
      SessionScope scope,
      InboundBatches batches,
      RepairTarget target,
      Handler handler) {
    this.context = context;
    this.channel = channel;
    this.scope = scope;
    this.batches = batches;
    this.handler = handler;
    this.inboxMemory = scope.openAccount(context.site().budgets().getReceiveBudget());
    this.entryMemory = new EntryReservation(context.leader(), this::useMemoryGrant);
    this.repairs = new GroupRepairs(context);
    this.divergentTombstones =
        new DivergentTombstones(context, scope, batches, target, this::scheduleInbox);
    this.applier =
        new StatementApplier(context, target, new KeyReferences(scope.getHeapShareBytes()));
    this.fullsyncReceiver = new FullsyncReceiver(context, channel, scope, batches, applier, target);
  }

  StatementApplier getApplier() {
    return applier;
  }

  /** See {@link DivergentTombstones#requestPlaceholders}. */
  void replaceDivergentTombstones() {
    divergentTombstones.requestPlaceholders();
  }

  void closePipeline() {
    scope.closeScope();
    entryMemory.closeReservation();
  }

  void receiveMessage(Packet packet, SourceMessage message) {
    packetLost |= !channel.acceptPacket(packet);
    if (!packetLost) {
      inboxMemory.chargeBytes(packet.estimateHeapBytes());
      inbox.add(new Received(packet, message));
      changePacketCount += inbox.getLast().hasChanges() ? 1 : 0;
      processInbox();
    } else if (inbox.isEmpty()) {
      resetSession();
    }
  }

  private void resetSession() {
    channel.sendMessage(new SinkMessage.Reset());
    handler.onReset();
  }

  /** Evaluates at most one batch, so that the partition's other tasks wait for no more. */
  void processInbox() {
    divergentTombstones.startIfRequested();
    if (!isBatchAllowed() || !admitNextPacket() || !tryReserveMemory()) {
      return;
    }
    boolean continuing;
    do {
      evaluatePacket(inbox.element());
      continuing = admitNextPacket() && context.getEntryBuilder().getEntryBytes() < MAX_ENTRY_BYTES;
    } while (continuing && tryReserveMemory());
    if (failed || (packetLost && inbox.isEmpty())) {
      batches.runAfterCommit(this::resetSession);
    } else {
      Supplier<SinkMessage.Ack> ack = handler.prepareAck(evaluatedOffset);
      batches.runAfterCommit(() -> channel.sendMessage(ack.get()));
      if (ackRequested) {
        ackRequested = false;
        batches.runAfterCommit(channel.getLink()::flushPackets);
      }
      batches.runAfterCommit(this::scheduleInbox);
    }
    batches.commitBatch();
    if (!continuing) {
      entryMemory.cancelReservation();
    }
    divergentTombstones.startIfRequested();
    scheduleInbox();
  }

  private boolean tryReserveMemory() {
    Received next = inbox.element();
    if (next.message instanceof SourceMessage.Check check && check.binding()) {
      List<Key> deletedKeys = applier.getDeferredDeletes().listKeys(check.range());
      return entryMemory.tryReserve(
          deletedKeys.size(), deletedKeys.stream().mapToLong(Key::getEncodedLength).sum());
    }
    return !next.hasChanges()
        || entryMemory.tryReserve(
            next.packet.statements().size(),
            Math.max(announcedBytes, next.packet.estimateBytes()) + estimateKeptBytes(next));
  }

  private long estimateKeptBytes(Received received) {
    if (!context.state().coverage.hasGap() && !(received.message instanceof SourceMessage.Repair)) {
      return 0;
    }
    KeyedStatements listed = listStatements(received);
    return applier.estimateKeptBytes(listed.keys, listed.statements, listed.streamed);
  }

  /**
   * The packet that requested the memory may have fitted the partition's share since. An unused
   * grant would block the pool, on which a rollback or a listing depends.
   */
  private void useMemoryGrant() {
    if (inbox.isEmpty() || isWaitingForEntries(inbox.element())) {
      entryMemory.cancelReservation();
    }
    scheduleInbox();
  }

  private void scheduleInbox() {
    if (isBatchAllowed()) {
      scope.executeTask(this::processInbox);
    }
  }

  /**
   * No repair may change the records during a rollback. A session starts only after the listing of
   * earlier repairs, which needs the history that they left. A skip can begin the next repair of a
   * group, so the publication of the previous one must be applied.
   */
  private boolean isWaitingForEntries(Received next) {
    return switch (next.message) {
      case SourceMessage.Open _, SourceMessage.Start _ -> !repairs.isSettled();
      case SourceMessage.Skip _ -> UndoLog.isPublicationPending(context.leader());
      default -> divergentTombstones.isRequested() || repairs.isRollingBack();
    };
  }

  private boolean isBatchAllowed() {
    // A packet without changes gets no entry of its own, unless it would hold up later changes.
    int maxUnappliedCount = changePacketCount > 0 ? MAX_UNAPPLIED_ENTRIES : 1;
    // After a cut, the link back may connect or change its path a little later. It would drop the
    // Hello until then.
    return !inbox.isEmpty()
        && !isWaitingForEntries(inbox.element())
        && (evaluatedOffset > 0 || channel.getLink().isResponsive())
        && batches.getUnappliedCount() < maxUnappliedCount;
  }

  /** Returns whether the next packet can be evaluated now; a throttled one starts its wait. */
  private boolean admitNextPacket() {
    Received next = inbox.peek();
    if (next == null || failed || isWaitingForEntries(next)) {
      return false;
    }
    if (next.message instanceof SourceMessage.Stream stream && stream.throttled()) {
      long offset = next.packet.offset();
      if (chargedOffset < offset) {
        chargedOffset = offset;
        // Without a delay to wait for, the way through a background thread would limit the replay.
        admittedOffset = scope.isThrottled() ? admittedOffset : offset;
        scope.awaitRateLimit(
            next.packet.statements().size() * StatementApplier.THROTTLED_BYTES_PER_KEY,
            () -> {
              if (admittedOffset < offset) {
                admittedOffset = offset;
                processInbox();
              }
            });
      }
      return admittedOffset == offset && tryLoadKeys(next);
    }
    if (next.hasChanges()) {
      return tryLoadKeys(next);
    }
    return !next.readsAppliedState()
        || (!divergentTombstones.isPending()
            && batches.getUnappliedCount() == 0
            && context.getEntryBuilder().getEntryBytes() == 0);
  }

  /** Returns whether the keys of {@code next} are loaded; otherwise resumes once they are. */
  private boolean tryLoadKeys(Received next) {
    long offset = next.packet.offset();
    if (prefetchedOffset == loadedOffset) {
      startPrefetch();
    }
    return offset <= loadedOffset || prefetchedOffset == loadedOffset;
  }

  /** Loads the keys of further packets, unless enough loaded ones await their evaluation. */
  private void startPrefetch() {
    var reads = new KeyReads();
    int loadedCount = 0;
    int addedCount = 0;
    for (Received received : inbox) {
      if (Math.max(loadedCount, addedCount) >= MAX_PREFETCHED_STATEMENTS) {
        break;
      }
      if (received.packet.offset() <= loadedOffset) {
        loadedCount += 1 + received.packet.statements().size();
        continue;
      }
      addedCount += 1 + received.packet.statements().size();
      prefetchedOffset = received.packet.offset();
      if (received.hasChanges()) {
        KeyedStatements listed = listStatements(received);
        applier.addReads(listed.keys, listed.statements, listed.streamed, reads);
      }
    }
    CompletableFuture<Void> prefetch =
        addedCount == 0 ? null : context.getStore().prefetchKeys(reads);
    if (prefetch == null || prefetch.isDone()) {
      loadedOffset = prefetchedOffset;
    } else {
      var _ = prefetch.thenRun(() -> scope.executeTask(this::finishPrefetch));
      context
          .leader()
          .getReplica()
          .getScheduler()
          .schedule(Prefetcher.TIMEOUT, () -> prefetch.complete(null));
    }
  }

  private void finishPrefetch() {
    loadedOffset = prefetchedOffset;
    processInbox();
  }

  private KeyedStatements listStatements(Received received) {
    List<Statement> statements = received.packet.statements();
    if (received.message instanceof SourceMessage.Repair repair) {
      return new KeyedStatements(
          fullsyncReceiver.findRepairedKeys(repair, statements), statements, /* streamed= */ false);
    }
    // A statement without a key refers to a recent one, so its key is probably cached.
    List<Statement> named =
        statements.stream().filter(statement -> statement.key() != null).toList();
    return new KeyedStatements(Statements.getKeys(named), named, /* streamed= */ true);
  }

  /** Evaluates the first packet of {@link #inbox}, and removes it unless a part remains. */
  private void evaluatePacket(Received received) {
    if (context.state().incidents.export != null
        && received.hasChanges()
        && LostCollections.copyNextPart(context, listStatements(received).keys)) {
      batches.requireEntry();
      return;
    }
    try {
      evaluateMessage(received.message, received.packet.statements());
    } catch (MalformedDataException exception) {
      LOGGER.warn(
          "partition={} got an invalid message in sessionId={}: {}",
          received.packet.partition(),
          channel.getSessionId(),
          exception.getMessage());
      failed = true;
    }
    if (nextStatementIndex == 0) {
      inbox.remove();
      changePacketCount -= received.hasChanges() ? 1 : 0;
      inboxMemory.releaseBytes(received.packet.estimateHeapBytes());
      announcedBytes =
          received.message instanceof SourceMessage.Reserve reserve ? reserve.recordBytes() : 0;
      evaluatedOffset = received.packet.offset() + 1;
    }
  }

  private void evaluateMessage(SourceMessage message, List<Statement> statements) {
    handler.checkPhase(message);
    switch (message) {
      case SourceMessage.Reserve _ -> {}
      case SourceMessage.AckRequest _ -> ackRequested = true;
      case SourceMessage.Check check -> fullsyncReceiver.evaluateCheck(check);
      case SourceMessage.Sketch sketch -> fullsyncReceiver.answerSketch(sketch);
      case SourceMessage.DivergenceRequest request ->
          fullsyncReceiver.answerDivergenceRequest(request, Statements.getKeys(statements));
      case SourceMessage.VersionRequest request ->
          fullsyncReceiver.answerVersionRequest(request, Statements.getKeys(statements));
      case SourceMessage.Repair repair -> {
        int endIndex = fullsyncReceiver.evaluateRepair(repair, statements, nextStatementIndex);
        failed = endIndex == StatementApplier.GAP_OPENED;
        nextStatementIndex = failed || endIndex == statements.size() ? 0 : endIndex;
      }
      default -> failed = !handler.evaluateMessage(message, statements);
    }
  }
}
