package io.headwater.storage;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.storage.RowKeys.Section;
import java.util.Arrays;
import java.util.List;

/**
 * The range of row keys that holds a partition's queue. Reading past its end needs no engine call.
 * Trimming only moves its start, and rows below the start are deleted in bulk later: RocksDB sorts
 * all range tombstones of a memtable again after each new one. Guarded by the partition's lock.
 */
final class QueueBounds {
  /** Row keys from {@code start}, inclusive, to {@code end}, exclusive. */
  record Range(byte[] start, byte[] end) {}

  /** One range deletion per 1 MiB appended, or per 256 trims. */
  private static final int DELETION_THRESHOLD_BYTES = 1 << 20;

  private static final int TRIM_CHARGE_BYTES = DELETION_THRESHOLD_BYTES / 256;

  private final byte[] sectionStart;
  private byte[] start;
  private byte[] end;

  /** Trimmed rows remain in the engine from this key to {@link #start}. */
  private byte[] deletedEnd;

  private long chargedBytes;

  QueueBounds(RowKeys rowKeys) {
    sectionStart = rowKeys.getSectionStart(Section.QUEUE);
    start = sectionStart;
    end = sectionStart;
    deletedEnd = sectionStart;
  }

  Range getRange() {
    return new Range(start, end);
  }

  /**
   * Extends the range to {@code rowKey}. Call this before the row is added to {@code mutations}.
   */
  void includeRow(byte[] rowKey, int valueBytes, List<Mutation> mutations) {
    if (Arrays.compareUnsigned(rowKey, start) < 0) {
      deleteTrimmedRows(mutations);
      start = rowKey;
      deletedEnd = rowKey;
    }
    if (Arrays.compareUnsigned(rowKey, end) >= 0) {
      end = RowKeys.getSuccessor(rowKey);
    }
    chargedBytes += valueBytes;
  }

  void trimRowsBefore(byte[] endKey, List<Mutation> mutations) {
    byte[] nextStart = Arrays.compareUnsigned(endKey, end) < 0 ? endKey : end;
    if (Arrays.compareUnsigned(nextStart, start) > 0) {
      start = nextStart;
      chargedBytes += TRIM_CHARGE_BYTES;
      if (chargedBytes >= DELETION_THRESHOLD_BYTES) {
        deleteTrimmedRows(mutations);
      }
    }
  }

  void deleteTrimmedRows(List<Mutation> mutations) {
    if (Arrays.compareUnsigned(deletedEnd, start) < 0) {
      mutations.add(new Mutation.DeleteRange(Family.QUEUE, deletedEnd, start));
      deletedEnd = start;
      chargedBytes = 0;
    }
  }

  void clear() {
    start = sectionStart;
    end = sectionStart;
    deletedEnd = sectionStart;
  }

  void writeTo(ByteWriter writer) {
    writer.writeSizedBytes(start).writeSizedBytes(end);
  }

  void readFrom(ByteReader reader) {
    start = reader.readSizedBytes();
    end = reader.readSizedBytes();
  }
}
