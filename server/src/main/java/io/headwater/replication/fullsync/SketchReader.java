package io.headwater.replication.fullsync;

import io.headwater.hashtree.SetSketch;
import io.headwater.hashtree.TreeSummary;
import io.headwater.record.HashRange;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.RecordHash;
import io.headwater.replication.protocol.Reply;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SketchRange;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.protocol.Statements;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.PartitionView;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** The storage reads of a {@link SketchExchange}. They run in the background, on snapshots. */
final class SketchReader {
  /** A sink holds the keys of a sketch only during one background task. */
  private static final long MAX_SINK_INDEX_BYTES = 4 << 20;

  /**
   * The records of a range.
   *
   * @param keysByHash their keys by the low half of the record hash; null if they exceed the bound
   * @param heapBytes the size of all their keys
   */
  record RecordIndex(@Nullable Long2ObjectMap<Key> keysByHash, long keyCount, long heapBytes) {}

  private SketchReader() {}

  /**
   * Returns into how many parts a range with {@code size} is split, so that each probably has at
   * most {@code maxSize}.
   */
  static long computePartCount(long size, long maxSize) {
    return size <= maxSize ? 1 : Math.ceilDiv(size + size / 4, Math.max(1, maxSize));
  }

  /**
   * Indexes the records of {@code range}, unless there are several whose keys exceed {@code
   * maxBytes}. Whole leaves are checked against their {@code treeHash}.
   */
  static RecordIndex indexRecords(
      PartitionView view, SketchRange range, RecordHash treeHash, long maxBytes) {
    var scan =
        new BiPredicate<Key, KeyMetadata>() {
          private @Nullable Long2ObjectMap<Key> keysByHash = new Long2ObjectOpenHashMap<>();
          private RecordHash sum = RecordHash.ZERO;
          private long keyCount;
          private long heapBytes;

          @Override
          public boolean test(Key key, KeyMetadata metadata) {
            if (!metadata.isTombstone()
                && range.recordHashes().containsHash(metadata.hash().low())) {
              sum = sum.add(metadata.hash());
              keyCount++;
              heapBytes += ListingMemory.estimateHeapBytes(key);
              if (keysByHash != null) {
                keysByHash.put(metadata.hash().low(), key);
                keysByHash = heapBytes > maxBytes && keysByHash.size() > 1 ? null : keysByHash;
              }
            }
            return true;
          }
        };
    view.scanMetadata(range.keyHashes(), scan);
    if (range.keyHashes().hasWholeLeaves() && !scan.sum.equals(treeHash)) {
      throw new DamagedDataException(
          "the keys of " + range.keyHashes().getLeaves() + " do not add up to the hash tree");
    }
    return new RecordIndex(scan.keysByHash, scan.keyCount, scan.heapBytes);
  }

  /**
   * Returns what a scan of {@code range}, whose leaves have {@code summary}, is charged to the
   * background rate limit.
   */
  static long estimateScanBytes(SketchRange range, TreeSummary summary) {
    HashRange hashes = range.keyHashes();
    double share = hashes.computeLeafCount() / hashes.getLeaves().getLeafCount();
    return (long) (share * (double) (summary.getRecordCount() * Fullsync.METADATA_BYTES_PER_KEY));
  }

  /** At a sink, answers {@code sketch}, whose leaves have {@code treeHash} here. */
  static Reply compareSketch(PartitionView view, SourceMessage.Sketch sketch, RecordHash treeHash) {
    RecordIndex index = indexRecords(view, sketch.range(), treeHash, MAX_SINK_INDEX_BYTES);
    Long2ObjectMap<Key> keysByHash = index.keysByHash;
    long[] difference =
        keysByHash == null
            ? null
            : SetSketch.decodeDifference(sketch.cells(), keysByHash.keySet().toLongArray());
    if (keysByHash == null || difference == null) {
      long extraKeyCount = index.keyCount - sketch.keyCount();
      long extraBytes = extraKeyCount * (index.heapBytes / Math.max(1, index.keyCount));
      return declineSketch(
          sketch,
          Math.abs(extraKeyCount),
          Math.max(
              computePartCount(index.heapBytes, MAX_SINK_INDEX_BYTES),
              Math.min(extraKeyCount, computePartCount(extraBytes, sketch.maxReplyBytes()))));
    }
    List<Long> missingHashes =
        Arrays.stream(difference).filter(hash -> !keysByHash.containsKey(hash)).boxed().toList();
    List<Key> extraKeys =
        Arrays.stream(difference)
            .filter(keysByHash::containsKey)
            .mapToObj(keysByHash::get)
            .toList();
    long partCount =
        computePartCount(
            extraKeys.stream().mapToLong(ListingMemory::estimateHeapBytes).sum(),
            sketch.maxReplyBytes());
    if (partCount > 1 && extraKeys.size() > 1) {
      return declineSketch(sketch, difference.length, partCount);
    }
    return new Reply(
        new SinkMessage.SketchReply(sketch.requestId(), missingHashes, difference.length, 1),
        Statements.createNames(extraKeys));
  }

  /** Returns a reply without a result. See {@link SinkMessage.SketchReply} for the parameters. */
  static Reply declineSketch(SourceMessage.Sketch sketch, long differenceCount, long partCount) {
    return new Reply(
        new SinkMessage.SketchReply(sketch.requestId(), null, differenceCount, partCount),
        List.of());
  }
}
