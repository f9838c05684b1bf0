package io.headwater.replication;

import io.headwater.binary.MalformedDataException;
import io.headwater.codec.Statement;
import io.headwater.partition.PartitionState;
import io.headwater.partition.Role;
import io.headwater.record.Key;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import io.headwater.replication.protocol.Coverage;
import io.headwater.replication.protocol.SessionChannel;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.storage.PartitionStore;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The sink's side of {@link Fullsync}: it answers comparisons and questions, and applies repairs.
 */
final class FullsyncReceiver {
  /** The keys of an {@code Ask} and, once it is answered, what the sink reported for them. */
  private record Question(List<Key> keys, List<SinkMessage.Holding> holdings) {}

  /** What a repair is charged to the background rate limit. Most write a whole record. */
  private static final long THROTTLED_BYTES_PER_REPAIR = 4096;

  private final LeaderContext context;
  private final SessionChannel channel;
  private final SessionScope scope;
  private final InboundBatches batches;
  private final StatementApplier applier;
  private final ReplicationState state;
  private final Map<Long, Question> questions = new HashMap<>();

  FullsyncReceiver(
      LeaderContext context,
      SessionChannel channel,
      SessionScope scope,
      InboundBatches batches,
      StatementApplier applier) {
    this.context = context;
    this.channel = channel;
    this.scope = scope;
    this.batches = batches;
    this.applier = applier;
    this.state = context.state();
  }

  void evaluateCheck(SourceMessage.Check check) {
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
      batches.requireEntry();
    }
    if (hadGap && !state.coverage.hasGap()) {
      state.seeded = true;
      state.restorePending = false;
      state.forgetOwnEpochs();
      context.leader().setState(partition.withRole(Role.SINK, partition.position()));
    }
    batches.runAfterCommit(
        () -> channel.sendMessage(new SinkMessage.CheckReply(check.requestId(), differingParts)));
  }

  void answerSketch(SourceMessage.Sketch sketch) {
    PartitionStore.TreeSummary summary = context.getStore().summarizeLeaves(sketch.range());
    scope.readInBackground(
        summary.keyCount() * Fullsync.METADATA_BYTES_PER_KEY,
        view -> RepairReader.compareSketch(view, sketch, summary.hash()),
        channel::sendReply);
  }

  void answerAsk(SourceMessage.Ask ask, List<Key> keys) {
    if (questions.size() > 2 * RepairSender.MAX_ASKED_CHUNKS) {
      throw new MalformedDataException(
          "more than " + questions.size() + " questions await their repairs");
    }
    questions.put(ask.requestId(), new Question(keys, List.of()));
    Coverage coverage = state.coverage.createCopy();
    Version position = context.getAppliedState().position();
    // The source sends no repair before this answer, so the background rate limit also paces
    // repairs.
    scope.readInBackground(
        keys.size() * THROTTLED_BYTES_PER_REPAIR,
        view -> RepairReader.readHoldings(view, keys, ask, coverage, position),
        holdings -> {
          questions.put(ask.requestId(), new Question(keys, holdings));
          channel.sendMessage(
              new SinkMessage.AskReply(ask.requestId(), position.epoch(), holdings));
        });
  }

  /** Returns false if {@code repair} opened a gap that the source does not know of. */
  boolean evaluateRepair(SourceMessage.Repair repair, List<Statement> statements) {
    Question question = questions.remove(repair.requestId());
    BitSet indexes = repair.repairedKeys();
    if (question == null
        || indexes.length() > question.holdings.size()
        || indexes.cardinality() != statements.size()) {
      throw new MalformedDataException(
          "Repair with requestId=" + repair.requestId() + " matches no answered question");
    }
    batches.requireEntry();
    state.inheritedHorizon = Version.max(state.inheritedHorizon, repair.tombstoneHorizon());
    return applier.applyRepairs(
        indexes.stream().mapToObj(question.keys::get).toList(),
        indexes.stream().mapToObj(index -> question.holdings.get(index).version()).toList(),
        statements);
  }
}
