package io.headwater.record;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;

/**
 * The position of a change in its source partition's log, and the version of the record it wrote.
 *
 * @param epoch see {@link Epochs}
 * @param sequence increases by one with every changed key of the partition; it may skip numbers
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

  /** Reads what {@link #writeRelative} wrote for {@code commonEpoch}. */
  public static Version readRelative(ByteReader reader, long commonEpoch) {
    long code = reader.readVarint();
    return new Version((code & 1) == 0 ? commonEpoch : reader.readLong(), code >>> 1);
  }

  /** Writes this version, without its epoch if that is {@code commonEpoch}. */
  public void writeRelative(ByteWriter writer, long commonEpoch) {
    writer.writeVarint(sequence << 1 | (epoch == commonEpoch ? 0 : 1));
    if (epoch != commonEpoch) {
      writer.writeLong(epoch);
    }
  }

  public static Version decodeSortable(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    return new Version(reader.readLong(), reader.readLong());
  }

  /** Returns two big-endian longs, whose byte order is the order of versions. */
  public byte[] encodeSortable() {
    return new ByteWriter(2 * Long.BYTES).writeLong(epoch).writeLong(sequence).getBuffer();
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
