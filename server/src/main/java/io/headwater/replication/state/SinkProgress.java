package io.headwater.replication.state;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.replication.protocol.SourceTime;

/**
 * What a sink had confirmed to a source that has since promised a higher epoch.
 *
 * @param sequence the sink has every change through this sequence number
 */
public record SinkProgress(String site, long sequence, SourceTime completeThrough) {
  public static SinkProgress readFrom(ByteReader reader) {
    return new SinkProgress(reader.readString(), reader.readVarint(), SourceTime.readFrom(reader));
  }

  public void writeTo(ByteWriter writer) {
    completeThrough.writeTo(writer.writeString(site).writeVarint(sequence));
  }
}
