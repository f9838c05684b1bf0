package io.headwater.storage;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.hashtree.TreeSummary;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.Version;
import io.headwater.runtime.RequestBudget;
import io.headwater.storage.DifferenceFormat.ChunkType;
import io.headwater.storage.recent.RecentChanges;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Answers a token of {@link DifferenceFormat} with differences, unless a copy of the files is
 * cheaper. It passes any other token to the files' exporter.
 */
final class DifferenceExporter implements DatabaseExporter {
  /** What the STATE family of the copy holds. */
  record CopyState(byte[] header, QueueRange queueRange, TreeSummary tree) {}

  private record ChangedKey(Key key, MetadataRow row) {}

  /** A chunk occupies the receiver's partition thread for a few milliseconds. */
  private static final int CHUNK_KEY_COUNT = 4096;

  private static final int CHUNK_BYTES = 512 << 10;

  /** A larger value gets a chunk of its own, which {@link #isNextChunkLarge} announces. */
  private static final int MAX_SHARED_VALUE_BYTES = 2 << 20;

  private static final int SAMPLE_KEY_COUNT = 8192;

  /** Odd, so that the sample can reach every leaf. */
  private static final int SAMPLE_LEAF_STRIDE = 1237;

  /** Files are compressed to about a third, and cost half the CPU time per record. */
  private static final double MAX_CHANGED_SHARE = 0.25;

  private final Function<EngineView, CopyState> stateReader;
  private final DatabaseExporter files;
  private final Runnable spaceCheck;
  private final Queue<Table> remainingTables = new ArrayDeque<>(List.of(Table.values()));
  private List<Version> leafVersions = List.of();

  /** Null while files are sent. */
  private Engine.@Nullable Snapshot rows;

  /** Where the current table or, before {@link #keysSent}, the METADATA family continues. */
  private byte @Nullable [] nextRowKey;

  private boolean differencesPreferred;
  private boolean keysSent;
  private boolean finished;
  private long chunkCount;

  /** The size of the value with which the next chunk starts, if it is large; otherwise 0. */
  private int largeValueBytes;

  /** {@code spaceCheck} precedes each chunk, and may throw. */
  DifferenceExporter(
      DatabaseExporter files, Function<EngineView, CopyState> stateReader, Runnable spaceCheck) {
    this.spaceCheck = spaceCheck;
    this.stateReader = stateReader;
    this.files = files;
  }

  @Override
  public void resumeFrom(byte[] resumeToken) {
    List<Version> versions = DifferenceFormat.decodeToken(resumeToken);
    if (versions == null) {
      files.resumeFrom(resumeToken);
    } else {
      leafVersions = versions;
      rows = files.openRows();
    }
  }

  @Override
  public void preferDifferences() {
    differencesPreferred = true;
  }

  @Override
  public byte @Nullable [] readChunk() {
    spaceCheck.run();
    Engine.Snapshot view = rows;
    if (view == null) {
      return files.readChunk();
    }
    if (finished) {
      return null;
    }
    ByteWriter chunk;
    if (chunkCount == 0 && !differencesPreferred && isMostlyChanged(view)) {
      closeRows();
      chunk = new ByteWriter().writeEnum(ChunkType.FILES);
    } else {
      chunk = encodeChunk(view);
    }
    return RowChecksums.appendChecksum(DifferenceFormat.encodeChecksumKey(chunkCount++), chunk);
  }

  @Override
  public boolean isNextChunkLarge() {
    return largeValueBytes > 0;
  }

  @Override
  public boolean isCopyingFiles() {
    return rows == null;
  }

  @Override
  public Engine.Snapshot openRows() {
    return files.openRows();
  }

  @Override
  public void close() {
    closeRows();
    files.close();
  }

  private void closeRows() {
    if (rows != null) {
      rows.close();
      rows = null;
    }
  }

  private boolean isChanged(int leaf, KeyMetadata metadata) {
    return metadata.version().isAfter(leafVersions.get(leaf));
  }

  private boolean isMostlyChanged(EngineView view) {
    long totalBytes = 0;
    long changedBytes = 0;
    for (int step = 0, keyCount = 0; step < Key.LEAF_COUNT && keyCount < SAMPLE_KEY_COUNT; step++) {
      int leaf = step * SAMPLE_LEAF_STRIDE % Key.LEAF_COUNT;
      try (EngineView.Cursor cursor =
          view.openCursor(
              Family.METADATA, RowKeys.getLeafStart(leaf), RowKeys.getLeafStart(leaf + 1))) {
        for (; keyCount < SAMPLE_KEY_COUNT && cursor.advanceRow(); keyCount++) {
          KeyMetadata metadata = MetadataRow.decodeMetadata(cursor.getKey(), cursor.getValue());
          int byteCount = metadata.recordBytes() + StateCursor.METADATA_BYTES;
          totalBytes += byteCount;
          changedBytes += isChanged(leaf, metadata) ? byteCount : 0;
        }
      }
    }
    return changedBytes > MAX_CHANGED_SHARE * totalBytes;
  }

  /** Returns whether a value of {@code valueBytes} is large, and must wait for the next chunk. */
  private boolean deferLargeValue(int valueBytes) {
    boolean deferred = valueBytes > MAX_SHARED_VALUE_BYTES && !isNextChunkLarge();
    largeValueBytes = deferred ? valueBytes : 0;
    return deferred;
  }

  private ByteWriter encodeChunk(EngineView view) {
    RequestBudget.getCurrent().reserveBytes(largeValueBytes);
    if (!keysSent) {
      return encodeKeys(view);
    }
    if (!remainingTables.isEmpty()) {
      return encodeRows(view);
    }
    finished = true;
    CopyState state = stateReader.apply(view);
    ByteWriter chunk = new ByteWriter().writeEnum(ChunkType.END).writeSizedBytes(state.header);
    state.tree.hash().writeTo(chunk);
    return chunk;
  }

  private ByteWriter encodeKeys(EngineView view) {
    var fingerprints = new LongArrayList();
    List<ChangedKey> changedKeys = new ArrayList<>();
    Key lastKey = null;
    try (EngineView.Cursor cursor =
        openCursor(view, Family.METADATA, RowKeys.getPartitionStart(), RowKeys.getPartitionEnd())) {
      for (long byteCount = 0;
          byteCount < CHUNK_BYTES && fingerprints.size() + changedKeys.size() < CHUNK_KEY_COUNT; ) {
        if (!cursor.advanceRow()) {
          lastKey = null;
          break;
        }
        Key key = RowKeys.decodeKey(cursor.getKey());
        MetadataRow row = MetadataRow.decodeRow(cursor.getKey(), cursor.getValue());
        if (!isChanged(key.getLeaf(), row.metadata())) {
          fingerprints.add(DifferenceFormat.computeFingerprint(cursor.getKey(), row));
        } else if (deferLargeValue(row.metadata().recordBytes())) {
          break;
        } else {
          changedKeys.add(new ChangedKey(key, row));
          byteCount += cursor.getKey().length + row.metadata().recordBytes();
        }
        lastKey = key;
      }
    }
    if (lastKey == null && isNextChunkLarge()) {
      // A key range cannot be empty, but a chunk of rows can.
      return new ByteWriter().writeEnum(ChunkType.ROWS).writeEnum(Table.QUEUE);
    }
    keysSent = lastKey == null;
    nextRowKey = lastKey == null ? null : RowKeys.getSuccessor(RowKeys.encodeKey(lastKey));
    ByteWriter chunk = new ByteWriter().writeEnum(ChunkType.KEYS);
    chunk.writeNullable(lastKey, Key::writeTo);
    chunk.writeList(fingerprints, (fingerprint, output) -> output.writeLong(fingerprint));
    writeStates(view, changedKeys, chunk);
    return chunk;
  }

  /** Sends the base and the patch of each key, because the receiver must have the same base. */
  private void writeStates(EngineView view, List<ChangedKey> changedKeys, ByteWriter chunk) {
    byte[] @Nullable [] bases = new byte[changedKeys.size()][];
    view.runReads(
        bases.length,
        index -> {
          ChangedKey changed = changedKeys.get(index);
          if (MetadataRow.hasRecordRow(changed.row.metadata())) {
            bases[index] = view.getValue(Family.RECORDS, RowKeys.encodeKey(changed.key));
          }
          // Fails for a damaged record, which must not spread.
          var _ = changed.row.assembleState(changed.key, bases[index]);
        });
    for (int index = 0; index < bases.length; index++) {
      ChangedKey changed = changedKeys.get(index);
      changed
          .key
          .writeTo(chunk)
          .writeSizedBytes(changed.row.encodeRow(RowKeys.encodeKey(changed.key)));
      chunk.writeNullableBytes(bases[index]);
    }
  }

  private ByteWriter encodeRows(EngineView view) {
    Table table = remainingTables.element();
    ByteWriter chunk = new ByteWriter().writeEnum(ChunkType.ROWS).writeEnum(table);
    // The whole index can take eight times the bytes of the keys' fingerprints.
    BiPredicate<byte[], byte[]> filter =
        table == Table.RECENT_CHANGES
            ? new RecentChanges(new RecentChangeRows(view)).createNeededRowFilter()
            : (_, _) -> true;
    try (EngineView.Cursor cursor = openTableCursor(view, table)) {
      while (chunk.getLength() < CHUNK_BYTES) {
        Row row = RowCursor.readRow(cursor);
        if (row == null) {
          remainingTables.remove();
          nextRowKey = null;
          break;
        }
        if (deferLargeValue(row.value().length)) {
          break;
        }
        ByteReader content = RowChecksums.verifyChecksum(row.key(), row.value());
        byte[] key = Arrays.copyOfRange(row.key(), Section.SUFFIX_OFFSET, row.key().length);
        byte[] value = content.readBytes(content.getRemaining());
        if (filter.test(key, value)) {
          chunk.writeSizedBytes(key).writeSizedBytes(value);
        }
        nextRowKey = RowKeys.getSuccessor(row.key());
      }
    }
    return chunk;
  }

  private EngineView.Cursor openTableCursor(EngineView view, Table table) {
    if (table == Table.QUEUE) {
      QueueRange range = stateReader.apply(view).queueRange;
      return openCursor(view, Family.STATE, range.start(), range.end());
    }
    Section section = table.getSection();
    return openCursor(view, Family.STATE, section.getStartKey(), section.getEndKey());
  }

  private EngineView.Cursor openCursor(
      EngineView view, Family family, byte[] startKey, byte[] endKey) {
    return view.openCursor(family, nextRowKey == null ? startKey : nextRowKey, endKey);
  }
}
