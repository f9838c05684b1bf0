package io.headwater.replication.protocol;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Epochs;
import java.util.Comparator;

/**
 * What is known about the writes of one epoch. Two sites' knowledge merges in any order.
 *
 * @param epoch {@code Epochs.NONE} for writes of which a release through 0.3.0 stored only the site
 *     and the start
 * @param startMillis a time before its first write, on the clock of {@code sourceSite}; 0 if
 *     unknown
 * @param endMillis a time after its last write; 0 until {@code sourceSite} is known to have
 *     promised a higher epoch
 * @param backwardStepMillis that of the source's {@link SourceTime} at {@code endMillis}
 * @param lastSequence the highest known sequence number of its writes, {@link #NO_WRITES} or {@link
 *     #UNKNOWN_SEQUENCE}
 * @param rolledBack whether its source has lost writes with its disks and has continued, so that no
 *     time of completeness in this epoch is reliable
 * @param reportedEpoch an epoch whose source has reported the closed window, or {@code Epochs.NONE}
 */
public record SourcePeriod(
    long epoch,
    String sourceSite,
    long startMillis,
    long endMillis,
    long backwardStepMillis,
    long lastSequence,
    boolean rolledBack,
    long reportedEpoch) {
  public static final long NO_WRITES = -1;
  public static final long UNKNOWN_SEQUENCE = Long.MAX_VALUE;

  static final Comparator<SourcePeriod> ORDER =
      Comparator.comparingLong(SourcePeriod::epoch).thenComparing(SourcePeriod::sourceSite);

  public static SourcePeriod createOpen(long epoch, String sourceSite, long startMillis) {
    return new SourcePeriod(epoch, sourceSite, startMillis, 0, 0, NO_WRITES, false, Epochs.NONE);
  }

  /** Returns the period that its source ends at {@code time}. */
  public static SourcePeriod createClosed(String sourceSite, SourceTime time, long lastSequence) {
    return new SourcePeriod(
        time.epoch(),
        sourceSite,
        0,
        time.wallMillis(),
        time.backwardStepMillis(),
        lastSequence,
        false,
        Epochs.NONE);
  }

  public static SourcePeriod readFrom(ByteReader reader) {
    return new SourcePeriod(
        reader.readLong(),
        reader.readString(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readSignedVarint(),
        reader.readBoolean(),
        reader.readVarint());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeLong(epoch).writeString(sourceSite).writeVarint(startMillis).writeVarint(endMillis);
    writer
        .writeVarint(backwardStepMillis)
        .writeSignedVarint(lastSequence)
        .writeBoolean(rolledBack)
        .writeVarint(reportedEpoch);
  }

  public boolean isClosed() {
    return endMillis != 0;
  }

  public SourcePeriod withEnd(long newEndMillis) {
    return new SourcePeriod(
        epoch,
        sourceSite,
        startMillis,
        newEndMillis,
        backwardStepMillis,
        lastSequence,
        rolledBack,
        reportedEpoch);
  }

  public SourcePeriod withLastSequence(long newLastSequence) {
    return new SourcePeriod(
        epoch,
        sourceSite,
        startMillis,
        endMillis,
        backwardStepMillis,
        newLastSequence,
        rolledBack,
        reportedEpoch);
  }

  public SourcePeriod withRollback() {
    return new SourcePeriod(
        epoch,
        sourceSite,
        startMillis,
        endMillis,
        backwardStepMillis,
        lastSequence,
        true,
        reportedEpoch);
  }

  public SourcePeriod withReportedEpoch(long newReportedEpoch) {
    return new SourcePeriod(
        epoch,
        sourceSite,
        startMillis,
        endMillis,
        backwardStepMillis,
        lastSequence,
        rolledBack,
        newReportedEpoch);
  }

  SourcePeriod mergePeriod(SourcePeriod other) {
    // Within a real epoch, any known start is a lower bound.
    long mergedStartMillis =
        startMillis == 0 || other.startMillis == 0
            ? Math.max(startMillis, other.startMillis)
            : Math.min(startMillis, other.startMillis);
    return new SourcePeriod(
        epoch,
        sourceSite,
        epoch == Epochs.NONE ? Math.min(startMillis, other.startMillis) : mergedStartMillis,
        Math.max(endMillis, other.endMillis),
        Math.max(backwardStepMillis, other.backwardStepMillis),
        Math.max(lastSequence, other.lastSequence),
        rolledBack || other.rolledBack,
        Math.max(reportedEpoch, other.reportedEpoch));
  }
}
