package io.headwater.replication.state;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.replication.protocol.History;
import io.headwater.replication.protocol.LinearHistory;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The durable progress of a former source that saves its unreplicated writes. */
public final class ExportProgress {
  /** This site's history and its epochs as the source, before it rejoined. */
  public final History ownHistory;

  public final List<Long> ownEpochs;

  /** The group of each lost transaction by its sequence. Loaded once per Raft term. */
  public @Nullable Long2LongMap groupIds;

  public ExportProgress(History ownHistory, List<Long> ownEpochs) {
    this.ownHistory = ownHistory;
    this.ownEpochs = ownEpochs;
  }

  static ExportProgress readFrom(ByteReader reader, int formatVersion) {
    return new ExportProgress(
        formatVersion < 4
            ? LinearHistory.readFrom(reader).convertToTree()
            : History.readFrom(reader),
        reader.readList(ByteReader::readLong));
  }

  void writeTo(ByteWriter writer) {
    ownHistory.writeTo(writer);
    writer.writeList(ownEpochs, (epoch, output) -> output.writeLong(epoch));
  }
}
