package io.headwater.replication.state;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.partition.log.PartitionState;
import io.headwater.record.Version;
import java.util.ArrayList;
import java.util.List;

/** What a source partition durably knows about one sink. It may understate the sink's progress. */
public final class SinkRecord {
  /**
   * A stream that the sink may have started, and the last position that it can have reached in it.
   */
  public record Run(long id, Version end) {
    /** The end of a run of the current leader. */
    static final Version OPEN_END = new Version(Long.MAX_VALUE, 0);
  }

  /** The flags share the last byte of the fixed fields. */
  private static final int LEARNER_FLAG = 1;

  private static final int MERGED_WRITES_FLAG = 2;

  public Version completePosition = Version.ZERO;

  /** How far the sink has confirmed the stream, or the stream has skipped. */
  public Version streamPosition = Version.ZERO;

  public long completeThroughMillis;

  /**
   * Until the sink's first acknowledgement, the sequence number through which it had confirmed the
   * changes to an earlier source. Only reports use it.
   */
  public long inheritedSequence;

  /**
   * At most the {@code PartitionState.mergedWriteCount} at {@link #getConfirmedSequence}. It is
   * negative while the sink lacks merged writes of an earlier source.
   */
  public long confirmedMergedWriteCount;

  /** Whether the sink serves no reads and has no vote, as of its last acknowledgement. */
  public boolean learner;

  /**
   * Whether the queue lacks changes that the sink needs, and that overflow is counted or was none.
   */
  public boolean backlogDropped = true;

  /**
   * Whether the sink has held writes that this source has lost. Only a reset or its removal ends
   * that.
   */
  public boolean aheadOfSource;

  public long overflowCount;
  public long fullsyncCount;
  public long fullsyncKeysSent;
  public long lastFullsyncMillis;

  /**
   * The last reset of the directive that the sink has carried out, or that predates this source.
   */
  public long resetId;

  public List<Run> runs = List.of();

  /** The sink's unresolved keys, as of its last acknowledgement. */
  public long lostWriteCount;

  public long conflictCount;
  public long quarantinedKeyCount;

  /**
   * False while every delete since this site became the source has left a tombstone that is kept
   * for the sink's lost writes.
   */
  public boolean tombstonesReleased;

  static SinkRecord readFrom(ByteReader reader) {
    SinkRecord record = new SinkRecord();
    record.completePosition = Version.readFrom(reader);
    record.streamPosition = Version.readFrom(reader);
    record.completeThroughMillis = reader.readVarint();
    record.backlogDropped = reader.readBoolean();
    record.aheadOfSource = reader.readBoolean();
    record.overflowCount = reader.readVarint();
    record.fullsyncCount = reader.readVarint();
    record.fullsyncKeysSent = reader.readVarint();
    record.lastFullsyncMillis = reader.readVarint();
    record.resetId = reader.readVarint();
    record.runs = reader.readList(input -> new Run(input.readLong(), Version.readFrom(input)));
    record.lostWriteCount = reader.readVarint();
    record.conflictCount = reader.readVarint();
    record.quarantinedKeyCount = reader.readVarint();
    record.tombstonesReleased = reader.readBoolean();
    record.inheritedSequence = reader.readVarint();
    int flags = reader.readByte();
    record.learner = (flags & LEARNER_FLAG) != 0;
    record.confirmedMergedWriteCount =
        (flags & MERGED_WRITES_FLAG) != 0 ? reader.readSignedVarint() : 0;
    return record;
  }

  void writeTo(ByteWriter writer) {
    completePosition.writeTo(writer);
    streamPosition.writeTo(writer);
    writer
        .writeVarint(completeThroughMillis)
        .writeBoolean(backlogDropped)
        .writeBoolean(aheadOfSource);
    writer.writeVarint(overflowCount).writeVarint(fullsyncCount).writeVarint(fullsyncKeysSent);
    writer.writeVarint(lastFullsyncMillis).writeVarint(resetId);
    writer.writeList(runs, (run, output) -> run.end.writeTo(output.writeLong(run.id)));
    writer.writeVarint(lostWriteCount).writeVarint(conflictCount).writeVarint(quarantinedKeyCount);
    writer.writeBoolean(tombstonesReleased);
    writer
        .writeVarint(inheritedSequence)
        .writeByte(
            (learner ? LEARNER_FLAG : 0)
                | (confirmedMergedWriteCount != 0 ? MERGED_WRITES_FLAG : 0));
    if (confirmedMergedWriteCount != 0) {
      writer.writeSignedVarint(confirmedMergedWriteCount);
    }
  }

  /** Returns the sequence number above which the sink may lack changes. */
  public long getConfirmedSequence() {
    return Math.max(inheritedSequence, completePosition.sequence());
  }

  /**
   * Returns the unconfirmed writes in {@code partition} that have no sequence number of their own.
   */
  public long countMergedWrites(PartitionState partition) {
    return partition.position().sequence() <= getConfirmedSequence()
        ? 0
        : Math.max(0, partition.mergedWriteCount() - confirmedMergedWriteCount);
  }

  /** Ends the runs of earlier leaders, which cannot have sent anything after {@code position}. */
  public void closeRuns(Version position) {
    runs = runs.stream().map(run -> new Run(run.id, Version.min(run.end, position))).toList();
  }

  /**
   * Returns whether this source has every change that a sink received up to {@code position} in run
   * {@code runId}.
   */
  public boolean isKnownPosition(long runId, Version position) {
    return !position.isAfter(getKnownPosition(runId));
  }

  /**
   * Returns the last position that the sink can have received from this source in run {@code
   * runId}.
   */
  public Version getKnownPosition(long runId) {
    return runs.stream()
        .filter(run -> run.id == runId)
        .map(Run::end)
        .reduce(streamPosition, Version::max);
  }

  /**
   * Adds run {@code newRunId}, and keeps only the one that the sink stays in if that never starts.
   */
  public void beginRun(long currentRunId, long newRunId) {
    List<Run> kept = new ArrayList<>(runs);
    kept.removeIf(run -> run.id != currentRunId);
    kept.add(new Run(newRunId, Run.OPEN_END));
    runs = kept;
  }
}
