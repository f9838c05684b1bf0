package io.headwater.replication.state;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.partition.QueueCursor;
import io.headwater.record.Version;

/**
 * The part of a source partition's changes that its change index covers.
 *
 * @param start the index has every key that changed after this position
 * @param end and through this one; the queue has the later changes
 * @param byteCount the size of its rows
 */
public record IndexExtent(Version start, QueueCursor end, long keyCount, long byteCount) {
  public static final IndexExtent EMPTY =
      new IndexExtent(Version.ZERO, new QueueCursor(Version.ZERO, 0), 0, 0);

  static IndexExtent readFrom(ByteReader reader) {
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
