package io.headwater.replication.state;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Version;
import io.headwater.replication.protocol.EvidenceBounds;
import org.jspecify.annotations.Nullable;

/** The part of {@link ReplicationState} that describes the tables of {@code AdoptionEvidence}. */
public final class EvidenceState {
  public EvidenceBounds bounds = EvidenceBounds.NONE;

  /** The sequence number of the last change of a row at this site. */
  public long lastSequence;

  /** The size of the rows that were written for absent keys, which nothing else bounds. */
  public long absentKeyBytes;

  /** At a sink, the source of {@link #receivedEpoch} has sent its rows through this number. */
  public long receivedSequence;

  public long receivedEpoch;

  /** The {@link #lastSequence} after the last page from that source. */
  public long inheritedSequence;

  /**
   * The {@link EvidenceBounds#purgedKeysStart} of the current session's source. It is not stored.
   */
  public @Nullable Version sourcePurgedKeysStart;

  void readFrom(ByteReader reader) {
    bounds = EvidenceBounds.readFrom(reader);
    lastSequence = reader.readVarint();
    absentKeyBytes = reader.readVarint();
    receivedSequence = reader.readVarint();
    receivedEpoch = reader.readVarint();
    inheritedSequence = reader.readVarint();
  }

  void writeTo(ByteWriter writer) {
    bounds.writeTo(writer);
    writer.writeVarint(lastSequence).writeVarint(absentKeyBytes);
    writer.writeVarint(receivedSequence).writeVarint(receivedEpoch).writeVarint(inheritedSequence);
  }
}
