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
 * @param clockId equal for two readings only if {@code backwardStepMillis} has counted every step
 *     between them, which a reboot prevents; 0 if unknown
 */
public record SourceTime(long epoch, long wallMillis, long backwardStepMillis, int clockId) {
  public static final SourceTime UNKNOWN = new SourceTime(Epochs.NONE, 0, 0, 0);

  /** Later epochs follow earlier ones, whatever the clocks of their sources read. */
  public static final Comparator<SourceTime> ORDER =
      Comparator.comparingLong(SourceTime::epoch).thenComparingLong(SourceTime::getSteadyMillis);

  public static SourceTime readFrom(ByteReader reader) {
    return new SourceTime(
        reader.readLong(), reader.readVarint(), reader.readVarint(), reader.readVarintAsInt());
  }

  public void writeTo(ByteWriter writer) {
    writer
        .writeLong(epoch)
        .writeVarint(wallMillis)
        .writeVarint(backwardStepMillis)
        .writeVarint(clockId);
  }

  /**
   * Returns a time that no backward step reduces. Only differences within an epoch and a {@link
   * #clockId} have a meaning.
   */
  public long getSteadyMillis() {
    return wallMillis == 0 ? 0 : wallMillis + backwardStepMillis;
  }
}
