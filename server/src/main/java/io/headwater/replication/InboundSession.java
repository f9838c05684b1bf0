package io.headwater.replication;

import io.headwater.binary.MalformedDataException;
import io.headwater.codec.Packet;
import io.headwater.codec.Statement;
import io.headwater.link.SiteLink;
import io.headwater.partition.PartitionState;
import io.headwater.partition.Role;
import io.headwater.record.Key;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import io.headwater.replication.protocol.Coverage;
import io.headwater.replication.protocol.History;
import io.headwater.replication.protocol.Reply;
import io.headwater.replication.protocol.SessionChannel;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.protocol.Statements;
import io.headwater.storage.PartitionStore;
import io.headwater.storage.PartitionView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sink's end of one session. It evaluates packets in order, commits one log entry at a time,
 * and sends replies and acknowledgements only once that entry is applied.
 */
final class InboundSession {
  private static final Logger LOGGER = LoggerFactory.getLogger(InboundSession.class);

  /** Reads wait while an entry is applied, so entries are small. */
  private static final long MAX_ENTRY_BYTES = 192 << 10;

  private static final long ASKED_BYTES_PER_KEY = 1024;

  private record Received(Packet packet, SourceMessage message) {}

  /** The keys of an {@code Ask} and, once it is answered, what the sink reported for them. */
  private record Question(List<Key> keys, List<SinkMessage.Holding> holdings) {}

  private final LeaderContext context;
  private final ReplicationState state;
  private final SinkRole role;
  private final SessionChannel channel;
  private final boolean reset;
  private final StatementApplier applier;
  private final long openNanos;
  private final Deque<Received> inbox = new ArrayDeque<>();
  private final Map<Long, Question> questions = new HashMap<>();
  private List<Runnable> actionsAfterCommit = new ArrayList<>();
  private SourceMessage.@Nullable Open open;
  private SinkMessage.@Nullable Hello hello;
  private @Nullable OfferReader offers;
  private @Nullable LostWriteRestore restore;
  private long lastReceiveNanos;
  private long evaluatedOffset;
  private boolean started;
  private boolean entryPending;
  private boolean committing;
  private boolean closed;

  /** Set when the sink has a gap that the source does not know of. The next session tells it. */
  private boolean failed;

  InboundSession(LeaderContext context, SinkRole role, SessionChannel channel, boolean reset) {
    this.context = context;
    this.state = context.state();
    this.role = role;
    this.channel = channel;
    this.reset = reset;
    this.applier = new StatementApplier(context);
    this.openNanos = context.getNanoTime();
  }

  long getSessionId() {
    return channel.getSessionId();
  }

  boolean isReceiving() {
    return !context.hasElapsed(SinkTracker.SILENCE_TIMEOUT, lastReceiveNanos);
  }

  void closeSession() {
    closed = true;
    if (restore != null) {
      restore.failRestore("the session with the source has ended");
    }
  }

  void applyLostWrites(
      boolean overwrite, CompletableFuture<ReplicationControl.ApplyResult> result) {
    if (!started || !state.ownEpochs.isEmpty()) {
      throw new RequestRefusedException("this site has not finished rejoining its source");
    }
    if (restore != null && !restore.isDone()) {
      throw new RequestRefusedException("lost writes are already being applied");
    }
    restore = new LostWriteRestore(context, channel, overwrite, result);
  }

  void receiveMessage(Packet packet, SourceMessage message) {
    lastReceiveNanos = context.getNanoTime();
    if (channel.acceptPacket(packet)) {
      inbox.add(new Received(packet, message));
      processInbox();
    } else {
      resetSession();
    }
  }

  private void resetSession() {
    channel.sendMessage(new SinkMessage.Reset());
    role.closeSession();
  }

  private void processInbox() {
    if (committing || inbox.isEmpty()) {
      return;
    }
    while (!inbox.isEmpty()
        && !failed
        && context.leader().getEntryBytes() < MAX_ENTRY_BYTES
        && !(entryPending && readsAppliedState(inbox.element().message))) {
      Received received = inbox.remove();
      try {
        evaluateMessage(received.message, received.packet.statements());
      } catch (MalformedDataException exception) {
        LOGGER.warn(
            "partition={} got an invalid message from {}: {}",
            received.packet.partition(),
            state.sourceSite,
            exception.getMessage());
        failed = true;
      }
      evaluatedOffset = received.packet.offset() + 1;
    }
    if (entryPending) {
      committing = true;
      context.commitState(this::finishBatch);
    } else {
      finishBatch();
    }
  }

  /**
   * Returns whether {@code message} compares stored data with the source's at the stream position.
   */
  private boolean readsAppliedState(SourceMessage message) {
    return (message instanceof SourceMessage.Check || message instanceof SourceMessage.Sketch)
        && context.leader().getEntryBytes() > 0;
  }

  private void finishBatch() {
    committing = false;
    entryPending = false;
    if (closed) {
      return;
    }
    List<Runnable> actions = actionsAfterCommit;
    actionsAfterCommit = new ArrayList<>();
    actions.forEach(Runnable::run);
    if (failed) {
      resetSession();
      return;
    }
    Version position = context.getAppliedState().position();
    channel.sendMessage(
        new SinkMessage.Ack(
            evaluatedOffset,
            position,
            state.coverage.getCompletePosition(position),
            TimeUnit.NANOSECONDS.toMillis(context.getNanoTime() - openNanos)));
    processInbox();
  }

  private void evaluateMessage(SourceMessage message, List<Statement> statements) {
    boolean handshake =
        message instanceof SourceMessage.Open
            || message instanceof SourceMessage.Pull
            || message instanceof SourceMessage.Start;
    if (handshake == started && !message.equals(SourceMessage.Stream.HEARTBEAT)) {
      throw new MalformedDataException(
          message.getClass().getSimpleName() + " arrived in the wrong phase");
    }
    switch (message) {
      case SourceMessage.Open received -> evaluateOpen(received);
      case SourceMessage.Pull pull -> answerPull(pull);
      case SourceMessage.Start start -> evaluateStart(start);
      case SourceMessage.Stream stream -> evaluateStream(stream, statements);
      case SourceMessage.Skip skip -> evaluateSkip(skip.position());
      case SourceMessage.Check check -> evaluateCheck(check);
      case SourceMessage.Sketch sketch -> answerSketch(sketch);
      case SourceMessage.Ask ask -> answerAsk(ask, Statements.getKeys(statements));
      case SourceMessage.Repair repair -> evaluateRepair(repair, statements);
      case SourceMessage.RestoreReply reply ->
          actionsAfterCommit.add(
              () -> {
                if (restore != null) {
                  restore.receiveReply(reply);
                }
              });
    }
  }

  /**
   * The entry proves that this replica leads, and that the previous session's entries are applied.
   */
  private void evaluateOpen(SourceMessage.Open received) {
    open = received;
    entryPending = true;
    actionsAfterCommit.add(
        () -> {
          if (reset) {
            hello =
                new SinkMessage.Hello(
                    context.createRandomId(),
                    History.EMPTY,
                    Version.ZERO,
                    new Coverage(),
                    0,
                    false,
                    Version.ZERO);
          } else {
            offers = new OfferReader(context, received.history());
            hello =
                new SinkMessage.Hello(
                    context.createRandomId(),
                    state.history,
                    context.getAppliedState().position(),
                    state.coverage.createCopy(),
                    state.runId,
                    offers.hasOffer(),
                    offers.getTombstoneHorizon());
          }
          channel.sendMessage(hello);
        });
  }

  private void answerPull(SourceMessage.Pull pull) {
    OfferReader reader = offers;
    if (reader == null) {
      throw new MalformedDataException("Pull arrived before Hello was sent");
    }
    readInBackground(0, view -> reader.readOffer(view, pull.firstHash()), this::sendReply);
  }

  private void evaluateStart(SourceMessage.Start start) {
    if (open == null
        || hello == null
        || start.nonce() != hello.nonce()
        || hello.position().isAfter(start.position())
        || start.position().epoch() != state.epoch) {
      throw new MalformedDataException(
          "Start at position=" + start.position() + " does not answer this session's Hello");
    }
    PartitionState partition = context.leader().getState();
    if (reset) {
      state.resetId = open.resetId();
      state.seeded = false;
      if (state.history.getRootEpoch() != open.history().getRootEpoch()) {
        state.forgetOwnEpochs();
      }
      state.completeThroughMillis = 0;
      state.agreementMillis = 0;
      state.inheritedHorizon = start.position();
      role.setCompleteThrough(Watermark.convertWallTime(0, context.getClock()));
    }
    hello.openStartGap(state.coverage, open.history(), start.position());
    state.history = open.history();
    state.runId = start.runId();
    context
        .leader()
        .setState(partition.withRole(reset ? Role.REJOINING : partition.role(), start.position()));
    offers = null;
    started = true;
    entryPending = true;
  }

  private void evaluateStream(SourceMessage.Stream stream, List<Statement> statements) {
    if (stream.changeCount() > 0) {
      entryPending = true;
      failed = !applier.applyStream(stream, statements);
    }
    SourceMessage.Mark mark = stream.mark();
    if (mark == null) {
      return;
    }
    Version position = context.leader().getState().position();
    if (mark.confirmedDistance() > 0) {
      // Every site has confirmed a position of this epoch.
      state.unfencedSources.clear();
      role.setConfirmedByAllSinks(
          new Version(position.epoch(), position.sequence() - (mark.confirmedDistance() - 1)));
    }
    Watermark time =
        Watermark.convertNanoTime(
            openNanos + TimeUnit.MILLISECONDS.toNanos(mark.probeMillis()), context.getClock());
    // The source measured the age after the probe was sent.
    state.agreementMillis = Math.max(0, time.wallMillis() - mark.agreementAgeMillis());
    if (!state.coverage.hasGap()) {
      entryPending = role.proposeCompleteThrough(time, entryPending);
      actionsAfterCommit.add(() -> role.setCompleteThrough(time));
    }
  }

  private void evaluateSkip(Version position) {
    PartitionState partition = context.leader().getState();
    if (position.epoch() != state.epoch || partition.position().isAfter(position)) {
      throw new MalformedDataException(
          "Skip to position=%s from %s".formatted(position, partition.position()));
    }
    state.coverage.openGap(LeafRange.ALL, partition.position());
    context.leader().setState(partition.withPosition(position));
    entryPending = true;
  }

  private void evaluateCheck(SourceMessage.Check check) {
    PartitionState partition = context.leader().getState();
    boolean hadGap = state.coverage.hasGap();
    BitSet differingParts = new BitSet();
    for (int index = 0; index < check.hashes().size(); index++) {
      LeafRange part = check.range().getPart(index, check.hashes().size());
      differingParts.set(
          index,
          !context.getStore().summarizeLeaves(part).hash().equals(check.hashes().get(index)));
      if (check.binding() && differingParts.get(index)) {
        state.coverage.openGap(part, partition.position());
      } else if (check.binding()) {
        state.coverage.closeGap(part);
      }
    }
    if (check.binding() && (hadGap || state.coverage.hasGap())) {
      state.inheritedHorizon = Version.max(state.inheritedHorizon, check.tombstoneHorizon());
      entryPending = true;
    }
    if (hadGap && !state.coverage.hasGap()) {
      state.seeded = true;
      state.restorePending = false;
      state.forgetOwnEpochs();
      context.leader().setState(partition.withRole(Role.SINK, partition.position()));
    }
    actionsAfterCommit.add(
        () -> channel.sendMessage(new SinkMessage.CheckReply(check.requestId(), differingParts)));
  }

  private void answerSketch(SourceMessage.Sketch sketch) {
    PartitionStore.TreeSummary summary = context.getStore().summarizeLeaves(sketch.range());
    readInBackground(
        summary.keyCount() * Fullsync.METADATA_BYTES_PER_KEY,
        view -> RepairReader.compareSketch(view, sketch, summary.hash()),
        this::sendReply);
  }

  private void answerAsk(SourceMessage.Ask ask, List<Key> keys) {
    if (questions.size() > 2 * RepairSender.MAX_ASKED_CHUNKS) {
      throw new MalformedDataException(
          "more than " + questions.size() + " questions await their repairs");
    }
    questions.put(ask.requestId(), new Question(keys, List.of()));
    Coverage coverage = state.coverage.createCopy();
    Version position = context.getAppliedState().position();
    // The source sends no repair before this answer, so the background rate limit also paces
    // repairs.
    readInBackground(
        keys.size() * ASKED_BYTES_PER_KEY,
        view -> RepairReader.readHoldings(view, keys, ask, coverage, position),
        holdings -> {
          questions.put(ask.requestId(), new Question(keys, holdings));
          channel.sendMessage(
              new SinkMessage.AskReply(ask.requestId(), position.epoch(), holdings));
        });
  }

  private void evaluateRepair(SourceMessage.Repair repair, List<Statement> statements) {
    Question question = questions.remove(repair.requestId());
    BitSet indexes = repair.repairedKeys();
    if (question == null
        || indexes.length() > question.holdings.size()
        || indexes.cardinality() != statements.size()) {
      throw new MalformedDataException(
          "Repair with requestId=" + repair.requestId() + " matches no answered question");
    }
    entryPending = true;
    state.inheritedHorizon = Version.max(state.inheritedHorizon, repair.tombstoneHorizon());
    failed =
        !applier.applyRepairs(
            indexes.stream().mapToObj(question.keys::get).toList(),
            indexes.stream().mapToObj(index -> question.holdings.get(index).version()).toList(),
            statements);
  }

  private void sendReply(Reply reply) {
    channel.sendPacket(reply.message(), reply.statements(), SiteLink.Traffic.STREAM);
  }

  private <T> void readInBackground(
      long estimatedBytes, Function<PartitionView, T> work, Consumer<T> continuation) {
    context
        .leader()
        .readInBackground(
            estimatedBytes,
            work,
            result -> {
              if (!closed) {
                continuation.accept(result);
              }
            });
  }
}
