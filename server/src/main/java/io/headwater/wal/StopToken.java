package io.headwater.wal;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import java.util.List;

/** A random {@code value} that a replica gave to {@code holderNodeIds} when it stopped cleanly. */
public record StopToken(long value, List<Integer> holderNodeIds) {
  public static StopToken readFrom(ByteReader reader) {
    return new StopToken(reader.readVarint(), reader.readList(ByteReader::readVarintAsInt));
  }

  public void writeTo(ByteWriter writer) {
    writer
        .writeVarint(value)
        .writeList(holderNodeIds, (nodeId, output) -> output.writeVarint(nodeId));
  }
}
