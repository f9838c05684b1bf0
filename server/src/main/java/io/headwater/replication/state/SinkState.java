package io.headwater.replication.state;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.replication.protocol.HistoryPosition;
import io.headwater.replication.protocol.SourceTime;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The part of {@link ReplicationState} that a sink keeps. */
public final class SinkState {
  /** Every write acknowledged before this time on this site's clock is present; 0 if unknown. */
  public long completeThroughMillis;

  /** The same on the source's clock, for the writes of one epoch. It starts a loss window. */
  public SourceTime sourceTime = SourceTime.UNKNOWN;

  /** The source's time in the last mark that this leader has received. Not stored. */
  public SourceTime lastMarkTime = SourceTime.UNKNOWN;

  /** An upper bound for how far the clock of {@link #sourceTime} is ahead of this site's. */
  public long sourceClockLeadMillis;

  /** The identifiers of the last stream that it started and of the last reset. */
  public long runId;

  public long resetId;

  /**
   * Whether the partition may hold changes that it has received outside the membership. It then
   * serves no client, but keeps its vote and what it has shown.
   */
  public boolean joining;

  /** The slot groups that a candidate has copied and verified, and publishes with its fork. */
  public final NavigableMap<Integer, HistoryPosition> heldGroups = new TreeMap<>();

  void readFrom(ByteReader reader) {
    completeThroughMillis = reader.readVarint();
    sourceTime = SourceTime.readFrom(reader);
    sourceClockLeadMillis = reader.readVarint();
    runId = reader.readLong();
    resetId = reader.readVarint();
    joining = reader.readBoolean();
    reader
        .readList(input -> Map.entry(input.readVarintAsInt(), HistoryPosition.readFrom(input)))
        .forEach(group -> heldGroups.put(group.getKey(), group.getValue()));
  }

  void writeTo(ByteWriter writer) {
    sourceTime.writeTo(writer.writeVarint(completeThroughMillis));
    writer
        .writeVarint(sourceClockLeadMillis)
        .writeLong(runId)
        .writeVarint(resetId)
        .writeBoolean(joining);
    writer.writeList(
        heldGroups.entrySet(),
        (group, output) -> group.getValue().writeTo(output.writeVarint(group.getKey())));
  }

  /** Makes all times of completeness unknown. */
  public void discardTimes() {
    completeThroughMillis = 0;
    sourceTime = SourceTime.UNKNOWN;
    sourceClockLeadMillis = 0;
  }
}
