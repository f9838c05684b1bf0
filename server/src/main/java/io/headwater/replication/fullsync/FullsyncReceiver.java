package io.headwater.replication.fullsync;

import io.headwater.binary.MalformedDataException;
import io.headwater.hashtree.TreeSummary;
import io.headwater.link.Packet;
import io.headwater.link.SiteLink;
import io.headwater.link.Statement;
import io.headwater.record.Key;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import io.headwater.replication.protocol.Reply;
import io.headwater.replication.protocol.SessionChannel;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.session.InboundBatches;
import io.headwater.replication.session.SessionScope;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplyCredit;
import io.headwater.replication.stream.DeferredDeletes;
import io.headwater.replication.stream.RepairTarget;
import io.headwater.replication.stream.StatementApplier;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The sink's side of {@link Fullsync}: it answers the source's requests, and applies repairs. */
public final class FullsyncReceiver {
  /** The keys of a {@code VersionRequest} and, once it is answered, their reported versions. */
  private record RequestedKeys(List<Key> keys, List<Version> versions) {
    boolean matchesRepair(BitSet indexes, List<Statement> statements) {
      return indexes.length() <= versions.size() && indexes.cardinality() == statements.size();
    }

    List<Key> selectKeys(BitSet indexes) {
      return indexes.stream().mapToObj(keys::get).toList();
    }
  }

  /** What a repair is charged to the background rate limit (journal/decisions/catch-up-tail.md). */
  private static final long THROTTLED_BYTES_PER_REPAIR = 1536;

  private final LeaderContext context;
  private final SessionChannel channel;
  private final SessionScope scope;
  private final InboundBatches batches;
  private final StatementApplier applier;
  private final RepairTarget target;
  private final DivergedKeyReader divergedKeys;
  private final Map<Long, RequestedKeys> requestedKeys = new HashMap<>();

  public FullsyncReceiver(
      LeaderContext context,
      SessionChannel channel,
      SessionScope scope,
      InboundBatches batches,
      StatementApplier applier,
      RepairTarget target) {
    this.context = context;
    this.channel = channel;
    this.scope = scope;
    this.batches = batches;
    this.applier = applier;
    this.target = target;
    this.divergedKeys = new DivergedKeyReader(context, scope, target);
  }

  /** Compares the hash of {@code check}. All entries must be applied. */
  public void evaluateCheck(SourceMessage.Check check) {
    LeafRange range = check.range();
    if (!range.hasWholeSlotGroups()) {
      throw new MalformedDataException("Check of " + range + " splits a slot group");
    }
    if (!check.position().equals(target.getPosition())) {
      throw new MalformedDataException(
          "Check has position=%s; expected %s".formatted(check.position(), target.getPosition()));
    }
    DeferredDeletes deletes = applier.getDeferredDeletes();
    boolean equal = deletes.computeHash(range).equals(check.hash());
    if (!check.binding()) {
      sendCheckReply(check, equal ? null : List.of());
    } else if (equal) {
      deletes.writeDeletes(range);
      target.recordEquality(range);
      sendCheckReply(check, null);
    } else {
      deletes.dropDeletes(range);
      target.recordDifference(range);
      sendCheckReply(
          check,
          Arrays.stream(RangeComparison.readPartHashes(context.getStore(), range))
              .boxed()
              .toList());
    }
  }

  private void sendCheckReply(SourceMessage.Check check, @Nullable List<Long> partHashes) {
    boolean diverged = partHashes != null && divergedKeys.hasDivergence(check.range());
    var reply = new SinkMessage.CheckReply(check.requestId(), partHashes, diverged);
    batches.runAfterCommit(() -> channel.sendMessage(reply));
  }

  /** {@code cursor} is empty, or has the last key of the previous reply. */
  public void answerDivergenceRequest(SourceMessage.DivergenceRequest request, List<Key> cursor) {
    divergedKeys.answerRequest(
        request, cursor.isEmpty() ? null : cursor.getLast(), channel::sendReply);
  }

  public void answerSketch(SourceMessage.Sketch sketch) {
    LeafRange leaves = sketch.range().keyHashes().getLeaves();
    TreeSummary summary = context.getStore().summarizeLeaves(leaves);
    if (leaves.getLeafCount() > 1
        && summary.getRecordCount() > 2 * SketchExchange.MAX_SKETCH_KEYS) {
      channel.sendReply(
          SketchReader.declineSketch(
              sketch,
              0,
              SketchReader.computePartCount(
                  summary.getRecordCount(), SketchExchange.MAX_SKETCH_KEYS)));
      return;
    }
    scope.readInBackground(
        SketchReader.estimateScanBytes(sketch.range(), summary),
        view -> SketchReader.compareSketch(view, sketch, summary.hash()),
        channel::sendReply);
  }

  public void answerVersionRequest(SourceMessage.VersionRequest request, List<Key> keys) {
    if (requestedKeys.size() > 2 * RepairSender.MAX_REQUESTED_CHUNKS) {
      throw new MalformedDataException(
          "more than " + requestedKeys.size() + " version requests await their repairs");
    }
    requestedKeys.put(request.requestId(), new RequestedKeys(keys, List.of()));
    // A read that waits for the rate limit keeps a snapshot, and with it a write buffer.
    scope.requestReadAdmission(() -> readVersions(request, keys));
  }

  private void readVersions(SourceMessage.VersionRequest request, List<Key> keys) {
    Version position = target.getPosition();
    var reader = new SinkVersionReader(keys, target::getCommonPosition);
    // The source sends no repair before this answer, so the background rate limit also paces
    // repairs.
    scope.readInBackground(
        keys.size() * THROTTLED_BYTES_PER_REPAIR,
        view -> reader.readAnswer(view, keys, request),
        answer -> {
          requestedKeys.put(
              request.requestId(),
              new RequestedKeys(
                  keys,
                  answer.keyVersions().stream().map(SinkMessage.SinkKeyVersion::version).toList()));
          sendAnswer(request, answer, position.epoch());
        });
  }

  private void sendAnswer(
      SourceMessage.VersionRequest request, SinkVersionReader.Answer answer, long epoch) {
    ReplyCredit credit = context.site().replyCredit();
    boolean sendsRecords =
        credit.addGrant(request.replyCreditBytes()) && !channel.getLink().isLinkLimited();
    Reply reply = answer.createReply(request.requestId(), epoch, sendsRecords);
    Packet packet =
        channel.sendPacket(reply.message(), reply.statements(), SiteLink.Traffic.STREAM);
    credit.chargeBytes(
        (double) packet.estimateBytes()
            * channel.getLink().getCompressionRatio(SiteLink.Traffic.STREAM));
  }

  /** Returns the keys of {@code repair}, or none if {@link #evaluateRepair} would refuse it. */
  public List<Key> findRepairedKeys(SourceMessage.Repair repair, List<Statement> statements) {
    RequestedKeys requested = requestedKeys.get(repair.requestId());
    return requested != null && requested.matchesRepair(repair.repairedKeys(), statements)
        ? requested.selectKeys(repair.repairedKeys())
        : List.of();
  }

  /**
   * Applies the statements of {@code repair} from {@code firstIndex} on. Returns the index at which
   * the next entry must continue, which is their number at the end, or {@link
   * StatementApplier#GAP_OPENED}.
   */
  public int evaluateRepair(
      SourceMessage.Repair repair, List<Statement> statements, int firstIndex) {
    RequestedKeys requested = requestedKeys.get(repair.requestId());
    BitSet indexes = repair.repairedKeys();
    if (requested == null || !requested.matchesRepair(indexes, statements)) {
      throw new MalformedDataException(
          "Repair with requestId=" + repair.requestId() + " matches no answered version request");
    }
    batches.requireEntry();
    int endIndex =
        applier.applyRepairs(
            requested.selectKeys(indexes),
            indexes.stream().mapToObj(requested.versions::get).toList(),
            statements,
            firstIndex);
    if (endIndex == statements.size()) {
      requestedKeys.remove(repair.requestId());
    }
    return endIndex;
  }
}
