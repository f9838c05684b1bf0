package io.headwater.replication;

import io.headwater.hashtree.SetSketch;
import io.headwater.link.SiteLink;
import io.headwater.record.Key;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.storage.PartitionStore;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;

/**
 * The last resort of {@link Fullsync}: it finds the differing records of small ranges with set
 * sketches, and passes their keys to the {@link RepairSender}.
 */
final class SketchExchange {
  private static final int MIN_SKETCH_CELLS = 16;
  private static final int MAX_SKETCH_CELLS = 1 << 20;
  private static final int MAX_SKETCHES_IN_FLIGHT = 8;

  /** Compares a range again after its repair. */
  interface Checks {
    /** Reads the hash of {@code range} now, and returns the action that sends it. */
    Runnable prepareCheck(LeafRange range, int attemptCount, int skipCount);
  }

  /** A range that differs after {@code attemptCount} repairs by sketch. */
  private record DifferingRange(LeafRange range, int attemptCount, int cellCount, int skipCount) {}

  private record SentSketch(DifferingRange target, Long2ObjectMap<Key> keysByHash) {}

  private final LeaderContext context;
  private final SendWindow window;
  private final StreamSender stream;
  private final FullsyncRequests requests;
  private final RepairSender repairs;
  private final Checks checks;
  private final Map<Long, SentSketch> sentSketches = new HashMap<>();
  private final Deque<DifferingRange> differingRanges = new ArrayDeque<>();
  private long lastRequestId;
  private double differencesPerLeaf;

  SketchExchange(
      LeaderContext context,
      SendWindow window,
      StreamSender stream,
      FullsyncRequests requests,
      RepairSender repairs,
      Checks checks) {
    this.context = context;
    this.window = window;
    this.stream = stream;
    this.requests = requests;
    this.repairs = repairs;
    this.checks = checks;
  }

  /** Adds a {@code range} that differs after {@code attemptCount} repairs by sketch. */
  void addRange(LeafRange range, int attemptCount, int skipCount) {
    differingRanges.add(new DifferingRange(range, attemptCount, 0, skipCount));
  }

  boolean hasRanges() {
    return !differingRanges.isEmpty();
  }

  boolean hasCapacity() {
    return sentSketches.size() < MAX_SKETCHES_IN_FLIGHT
        && window.hasCapacity(SiteLink.Traffic.REPAIR);
  }

  void receiveSketchReply(SinkMessage.SketchReply reply, List<Key> sinkKeys) {
    SentSketch sketch = Fullsync.takeRequest(sentSketches, reply.requestId());
    DifferingRange target = sketch.target;
    if (reply.missingHashes() == null) {
      differingRanges.addFirst(
          new DifferingRange(
              target.range,
              target.attemptCount,
              Math.min(MAX_SKETCH_CELLS, 3 * target.cellCount),
              target.skipCount));
    } else {
      differencesPerLeaf =
          (differencesPerLeaf
                  + (double) (sinkKeys.size() + reply.missingHashes().size())
                      / target.range.getLeafCount())
              / 2;
      TreeSet<Key> keys = new TreeSet<>(sinkKeys);
      reply.missingHashes().stream()
          .map(hash -> sketch.keysByHash.get((long) hash))
          .filter(Objects::nonNull)
          .forEach(keys::add);
      // A delta that failed once, for example by a signature collision, would fail again.
      RepairSender.Method method =
          target.attemptCount == 0 ? RepairSender.Method.DELTA_ALWAYS : RepairSender.Method.WHOLE;
      List<RepairSender.Candidate> candidates =
          keys.stream()
              .map(
                  key ->
                      new RepairSender.Candidate(
                          key, Version.ZERO, estimateRecordBytes(target.range), false))
              .toList();
      repairs.addKeys(
          target.range,
          candidates,
          method,
          target.skipCount,
          range -> checks.prepareCheck(range, target.attemptCount + 1, target.skipCount));
    }
  }

  /** Reads and sends the sketch of the next range, and then runs {@code onSent}. */
  void sendSketch(Runnable onSent) {
    DifferingRange range = differingRanges.remove();
    int cellCount =
        range.cellCount > 0
            ? range.cellCount
            : MIN_SKETCH_CELLS + (int) (2 * differencesPerLeaf * range.range.getLeafCount());
    DifferingRange target =
        new DifferingRange(
            range.range,
            range.attemptCount,
            Math.min(cellCount, MAX_SKETCH_CELLS),
            range.skipCount);
    PartitionStore.TreeSummary summary = context.getStore().summarizeLeaves(target.range);
    StreamSender.Insertion insertion = stream.reserveInsertion();
    window
        .getScope()
        .readInBackground(
            summary.keyCount() * Fullsync.METADATA_BYTES_PER_KEY,
            view -> RepairReader.indexRecords(view, target.range, summary.hash()),
            keysByHash ->
                insertion.setAction(
                    () -> {
                      sentSketches.put(++lastRequestId, new SentSketch(target, keysByHash));
                      byte[] cells =
                          SetSketch.encodeSketch(
                              keysByHash.keySet().toLongArray(), target.cellCount);
                      requests.countPacket(
                          window.sendPacket(
                              new SourceMessage.Sketch(lastRequestId, target.range, cells),
                              List.of(),
                              SiteLink.Traffic.REPAIR),
                          0);
                      onSent.run();
                    }));
  }

  private int estimateRecordBytes(LeafRange range) {
    PartitionStore.TreeSummary summary = context.getStore().summarizeLeaves(range);
    return (int) (summary.recordBytes() / Math.max(1, summary.keyCount()));
  }
}
