package io.headwater.replication.protocol;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import io.headwater.record.LeafRange;
import io.headwater.record.RecordHash;
import io.headwater.record.Version;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the source's leader of a partition sends to a sink's leader. */
public sealed interface SourceMessage extends Message {
  /**
   * Starts a session, and ends the previous one.
   *
   * @param resetId if not 0 and new to the sink, lets the source overwrite a sink with another
   *     history
   * @param joining whether the sink must serve none of this session's changes
   */
  record Open(History history, long resetId, boolean joining) implements SourceMessage {
    static Open readFrom(ByteReader reader) {
      reader.readFormatVersion("replication session", FORMAT_VERSION);
      return new Open(History.readFrom(reader), reader.readLong(), reader.readBoolean());
    }

    @Override
    public void writeTo(ByteWriter writer) {
      history.writeTo(writer.writeEnum(Type.OPEN).writeByte(FORMAT_VERSION));
      writer.writeLong(resetId).writeBoolean(joining);
    }
  }

  /**
   * Moves the sink to the source's history and to {@code position}, with a gap unless it is there
   * already.
   *
   * @param nonce that of the {@link SinkMessage.Hello}, so that a delayed copy starts nothing
   * @param runId stored by the sink, so that a source whose disks went back in time can be detected
   */
  record Start(long nonce, long runId, Version position) implements SourceMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      position.writeTo(writer.writeEnum(Type.START).writeLong(nonce).writeLong(runId));
    }
  }

  /**
   * Replaces {@link Start} if the source has no record of sending the sink's changes after {@code
   * knownThrough}, which is in the epoch of the sink's position. It may have assigned their
   * versions again, so the sink moves them to a branch of their own, and ends the session.
   */
  record UnknownPosition(Version knownThrough) implements SourceMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      knownThrough.writeTo(writer.writeEnum(Type.UNKNOWN_POSITION));
    }
  }

  /**
   * Advances the stream by {@code changeCount} changes, which are the packet's statements apart
   * from those to keys that await repair. With no changes it is also the heartbeat.
   *
   * @param checksum covers all statements; if it is empty, each has its own
   * @param throttled whether the changes shorten a backlog, and so wait for the sink's background
   *     rate limit. It is omitted if it is false and last.
   */
  record Stream(long changeCount, OptionalInt checksum, @Nullable Mark mark, boolean throttled)
      implements SourceMessage {
    public static final Stream HEARTBEAT = new Stream(0, OptionalInt.empty(), null, false);

    /**
     * Returns the {@link #checksum} after one more statement, whose result has {@code
     * resultChecksum}.
     */
    public static int extendChecksum(int checksum, Key key, int resultChecksum) {
      return 31 * checksum + (resultChecksum ^ key.hashCode());
    }

    static Stream readFrom(ByteReader reader) {
      return new Stream(
          reader.readVarint(),
          reader.readBoolean() ? OptionalInt.of(reader.readInt()) : OptionalInt.empty(),
          reader.readNullable(Mark::readFrom),
          reader.getRemaining() > 0 && reader.readBoolean());
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Type.STREAM).writeVarint(changeCount).writeBoolean(checksum.isPresent());
      checksum.ifPresent(writer::writeInt);
      writer.writeNullable(mark, Mark::writeTo);
      if (throttled) {
        writer.writeBoolean(throttled);
      }
    }
  }

  /**
   * States that the stream now holds every write acknowledged before the sink sent {@code
   * probeMillis}.
   *
   * @param confirmedDistance how many changes earlier all sinks were complete, plus one; 0 if
   *     unknown
   * @param confirmingSinksHash identifies those sinks by {@code SinkSets.computeHash}, because the
   *     receiver may already know a newer one; that of the empty set if the distance is unknown, or
   *     if a sink may have missed a write without a change that preceded the last mark with another
   *     hash
   * @param sourceMillis the stream also holds every write acknowledged before this time on the
   *     source's clock
   * @param backwardStepMillis see {@link SourceTime}
   * @param clockId see {@link SourceTime}
   * @param periods those of the source's history; null if they are those of the session's previous
   *     mark
   */
  record Mark(
      long probeMillis,
      long confirmedDistance,
      int confirmingSinksHash,
      long sourceMillis,
      long backwardStepMillis,
      int clockId,
      @Nullable List<SourcePeriod> periods) {
    private static Mark readFrom(ByteReader reader) {
      return new Mark(
          reader.readVarint(),
          reader.readVarint(),
          reader.readInt(),
          reader.readVarint(),
          reader.readVarint(),
          reader.readInt(),
          reader.readNullable(list -> list.readList(SourcePeriod::readFrom)));
    }

    private void writeTo(ByteWriter writer) {
      writer.writeVarint(probeMillis).writeVarint(confirmedDistance).writeInt(confirmingSinksHash);
      writer.writeVarint(sourceMillis).writeVarint(backwardStepMillis).writeInt(clockId);
      writer.writeNullable(
          periods, (list, output) -> output.writeList(list, SourcePeriod::writeTo));
    }
  }

  /**
   * Moves the stream to {@code position} without its changes, which opens a gap in every leaf. A
   * move to the result of {@link History#findContinuation} omits no change, and opens none.
   */
  record Skip(Version position) implements SourceMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      position.writeTo(writer.writeEnum(Type.SKIP));
    }
  }

  /**
   * Gives the hash of {@code range}, which consists of whole slot groups, at {@code position}. This
   * is the only way to close a gap.
   *
   * @param binding whether the range loses its gap if it is equal, and otherwise gets one
   * @param position the stream position, or that of a {@link SinkMessage.CopyRequest}
   */
  record Check(long requestId, LeafRange range, RecordHash hash, boolean binding, Version position)
      implements SourceMessage {
    static Check readFrom(ByteReader reader) {
      return new Check(
          reader.readVarint(),
          LeafRange.readFrom(reader),
          RecordHash.readFrom(reader),
          reader.readBoolean(),
          Version.readFrom(reader));
    }

    @Override
    public void writeTo(ByteWriter writer) {
      range.writeTo(writer.writeEnum(Type.CHECK).writeVarint(requestId));
      hash.writeTo(writer);
      position.writeTo(writer.writeBoolean(binding));
    }
  }

  /**
   * Asks for the keys of {@code range} whose records at the sink are outside the source's history.
   * A statement, if there is one, names the key after which the reply starts.
   *
   * @param maxReplyBytes the heap that the source has reserved for the keys of the reply
   */
  record DivergenceRequest(long requestId, LeafRange range, int maxReplyBytes)
      implements SourceMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      range.writeTo(writer.writeEnum(Type.DIVERGENCE_REQUEST).writeVarint(requestId));
      writer.writeVarint(maxReplyBytes);
    }
  }

  /**
   * Gives a {@code SetSketch} of the record hashes of {@code range} at the stream position.
   *
   * @param keyCount the number of those records
   * @param maxReplyBytes the heap that the source has reserved for the keys of the reply
   */
  record Sketch(long requestId, SketchRange range, byte[] cells, int keyCount, int maxReplyBytes)
      implements SourceMessage {
    static Sketch readFrom(ByteReader reader) {
      return new Sketch(
          reader.readVarint(),
          SketchRange.readFrom(reader),
          reader.readSizedBytes(),
          reader.readVarintAsInt(),
          reader.readVarintAsInt());
    }

    @Override
    public void writeTo(ByteWriter writer) {
      range.writeTo(writer.writeEnum(Type.SKETCH).writeVarint(requestId));
      writer.writeSizedBytes(cells).writeVarint(keyCount).writeVarint(maxReplyBytes);
    }
  }

  /**
   * Asks what the sink holds for the keys that the statements name.
   *
   * @param unsignedKeys the indexes of the keys that need no signatures if the sink's record is
   *     from its complete position, because the source still has that record or has deleted the key
   * @param baseTags by the index of a key that the source stores as a patch: {@link
   *     #computeBaseTag} of its base record. A sink with that base sends its own patch.
   * @param replyCreditBytes link bytes that the sink may add to its replies by sending records
   *     instead of signatures
   */
  record VersionRequest(
      long requestId, BitSet unsignedKeys, SortedMap<Integer, Byte> baseTags, int replyCreditBytes)
      implements SourceMessage {
    /** A wrong match, one in 256, costs the whole record. */
    public static byte computeBaseTag(int baseId) {
      return (byte) baseId;
    }

    static VersionRequest readFrom(ByteReader reader) {
      long requestId = reader.readVarint();
      BitSet unsignedKeys = reader.readBitSet();
      SortedMap<Integer, Byte> baseTags = new TreeMap<>();
      reader.readBitSet().stream().forEach(index -> baseTags.put(index, (byte) reader.readByte()));
      return new VersionRequest(requestId, unsignedKeys, baseTags, reader.readVarintAsInt());
    }

    @Override
    public void writeTo(ByteWriter writer) {
      BitSet taggedKeys = new BitSet();
      baseTags.keySet().forEach(taggedKeys::set);
      writer.writeEnum(Type.VERSION_REQUEST).writeVarint(requestId).writeBitSet(unsignedKeys);
      writer.writeBitSet(taggedKeys);
      baseTags.values().forEach(tag -> writer.writeByte(tag));
      writer.writeVarint(replyCreditBytes);
    }
  }

  /**
   * Gives, as its statements, the state at the stream position of the {@code repairedKeys} of an
   * {@link VersionRequest}.
   */
  record Repair(long requestId, BitSet repairedKeys) implements SourceMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Type.REPAIR).writeVarint(requestId).writeBitSet(repairedKeys);
    }
  }

  /**
   * Answers a {@link SinkMessage.Restore}. The history through {@code position} includes the groups
   * with the indexes {@code appliedGroups}. Another source may have applied the {@code
   * unconfirmedGroups}.
   */
  record RestoreReply(
      boolean accepted, BitSet appliedGroups, BitSet unconfirmedGroups, Version position)
      implements SourceMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Type.RESTORE_REPLY).writeBoolean(accepted).writeBitSet(appliedGroups);
      position.writeTo(writer.writeBitSet(unconfirmedGroups));
    }
  }

  /**
   * Precedes a packet whose statements produce {@code recordBytes}, which a delta does not show.
   */
  record Reserve(int recordBytes) implements SourceMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Type.RESERVE).writeVarint(recordBytes);
    }
  }

  /**
   * A client waits for the acknowledgement of the preceding packets, so that must not wait for a
   * batch.
   */
  record AckRequest() implements SourceMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Type.ACK_REQUEST);
    }
  }

  /** Answers a {@link SinkMessage.CopyRequest} for a state that the donor does not have. */
  record CopyRefusal(String cause) implements SourceMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Type.COPY_REFUSAL).writeString(cause);
    }
  }
}
