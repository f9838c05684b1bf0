package io.headwater.replication.protocol;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.HashRange;
import io.headwater.record.LeafRange;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * The records that one sketch covers.
 *
 * @param recordHashes selects by the low half of the record hash. It divides the keys that have the
 *     same key hash, and is otherwise {@link HashRange#ALL}.
 */
public record SketchRange(HashRange keyHashes, HashRange recordHashes) {
  public SketchRange(LeafRange leaves) {
    this(HashRange.convertLeaves(leaves), HashRange.ALL);
  }

  static SketchRange readFrom(ByteReader reader) {
    return new SketchRange(
        HashRange.readFrom(reader),
        Objects.requireNonNullElse(reader.readNullable(HashRange::readFrom), HashRange.ALL));
  }

  void writeTo(ByteWriter writer) {
    keyHashes.writeTo(writer);
    writer.writeNullable(
        recordHashes.equals(HashRange.ALL) ? null : recordHashes, HashRange::writeTo);
  }

  /** Returns up to {@code maxPartCount} parts in order. Several leaves split into whole leaves. */
  public List<SketchRange> splitRange(int maxPartCount) {
    LeafRange leaves = keyHashes.getLeaves();
    if (leaves.getLeafCount() > 1) {
      int partCount = Math.min(maxPartCount, leaves.getLeafCount());
      return IntStream.range(0, partCount)
          .mapToObj(index -> new SketchRange(leaves.getPart(index, partCount)))
          .toList();
    }
    return keyHashes.first() == keyHashes.last()
        ? recordHashes.splitRange(maxPartCount).stream()
            .map(part -> new SketchRange(keyHashes, part))
            .toList()
        : keyHashes.splitRange(maxPartCount).stream()
            .map(part -> new SketchRange(part, recordHashes))
            .toList();
  }
}
