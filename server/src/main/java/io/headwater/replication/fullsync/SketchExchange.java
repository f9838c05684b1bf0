package io.headwater.replication.fullsync;

import io.headwater.hashtree.SetSketch;
import io.headwater.hashtree.TreeSummary;
import io.headwater.link.SiteLink;
import io.headwater.record.HashRange;
import io.headwater.record.Key;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SketchRange;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.session.SendWindow;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.stream.GapTracker.ActiveRange;
import io.headwater.replication.stream.RangePhase;
import io.headwater.replication.stream.RepairStream;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The last resort of {@link Fullsync}: it finds the differing records of small parts of a range
 * with set sketches, and passes their keys to the {@link RepairSender}. A part that exceeds a bound
 * at either site is split, down to single records.
 */
final class SketchExchange {
  private static final int MIN_SKETCH_CELLS = 16;
  private static final int MAX_SKETCH_CELLS = 1 << 13;
  private static final int MAX_SKETCHES_IN_FLIGHT = 8;
  private static final int MAX_REPLY_BYTES = 512 << 10;

  /** One split makes at most this many parts, which bounds {@link #waitingParts}. */
  private static final int MAX_SPLIT_COUNT = 64;

  /** A cell and, in the reply, the hash that it may reveal. */
  private static final int BYTES_PER_CELL = 20;

  /** The number of keys up to which leaves are joined in one part. */
  static final int MAX_SKETCH_KEYS = 4096;

  /**
   * Differing {@code records} of {@code range}. {@code cellCount} is 0 if the number of their
   * differences is unknown.
   */
  private record Part(ActiveRange range, SketchRange records, long cellCount) {}

  /** {@code heapBytes} is charged for the keys and the reply. */
  private record SentSketch(Part part, Long2ObjectMap<Key> keysByHash, long heapBytes) {}

  private final LeaderContext context;
  private final SendWindow window;
  private final RepairStream stream;
  private final FullsyncRequests requests;
  private final RepairSender repairs;
  private final ListingMemory memory;
  private final Consumer<ActiveRange> onPartRepaired;
  private final Map<Long, SentSketch> sentSketches = new HashMap<>();
  private final Deque<Part> waitingParts = new ArrayDeque<>();
  private long lastRequestId;
  private double differencesPerLeaf;

  SketchExchange(
      LeaderContext context,
      SendWindow window,
      RepairStream stream,
      FullsyncRequests requests,
      RepairSender repairs,
      ListingMemory memory,
      Consumer<ActiveRange> onPartRepaired) {
    this.context = context;
    this.window = window;
    this.stream = stream;
    this.requests = requests;
    this.repairs = repairs;
    this.memory = memory;
    this.onPartRepaired = onPartRepaired;
  }

  /**
   * Divides the ascending {@code differingLeaves} of {@code range} into parts, and returns their
   * number.
   */
  int addParts(ActiveRange range, List<LeafRange> differingLeaves) {
    List<LeafRange> parts = new ArrayList<>();
    int countedEnd = 0;
    long partKeyCount = 0;
    for (LeafRange differing : differingLeaves) {
      for (int leaf = differing.start(); leaf < differing.end(); leaf++) {
        // A part also covers the equal leaves between its differing ones.
        partKeyCount += countKeys(countedEnd, leaf + 1);
        countedEnd = leaf + 1;
        if (!parts.isEmpty() && partKeyCount <= MAX_SKETCH_KEYS) {
          parts.add(new LeafRange(parts.removeLast().start(), leaf + 1));
        } else {
          parts.add(new LeafRange(leaf, leaf + 1));
          partKeyCount = countKeys(leaf, leaf + 1);
        }
      }
    }
    parts.forEach(leaves -> waitingParts.add(new Part(range, new SketchRange(leaves), 0)));
    return parts.size();
  }

  private long countKeys(int startLeaf, int endLeaf) {
    return context.getStore().summarizeLeaves(new LeafRange(startLeaf, endLeaf)).getRecordCount();
  }

  boolean hasParts() {
    return !waitingParts.isEmpty();
  }

  boolean hasCapacity() {
    return sentSketches.size()
            < Math.clamp(
                stream.getSinkHeapShareBytes() / MAX_REPLY_BYTES, 1, MAX_SKETCHES_IN_FLIGHT)
        && window.hasCapacity(SiteLink.Traffic.REPAIR);
  }

  void receiveSketchReply(SinkMessage.SketchReply reply, List<Key> sinkKeys) {
    SentSketch sketch = Fullsync.takeRequest(sentSketches, reply.requestId());
    Part part = sketch.part;
    memory.releaseBytes(sketch.heapBytes);
    if (reply.missingHashes() == null) {
      long cellCount =
          Math.max(2 * reply.differenceCount(), (reply.partCount() > 1 ? 1 : 3) * part.cellCount);
      splitPart(part, reply.partCount(), cellCount);
      return;
    }
    HashRange keyHashes = part.records.keyHashes();
    if (keyHashes.hasWholeLeaves()) {
      differencesPerLeaf =
          (differencesPerLeaf + (double) reply.differenceCount() / keyHashes.computeLeafCount())
              / 2;
    }
    TreeSummary summary = context.getStore().summarizeLeaves(keyHashes.getLeaves());
    int recordBytes = (int) (summary.recordBytes() / Math.max(1, summary.getRecordCount()));
    // A key that only the sink has is repaired without a record.
    Map<Key, Integer> recordBytesByKey = new TreeMap<>();
    sinkKeys.forEach(key -> recordBytesByKey.put(key, 0));
    reply.missingHashes().stream()
        .map(hash -> sketch.keysByHash.get((long) hash))
        .filter(Objects::nonNull)
        .forEach(key -> recordBytesByKey.put(key, recordBytes));
    repairs.addKeys(
        part.range,
        recordBytesByKey.entrySet().stream()
            .map(
                entry ->
                    new RepairSender.Candidate(
                        entry.getKey(), Version.ZERO, entry.getValue(), false))
            .toList(),
        () -> onPartRepaired.accept(part.range));
  }

  /**
   * Reads the next part, sends its sketch or splits it, and then runs {@code onFinished}. Its keys
   * and its reply take at most {@code maxBytes}.
   */
  void sendSketch(long maxBytes, Runnable onFinished) {
    int maxReplyBytes =
        (int) Math.min(Math.min(MAX_REPLY_BYTES, maxBytes / 4), stream.getSinkHeapShareBytes());
    long maxIndexBytes = maxBytes - maxReplyBytes;
    Part part =
        takePart(
            Math.clamp(maxReplyBytes / BYTES_PER_CELL, 8 * MIN_SKETCH_CELLS, MAX_SKETCH_CELLS));
    TreeSummary summary = context.getStore().summarizeLeaves(part.records.keyHashes().getLeaves());
    RepairStream.Insertion insertion = stream.reserveInsertion();
    window
        .getScope()
        .readInBackground(
            SketchReader.estimateScanBytes(part.records, summary),
            view -> SketchReader.indexRecords(view, part.records, summary.hash(), maxIndexBytes),
            index ->
                insertion.setAction(
                    () -> {
                      Long2ObjectMap<Key> keysByHash = index.keysByHash();
                      if (keysByHash == null) {
                        splitPart(
                            part,
                            SketchReader.computePartCount(index.heapBytes(), maxIndexBytes),
                            part.cellCount);
                      } else {
                        transmitSketch(
                            new SentSketch(part, keysByHash, index.heapBytes() + maxReplyBytes),
                            maxReplyBytes);
                      }
                      onFinished.run();
                    }));
  }

  private void transmitSketch(SentSketch sketch, int maxReplyBytes) {
    memory.chargeBytes(sketch.heapBytes);
    sentSketches.put(++lastRequestId, sketch);
    long[] hashes = sketch.keysByHash.keySet().toLongArray();
    byte[] cells = SetSketch.encodeSketch(hashes, Math.toIntExact(sketch.part.cellCount));
    var message =
        new SourceMessage.Sketch(
            lastRequestId, sketch.part.records, cells, hashes.length, maxReplyBytes);
    requests.countPacket(window.sendPacket(message, List.of(), SiteLink.Traffic.REPAIR), 0);
  }

  /**
   * Removes the next part, after splitting it until it needs at most {@code maxCellCount} cells.
   */
  private Part takePart(int maxCellCount) {
    Part part = waitingParts.remove();
    while (part.cellCount > maxCellCount) {
      splitPart(part, SketchReader.computePartCount(part.cellCount, maxCellCount), part.cellCount);
      part = waitingParts.remove();
    }
    if (part.cellCount > 0) {
      return part;
    }
    long cellCount =
        MIN_SKETCH_CELLS
            + (long) (2 * differencesPerLeaf * part.records.keyHashes().computeLeafCount());
    return new Part(part.range, part.records, Math.min(maxCellCount, cellCount));
  }

  /**
   * Replaces {@code part}, which is not waiting, with about {@code partCount} parts that share
   * {@code cellCount}. They are sent next.
   */
  private void splitPart(Part part, long partCount, long cellCount) {
    List<SketchRange> ranges = part.records.splitRange(Math.clamp(partCount, 1, MAX_SPLIT_COUNT));
    // The sketch of a part that must be split again is not decoded.
    long partCellCount =
        MIN_SKETCH_CELLS + (partCount > ranges.size() ? 0 : cellCount / ranges.size());
    ranges
        .reversed()
        .forEach(records -> waitingParts.addFirst(new Part(part.range, records, partCellCount)));
    if (part.range.getPhase() instanceof RangePhase.Sketching sketching) {
      part.range.setPhase(
          new RangePhase.Sketching(
              sketching.sketchCount(), sketching.partCount() + ranges.size() - 1));
    }
  }
}
