package io.headwater.storage;

import io.headwater.binary.ByteReader;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.LeafRange;
import io.headwater.record.RecordHash;
import io.headwater.record.Version;
import io.headwater.runtime.RequestBudget;
import io.headwater.storage.DifferenceFormat.ChunkType;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the chunks of {@link DifferenceFormat} to an outdated partition, which has no header
 * until the last one. A later attempt, from any sender, continues with what earlier ones applied.
 * Confined to the partition's thread.
 */
final class DifferenceImporter {
  /** The rows of a key at the sender; {@code recordRow} is its value in the RECORDS family. */
  private record ReceivedKey(MetadataRow row, byte @Nullable [] recordRow) {
    KeyWrite createWrite(Key key, @Nullable KeyMetadata previous) {
      if (row.metadata().isTombstone()) {
        return KeyWrite.createWhole(key, previous, new KeyState(row.metadata(), null));
      }
      byte[] base = recordRow != null ? recordRow : row.payload();
      return new KeyWrite(key, previous, row.metadata(), base, row.getBasePatch(), null, null);
    }
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(DifferenceImporter.class);

  /** The size of a chunk does not bound the number of keys that it removes. */
  private static final int MAX_BATCH_REMOVAL_COUNT = 4096;

  private static final int NO_LEAF = -1;

  private final EnginePartitionStore store;

  /** Unlike the hash tree's versions, these rise only once a whole leaf has been updated. */
  private final List<Version> leafVersions = new ArrayList<>();

  /** The leaves in which this attempt may lack a key. The next one receives them whole. */
  private final BitSet incompleteLeaves = new BitSet();

  private int missingKeyCount;
  private boolean wholeLeavesRequested;
  private byte[] nextRowKey;
  private int nextLeaf;
  private long chunkCount;
  private long receivedKeyCount;
  private long removedKeyCount;
  private long receivedBytes;
  private byte @Nullable [] header;
  private boolean failed;

  DifferenceImporter(EnginePartitionStore store) {
    this.store = store;
    this.nextRowKey = RowKeys.getPartitionStart();
    for (int leaf = 0; leaf < Key.LEAF_COUNT; leaf++) {
      leafVersions.add(getMaxVersion(leaf));
    }
  }

  /** Returns whether a chunk could not be applied, so that only a copy of the files can help. */
  boolean hasFailed() {
    return failed;
  }

  /** Returns the token for {@link Exporter#resumeFrom}. */
  byte[] beginAttempt() {
    nextRowKey = RowKeys.getPartitionStart();
    nextLeaf = 0;
    chunkCount = 0;
    incompleteLeaves.clear();
    missingKeyCount = 0;
    header = null;
    return DifferenceFormat.encodeToken(leafVersions);
  }

  /** After one call has failed, all later ones fail their checksum. */
  void applyChunk(byte[] chunk) {
    failed = true;
    RequestBudget.getCurrent().reserveBytes(chunk.length);
    ByteReader content =
        RowChecksums.verifyChecksum(DifferenceFormat.encodeChecksumKey(chunkCount), chunk);
    switch (content.readEnum(ChunkType.values())) {
      case FILES -> store.beginImport();
      case KEYS -> applyKeys(content);
      case ROWS -> applyRows(content);
      case END -> verifyResult(content);
    }
    failed = false;
    chunkCount++;
    receivedBytes += chunk.length;
  }

  void finishImport() {
    if (header == null) {
      throw new DamagedDataException("the differences ended before their last chunk");
    }
    store.beginBatch().commit(header);
    LOGGER.info(
        "partition={} was updated in place: {} keys received, {} removed, {} bytes transferred",
        store.partition,
        receivedKeyCount,
        removedKeyCount,
        receivedBytes);
  }

  private void applyKeys(ByteReader content) {
    Key lastKey = content.readNullable(Key::readFrom);
    List<Long> fingerprints = content.readList(ByteReader::readLong);
    Map<Key, ReceivedKey> states = new LinkedHashMap<>();
    while (content.getRemaining() > 0) {
      Key key = Key.readFrom(content);
      MetadataRow row = MetadataRow.decodeRow(RowKeys.encodeKey(key), content.readSizedBytes());
      states.put(key, new ReceivedKey(row, content.readNullable(ByteReader::readSizedBytes)));
    }
    receivedKeyCount += states.size();
    byte[] endRowKey =
        lastKey == null
            ? RowKeys.getPartitionEnd()
            : RowKeys.getSuccessor(RowKeys.encodeKey(lastKey));
    markIncompleteLeaves(
        replaceKeys(endRowKey, fingerprints, states),
        lastKey == null ? Key.LEAF_COUNT - 1 : lastKey.getLeaf());
    nextRowKey = endRowKey;
    for (; nextLeaf < (lastKey == null ? Key.LEAF_COUNT : lastKey.getLeaf()); nextLeaf++) {
      if (!incompleteLeaves.get(nextLeaf)) {
        leafVersions.set(nextLeaf, getMaxVersion(nextLeaf));
      }
    }
    if (lastKey == null) {
      EnginePartitionStore.Batch batch = store.beginBatch();
      batch.clearTables();
      batch.commit(null);
    }
  }

  /**
   * Changes {@code states}, and returns for each fingerprint the leaf of its key, or {@link
   * #NO_LEAF} if the store lacks that key.
   */
  private int[] replaceKeys(
      byte[] endRowKey, List<Long> fingerprints, Map<Key, ReceivedKey> states) {
    var indexByFingerprint = new Long2IntOpenHashMap(fingerprints.size());
    for (int index = 0; index < fingerprints.size(); index++) {
      indexByFingerprint.put(fingerprints.get(index).longValue(), index);
    }
    int[] leaves = new int[fingerprints.size()];
    Arrays.fill(leaves, NO_LEAF);
    StoreBatch batch = store.beginBatch();
    try (EnginePartitionSnapshot snapshot = store.openSnapshot();
        EngineView.Cursor cursor = snapshot.openRowCursor(Family.METADATA, nextRowKey, endRowKey)) {
      while (cursor.advanceRow()) {
        MetadataRow previous = MetadataRow.decodeRow(cursor.getKey(), cursor.getValue());
        Key key = RowKeys.decodeKey(cursor.getKey());
        long fingerprint = DifferenceFormat.computeFingerprint(cursor.getKey(), previous);
        if (indexByFingerprint.containsKey(fingerprint)) {
          leaves[indexByFingerprint.remove(fingerprint)] = key.getLeaf();
        } else {
          ReceivedKey next = states.remove(key);
          batch.changeKey(
              next == null
                  ? KeyWrite.createWhole(key, previous.metadata(), null)
                  : next.createWrite(key, previous.metadata()));
          if (next == null && ++removedKeyCount % MAX_BATCH_REMOVAL_COUNT == 0) {
            batch.commit(null);
            batch = store.beginBatch();
          }
        }
      }
    }
    for (Map.Entry<Key, ReceivedKey> added : states.entrySet()) {
      batch.changeKey(added.getValue().createWrite(added.getKey(), null));
    }
    batch.commit(null);
    return leaves;
  }

  /** Fingerprints are in key order, so a missing key lies between the leaves of its neighbors. */
  private void markIncompleteLeaves(int[] leaves, int lastLeaf) {
    int previousLeaf = nextLeaf;
    boolean missing = false;
    for (int index = 0; index <= leaves.length; index++) {
      int leaf = index < leaves.length ? leaves[index] : lastLeaf;
      if (leaf == NO_LEAF) {
        missing = true;
        missingKeyCount++;
        continue;
      }
      if (missing) {
        incompleteLeaves.set(previousLeaf, leaf + 1);
        Collections.fill(leafVersions.subList(previousLeaf, leaf + 1), Version.ZERO);
      }
      missing = false;
      previousLeaf = leaf;
    }
  }

  private void applyRows(ByteReader content) {
    Table table = content.readEnum(Table.values());
    StoreBatch batch = store.beginBatch();
    while (content.getRemaining() > 0) {
      batch.putRow(table, content.readSizedBytes(), content.readSizedBytes());
    }
    batch.commit(null);
  }

  private void verifyResult(ByteReader content) {
    if (missingKeyCount > 0) {
      failed = wholeLeavesRequested;
      wholeLeavesRequested = true;
      throw new DamagedDataException(
          "it lacks %d keys below the versions of their leaves, so it needs %s"
              .formatted(
                  missingKeyCount,
                  failed ? "all files" : incompleteLeaves.cardinality() + " whole leaves"));
    }
    byte[] receivedHeader = content.readSizedBytes();
    RecordHash expectedHash = RecordHash.readFrom(content);
    RecordHash actualHash = store.summarizeLeaves(LeafRange.ALL).hash();
    if (!actualHash.equals(expectedHash)) {
      throw new DamagedDataException(
          "the differences result in %s; expected %s".formatted(actualHash, expectedHash));
    }
    header = receivedHeader;
  }

  private Version getMaxVersion(int leaf) {
    return store.summarizeLeaves(new LeafRange(leaf, leaf + 1)).maxVersion();
  }
}
