package io.headwater.storage.recent;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Version;

/**
 * Refers to a chunk of a slot group.
 *
 * @param chunkNumber 0 at the start of the index
 * @param highestStamp at or above the stamps of that chunk, and of all earlier changes
 */
record Link(long chunkNumber, Version highestStamp) {
  static Link readFrom(ByteReader reader, long commonEpoch) {
    return new Link(reader.readVarint(), Version.readRelative(reader, commonEpoch));
  }

  void writeTo(ByteWriter writer, long commonEpoch) {
    highestStamp.writeRelative(writer.writeVarint(chunkNumber), commonEpoch);
  }
}
