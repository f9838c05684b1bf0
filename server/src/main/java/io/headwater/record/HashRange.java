package io.headwater.record;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The unsigned 64-bit hashes from {@code first} to {@code last}, both inclusive. */
public record HashRange(long first, long last) {
  public static final HashRange ALL = new HashRange(0, -1);

  public HashRange {
    if (Long.compareUnsigned(first, last) > 0) {
      throw new MalformedDataException(
          "expected first <= last; got first=%016x last=%016x".formatted(first, last));
    }
  }

  /** Returns the hashes of the keys of {@code leaves}. */
  public static HashRange convertLeaves(LeafRange leaves) {
    return new HashRange(Key.getFirstHash(leaves.start()), Key.getFirstHash(leaves.end()) - 1);
  }

  public static HashRange readFrom(ByteReader reader) {
    return new HashRange(reader.readLong(), reader.readLong());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeLong(first).writeLong(last);
  }

  /** Returns the leaves that hold the keys with these hashes. */
  public LeafRange getLeaves() {
    return new LeafRange(Key.getLeaf(first), Key.getLeaf(last) + 1);
  }

  public boolean hasWholeLeaves() {
    return equals(convertLeaves(getLeaves()));
  }

  /** Returns the length of this range in leaves, which is below 1 for a part of a leaf. */
  public double computeLeafCount() {
    return hasWholeLeaves()
        ? getLeaves().getLeafCount()
        : 2.0 * (double) (((last - first) >>> 1) + 1) / (double) Key.getFirstHash(1);
  }

  public boolean containsHash(long hash) {
    return Long.compareUnsigned(hash - first, last - first) <= 0;
  }

  /** Returns the hashes that are also in {@code other}, or null if there are none. */
  public @Nullable HashRange findIntersection(HashRange other) {
    long start = containsHash(other.first) ? other.first : first;
    return other.containsHash(start)
        ? new HashRange(start, containsHash(other.last) ? other.last : last)
        : null;
  }

  /** Returns up to {@code maxPartCount} parts in order. All but the last have the same length. */
  public List<HashRange> splitRange(int maxPartCount) {
    long lastOffset = Long.divideUnsigned(last - first, maxPartCount);
    List<HashRange> parts = new ArrayList<>();
    long start = first;
    while (Long.compareUnsigned(last - start, lastOffset) > 0) {
      parts.add(new HashRange(start, start + lastOffset));
      start += lastOffset + 1;
    }
    parts.add(new HashRange(start, last));
    return parts;
  }
}
