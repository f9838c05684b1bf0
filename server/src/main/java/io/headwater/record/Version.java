package io.headwater.record;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;

/**
 * The position of a change in its source partition's log, and the version of the record it wrote.
 *
 * @param epoch see {@link Epochs}
 * @param sequence increases by one with every changed key of the partition
 */
public record Version(long epoch, long sequence) implements Comparable<Version> {
  public static final Version ZERO = new Version(Epochs.NONE, 0);

  public static Version readFrom(ByteReader reader) {
    return new Version(reader.readLong(), reader.readVarint());
  }

  public static Version min(Version first, Version second) {
    return first.isAfter(second) ? second : first;
  }

  public static Version max(Version first, Version second) {
    return first.isAfter(second) ? first : second;
  }

  public void writeTo(ByteWriter writer) {
    writer.writeLong(epoch).writeVarint(sequence);
  }

  public Version getNext() {
    return new Version(epoch, sequence + 1);
  }

  public boolean isAfter(Version other) {
    return compareTo(other) > 0;
  }

  @Override
  public int compareTo(Version other) {
    int order = Long.compare(epoch, other.epoch);
    return order != 0 ? order : Long.compare(sequence, other.sequence);
  }

  @Override
  public String toString() {
    return Epochs.formatEpoch(epoch) + ":" + sequence;
  }
}
