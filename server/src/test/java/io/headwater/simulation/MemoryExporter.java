package io.headwater.simulation;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.DatabaseExporter;
import io.headwater.storage.Engine;
import io.headwater.storage.EngineView;
import io.headwater.storage.Family;
import io.headwater.storage.Mutation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Copies the rows of a {@link MemoryEngine}, and like a copy of files detects only flipped bits.
 */
final class MemoryExporter implements DatabaseExporter {
  private static final int CHUNK_BYTES = 256 << 10;

  private final Queue<Mutation.Put> remainingRows = new ArrayDeque<>();
  private final List<byte[]> damagedValues;

  private final MemoryEngine view;

  MemoryExporter(MemoryEngine view, List<byte[]> damagedValues) {
    this.view = view;
    this.damagedValues = damagedValues;
    for (Family family : Family.values()) {
      try (EngineView.Cursor cursor = view.openCursor(family, new byte[0], new byte[] {-1, -1})) {
        while (cursor.advanceRow()) {
          remainingRows.add(new Mutation.Put(family, cursor.getKey(), cursor.getValue()));
        }
      }
    }
  }

  static List<Mutation> decodeChunk(byte[] chunk) {
    List<Mutation> rows = new ArrayList<>();
    for (ByteReader reader = new ByteReader(chunk); reader.getRemaining() > 0; ) {
      rows.add(
          new Mutation.Put(
              reader.readEnum(Family.values()), reader.readSizedBytes(), reader.readSizedBytes()));
    }
    return rows;
  }

  @Override
  public void resumeFrom(byte[] resumeToken) {}

  @Override
  public byte[] readChunk() {
    var chunk = new ByteWriter();
    while (chunk.getLength() < CHUNK_BYTES && !remainingRows.isEmpty()) {
      Mutation.Put row = remainingRows.remove();
      if (damagedValues.contains(row.value())) {
        throw new DamagedDataException("a row of family=" + row.family() + " has a flipped bit");
      }
      chunk.writeEnum(row.family()).writeSizedBytes(row.key()).writeSizedBytes(row.value());
    }
    return chunk.getLength() == 0 ? null : chunk.toByteArray();
  }

  @Override
  public Engine.Snapshot openRows() {
    return view.openSnapshot();
  }

  @Override
  public void close() {}
}
