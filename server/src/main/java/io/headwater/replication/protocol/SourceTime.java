package io.headwater.replication.protocol;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Epochs;
import java.util.Comparator;

/**
 * A reading of the clock of the source of {@code epoch}.
 *
 * @param wallMillis 0 if the time is unknown
 * @param backwardStepMillis how far that clock had been set back in total
 */
public record SourceTime(long epoch, long wallMillis, long backwardStepMillis) {
  public static final SourceTime UNKNOWN = new SourceTime(Epochs.NONE, 0, 0);

  /** Later epochs follow earlier ones, whatever the clocks of their sources read. */
  public static final Comparator<SourceTime> ORDER =
      Comparator.comparingLong(SourceTime::epoch).thenComparingLong(SourceTime::getSteadyMillis);

  public static SourceTime readFrom(ByteReader reader) {
    return new SourceTime(reader.readLong(), reader.readVarint(), reader.readVarint());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeLong(epoch).writeVarint(wallMillis).writeVarint(backwardStepMillis);
  }

  /**
   * Returns a time that no backward step reduces. Only differences within an epoch have a meaning.
   */
  public long getSteadyMillis() {
    return wallMillis == 0 ? 0 : wallMillis + backwardStepMillis;
  }
}
