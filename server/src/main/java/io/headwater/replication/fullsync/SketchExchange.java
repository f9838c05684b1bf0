package io.headwater.replication.fullsync;

import io.headwater.hashtree.SetSketch;
import io.headwater.hashtree.TreeSummary;
import io.headwater.link.SiteLink;
import io.headwater.record.Key;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.session.SendWindow;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.stream.GapTracker.ActiveRange;
import io.headwater.replication.stream.StreamSender;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * The last resort of {@link Fullsync}: it finds the differing records of small parts of a range
 * with set sketches, and passes their keys to the {@link RepairSender}.
 */
final class SketchExchange {
  private static final int MIN_SKETCH_CELLS = 16;
  private static final int MAX_SKETCH_CELLS = 1 << 20;
  private static final int MAX_SKETCHES_IN_FLIGHT = 8;

  /** The number of keys that one sketch covers, unless a single leaf has more. */
  private static final int MAX_SKETCH_KEYS = 4096;

  /**
   * Differing {@code leaves} of {@code range}. {@code cellCount} is 0 before their first sketch.
   */
  private record Part(ActiveRange range, LeafRange leaves, int cellCount) {
    Part withCellCount(int newCellCount) {
      return new Part(range, leaves, Math.min(MAX_SKETCH_CELLS, newCellCount));
    }
  }

  private record SentSketch(Part part, Long2ObjectMap<Key> keysByHash) {}

  private final LeaderContext context;
  private final SendWindow window;
  private final StreamSender stream;
  private final FullsyncRequests requests;
  private final RepairSender repairs;
  private final Consumer<ActiveRange> onPartRepaired;
  private final Map<Long, SentSketch> sentSketches = new HashMap<>();
  private final Deque<Part> waitingParts = new ArrayDeque<>();
  private long lastRequestId;
  private double differencesPerLeaf;

  SketchExchange(
      LeaderContext context,
      SendWindow window,
      StreamSender stream,
      FullsyncRequests requests,
      RepairSender repairs,
      Consumer<ActiveRange> onPartRepaired) {
    this.context = context;
    this.window = window;
    this.stream = stream;
    this.requests = requests;
    this.repairs = repairs;
    this.onPartRepaired = onPartRepaired;
  }

  /**
   * Divides the ascending {@code differingLeaves} of {@code range} into parts, and returns their
   * number.
   */
  int addParts(ActiveRange range, List<LeafRange> differingLeaves) {
    List<LeafRange> parts = new ArrayList<>();
    for (LeafRange differing : differingLeaves) {
      for (int leaf = differing.start(); leaf < differing.end(); leaf++) {
        boolean fits =
            !parts.isEmpty()
                && context
                        .getStore()
                        .summarizeLeaves(new LeafRange(parts.getLast().start(), leaf + 1))
                        .keyCount()
                    <= MAX_SKETCH_KEYS;
        parts.add(new LeafRange(fits ? parts.removeLast().start() : leaf, leaf + 1));
      }
    }
    parts.forEach(leaves -> waitingParts.add(new Part(range, leaves, 0)));
    return parts.size();
  }

  boolean hasParts() {
    while (!waitingParts.isEmpty() && !stream.getGaps().isActive(waitingParts.element().range)) {
      waitingParts.remove();
    }
    return !waitingParts.isEmpty();
  }

  boolean hasCapacity() {
    return sentSketches.size() < MAX_SKETCHES_IN_FLIGHT
        && window.hasCapacity(SiteLink.Traffic.REPAIR);
  }

  void receiveSketchReply(SinkMessage.SketchReply reply, List<Key> sinkKeys) {
    SentSketch sketch = Fullsync.takeRequest(sentSketches, reply.requestId());
    Part part = sketch.part;
    if (!stream.getGaps().isActive(part.range)) {
      return;
    }
    if (reply.missingHashes() == null) {
      waitingParts.addFirst(part.withCellCount(3 * part.cellCount));
      return;
    }
    differencesPerLeaf =
        (differencesPerLeaf
                + (double) (sinkKeys.size() + reply.missingHashes().size())
                    / part.leaves.getLeafCount())
            / 2;
    TreeSet<Key> keys = new TreeSet<>(sinkKeys);
    reply.missingHashes().stream()
        .map(hash -> sketch.keysByHash.get((long) hash))
        .filter(Objects::nonNull)
        .forEach(keys::add);
    TreeSummary summary = context.getStore().summarizeLeaves(part.leaves);
    int recordBytes = (int) (summary.recordBytes() / Math.max(1, summary.keyCount()));
    repairs.addKeys(
        part.range,
        keys.stream()
            .map(key -> new RepairSender.Candidate(key, Version.ZERO, recordBytes, false))
            .toList(),
        () -> onPartRepaired.accept(part.range));
  }

  /** Reads and sends the sketch of the next part, and then runs {@code onSent}. */
  void sendSketch(Runnable onSent) {
    Part next = waitingParts.remove();
    Part part =
        next.cellCount > 0
            ? next
            : next.withCellCount(
                MIN_SKETCH_CELLS + (int) (2 * differencesPerLeaf * next.leaves.getLeafCount()));
    TreeSummary summary = context.getStore().summarizeLeaves(part.leaves);
    StreamSender.Insertion insertion = stream.reserveInsertion();
    window
        .getScope()
        .readInBackground(
            summary.keyCount() * Fullsync.METADATA_BYTES_PER_KEY,
            view -> SketchReader.indexRecords(view, part.leaves, summary.hash()),
            keysByHash ->
                insertion.setAction(
                    () -> {
                      sentSketches.put(++lastRequestId, new SentSketch(part, keysByHash));
                      byte[] cells =
                          SetSketch.encodeSketch(keysByHash.keySet().toLongArray(), part.cellCount);
                      requests.countPacket(
                          window.sendPacket(
                              new SourceMessage.Sketch(lastRequestId, part.leaves, cells),
                              List.of(),
                              SiteLink.Traffic.REPAIR),
                          0);
                      onSent.run();
                    }));
  }
}
