package io.headwater.replication.fullsync;

import io.headwater.hashtree.SetSketch;
import io.headwater.partition.StagedChange;
import io.headwater.partition.StagedView;
import io.headwater.record.Key;
import io.headwater.record.LeafRange;
import io.headwater.record.RecordHash;
import io.headwater.replication.protocol.Reply;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.protocol.Statements;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.PartitionView;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;

/** The storage reads of a {@link SketchExchange}. They run in the background, on snapshots. */
final class SketchReader {
  private SketchReader() {}

  /**
   * Returns the keys of {@code range} by the low half of their record hash, after checking them
   * against the tree.
   */
  static Long2ObjectMap<Key> indexRecords(
      PartitionView view, LeafRange range, RecordHash treeHash) {
    Long2ObjectMap<Key> keysByHash = new Long2ObjectOpenHashMap<>();
    RecordHash[] sum = {RecordHash.ZERO};
    view.scanMetadata(
        range,
        (key, metadata) -> {
          if (!metadata.isTombstone()) {
            keysByHash.put(metadata.hash().low(), key);
            sum[0] = sum[0].add(metadata.hash());
          }
          return true;
        });
    if (!sum[0].equals(treeHash)) {
      throw new DamagedDataException("the keys of " + range + " do not add up to the hash tree");
    }
    return keysByHash;
  }

  /** At a sink, answers {@code sketch}, whose range has {@code treeHash} here. */
  static Reply compareSketch(PartitionView view, SourceMessage.Sketch sketch, RecordHash treeHash) {
    RecordHash[] stagedHash = {treeHash};
    StagedChange.scanChanges(
        view,
        sketch.range(),
        null,
        (_, change) -> {
          stagedHash[0] = stagedHash[0].add(change.getHashDifference());
          return true;
        });
    Long2ObjectMap<Key> keysByHash =
        indexRecords(new StagedView(view, sketch.range()), sketch.range(), stagedHash[0]);
    long[] difference =
        SetSketch.decodeDifference(sketch.cells(), keysByHash.keySet().toLongArray());
    if (difference == null) {
      return new Reply(new SinkMessage.SketchReply(sketch.requestId(), null), List.of());
    }
    List<Long> missingHashes =
        Arrays.stream(difference).filter(hash -> !keysByHash.containsKey(hash)).boxed().toList();
    List<Key> extraKeys =
        Arrays.stream(difference)
            .filter(keysByHash::containsKey)
            .mapToObj(keysByHash::get)
            .toList();
    return new Reply(
        new SinkMessage.SketchReply(sketch.requestId(), missingHashes),
        Statements.createNames(extraKeys));
  }
}
