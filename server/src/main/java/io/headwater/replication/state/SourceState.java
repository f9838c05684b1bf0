package io.headwater.replication.state;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Version;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The part of {@link ReplicationState} that a source keeps. */
public final class SourceState {
  /** A leader whose directive has a lower revision may have missed a drain. */
  public long drainRevision;

  /** Its sinks by name. */
  public final Map<String, SinkRecord> sinks = new TreeMap<>();

  /**
   * The last record of each removed sink. Its runs tell whether this source has all that it holds.
   */
  public final Map<String, SinkRecord> removedSinks = new TreeMap<>();

  /** By sink, the position at which it was added, until its first stream. */
  public final Map<String, Version> additionPositions = new TreeMap<>();

  /** A directive with a lower revision may lack an added sink. */
  public long additionRevision;

  /** When a leader last ran without waiting for the sinks after an outage; 0 during that wait. */
  public long activeMillis;

  /**
   * At the first source, a time before its first write, through which an empty sink is complete; 0
   * if it is unknown. Unlike the history's creation time, it follows the steps of this site's
   * clock.
   */
  public long emptyThroughMillis;

  /**
   * Returns the position through which deletes may have left no tombstone because {@code sinkName}
   * was not a sink, or {@link Version#ZERO}.
   */
  public Version getAdditionPosition(String sinkName) {
    return additionPositions.getOrDefault(sinkName, Version.ZERO);
  }

  /** Returns the record of a new sink. {@code position} is as in {@link #getAdditionPosition}. */
  public SinkRecord addSink(String sinkName, Version position) {
    SinkRecord record = new SinkRecord();
    SinkRecord removed = removedSinks.remove(sinkName);
    if (removed != null) {
      record.runs = removed.runs;
      record.streamPosition = removed.streamPosition;
    }
    sinks.put(sinkName, record);
    additionPositions.put(sinkName, position);
    return record;
  }

  public void completeAddition(String sinkName) {
    additionPositions.remove(sinkName);
  }

  /** The sink has received nothing after {@code position}. */
  public void removeSink(String sinkName, Version position) {
    SinkRecord record = Objects.requireNonNull(sinks.remove(sinkName));
    record.closeRuns(position);
    removedSinks.put(sinkName, record);
    additionPositions.remove(sinkName);
  }

  /** Forgets all sinks, at a site that is no longer the source. */
  public void clearSinks() {
    sinks.clear();
    removedSinks.clear();
    additionPositions.clear();
    emptyThroughMillis = 0;
  }

  void readFrom(ByteReader reader) {
    for (Map<String, SinkRecord> records : List.of(sinks, removedSinks)) {
      reader
          .readList(input -> Map.entry(input.readString(), SinkRecord.readFrom(input)))
          .forEach(sink -> records.put(sink.getKey(), sink.getValue()));
    }
    reader
        .readList(input -> Map.entry(input.readString(), Version.readFrom(input)))
        .forEach(sink -> additionPositions.put(sink.getKey(), sink.getValue()));
    additionRevision = reader.readVarint();
    drainRevision = reader.readVarint();
    activeMillis = reader.readVarint();
    emptyThroughMillis = reader.readVarint();
  }

  void writeTo(ByteWriter writer) {
    for (Map<String, SinkRecord> records : List.of(sinks, removedSinks)) {
      writer.writeList(
          records.entrySet(),
          (sink, output) -> sink.getValue().writeTo(output.writeString(sink.getKey())));
    }
    writer.writeList(
        additionPositions.entrySet(),
        (sink, output) -> sink.getValue().writeTo(output.writeString(sink.getKey())));
    writer.writeVarint(additionRevision).writeVarint(drainRevision).writeVarint(activeMillis);
    writer.writeVarint(emptyThroughMillis);
  }

  /** Returns whether this source has lost writes that one of its sinks holds. */
  public boolean isBehindSink() {
    for (SinkRecord sink : sinks.values()) {
      if (sink.aheadOfSource) {
        return true;
      }
    }
    return false;
  }
}
