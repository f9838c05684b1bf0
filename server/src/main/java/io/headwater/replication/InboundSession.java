package io.headwater.replication;

import io.headwater.record.LeafRange;
import io.headwater.binary.MalformedDataException;
import io.headwater.link.Packet;
import io.headwater.link.Statement;
import io.headwater.partition.EntryReservation;
import io.headwater.record.Key;
import io.headwater.record.Records;
import io.headwater.replication.fullsync.FullsyncReceiver;
import io.headwater.replication.lostwrites.LostWriteExporter;
import io.headwater.replication.lostwrites.LostWriteRestore;
import io.headwater.replication.protocol.KeyReferences;
import io.headwater.replication.protocol.SessionChannel;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.protocol.Statements;
import io.headwater.replication.session.InboundBatches;
import io.headwater.replication.session.SessionScope;
import io.headwater.replication.session.StreamLiveness;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.stream.DivergentTombstones;
import io.headwater.replication.stream.StagingArea;
import io.headwater.replication.stream.StatementApplier;
import io.headwater.replication.stream.StreamReceiver;
import io.headwater.runtime.HeapBudget;
import io.headwater.storage.KeyReads;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sink's end of one session. It evaluates packets in order and in small batches, and sends
 * replies and acknowledgements only once a batch is applied.
 */
final class InboundSession {
  private static final Logger LOGGER = LoggerFactory.getLogger(InboundSession.class);

  /** Reads wait while an entry is applied, so entries are small. */
  private static final long MAX_ENTRY_BYTES = 96 << 10;

  /** With one entry at a time, the commit latency would limit a replay (journal/link-use.md). */
  private static final int MAX_UNAPPLIED_ENTRIES = 6;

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
  private final SinkRole role;
  private final SessionChannel channel;
  private final SessionScope scope;
  private final HeapBudget.Account inboxMemory;
  private final EntryReservation entryMemory;
  private final InboundBatches batches;
  private final InboundHandshake handshake;
  private final StagingArea staging;
  private final DivergentTombstones divergentTombstones;
  private final StreamLiveness liveness;
  private final StreamReceiver streamReceiver;
  private final FullsyncReceiver fullsyncReceiver;
  private final Deque<Received> inbox = new ArrayDeque<>();
  private @Nullable LostWriteRestore restore;

  private long lastReceiveNanos;
  private long evaluatedOffset;

  /** The last packets that were submitted to the background rate limit, and that passed it. */
  private long chargedOffset = -1;

  private long admittedOffset = -1;

  /** The last packet whose keys were prefetched, and the completion of that. */
  private long prefetchedOffset = -1;

  private CompletableFuture<Void> prefetch = CompletableFuture.completedFuture(null);

  /** Set when the sink has a gap that the source does not know of. The next session tells it. */
  private boolean failed;

  /**
   * Set after a lost packet. The earlier ones are still applied, so a sink that lacks memory
   * advances.
   */
  private boolean packetLost;

  /** The size of the next packet's records, if the source has announced it. */
  private long announcedBytes;

  InboundSession(LeaderContext context, SinkRole role, SessionChannel channel, boolean reset) {
    this.context = context;
    this.role = role;
    this.channel = channel;
    this.scope = new SessionScope(context);
    this.inboxMemory = scope.openAccount(context.site().budgets().getReceiveBudget());
    this.entryMemory = new EntryReservation(context.leader(), this::useMemoryGrant);
    this.batches = new InboundBatches(scope);
    this.handshake = new InboundHandshake(context, role, channel, scope, batches, reset);
    this.staging = new StagingArea(context, batches);
    this.divergentTombstones =
        new DivergentTombstones(context, scope, batches, staging, this::scheduleInbox);
    var applier =
        new StatementApplier(
            context,
            staging,
            new KeyReferences(scope.getHeapShareBytes()),
            (key, next, baseVersion) ->
                LostWriteExporter.exportIfLost(context, key, next, baseVersion));
    this.liveness = new StreamLiveness(context, channel.getLink());
    this.streamReceiver = new StreamReceiver(context, role, batches, applier);
    this.fullsyncReceiver =
        new FullsyncReceiver(context, channel, scope, batches, applier, staging);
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
    scope.closeScope();
    entryMemory.closeReservation();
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
    packetLost |= !channel.acceptPacket(packet);
    if (!packetLost) {
      inboxMemory.chargeBytes(packet.estimateHeapBytes());
      inbox.add(new Received(packet, message));
      processInbox();
    } else if (inbox.isEmpty()) {
      resetSession();
    }
  }

  /** Continues with packets that have waited for the link to the source. */
  void runTick() {
    processInbox();
  }

  private boolean needsTombstones() {
    return !handshake.isStarted() || context.state().incidents.needsTombstones();
  }

  private void resetSession() {
    channel.sendMessage(new SinkMessage.Reset());
    role.closeSession();
  }

  /** Evaluates at most one batch, so that the partition's other tasks wait for no more. */
  private void processInbox() {
    if (!isBatchAllowed() || !admitNextPacket() || !tryReserveMemory()) {
      return;
    }
    boolean continuing;
    do {
      evaluatePacket(inbox.remove());
      continuing = admitNextPacket() && context.leader().getEntryBytes() < MAX_ENTRY_BYTES;
    } while (continuing && tryReserveMemory());
    if (failed || (packetLost && inbox.isEmpty())) {
      batches.runAfterCommit(this::resetSession);
    } else {
      Supplier<SinkMessage.Ack> ack =
          streamReceiver.prepareAck(evaluatedOffset, this::needsTombstones);
      batches.runAfterCommit(() -> channel.sendMessage(ack.get()));
      batches.runAfterCommit(this::scheduleInbox);
    }
    batches.commitBatch();
    if (!continuing) {
      entryMemory.cancelReservation();
    }
    scheduleInbox();
  }

  private boolean tryReserveMemory() {
    Received next = inbox.element();

    return !next.hasChanges()
        || entryMemory.tryReserve(
            next.packet.statements().size(),
            Math.max(announcedBytes, next.packet.estimateBytes()) + estimateExportedBytes(next));
  }

  /** At a former source, a small statement can export a large lost write. */
  private long estimateExportedBytes(Received received) {
    if (context.state().incidents.export == null) {
      return 0;
    }
    KeyReads reads = listReads(received);
    List<Key> keys =
        Stream.concat(reads.recordKeys().stream(), reads.metadataKeys().stream()).toList();
    context.leader().prefetchKeys(new KeyReads(List.of(), keys));
    long byteCount = keys.stream().mapToLong(context.leader()::getRecordBytes).sum();
    return Math.min(
        byteCount, StatementApplier.MAX_REJOINING_ENTRY_BYTES + Records.MAX_RECORD_BYTES);
  }

  /**
   * The packet that requested the memory may have fitted the partition's share since. An unused
   * grant would block the pool, on which a publication depends.
   */
  private void useMemoryGrant() {
    if (inbox.isEmpty()) {
      entryMemory.cancelReservation();
    }
    scheduleInbox();
  }

  private void scheduleInbox() {
    if (isBatchAllowed()) {
      scope.executeTask(this::processInbox);
    }
  }

  private boolean isBlocked(Received next) {
    return switch (next.message) {
      case SourceMessage.Check check -> staging.isPublishing(check.range());
      case SourceMessage.Skip _, SourceMessage.Open _ -> staging.isPublishing(LeafRange.ALL);
      default -> false;
    };
  }

  private boolean isBatchAllowed() {
    // After a cut, the link back may connect a little later. It would drop the Hello until then.
    return !inbox.isEmpty()
        && !isBlocked(inbox.element())
        && (evaluatedOffset > 0 || channel.getLink().isConnected())
        && batches.getUnappliedCount() < (inbox.element().hasChanges() ? MAX_UNAPPLIED_ENTRIES : 1);
  }

  /** Returns whether the next packet can be evaluated now; a throttled one starts its wait. */
  private boolean admitNextPacket() {
    Received next = inbox.peek();
    if (next == null || failed || isBlocked(next)) {
      return false;
    }
    if (next.message instanceof SourceMessage.Stream stream && stream.throttled()) {
      long offset = next.packet.offset();
      if (chargedOffset < offset) {
        chargedOffset = offset;
        scope.awaitRateLimit(
            next.packet.statements().size() * StatementApplier.THROTTLED_BYTES_PER_KEY,
            () -> {
              admittedOffset = offset;
              processInbox();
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
            && context.leader().getEntryBytes() == 0);
  }

  /** Returns whether the keys of {@code next} are loaded; otherwise resumes once they are. */
  private boolean tryLoadKeys(Received next) {
    if (prefetchedOffset < next.packet.offset() && context.getStore().isReadingFromDevice()) {
      prefetchedOffset = next.packet.offset();
      prefetch = context.getStore().prefetchKeys(listReads(next));
      if (!prefetch.isDone()) {
        var _ = prefetch.thenRun(() -> scope.executeTask(this::processInbox));
      }
    }
    return prefetch.isDone();
  }

  private KeyReads listReads(Received received) {
    List<Statement> statements = received.packet.statements();
    if (received.message instanceof SourceMessage.Repair repair) {
      return StatementApplier.listReads(
          fullsyncReceiver.findRepairedKeys(repair, statements), statements);
    }
    // A statement without a key refers to a recent one, so its key is probably cached.
    List<Statement> named =
        statements.stream().filter(statement -> statement.key() != null).toList();
    return StatementApplier.listReads(Statements.getKeys(named), named);
  }

  private void evaluatePacket(Received received) {
    inboxMemory.releaseBytes(received.packet.estimateHeapBytes());
    announcedBytes = 0;
    try {
      evaluateMessage(received);
    } catch (MalformedDataException exception) {
      LOGGER.warn(
          "partition={} got an invalid message from {}: {}",
          received.packet.partition(),
          context.state().sourceSite,
          exception.getMessage());
      failed = true;
    }
    evaluatedOffset = received.packet.offset() + 1;
  }

  private void evaluateMessage(Received received) {
    SourceMessage message = received.message;
    List<Statement> statements = received.packet.statements();
    boolean precedesStream =
        message instanceof SourceMessage.Open || message instanceof SourceMessage.Start;

    if (precedesStream == handshake.isStarted()
        && !message.equals(SourceMessage.Stream.HEARTBEAT)) {
      throw new MalformedDataException(
          message.getClass().getSimpleName() + " arrived in the wrong phase");
    }
    switch (message) {
      case SourceMessage.Open open -> handshake.evaluateOpen(open);

      case SourceMessage.Start start -> {
        handshake.evaluateStart(start);
        divergentTombstones.stagePlaceholders();
      }
      case SourceMessage.Stream stream ->
          failed = !streamReceiver.evaluateStream(stream, statements);
      case SourceMessage.CopyRefusal _ -> failed = true;
      case SourceMessage.Reserve reserve -> announcedBytes = reserve.recordBytes();

      case SourceMessage.Skip skip -> streamReceiver.evaluateSkip(skip.position());
      case SourceMessage.Check check -> {
        if (!fullsyncReceiver.evaluateCheck(check)) {
          inboxMemory.chargeBytes(received.packet.estimateHeapBytes());
          inbox.addFirst(received);
        }
      }
      case SourceMessage.Sketch sketch -> fullsyncReceiver.answerSketch(sketch);
      case SourceMessage.VersionRequest request ->
          fullsyncReceiver.answerVersionRequest(request, Statements.getKeys(statements));
      case SourceMessage.Repair repair ->
          failed = !fullsyncReceiver.evaluateRepair(repair, statements);
      case SourceMessage.RestoreReply reply ->
          batches.runAfterCommit(
              () -> {
                if (restore != null) {
                  restore.receiveReply(reply);
                }
              });
    }
  }
}
