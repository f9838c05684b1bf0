package io.headwater.storage.recent;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Version;

/** The chunks of consecutive checkpoints, which are trimmed together. */
record Segment(long firstChunkNumber, long startMillis, long byteCount, Version highestStamp) {
  static Segment readFrom(ByteReader reader, long commonEpoch) {
    return new Segment(
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint(),
        Version.readRelative(reader, commonEpoch));
  }

  void writeTo(ByteWriter writer, long commonEpoch) {
    writer.writeVarint(firstChunkNumber).writeVarint(startMillis).writeVarint(byteCount);
    highestStamp.writeRelative(writer, commonEpoch);
  }

  Segment appendSegment(Segment next) {
    return new Segment(
        firstChunkNumber,
        startMillis,
        byteCount + next.byteCount,
        Version.max(highestStamp, next.highestStamp));
  }
}
