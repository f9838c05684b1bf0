package io.headwater.storage;

import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Copies a partition in a form that is independent of the storage layout. A chunk is a format
 * version, items and a checksum.
 *
 * <pre>
 * KEY_ITEM      sized key | metadata | record
 * ROW_ITEM      table name | sized key | sized value
 * TRAILER_ITEM  nullable sized header | hash tree leaves; ends the last chunk
 * </pre>
 */
final class PartitionExporter implements PartitionStore.Exporter {
  static final int FORMAT_VERSION = 1;
  static final int KEY_ITEM = 0;
  static final int ROW_ITEM = 1;
  static final int TRAILER_ITEM = 2;

  /** Stands for the row key in a chunk's checksum. */
  static final byte[] CHECKSUM_KEY = {};

  private static final int CHUNK_BYTES = 1 << 20;

  private final EnginePartitionSnapshot snapshot;
  private final ByteWriter trailer = new ByteWriter();
  private final Queue<Table> remainingTables = new ArrayDeque<>(List.of(Table.values()));
  private byte[] nextTableKey = {};
  private @Nullable Key lastKey;
  private boolean keysFinished;
  private boolean finished;

  PartitionExporter(EnginePartitionSnapshot snapshot, byte @Nullable [] header, HashTree tree) {
    this.snapshot = snapshot;
    trailer.writeByte(TRAILER_ITEM);
    trailer.writeNullable(header, (bytes, writer) -> writer.writeSizedBytes(bytes));
    tree.writeLeaves(trailer);
  }

  @Override
  public byte @Nullable [] readChunk() {
    if (finished) {
      return null;
    }
    ByteWriter chunk = new ByteWriter().writeByte(FORMAT_VERSION);
    while (!finished && chunk.getLength() < CHUNK_BYTES) {
      if (!keysFinished) {
        writeKeys(chunk);
      } else if (!remainingTables.isEmpty()) {
        writeRows(remainingTables.element(), chunk);
      } else {
        chunk.writeBytes(trailer.getBuffer(), 0, trailer.getLength());
        finished = true;
      }
    }
    return RowChecksums.appendChecksum(CHECKSUM_KEY, chunk);
  }

  @Override
  public void close() {
    snapshot.close();
  }

  /** Uses a new cursor for each chunk, because an open cursor retains the engine's memtables. */
  private void writeKeys(ByteWriter chunk) {
    try (StateCursor cursor = snapshot.openStateCursorAfter(lastKey)) {
      while (chunk.getLength() < CHUNK_BYTES) {
        StateCursor.Entry entry = cursor.readEntry();
        if (entry == null) {
          keysFinished = true;
          return;
        }
        lastKey = entry.key();
        chunk.writeByte(KEY_ITEM).writeSizedBytes(lastKey.getBytes());
        entry.state().metadata().writeTo(chunk);
        if (entry.state().record() != null) {
          chunk.writeBytes(entry.state().record());
        }
      }
    }
  }

  private void writeRows(Table table, ByteWriter chunk) {
    snapshot.scanTable(
        table,
        nextTableKey,
        (key, value) -> {
          chunk.writeByte(ROW_ITEM).writeString(table.name());
          chunk.writeSizedBytes(key).writeSizedBytes(value);
          nextTableKey = RowKeys.getSuccessor(key);
          return chunk.getLength() < CHUNK_BYTES;
        });
    if (chunk.getLength() < CHUNK_BYTES) {
      remainingTables.remove();
      nextTableKey = new byte[0];
    }
  }
}
