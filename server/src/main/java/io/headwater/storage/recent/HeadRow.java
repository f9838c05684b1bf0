package io.headwater.storage.recent;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import io.headwater.record.Version;
import java.util.Collections;
import java.util.List;

/**
 * The last row, which every checkpoint with changes overwrites. Without it, the index starts at the
 * first entry of the write buffer. Its value is an epoch, to which the versions are relative, and
 * then the components.
 *
 * @param neededPosition see {@link EntryContext}
 * @param links to the last chunk of each slot group
 * @param segments divide the retained chunks, oldest first
 */
record HeadRow(
    long nextChunkNumber, Version neededPosition, List<Link> links, List<Segment> segments) {
  /**
   * Follows the chunks. Before them, it would make each new table file overlap all older chunks,
   * which a compaction would then rewrite.
   */
  static final byte[] ROW_KEY = {(byte) 0xFF};

  /** Returns the row of an index that starts at {@code position}. */
  static HeadRow createEmpty(Version position) {
    return new HeadRow(
        1, position, Collections.nCopies(Key.SLOT_GROUP_COUNT, new Link(0, position)), List.of());
  }

  static HeadRow decodeRow(byte[] value) {
    var reader = new ByteReader(value);
    long epoch = reader.readLong();
    return new HeadRow(
        reader.readVarint(),
        Version.readRelative(reader, epoch),
        reader.readList(input -> Link.readFrom(input, epoch)),
        reader.readList(input -> Segment.readFrom(input, epoch)));
  }

  byte[] encodeRow() {
    long epoch = links.stream().mapToLong(link -> link.highestStamp().epoch()).max().orElseThrow();
    ByteWriter row = new ByteWriter().writeLong(epoch).writeVarint(nextChunkNumber);
    neededPosition.writeRelative(row, epoch);
    return row.writeList(links, (link, writer) -> link.writeTo(writer, epoch))
        .writeList(segments, (segment, writer) -> segment.writeTo(writer, epoch))
        .toByteArray();
  }

  /** Returns the number of the oldest chunk that has not been trimmed. */
  long getFirstChunkNumber() {
    return segments.isEmpty() ? nextChunkNumber : segments.getFirst().firstChunkNumber();
  }
}
