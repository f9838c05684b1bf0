package io.headwater.replication.state;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Epochs;
import java.util.ArrayList;
import java.util.List;

/** The part of {@link ReplicationState} that describes this site's epochs as the source. */
public final class TakeoverState {
  /**
   * The epochs of this site's last period as the source, ascending: that of its fork, and those to
   * which it has raised it. A former source keeps them until it has rejoined.
   */
  public final List<Long> ownEpochs = new ArrayList<>();

  /**
   * The epoch of the source's last {@code FLUSHALL}, which supersedes all writes of lower epochs.
   */
  public long flushEpoch = Epochs.NONE;

  /** At a former source until its first stream, the progress of its sinks, for its successor. */
  public List<SinkProgress> formerSinks = List.of();

  void readFrom(ByteReader reader) {
    ownEpochs.addAll(reader.readList(ByteReader::readLong));
    flushEpoch = reader.readVarint();
    formerSinks = reader.readList(SinkProgress::readFrom);
  }

  void writeTo(ByteWriter writer) {
    writer.writeList(ownEpochs, (epoch, output) -> output.writeLong(epoch));
    writer.writeVarint(flushEpoch).writeList(formerSinks, SinkProgress::writeTo);
  }

  public boolean isOwnEpoch(long candidate) {
    return ownEpochs.contains(candidate);
  }
}
