package io.headwater.replication.protocol;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.LeafRange;
import io.headwater.record.SlotGroups;
import io.headwater.record.Version;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a sink's leader of a partition sends to the source's leader. It reports only durable state.
 */
public sealed interface SinkMessage extends Message {
  /**
   * Names the epoch that the sender has promised, and its candidate or source. It belongs to no
   * session.
   */
  record Announce(long rootEpoch, long epoch, String sourceSite) implements SinkMessage {
    static Announce readFrom(ByteReader reader) {
      reader.readFormatVersion("epoch announcement", FORMAT_VERSION);
      return new Announce(reader.readLong(), reader.readLong(), reader.readString());
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Type.ANNOUNCE).writeByte(FORMAT_VERSION).writeLong(rootEpoch);
      writer.writeLong(epoch).writeString(sourceSite);
    }
  }

  /** Rejects an {@code Open}, because the sink holds data that the source must not overwrite. */
  record Refuse(String cause) implements SinkMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Type.REFUSE).writeString(cause);
    }
  }

  /**
   * Answers a {@code Probe}. The other fields are as in a {@link Hello}.
   *
   * @param completePosition the position through which the sink has the source's data
   */
  record ProbeReply(Version completePosition, Version position, long runId) implements SinkMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      completePosition.writeTo(writer.writeEnum(Type.PROBE_REPLY));
      position.writeTo(writer);
      writer.writeLong(runId);
    }
  }

  /** Ends the session. With the session identifier 0, it ends any session that gets no answers. */
  record Reset() implements SinkMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Type.RESET);
    }
  }

  /**
   * Accepts an {@code Open}.
   *
   * @param position its stream position; zero if the sink has no data or is being reset
   * @param coverage how far each slot group is complete in the history of the {@code Open}
   * @param periods those of the sink's history
   * @param deflaterFingerprint the source sends inflated deltas only if it has the same one
   * @param heapShareBytes what the sink can hold of this session's {@link KeyReferences}, and of
   *     its fullsync requests
   * @param maxRecordBytes if the sink's disk is full, the size of its records. The source then
   *     sends only its current state, and only while that is no larger. It is omitted if it is
   *     {@link #NO_LIMIT} and last, as before {@code cluster_version} 2.
   * @param lagMillis the sink's own lag in the epoch of the {@code Open}. It is omitted if it is
   *     {@link #UNKNOWN_LAG}, as before {@code cluster_version} 2.
   */
  record Hello(
      long nonce,
      Version position,
      Coverage coverage,
      long runId,
      List<SourcePeriod> periods,
      int deflaterFingerprint,
      long heapShareBytes,
      long maxRecordBytes,
      long lagMillis)
      implements SinkMessage {
    public static final long NO_LIMIT = Long.MAX_VALUE;
    public static final long UNKNOWN_LAG = Long.MAX_VALUE;

    static Hello readFrom(ByteReader reader) {
      return new Hello(
          reader.readLong(),
          Version.readFrom(reader),
          Coverage.readFrom(reader),
          reader.readLong(),
          reader.readList(SourcePeriod::readFrom),
          reader.readInt(),
          reader.readVarint(),
          reader.getRemaining() > 0 ? reader.readVarint() : NO_LIMIT,
          reader.getRemaining() > 0 ? reader.readVarint() : UNKNOWN_LAG);
    }

    public boolean isDiskFull() {
      return maxRecordBytes != NO_LIMIT;
    }

    /** Opens the gap in {@code sinkCoverage} that a move to {@code start} leaves. */
    public void openStartGap(Coverage sinkCoverage, Version start) {
      if (!start.equals(position)) {
        sinkCoverage.openGap(LeafRange.ALL, position);
      }
    }

    /** Returns whether the sink holds exactly a prefix of the source's history. */
    public boolean isComplete() {
      return !coverage.hasGap();
    }

    @Override
    public void writeTo(ByteWriter writer) {
      position.writeTo(writer.writeEnum(Type.HELLO).writeLong(nonce));
      coverage.writeTo(writer);
      writer.writeLong(runId).writeList(periods, SourcePeriod::writeTo);
      writer.writeInt(deflaterFingerprint).writeVarint(heapShareBytes);
      if (isDiskFull() || lagMillis != UNKNOWN_LAG) {
        writer.writeVarint(maxRecordBytes);
      }
      if (lagMillis != UNKNOWN_LAG) {
        writer.writeVarint(lagMillis);
      }
    }
  }

  /**
   * What a sink reports about its lost writes.
   *
   * @param listing whether the counts may still grow
   * @param needsTombstones whether some may have to be checked against the source's tombstones
   */
  record LostWriteReport(
      boolean listing,
      boolean needsTombstones,
      long lostWriteCount,
      long conflictCount,
      long quarantinedKeyCount) {
    public static final LostWriteReport NONE = new LostWriteReport(false, false, 0, 0, 0);

    private static LostWriteReport readFrom(ByteReader reader) {
      return new LostWriteReport(
          reader.readBoolean(),
          reader.readBoolean(),
          reader.readVarint(),
          reader.readVarint(),
          reader.readVarint());
    }

    private void writeTo(ByteWriter writer) {
      writer.writeBoolean(listing).writeBoolean(needsTombstones);
      writer
          .writeVarint(lostWriteCount)
          .writeVarint(conflictCount)
          .writeVarint(quarantinedKeyCount);
    }
  }

  /**
   * Confirms the packets below {@code offset}.
   *
   * @param gapGroups the slot groups that are not published through {@code position}; encoded only
   *     if {@code completePosition} is lower
   * @param probeMillis the sink's monotonic time, which comes back in a {@code Mark}
   * @param learner whether the sink serves no reads and has no vote. It and {@code lostWrites} are
   *     encoded only if one of them is set.
   */
  record Ack(
      long offset,
      Version position,
      Version completePosition,
      long gapGroups,
      long probeMillis,
      boolean learner,
      LostWriteReport lostWrites)
      implements SinkMessage {
    static Ack readFrom(ByteReader reader) {
      long offset = reader.readVarint();
      Version position = Version.readFrom(reader);
      Version completePosition = reader.readBoolean() ? Version.readFrom(reader) : position;
      long gapGroups = completePosition.equals(position) ? SlotGroups.NONE : reader.readLong();
      long probeMillis = reader.readVarint();
      boolean extended = reader.getRemaining() > 0;
      return new Ack(
          offset,
          position,
          completePosition,
          gapGroups,
          probeMillis,
          extended && reader.readBoolean(),
          extended ? LostWriteReport.readFrom(reader) : LostWriteReport.NONE);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      position.writeTo(writer.writeEnum(Type.ACK).writeVarint(offset));
      writer.writeNullable(
          completePosition.equals(position) ? null : completePosition, Version::writeTo);
      if (!completePosition.equals(position)) {
        writer.writeLong(gapGroups);
      }
      writer.writeVarint(probeMillis);
      if (learner || !lostWrites.equals(LostWriteReport.NONE)) {
        lostWrites.writeTo(writer.writeBoolean(learner));
      }
    }
  }

  /**
   * Answers a {@code Check}.
   *
   * @param partHashes null if the hashes are equal; otherwise, for a binding check, the low half of
   *     the hash of each of {@link #PART_COUNT} equal parts of the range
   * @param diverged whether the hashes differ, and a {@link SourceMessage.DivergenceRequest} may
   *     find the cause
   */
  record CheckReply(long requestId, @Nullable List<Long> partHashes, boolean diverged)
      implements SinkMessage {
    public static final int PART_COUNT = 64;

    static CheckReply readFrom(ByteReader reader) {
      long requestId = reader.readVarint();
      List<Long> partHashes = reader.readNullable(input -> input.readList(ByteReader::readLong));
      return new CheckReply(requestId, partHashes, partHashes != null && reader.readBoolean());
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writeHashes(partHashes, writer.writeEnum(Type.CHECK_REPLY).writeVarint(requestId));
      if (partHashes != null) {
        writer.writeBoolean(diverged);
      }
    }
  }

  /**
   * Answers a {@link SourceMessage.DivergenceRequest}. The statements name the keys, in order.
   *
   * @param last whether the range has no later key
   */
  record DivergenceReply(long requestId, boolean last) implements SinkMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Type.DIVERGENCE_REPLY).writeVarint(requestId).writeBoolean(last);
    }
  }

  /**
   * Answers a {@code Sketch}. The statements name the keys of the records that only the sink has.
   *
   * @param missingHashes those of the records that only the source has; null if the sketch was too
   *     small, or its range too large
   * @param differenceCount a lower bound of the number of records that only one site has
   * @param partCount into how many parts the range must be split for the sink's bounds
   */
  record SketchReply(
      long requestId, @Nullable List<Long> missingHashes, long differenceCount, long partCount)
      implements SinkMessage {
    static SketchReply readFrom(ByteReader reader) {
      return new SketchReply(
          reader.readVarint(),
          reader.readNullable(input -> input.readList(ByteReader::readLong)),
          reader.readVarint(),
          reader.readVarint());
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writeHashes(missingHashes, writer.writeEnum(Type.SKETCH_REPLY).writeVarint(requestId));
      writer.writeVarint(differenceCount).writeVarint(partCount);
    }
  }

  /**
   * What a sink holds for one key.
   *
   * @param version that of its record or tombstone; {@link Version#ZERO} if it has neither
   * @param checksum that of its hash. A delta against a record that matches it needs no checksum.
   * @param signatures the block signatures of its record; empty if they are not worth sending
   */
  record SinkKeyVersion(Version version, int checksum, byte[] signatures) {
    public static final SinkKeyVersion NOTHING = new SinkKeyVersion(Version.ZERO, 0, new byte[0]);

    public SinkKeyVersion withoutSignatures() {
      return new SinkKeyVersion(version, checksum, NOTHING.signatures);
    }
  }

  /**
   * Answers a {@code VersionRequest}, in the order of its keys. The statements replace signatures,
   * and each has its key's index as its sequence. A {@code PUT} is the sink's record, and a {@code
   * DELTA} its patch. Versions in {@code commonEpoch} are shorter.
   */
  record VersionReply(long requestId, long commonEpoch, List<SinkKeyVersion> keyVersions)
      implements SinkMessage {
    static VersionReply readFrom(ByteReader reader) {
      long requestId = reader.readVarint();
      long epoch = reader.readLong();
      return new VersionReply(
          requestId,
          epoch,
          reader.readList(
              input ->
                  input.readBoolean()
                      ? new SinkKeyVersion(
                          Version.readRelative(input, epoch),
                          input.readInt(),
                          input.readSizedBytes())
                      : SinkKeyVersion.NOTHING));
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Type.VERSION_REPLY).writeVarint(requestId).writeLong(commonEpoch);
      writer.writeList(
          keyVersions,
          (keyVersion, output) ->
              output.writeNullable(
                  keyVersion.version.equals(Version.ZERO) ? null : keyVersion,
                  this::writeKeyVersion));
    }

    private void writeKeyVersion(SinkKeyVersion keyVersion, ByteWriter writer) {
      keyVersion.version.writeRelative(writer, commonEpoch);
      writer.writeInt(keyVersion.checksum).writeSizedBytes(keyVersion.signatures);
    }
  }

  /**
   * Consecutive statements of a {@link Restore}, which are applied together or not at all.
   *
   * @param superseded whether the group conflicts whatever the source has now
   * @param sentEpoch the epoch whose source may have applied it already, or {@code Epochs.NONE}
   * @param fork the position of the state to which its writes were made; null if it is unknown
   */
  record RestoreGroup(int writeCount, boolean superseded, long sentEpoch, @Nullable Version fork) {
    private static RestoreGroup readFrom(ByteReader reader) {
      return new RestoreGroup(
          reader.readVarintAsInt(),
          reader.readBoolean(),
          reader.readLong(),
          reader.readNullable(Version::readFrom));
    }

    private void writeTo(ByteWriter writer) {
      writer.writeVarint(writeCount).writeBoolean(superseded).writeLong(sentEpoch);
      writer.writeNullable(fork, Version::writeTo);
    }
  }

  /**
   * What a sink knew of its source when an overwrite began.
   *
   * @param time that of the last mark; it orders the writes that have no version
   */
  record OverwriteLimit(Version position, SourceTime time) {}

  /**
   * Asks the source to repeat lost writes, which are the statements. A statement's base version is
   * that of the record that the source must still have, or null if it must have none.
   *
   * @param overwriteLimit if not null, {@code overwrite} replaces no later write. Release 0.4.0
   *     cannot read it.
   */
  record Restore(
      boolean overwrite, @Nullable OverwriteLimit overwriteLimit, List<RestoreGroup> groups)
      implements SinkMessage {
    private static final int OVERWRITE_FLAG = 1;
    private static final int LIMIT_FLAG = 2;

    static Restore readFrom(ByteReader reader) {
      int flags = reader.readByte();
      return new Restore(
          (flags & OVERWRITE_FLAG) != 0,
          (flags & LIMIT_FLAG) != 0
              ? new OverwriteLimit(Version.readFrom(reader), SourceTime.readFrom(reader))
              : null,
          reader.readList(RestoreGroup::readFrom));
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer
          .writeEnum(Type.RESTORE)
          .writeByte((overwrite ? OVERWRITE_FLAG : 0) | (overwriteLimit != null ? LIMIT_FLAG : 0));
      if (overwriteLimit != null) {
        overwriteLimit.position.writeTo(writer);
        overwriteLimit.time.writeTo(writer);
      }
      writer.writeList(groups, RestoreGroup::writeTo);
    }
  }

  /**
   * Starts a session in which a donor repairs some slot groups of the candidate of {@code epoch}.
   * It replaces the handshake: the donor answers with the messages of fullsync.
   *
   * @param position that of the donor's groups
   * @param coverage has a gap in each requested group, from the last position that both sites'
   *     histories contain
   * @param deflaterFingerprint see {@link Hello}, also for {@code heapShareBytes}
   */
  record CopyRequest(
      long epoch,
      HistoryPosition position,
      Coverage coverage,
      int deflaterFingerprint,
      long heapShareBytes)
      implements SinkMessage {
    static CopyRequest readFrom(ByteReader reader) {
      reader.readFormatVersion("copy request", FORMAT_VERSION);
      return new CopyRequest(
          reader.readLong(),
          HistoryPosition.readFrom(reader),
          Coverage.readFrom(reader),
          reader.readInt(),
          reader.readVarint());
    }

    @Override
    public void writeTo(ByteWriter writer) {
      position.writeTo(
          writer.writeEnum(Type.COPY_REQUEST).writeByte(FORMAT_VERSION).writeLong(epoch));
      coverage.writeTo(writer);
      writer.writeInt(deflaterFingerprint).writeVarint(heapShareBytes);
    }
  }

  private static void writeHashes(@Nullable List<Long> hashes, ByteWriter writer) {
    writer.writeNullable(
        hashes,
        (list, output) ->
            output.writeList(list, (hash, elementOutput) -> elementOutput.writeLong(hash)));
  }
}
