package io.headwater.storage;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.hashtree.HashTree;
import io.headwater.hashtree.TreeSummary;
import io.headwater.record.BasePatch;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import io.headwater.storage.cache.RecordCache;
import io.headwater.storage.recent.EntryContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A partition in a {@link WriteBuffer} and an {@link Engine}. A commit changes the buffer and the
 * hash tree under this object's lock, so a snapshot opened under the lock agrees with the tree.
 * Point reads do not take that lock. Every checkpoint overwrites the {@link StateRow}.
 */
final class EnginePartitionStore extends AbstractPartitionView implements PartitionStore {
  /** A snapshot with the hash tree leaves that some range had in it. */
  record TreeSnapshot(EnginePartitionSnapshot snapshot, List<TreeSummary> leaves) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(EnginePartitionStore.class);

  /** The metadata of a record, and a key of typical length. */
  private static final int ROW_OVERHEAD_BYTES = 128;

  final int partition;
  final SpaceReclaimer reclaimer;
  private final Engine engine;
  private final byte[] stateKey = Section.STATE.getStartKey();
  private final HashTree tree = new HashTree();
  private final HashTreeLog treeLog;
  private final WriteBuffer buffer;
  private final KeyRows keyRows;
  private final KeyIndexes indexes;
  private final Checkpointer checkpointer;
  private final CheckpointScheduler scheduler;

  /**
   * Present from the start of an import of differences until the contents are complete or replaced.
   */
  private @Nullable DifferenceImporter differenceImporter;

  private volatile @Nullable String checkpointDamage;
  private volatile long keyCount;
  private volatile long recordRowBytes;
  private volatile long tombstoneBytes;

  /** The share of each slot group in {@link #tombstoneBytes}. Guarded by this object's lock. */
  private final long[] groupTombstoneBytes = new long[Key.SLOT_GROUP_COUNT];

  EnginePartitionStore(
      Engine engine, int partition, RecordCache cache, CheckpointScheduler scheduler) {
    WriteBuffer buffer = new WriteBuffer(engine);
    super(buffer);
    this.buffer = buffer;
    this.engine = engine;
    this.partition = partition;
    this.scheduler = scheduler;
    treeLog = new HashTreeLog(tree);
    keyRows = new KeyRows(buffer, cache);
    indexes = new KeyIndexes(buffer);
    checkpointer =
        new Checkpointer(
            engine,
            buffer,
            scheduler,
            this,
            this::encodeState,
            () ->
                new CheckpointWriter(
                    engine, damage -> checkpointDamage = damage, summarizeContents()));
    reclaimer = new SpaceReclaimer(engine, this);
    scheduler.addPartition();
  }

  /** Loads the stored state. If it is damaged, its files are set aside and the store is empty. */
  void loadState() {
    try {
      byte[] value = engine.getValue(Family.STATE, stateKey);
      if (value == null) {
        return;
      }
      decodeState(RowChecksums.verifyChecksum(stateKey, value));
    } catch (DamagedDataException exception) {
      LOGGER.error(
          "partition={} has a damaged state, which is kept until another node has refilled it: {}",
          partition,
          exception.getMessage());
      var _ = beginImport();
      return;
    }
    if (getHeader() == null) {
      clear();
    }
  }

  /** Returns the uncompressed size of the rows of all records and tombstones. Thread-safe. */
  long estimateLiveBytes() {
    return recordRowBytes + tombstoneBytes;
  }

  /** See {@link Checkpointer#writeCheckpoint}. */
  void writeCheckpoint() {
    checkpointer.writeCheckpoint();
  }

  @Override
  public @Nullable KeyState getState(Key key) {
    return keyRows.getState(key);
  }

  @Override
  public @Nullable KeyState getStateFromMemory(Key key) {
    return keyRows.getState(key, /* memoryOnly= */ true);
  }

  @Override
  public @Nullable KeyMetadata getMetadataFromMemory(Key key) {
    return keyRows.getMetadata(key, /* memoryOnly= */ true);
  }

  @Override
  public List<@Nullable KeyState> getStates(List<Key> keys) {
    return this.<KeyState>readKeys(keys, keyRows::useCachedState, this::getState);
  }

  @Override
  public CompletableFuture<Void> prefetchKeys(KeyReads reads) {
    List<Runnable> loads = keyRows.prefetchFromMemory(reads);
    return loads.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : engine.startReads(loads.size(), index -> loads.get(index).run());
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
  public @Nullable KeyState findCachedState(Key key) {
    return keyRows.findCachedState(key);
  }

  @Override
  public boolean mayHaveBufferedChange(Key key) {
    return buffer.mayHaveActiveChange(key);
  }

  @Override
  public BasePatch getBasePatch(Key key) {
    return keyRows.getBasePatch(key);
  }

  @Override
  public @Nullable KeyMetadata findCachedMetadata(Key key) {
    return keyRows.findCachedMetadata(key);
  }

  @Override
  public @Nullable KeyMetadata getMetadata(Key key) {
    return keyRows.getMetadata(key);
  }

  @Override
  public boolean scanChangedKeys(int slotGroup, Version start, Version end, Consumer<Key> visitor) {
    try (EnginePartitionSnapshot snapshot = openSnapshot()) {
      return snapshot.scanChangedKeys(slotGroup, start, end, visitor);
    }
  }

  @Override
  public byte @Nullable [] getHeader() {
    return buffer.getHeader();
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
    String damage = engine.getDamage();
    return damage != null ? damage : checkpointDamage;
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
  public double estimateCompressionRatio() {
    long fileBytes = engine.getFileBytes();
    return fileBytes == 0 ? 1 : (double) fileBytes / Math.max(1, estimateLiveBytes());
  }

  @Override
  public EnginePartitionSnapshot openSnapshot() {
    return new EnginePartitionSnapshot(buffer.openSnapshot(), keyRows, scheduler);
  }

  @Override
  public synchronized CountedSnapshot openCountedSnapshot() {
    return new CountedSnapshot(openSnapshot(), keyCount);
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
    checkpointer.flush(callback);
  }

  @Override
  public CompletableFuture<Export> openExport() {
    var flushed = new CompletableFuture<Boolean>();
    CompletableFuture<Export> export =
        flushed.thenApply(_ -> engine.openExport(this::describeExport));
    flush(() -> flushed.complete(true));
    return export;
  }

  @Override
  public void clear() {
    replaceContents(engine::clear);
  }

  @Override
  public void replaceWithHeader() {
    byte[] header = getHeader();
    replaceContents(
        () -> {
          buffer.publishBatch(header, getQueueRange());
          engine.replaceRows(encodeState());
        });
  }

  @Override
  public void reopenFiles() {
    if (differenceImporter == null || getHeader() != null) {
      var reopened = new AtomicBoolean();
      replaceContents(() -> reopened.set(engine.tryReopen()));
      if (reopened.get()) {
        loadState();
      }
    }
  }

  @Override
  public byte[] beginImport() {
    var resumeToken = new ByteWriter();
    replaceContents(() -> resumeToken.writeBytes(engine.beginImport()));
    return resumeToken.toByteArray();
  }

  @Override
  public byte[] beginUpdate() {
    DifferenceImporter importer = differenceImporter;
    if (keyCount == 0 || getDamage() != null || (importer != null && importer.hasFailed())) {
      return beginImport();
    }
    differenceImporter = importer == null ? new DifferenceImporter(this) : importer;
    return differenceImporter.beginAttempt();
  }

  @Override
  public CompletableFuture<Void> importChunk(byte[] chunk) {
    DifferenceImporter importer = differenceImporter;
    return importer == null
        ? engine.importChunk(chunk)
        : CompletableFuture.runAsync(() -> importer.applyChunk(chunk), Runnable::run);
  }

  @Override
  public void finishImport() {
    if (differenceImporter != null) {
      differenceImporter.finishImport();
      differenceImporter = null;
      return;
    }
    replaceContents(
        () -> {
          engine.finishImport();
          decodeState(readStateRow(engine));
        });
  }

  @Override
  public RestoreArea getRestoreArea() {
    return engine.getRestoreArea();
  }

  @Override
  public Importer openRestoreImporter(long copyId) {
    return getRestoreArea().openImporter(copyId, this::readCopyState);
  }

  @Override
  public void installRestoredCopy(long copyId, byte[] header) {
    if (!getRestoreArea().containsCopy(copyId)) {
      throw new DamagedDataException("it lacks the restored files of copyId=" + copyId);
    }
    replaceContents(
        () -> {
          engine.installRestoredCopy(copyId, copy -> createInstallMutations(copy, header));
          decodeState(readStateRow(engine));
        });
  }

  @Override
  QueueRange getQueueRange() {
    return buffer.getQueueRange();
  }

  @Override
  synchronized @Nullable Row findFirstRow(Section section, byte[] endKey, byte[] searchEndKey) {
    return indexes.getHead(section).findFirstRow(endKey, searchEndKey);
  }

  private synchronized TreeSummary summarizeContents() {
    return tree.summarizeLeaves(LeafRange.ALL);
  }

  /** Resets the state in memory, and runs {@code replacement}, which replaces the engine's rows. */
  private void replaceContents(Runnable replacement) {
    differenceImporter = null;
    checkpointer.replaceContents(
        () -> {
          buffer.publishBatch(null, QueueRange.EMPTY);
          treeLog.clear();
          indexes.resetHeads();
          checkpointDamage = null;
          keyCount = 0;
          recordRowBytes = 0;
          tombstoneBytes = 0;
          Arrays.fill(groupTombstoneBytes, 0);
          replacement.run();
          keyRows.abandonCachedEntries();
        });
  }

  private ByteReader readStateRow(EngineView view) {
    byte[] value = view.getValue(Family.STATE, stateKey);
    if (value == null) {
      throw new IllegalStateException("partition=%d is empty".formatted(partition));
    }
    return RowChecksums.verifyChecksum(stateKey, value);
  }

  private DifferenceExporter.CopyState readCopyState(EngineView view) {
    ByteReader stateRow = readStateRow(view);
    StateRow state = StateRow.readFrom(stateRow, partition);
    var copyTree = new HashTree();
    new HashTreeLog(copyTree).loadTree(view, stateRow);
    return new DifferenceExporter.CopyState(
        Objects.requireNonNull(state.header()),
        state.queueRange(),
        copyTree.summarizeLeaves(LeafRange.ALL));
  }

  private Export describeExport(EngineView copy, DatabaseExporter files) {
    DifferenceExporter.CopyState state = readCopyState(copy);
    return new Export(
        state.header(),
        state.tree(),
        engine.getFileBytes(),
        new DifferenceExporter(files, this::readCopyState, reclaimer.createExportCheck(files)));
  }

  private List<Mutation> createInstallMutations(EngineView copy, byte[] header) {
    List<Mutation> mutations = new ArrayList<>();
    for (Table table : Table.values()) {
      Section section = table.getSection();
      mutations.add(
          new Mutation.DeleteRange(Family.STATE, section.getStartKey(), section.getEndKey()));
    }
    ByteReader copiedRow = readStateRow(copy);
    List<Long> copiedTombstoneBytes = StateRow.readFrom(copiedRow, partition).tombstoneBytes();
    ByteWriter stateRow =
        new StateRow(partition, QueueRange.EMPTY, header, copiedTombstoneBytes)
            .beginEncoding()
            .writeBytes(copiedRow.readBytes(copiedRow.getRemaining()));
    mutations.add(RowChecksums.createPut(Family.STATE, stateKey, stateRow));
    return mutations;
  }

  private synchronized void decodeState(ByteReader stateRow) {
    StateRow state = StateRow.readFrom(stateRow, partition);
    Arrays.setAll(groupTombstoneBytes, state.tombstoneBytes()::get);
    tombstoneBytes = Arrays.stream(groupTombstoneBytes).sum();
    treeLog.loadTree(engine, stateRow);
    TreeSummary contents = tree.summarizeLeaves(LeafRange.ALL);
    keyCount = contents.keyCount();
    recordRowBytes = contents.recordBytes() + ROW_OVERHEAD_BYTES * contents.getRecordCount();
    buffer.publishBatch(state.header(), state.queueRange());
  }

  private List<Mutation> encodeState() {
    List<Mutation> mutations = new ArrayList<>();
    ByteWriter stateRow =
        new StateRow(
                partition,
                getQueueRange(),
                getHeader(),
                Arrays.stream(groupTombstoneBytes).boxed().toList())
            .beginEncoding();
    treeLog.writeChanges(mutations, stateRow);
    mutations.add(RowChecksums.createPut(Family.STATE, stateKey, stateRow));
    return mutations;
  }

  /**
   * Changes the in-memory state in steps that run at commit, so an abandoned batch has no effect.
   */
  final class Batch implements StoreBatch {
    private final List<Runnable> steps = new ArrayList<>();
    private final List<KeyWrite> writes = new ArrayList<>();
    private QueueRange queueRange = getQueueRange();
    private long keyCountChange;
    private long tombstoneBytesChange;
    private long recordRowBytesChange;
    private long deletedBytes;
    private long overwrittenBytes;

    @Override
    public void beginEntry(EntryContext entry) {
      if (entry.restartsIndex()) {
        steps.add(buffer::clearRecentChanges);
      }
      steps.add(() -> buffer.getChangedKeys().beginEntry(entry));
    }

    @Override
    public void changeKey(KeyWrite write) {
      Key key = write.key();
      KeyMetadata previous = write.previous();
      KeyMetadata metadata = write.next();
      writes.add(write);
      countKey(key, previous, -1);
      countKey(key, metadata, 1);
      if (previous != null && (metadata == null || metadata.isTombstone())) {
        deletedBytes += (long) key.getBytes().length + previous.recordBytes();
      } else if (previous != null && metadata != null) {
        deletedBytes += Math.max(0, previous.recordBytes() - metadata.recordBytes());
        overwrittenBytes +=
            ROW_OVERHEAD_BYTES + Math.min(previous.recordBytes(), metadata.recordBytes());
      }
      steps.add(
          () -> {
            buffer.changeKey(write);
            buffer.getChangedKeys().appendChange(key, previous, metadata);
            indexes.changeKey(key, previous, metadata);
            tree.changeKey(key, previous, metadata);
            treeLog.markLeafChanged(key.getLeaf());
          });
    }

    @Override
    public void putRow(Table table, byte[] key, byte[] value) {
      byte[] rowKey = table.getSection().encodeRowKey(key);
      ByteWriter content = new ByteWriter(value.length + Integer.BYTES).writeBytes(value);
      byte[] row = RowChecksums.appendChecksum(rowKey, content);
      steps.add(
          () -> {
            queueRange = table == Table.QUEUE ? queueRange.includeRow(rowKey) : queueRange;
            buffer.changeRows(rows -> rows.putRow(rowKey, row));
          });
    }

    @Override
    public void deleteRow(Table table, byte[] key) {
      deleteRows(table, key, RowKeys.getSuccessor(key));
    }

    @Override
    public void deleteRowsBefore(Table table, byte[] endKey) {
      if (table == Table.QUEUE) {
        byte[] endRowKey = Table.QUEUE.getSection().encodeRowKey(endKey);
        steps.add(() -> trimQueue(endRowKey));
      } else {
        deleteRows(table, new byte[0], endKey);
      }
    }

    /**
     * A snapshot may keep the rows of an earlier trim. RocksDB would rewrite them for each later
     * deletion that covers them (journal/decisions/snapshot-and-dropped-queue.md).
     */
    private void trimQueue(byte[] endRowKey) {
      byte[] startRowKey = queueRange.start();
      buffer.changeRows(rows -> rows.deleteRange(startRowKey, endRowKey));
      queueRange = queueRange.trimRowsBefore(endRowKey);
    }

    @Override
    public void deleteRows(Table table, byte[] firstKey, byte[] endKey) {
      byte[] startRowKey = table.getSection().encodeRowKey(firstKey);
      byte[] endRowKey = table.getSection().encodeRowKey(endKey);
      deleteRowRange(startRowKey, endRowKey);
    }

    /** Deletes all rows of every {@link Table}. */
    void clearTables() {
      steps.add(buffer::clearRecentChanges);
      for (Table table : Table.values()) {
        Section section = table.getSection();
        deleteRowRange(section.getStartKey(), section.getEndKey());
      }
      steps.add(() -> queueRange = QueueRange.EMPTY);
    }

    private void deleteRowRange(byte[] startRowKey, byte[] endRowKey) {
      steps.add(() -> buffer.changeRows(rows -> rows.deleteRange(startRowKey, endRowKey)));
    }

    @Override
    public void commit(byte @Nullable [] nextHeader) {
      long addedBytes;
      synchronized (EnginePartitionStore.this) {
        long previousBytes = buffer.getCheckpointBytes();
        queueRange = getQueueRange();
        prefetchKeys();
        steps.forEach(Runnable::run);
        keyRows.commitWrites(writes, () -> buffer.publishBatch(nextHeader, queueRange));
        keyCount += keyCountChange;
        tombstoneBytes += tombstoneBytesChange;
        recordRowBytes += recordRowBytesChange;
        reclaimer.addObsoleteBytes(deletedBytes, overwrittenBytes);
        checkpointer.onBatchPublished();
        addedBytes = Math.max(0, buffer.getCheckpointBytes() - previousBytes);
      }
      checkpointer.enforceBounds(writes.size());
      engine.throttleCommit(addedBytes);
    }

    /** One change after the other would wait for about five cache misses each. */
    private void prefetchKeys() {
      long[] keyHashes = new long[writes.size()];
      Arrays.setAll(keyHashes, index -> writes.get(index).key().getHash());
      tree.prefetchLeaves(keyHashes);
      buffer.prefetchKeys(keyHashes);
    }

    private void countKey(Key key, @Nullable KeyMetadata metadata, int sign) {
      if (metadata != null && metadata.isTombstone()) {
        long byteCount = sign * PartitionStore.estimateTombstoneBytes(key);
        tombstoneBytesChange += byteCount;
        steps.add(() -> groupTombstoneBytes[key.getSlotGroup()] += byteCount);
      } else if (metadata != null) {
        keyCountChange += key.hasSuffix() ? 0 : sign;
        recordRowBytesChange += (long) sign * (ROW_OVERHEAD_BYTES + metadata.recordBytes());
      }
    }
  }
}
