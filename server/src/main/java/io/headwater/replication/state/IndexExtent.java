package io.headwater.replication.state;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.partition.log.QueueCursor;
import io.headwater.record.Version;
import java.util.ArrayList;
import java.util.List;

/**
 * The part of a source partition's changes that its change index covers.
 *
 * @param start the index has every key that changed after this position
 * @param end and through this one; the queue has the later changes
 * @param byteCount the size of its rows
 * @param generations those after the one at {@code start}, ascending. They are not encoded, because
 *     only the sessions of the leader that started them need them.
 */
public record IndexExtent(
    Version start, QueueCursor end, long keyCount, long byteCount, List<Generation> generations) {
  /**
   * The rows from {@code start} on name every key that changed after it.
   *
   * @param earlierKeyCount the number of keys in the earlier rows
   */
  public record Generation(Version start, long earlierKeyCount) {}

  private static final int MAX_GENERATION_COUNT = 1024;

  public static final IndexExtent EMPTY =
      new IndexExtent(Version.ZERO, new QueueCursor(Version.ZERO, 0), 0, 0);

  public IndexExtent(Version start, QueueCursor end, long keyCount, long byteCount) {
    this(start, end, keyCount, byteCount, List.of());
  }

  /** Returns the last generation that starts at or before {@code position}, or the first one. */
  public Generation findGeneration(Version position) {
    return generations.reversed().stream()
        .filter(generation -> !generation.start.isAfter(position))
        .findFirst()
        .orElse(new Generation(start, 0));
  }

  /** Returns this extent with a generation that starts at {@code end}. */
  IndexExtent startGeneration() {
    List<Generation> extended = new ArrayList<>(generations);
    extended.add(new Generation(end.position(), keyCount));
    if (extended.size() > MAX_GENERATION_COUNT) {
      extended.removeFirst();
    }
    return new IndexExtent(start, end, keyCount, byteCount, extended);
  }

  public static IndexExtent readFrom(ByteReader reader) {
    return new IndexExtent(
        Version.readFrom(reader),
        new QueueCursor(Version.readFrom(reader), reader.readVarint()),
        reader.readVarint(),
        reader.readVarint());
  }

  void writeTo(ByteWriter writer) {
    start.writeTo(writer);
    end.position().writeTo(writer);
    writer.writeVarint(end.byteOffset()).writeVarint(keyCount).writeVarint(byteCount);
  }
}
