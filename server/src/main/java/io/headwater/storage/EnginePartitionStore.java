package io.headwater.storage;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.LeafRange;
import io.headwater.record.Records;
import io.headwater.storage.RowKeys.Section;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A partition in an {@link Engine}. A commit changes the engine and the in-memory state under this
 * object's lock, so a snapshot opened under the lock agrees with the hash tree. Point reads take no
 * lock. Every batch overwrites the state row:
 *
 * <pre>
 * nullable sized bytes  header; absent during an import
 * varint                tombstone bytes
 * see QueueBounds       the queue's range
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
  private final IndexHead tombstoneHead;
  private final IndexHead expiryHead;
  private byte @Nullable [] header;
  private @Nullable PartitionImporter importer;
  private volatile QueueBounds.Range queueRange;
  private volatile long keyCount;
  private volatile long tombstoneBytes;

  EnginePartitionStore(Engine engine, int partition) {
    super(engine, new RowKeys(partition));
    this.engine = engine;
    stateKey = rowKeys.getSectionStart(Section.STATE);
    treeLog = new HashTreeLog(tree, rowKeys);
    queueBounds = new QueueBounds(rowKeys);
    queueRange = queueBounds.getRange();
    tombstoneHead = new IndexHead(engine, rowKeys.getSectionStart(Section.TOMBSTONES));
    expiryHead = new IndexHead(engine, rowKeys.getSectionStart(Section.EXPIRY));
  }

  /** Loads the stored state. Discards an unfinished import, and a state that is damaged. */
  synchronized void loadState() {
    try {
      byte[] value = engine.getValue(Family.STATE, stateKey);
      if (value == null) {
        return;
      }
      ByteReader reader = RowChecksums.verifyChecksum(stateKey, value);
      header = reader.readNullable(ByteReader::readSizedBytes);
      tombstoneBytes = reader.readVarint();
      queueBounds.readFrom(reader);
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
    try {
      return readState(engine, key);
    } catch (DamagedDataException exception) {
      // A commit between the two reads looks like damage. In a snapshot only real damage does.
      try (Engine.Snapshot snapshot = engine.openSnapshot()) {
        return readState(snapshot, key);
      }
    }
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
  public long getKeyCount() {
    return keyCount;
  }

  @Override
  public long getTombstoneBytes() {
    return tombstoneBytes;
  }

  @Override
  public synchronized EnginePartitionSnapshot openSnapshot() {
    return new EnginePartitionSnapshot(engine.openSnapshot(), rowKeys, queueRange);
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
    List<Mutation> mutations = new ArrayList<>();
    for (Family family : Family.values()) {
      mutations.add(
          new Mutation.DeleteRange(family, rowKeys.getPartitionStart(), rowKeys.getPartitionEnd()));
    }
    engine.writeBatch(mutations);
    header = null;
    importer = null;
    treeLog.clear();
    queueBounds.clear();
    queueRange = queueBounds.getRange();
    tombstoneHead.clear(rowKeys.getSectionEnd(Section.TOMBSTONES));
    expiryHead.clear(rowKeys.getSectionEnd(Section.EXPIRY));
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
        _ -> {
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
    return (section == Section.EXPIRY ? expiryHead : tombstoneHead)
        .findFirstRow(endKey, searchEndKey);
  }

  /** Records changes as steps that run at commit, so an abandoned batch has no effect. */
  final class Batch implements StoreBatch {
    private final List<Consumer<List<Mutation>>> steps = new ArrayList<>();
    private long keyCountChange;
    private long tombstoneBytesChange;

    @Override
    public void changeKey(
        Key key, @Nullable KeyMetadata previous, @Nullable KeyState next, byte @Nullable [] delta) {
      KeyMetadata metadata = next == null ? null : next.metadata();
      steps.add(
          mutations -> {
            writeKey(key, previous, next, mutations);
            if (previous != null) {
              removeFromIndexes(key, previous, metadata, mutations);
            }
            if (metadata != null) {
              addToIndexes(key, previous, metadata, mutations);
            }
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
          mutations -> {
            if (table == Table.QUEUE) {
              queueBounds.includeRow(rowKey, value.length, mutations);
            }
            mutations.add(put);
          });
    }

    @Override
    public void deleteRow(Table table, byte[] key) {
      byte[] rowKey = rowKeys.encodeSectionKey(Section.getSection(table), key);
      steps.add(mutations -> mutations.add(new Mutation.Delete(getFamily(table), rowKey)));
    }

    @Override
    public void deleteRowsBefore(Table table, byte[] endKey) {
      Section section = Section.getSection(table);
      byte[] endRowKey = rowKeys.encodeSectionKey(section, endKey);
      if (table == Table.QUEUE) {
        steps.add(mutations -> queueBounds.trimRowsBefore(endRowKey, mutations));
      } else if (endKey.length > 0) {
        Mutation deletion =
            new Mutation.DeleteRange(getFamily(table), rowKeys.getSectionStart(section), endRowKey);
        steps.add(mutations -> mutations.add(deletion));
      }
    }

    @Override
    public void commit(byte[] header) {
      commitChanges(header);
    }

    private void commitChanges(byte @Nullable [] nextHeader) {
      List<Mutation> mutations = new ArrayList<>(2 * steps.size() + 2);
      synchronized (EnginePartitionStore.this) {
        for (Consumer<List<Mutation>> step : steps) {
          step.accept(mutations);
        }
        long nextKeyCount = keyCount + keyCountChange;
        long nextTombstoneBytes = tombstoneBytes + tombstoneBytesChange;
        ByteWriter stateRow = new ByteWriter(512);
        stateRow.writeNullable(nextHeader, (bytes, writer) -> writer.writeSizedBytes(bytes));
        stateRow.writeVarint(nextTombstoneBytes);
        queueBounds.writeTo(stateRow);
        treeLog.writeChanges(mutations, stateRow);
        mutations.add(RowChecksums.createPut(Family.STATE, stateKey, stateRow));
        engine.writeBatch(mutations);
        header = nextHeader;
        queueRange = queueBounds.getRange();
        keyCount = nextKeyCount;
        tombstoneBytes = nextTombstoneBytes;
      }
    }

    private void writeKey(
        Key key,
        @Nullable KeyMetadata previous,
        @Nullable KeyState next,
        List<Mutation> mutations) {
      byte[] rowKey = rowKeys.encodeKey(key);
      byte[] record = next == null ? null : next.record();
      byte[] payload = MetadataRow.NO_PAYLOAD;
      if (record != null && record.length > MetadataRow.MAX_INLINE_BYTES) {
        mutations.add(new Mutation.Put(Family.RECORDS, rowKey, record));
      } else {
        payload = record == null ? payload : record;
        if (MetadataRow.hasRecordRow(previous)) {
          mutations.add(new Mutation.Delete(Family.RECORDS, rowKey));
        }
      }
      mutations.add(
          next == null
              ? new Mutation.Delete(Family.METADATA, rowKey)
              : new Mutation.Put(
                  Family.METADATA,
                  rowKey,
                  new MetadataRow(next.metadata(), payload).encodeRow(rowKey)));
    }

    private void removeFromIndexes(
        Key key, KeyMetadata previous, @Nullable KeyMetadata next, List<Mutation> mutations) {
      if (previous.isTombstone()) {
        tombstoneBytesChange -= estimateTombstoneBytes(key);
        deleteIndexRow(
            tombstoneHead, rowKeys.encodeTombstoneKey(previous.version(), key), mutations);
        return;
      }
      keyCountChange--;
      if (hasOtherExpiry(previous, next)) {
        deleteIndexRow(
            expiryHead,
            rowKeys.encodeExpiryKey(previous.expiryMillis(), key.getBytes()),
            mutations);
      }
    }

    private void addToIndexes(
        Key key, @Nullable KeyMetadata previous, KeyMetadata next, List<Mutation> mutations) {
      if (next.isTombstone()) {
        tombstoneBytesChange += estimateTombstoneBytes(key);
        ByteWriter content = new ByteWriter();
        MetadataRow.writeMetadata(next, content);
        putIndexRow(
            tombstoneHead, rowKeys.encodeTombstoneKey(next.version(), key), content, mutations);
        return;
      }
      keyCountChange++;
      if (hasOtherExpiry(next, previous)) {
        byte[] rowKey = rowKeys.encodeExpiryKey(next.expiryMillis(), key.getBytes());
        putIndexRow(expiryHead, rowKey, new ByteWriter(Integer.BYTES), mutations);
      }
    }
  }

  private static void putIndexRow(
      IndexHead head, byte[] rowKey, ByteWriter content, List<Mutation> mutations) {
    byte[] value = RowChecksums.appendChecksum(rowKey, content);
    mutations.add(new Mutation.Put(Family.INDEXES, rowKey, value));
    head.onRowPut(rowKey, value);
  }

  private static void deleteIndexRow(IndexHead head, byte[] rowKey, List<Mutation> mutations) {
    mutations.add(new Mutation.Delete(Family.INDEXES, rowKey));
    head.onRowDeleted(rowKey);
  }

  /** Returns whether {@code metadata} has an expiry time that {@code other} does not share. */
  private static boolean hasOtherExpiry(KeyMetadata metadata, @Nullable KeyMetadata other) {
    return metadata.expiryMillis() != Records.NO_EXPIRY
        && (other == null || other.expiryMillis() != metadata.expiryMillis());
  }

  private static long estimateTombstoneBytes(Key key) {
    return TOMBSTONE_OVERHEAD_BYTES + 2L * key.getBytes().length;
  }
}
