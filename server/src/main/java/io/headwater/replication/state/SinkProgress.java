package io.headwater.replication.state;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.replication.protocol.SourceTime;

/**
 * What a sink had confirmed to a source that has since promised a higher epoch.
 *
 * @param sequence the sink has every change through this sequence number
 * @param mergedWriteCount the later writes that have no sequence number of their own. Unless it is
 *     0, as below {@code cluster_version} 2, an empty name and this count precede the encoding.
 */
public record SinkProgress(
    String site, long sequence, SourceTime completeThrough, long mergedWriteCount) {
  public SinkProgress(String site, long sequence, SourceTime completeThrough) {
    this(site, sequence, completeThrough, 0);
  }

  public static SinkProgress readFrom(ByteReader reader) {
    String site = reader.readString();
    long mergedWriteCount = 0;
    if (site.isEmpty()) {
      mergedWriteCount = reader.readVarint();
      site = reader.readString();
    }
    return new SinkProgress(
        site, reader.readVarint(), SourceTime.readFrom(reader), mergedWriteCount);
  }

  public void writeTo(ByteWriter writer) {
    if (mergedWriteCount != 0) {
      writer.writeString("").writeVarint(mergedWriteCount);
    }
    completeThrough.writeTo(writer.writeString(site).writeVarint(sequence));
  }
}
