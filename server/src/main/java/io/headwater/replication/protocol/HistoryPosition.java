package io.headwater.replication.protocol;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Version;

/**
 * A position in a {@link History}. A source whose disks went back in time assigns versions again,
 * so {@code version} alone does not identify a state across sites.
 *
 * @param branchId that of the {@link History.Branch} in which {@code version} was assigned
 */
public record HistoryPosition(Version version, int branchId) {
  /** Precedes every position. It is that of a slot group without data. */
  public static final HistoryPosition ZERO = new HistoryPosition(Version.ZERO, 0);

  public static HistoryPosition readFrom(ByteReader reader) {
    return new HistoryPosition(Version.readFrom(reader), reader.readInt());
  }

  public void writeTo(ByteWriter writer) {
    version.writeTo(writer);
    writer.writeInt(branchId);
  }

  public long getEpoch() {
    return version.epoch();
  }

  public long getSequence() {
    return version.sequence();
  }
}
