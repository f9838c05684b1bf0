package io.headwater.link.pacing;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;

/** A node's share of the configured cap, and what it sent in its last tick, in bytes per second. */
public record CapUsage(long shareRate, long sentRate) {
  private static final double MIN_SATURATED_FRACTION = 0.9;

  public static CapUsage readFrom(ByteReader reader) {
    return new CapUsage(reader.readVarint(), reader.readVarint());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarint(shareRate).writeVarint(sentRate);
  }

  /** Returns whether the node could probably use more than its share. */
  boolean isSaturated() {
    return sentRate >= MIN_SATURATED_FRACTION * shareRate;
  }
}
