package io.headwater.storage.recent;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import io.headwater.record.Version;
import java.util.function.BiConsumer;

/**
 * Keys of one slot group that one checkpoint has changed, each with its highest stamp.
 *
 * <pre>
 * row key  chunk number (8) | slot group (1)
 * value    lowestStamp | previous | varint timeMillis | entries
 * entry    stamp | sized encoded key
 * </pre>
 *
 * <p>Other versions are relative to the epoch of {@code lowestStamp}. An entry with an empty
 * encoded key, which no key has, is an <i>event</i>: sized bytes follow, and listings skip it.
 *
 * @param lowestStamp at or below the stamp of every change that the entries stand for
 */
record Chunk(Version lowestStamp, Link previous, long timeMillis, ByteReader entries) {
  static byte[] encodeRowKey(long chunkNumber, int slotGroup) {
    return new ByteWriter(Long.BYTES + 1).writeLong(chunkNumber).writeByte(slotGroup).getBuffer();
  }

  static Chunk decodeChunk(byte[] value) {
    var reader = new ByteReader(value);
    Version lowestStamp = Version.readFrom(reader);
    return new Chunk(
        lowestStamp, Link.readFrom(reader, lowestStamp.epoch()), reader.readVarint(), reader);
  }

  /** Returns whether a listing from {@code position} reads this chunk. Consumes the entries. */
  boolean hasChangesAfter(Version position) {
    boolean[] found = {previous.highestStamp().isAfter(position)};
    if (!found[0]) {
      scanEntries(entries, lowestStamp.epoch(), position, (_, _) -> found[0] = true);
    }
    return found[0];
  }

  /** Returns a writer to which the caller appends the entries. */
  static ByteWriter beginChunk(Version lowestStamp, Link previous, long timeMillis) {
    var writer = new ByteWriter();
    lowestStamp.writeTo(writer);
    previous.writeTo(writer, lowestStamp.epoch());
    return writer.writeVarint(timeMillis);
  }

  static void writeEntry(Key key, Version stamp, long commonEpoch, ByteWriter writer) {
    stamp.writeRelative(writer, commonEpoch);
    key.writeTo(writer);
  }

  /** Visits the entries that remain in {@code reader} and whose stamp is above {@code start}. */
  static void scanEntries(
      ByteReader reader, long commonEpoch, Version start, BiConsumer<Key, Version> visitor) {
    while (reader.getRemaining() > 0) {
      Version stamp = Version.readRelative(reader, commonEpoch);
      int keyOffset = reader.skipBytes(reader.readVarintAsInt());
      if (keyOffset == reader.getOffset()) {
        reader.skipBytes(reader.readVarintAsInt());
      } else if (stamp.isAfter(start)) {
        visitor.accept(Key.decodeKey(reader.getBuffer(), keyOffset, reader.getOffset()), stamp);
      }
    }
  }
}
