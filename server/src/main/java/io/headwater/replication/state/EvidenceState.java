package io.headwater.replication.state;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Version;
import io.headwater.replication.protocol.EvidenceBounds;
import io.headwater.replication.protocol.EvidenceCursor;
import org.jspecify.annotations.Nullable;

/** The part of {@link ReplicationState} that describes the tables of {@code AdoptionEvidence}. */
public final class EvidenceState {
  public EvidenceBounds bounds = EvidenceBounds.NONE;

  /** The sequence number of the last change of a row at this site. */
  public long lastSequence;

  /** The size of the rows that were written for absent keys, which nothing else bounds. */
  public long absentKeyBytes;

  /** The size of the rows of replayable writes, apart from restored ones. */
  public long writeRowBytes;

  /** At a sink, the source of {@link #receivedEpoch} has sent its rows through this cursor. */
  public EvidenceCursor receivedCursor = EvidenceCursor.ZERO;

  public long receivedEpoch;

  /** The {@link #lastSequence} when a stream last started or skipped. It is not stored. */
  public long pinnedSequence;

  /**
   * The {@link EvidenceBounds#purgedKeysStart} of the current session's source. It is not stored.
   */
  public @Nullable Version sourcePurgedKeysStart;

  void readFrom(ByteReader reader) {
    bounds = EvidenceBounds.readFrom(reader);
    lastSequence = reader.readVarint();
    absentKeyBytes = reader.readVarint();
    writeRowBytes = reader.readVarint();
    receivedCursor = EvidenceCursor.readFrom(reader);
    receivedEpoch = reader.readVarint();
  }

  void writeTo(ByteWriter writer) {
    bounds.writeTo(writer);
    writer.writeVarint(lastSequence).writeVarint(absentKeyBytes).writeVarint(writeRowBytes);
    receivedCursor.writeTo(writer);
    writer.writeVarint(receivedEpoch);
  }
}
