package io.headwater.storage;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.LeafRange;
import io.headwater.storage.RowKeys.Section;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A partition in an {@link Engine}. A commit changes the engine and the in-memory state under this
 * object's lock, so a snapshot opened under the lock agrees with the hash tree. Point reads take no
 * lock. Every batch overwrites the state row:
 *
 * <pre>
 * see QueueBounds       the queue's range
 * nullable sized bytes  header; absent during an import
 * varint                tombstone bytes
 * see HashTreeLog       the number of log rows and the latest leaves
 * 4 bytes               checksum
 * </pre>
 */
final class EnginePartitionStore extends AbstractPartitionView implements PartitionStore {
  /** A snapshot with the hash tree leaves that some range had in it. */
  record TreeSnapshot(EnginePartitionSnapshot snapshot, List<TreeSummary> leaves) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(EnginePartitionStore.class);

  /** The approximate size of a tombstone's metadata row and index row, without their keys. */
  private static final int TOMBSTONE_OVERHEAD_BYTES = 64;

  private final Engine engine;
  private final byte[] stateKey;
  private final HashTree tree = new HashTree();
  private final HashTreeLog treeLog;
  private final QueueBounds queueBounds;
  private final KeyRows keyRows;
  private final KeyIndexes indexes;
  private final ReplayLimiter replayLimiter;
  private byte @Nullable [] header;
  private @Nullable PartitionImporter importer;
  private volatile QueueBounds.Range queueRange;
  private volatile long keyCount;
  private volatile long tombstoneBytes;

  EnginePartitionStore(
      Engine engine,
      int partition,
      RecordCache cache,
      int patchDivisor,
      ReplayLimiter replayLimiter) {
    super(engine, new RowKeys(partition));
    this.engine = engine;
    this.replayLimiter = replayLimiter;
    stateKey = rowKeys.getSectionStart(Section.STATE);
    treeLog = new HashTreeLog(tree, rowKeys);
    queueBounds = new QueueBounds(rowKeys);
    queueRange = queueBounds.getRange();
    keyRows = new KeyRows(engine, rowKeys, cache, patchDivisor);
    indexes = new KeyIndexes(engine, rowKeys);
  }

  /** Loads the stored state. Discards an unfinished import, and a state that is damaged. */
  synchronized void loadState() {
    try {
      byte[] value = engine.getValue(Family.STATE, stateKey);
      if (value == null) {
        return;
      }
      ByteReader reader = RowChecksums.verifyChecksum(stateKey, value);
      queueBounds.readFrom(reader);
      header = reader.readNullable(ByteReader::readSizedBytes);
      tombstoneBytes = reader.readVarint();
      queueRange = queueBounds.getRange();
      treeLog.loadTree(engine, reader);
      keyCount = tree.summarizeLeaves(LeafRange.ALL).keyCount();
    } catch (DamagedDataException exception) {
      LOGGER.error(
          "Discarding the damaged state of partition={}: {}",
          rowKeys.getPartition(),
          exception.getMessage());
      header = null;
    }
    if (header == null) {
      clear();
    }
  }

  @Override
  public @Nullable KeyState getState(Key key) {
    return keyRows.getState(key);
  }

  @Override
  public byte @Nullable [] getRecord(Key key) {
    return keyRows.getRecord(key);
  }

  @Override
  public byte @Nullable [] findCachedRecord(Key key) {
    return keyRows.findCachedRecord(key);
  }

  @Override
  public @Nullable KeyMetadata getMetadata(Key key) {
    return keyRows.getMetadata(key);
  }

  @Override
  public byte @Nullable [] getHeader() {
    return header;
  }

  @Override
  public Batch beginBatch() {
    return new Batch();
  }

  @Override
  public TreeSummary summarizeLeaves(LeafRange range) {
    return tree.summarizeLeaves(range);
  }

  @Override
  public @Nullable String getDamage() {
    return engine.getDamage();
  }

  @Override
  public long getKeyCount() {
    return keyCount;
  }

  @Override
  public long getTombstoneBytes() {
    return tombstoneBytes;
  }

  @Override
  public EnginePartitionSnapshot openSnapshot() {
    return new EnginePartitionSnapshot(engine.openSnapshot(), rowKeys, keyRows);
  }

  /** Thread-safe. */
  synchronized TreeSnapshot openTreeSnapshot(LeafRange range) {
    List<TreeSummary> leaves = new ArrayList<>(range.getLeafCount());
    for (int leaf = range.start(); leaf < range.end(); leaf++) {
      leaves.add(tree.summarizeLeaf(leaf));
    }
    return new TreeSnapshot(openSnapshot(), leaves);
  }

  @Override
  public void flush(Runnable callback) {
    List<Mutation> mutations = new ArrayList<>();
    synchronized (this) {
      queueBounds.deleteTrimmedRows(mutations);
      if (!mutations.isEmpty()) {
        engine.writeBatch(mutations);
      }
    }
    engine.flush(callback);
  }

  @Override
  public Exporter openExporter() {
    return new PartitionExporter(openSnapshot(), header, tree);
  }

  @Override
  public synchronized void clear() {
    keyRows.clearEngine();
    header = null;
    importer = null;
    treeLog.clear();
    queueBounds.clear();
    queueRange = queueBounds.getRange();
    indexes.clear();
    keyCount = 0;
    tombstoneBytes = 0;
  }

  @Override
  public void importChunk(byte[] chunk) {
    if (header != null) {
      throw new IllegalStateException(
          "partition=%d must be cleared before an import".formatted(rowKeys.getPartition()));
    }
    if (importer == null) {
      importer = new PartitionImporter();
    }
    Batch batch = beginBatch();
    importer.readChunk(chunk, batch);
    batch.commitChanges(null);
  }

  @Override
  public void finishImport() {
    if (importer == null) {
      throw new IllegalStateException(
          "partition=%d has no import in progress".formatted(rowKeys.getPartition()));
    }
    HashTree exportedTree = importer.verifyTree(tree);
    Batch batch = beginBatch();
    // A leaf's maximum version may be that of a key that is gone, so it is copied, not recomputed.
    batch.steps.add(
        () -> {
          for (int leaf = 0; leaf < Key.LEAF_COUNT; leaf++) {
            TreeSummary exportedLeaf = exportedTree.summarizeLeaf(leaf);
            if (!exportedLeaf.equals(tree.summarizeLeaf(leaf))) {
              tree.raiseMaxVersion(leaf, exportedLeaf.maxVersion());
              treeLog.appendLeaf(leaf);
            }
          }
        });
    batch.commitChanges(importer.getHeader());
    importer = null;
  }

  @Override
  QueueBounds.Range getQueueRange() {
    return queueRange;
  }

  @Override
  synchronized IndexHead.@Nullable Row findFirstRow(
      Section section, byte[] endKey, byte[] searchEndKey) {
    return indexes.getHead(section).findFirstRow(endKey, searchEndKey);
  }

  /**
   * Changes the in-memory state in steps that run at commit, so an abandoned batch has no effect.
   */
  final class Batch implements StoreBatch {
    private final List<Runnable> steps = new ArrayList<>();
    private final List<Mutation> mutations = new ArrayList<>();
    private final Map<Key, KeyRows.Update> updates = new LinkedHashMap<>();
    private long keyCountChange;
    private long tombstoneBytesChange;

    @Override
    public void changeKey(
        Key key, @Nullable KeyMetadata previous, @Nullable KeyState next, byte @Nullable [] delta) {
      KeyMetadata metadata = next == null ? null : next.metadata();
      updates.put(
          key, keyRows.prepareUpdate(key, previous, next, delta, updates.get(key), mutations));
      countKey(key, previous, -1);
      countKey(key, metadata, 1);
      steps.add(
          () -> {
            indexes.changeKey(key, previous, metadata, mutations);
            tree.changeKey(key.getLeaf(), previous, metadata);
            treeLog.appendLeaf(key.getLeaf());
          });
    }

    @Override
    public void putRow(Table table, byte[] key, byte[] value) {
      byte[] rowKey = rowKeys.encodeSectionKey(Section.getSection(table), key);
      ByteWriter content = new ByteWriter(value.length + Integer.BYTES).writeBytes(value);
      Mutation put = RowChecksums.createPut(getFamily(table), rowKey, content);
      steps.add(
          () -> {
            if (table == Table.QUEUE) {
              queueBounds.includeRow(rowKey, value.length, mutations);
            }
            mutations.add(put);
          });
    }

    @Override
    public void deleteRow(Table table, byte[] key) {
      byte[] rowKey = rowKeys.encodeSectionKey(Section.getSection(table), key);
      steps.add(() -> mutations.add(new Mutation.Delete(getFamily(table), rowKey)));
    }

    @Override
    public void deleteRowsBefore(Table table, byte[] endKey) {
      Section section = Section.getSection(table);
      byte[] endRowKey = rowKeys.encodeSectionKey(section, endKey);
      if (table == Table.QUEUE) {
        steps.add(() -> queueBounds.trimRowsBefore(endRowKey, mutations));
      } else if (endKey.length > 0) {
        deleteRows(table, new byte[0], endKey);
      }
    }

    @Override
    public void deleteRows(Table table, byte[] firstKey, byte[] endKey) {
      Section section = Section.getSection(table);
      Mutation deletion =
          new Mutation.DeleteRange(
              getFamily(table),
              rowKeys.encodeSectionKey(section, firstKey),
              rowKeys.encodeSectionKey(section, endKey));
      steps.add(() -> mutations.add(deletion));
    }

    @Override
    public void commit(byte[] header) {
      commitChanges(header);
    }

    private void commitChanges(byte @Nullable [] nextHeader) {
      synchronized (EnginePartitionStore.this) {
        steps.forEach(Runnable::run);
        long nextKeyCount = keyCount + keyCountChange;
        long nextTombstoneBytes = tombstoneBytes + tombstoneBytesChange;
        ByteWriter stateRow = new ByteWriter(512);
        queueBounds.writeTo(stateRow);
        stateRow.writeNullable(nextHeader, (bytes, writer) -> writer.writeSizedBytes(bytes));
        stateRow.writeVarint(nextTombstoneBytes);
        treeLog.writeChanges(mutations, stateRow);
        mutations.add(RowChecksums.createPut(Family.STATE, stateKey, stateRow));
        keyRows.commitUpdates(updates.values(), mutations);
        header = nextHeader;
        queueRange = queueBounds.getRange();
        keyCount = nextKeyCount;
        tombstoneBytes = nextTombstoneBytes;
      }
      replayLimiter.addChanges(updates.size());
    }

    private void countKey(Key key, @Nullable KeyMetadata metadata, int sign) {
      if (metadata != null && metadata.isTombstone()) {
        tombstoneBytesChange += sign * (TOMBSTONE_OVERHEAD_BYTES + 2L * key.getBytes().length);
      } else if (metadata != null) {
        keyCountChange += sign;
      }
    }
  }
}
