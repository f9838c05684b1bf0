package io.headwater.replication.protocol;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Version;

/**
 * Orders the changes of one site's rows of adoption evidence.
 *
 * @param position the site's position at the change, which other sites can compare with theirs
 * @param sequence counts the changes at that site
 */
public record EvidenceCursor(Version position, long sequence) {
  public static final EvidenceCursor ZERO = new EvidenceCursor(Version.ZERO, 0);

  public static EvidenceCursor readFrom(ByteReader reader) {
    return new EvidenceCursor(Version.readFrom(reader), reader.readVarint());
  }

  public void writeTo(ByteWriter writer) {
    position.writeTo(writer);
    writer.writeVarint(sequence);
  }

  public boolean isAfter(EvidenceCursor other) {
    return position.equals(other.position)
        ? sequence > other.sequence
        : position.isAfter(other.position);
  }

  /** Returns a cursor that is also past all changes through {@code lastPosition}. */
  public EvidenceCursor skipThrough(Version lastPosition) {
    return position.isAfter(lastPosition) ? this : new EvidenceCursor(lastPosition, Long.MAX_VALUE);
  }
}
