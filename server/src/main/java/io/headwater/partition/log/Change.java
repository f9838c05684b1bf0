package io.headwater.partition.log;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.delta.Deltas;
import io.headwater.delta.InflatedDeltas;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.Records;
import io.headwater.record.Version;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The change of one key, as the log and the real-time queue store it.
 *
 * @param baseVersion the version of the record that it replaces; null if the key had no record
 * @param checksum the low 32 bits of the new record's hash; 0 without a new record
 * @param recordBytes the length of the new record; 0 without one
 * @param payload the record for {@code PUT}, a delta for {@code DELTA}, and otherwise empty. In an
 *     entry that is not queued, its {@link LoggedWrite} may declare the record compressed.
 * @param transactional whether the change may be part of a write of several keys
 * @param inflatedDelta a smaller alternative to {@code payload} for sinks; see {@link
 *     InflatedDeltas}
 */
public record Change(
    Kind kind,
    Key key,
    Version version,
    @Nullable Version baseVersion,
    int checksum,
    int recordBytes,
    byte[] payload,
    boolean transactional,
    byte @Nullable [] inflatedDelta) {
  /** Releases through 0.3.0 set it if a second version follows, which is skipped. */
  private static final int ORIGIN_FLAG = 1;

  private static final int SINGLE_KEY_FLAG = 2;
  private static final int INFLATED_DELTA_FLAG = 4;
  private static final int SUFFIX_FLAG = 8;
  private static final byte[] NO_PAYLOAD = {};
  private static final Kind[] KINDS = Kind.values();

  /** What happens to the key. The ordinal is part of the log and queue formats. */
  public enum Kind {
    PUT,
    DELTA,
    DELETE,
    /** Removes a tombstone. Never in the queue. */
    PURGE
  }

  /**
   * Returns the record that {@code delta} makes of {@code base}, or null if it does not fit that
   * base.
   */
  public static byte @Nullable [] tryApplyDelta(byte[] base, byte[] delta) {
    try {
      byte[] record = Deltas.applyDelta(base, delta);
      return Records.isWellFormed(record) ? record : null;
    } catch (MalformedDataException mismatch) {
      return null;
    }
  }

  public static Change describeMutation(KeyMutation mutation) {
    KeyMetadata previous = mutation.previous();
    Version baseVersion = previous == null || previous.isTombstone() ? null : previous.version();
    KeyState next = mutation.next();
    if (next == null) {
      return new Change(
          Kind.PURGE, mutation.key(), Version.ZERO, baseVersion, 0, 0, NO_PAYLOAD, false, null);
    }
    byte[] record = next.record();
    byte[] delta = mutation.delta();
    Kind kind = record == null ? Kind.DELETE : delta == null ? Kind.PUT : Kind.DELTA;
    byte[] payload = record == null ? NO_PAYLOAD : delta == null ? record : delta;
    byte[] frame = mutation.write().baseFrame();
    KeyMetadata metadata = next.metadata();
    return new Change(
        kind,
        mutation.key(),
        metadata.version(),
        baseVersion,
        metadata.hash().getChecksum(),
        metadata.recordBytes(),
        frame != null ? frame : payload,
        metadata.isTransactional(),
        mutation.inflatedDelta());
  }

  /** Encodes {@code changes}; versions in {@code epoch} are shorter. */
  public static byte[] encodeChanges(List<Change> changes, long epoch) {
    int capacity = 8;
    for (Change change : changes) {
      capacity += 32 + change.key.getBytes().length + ByteWriter.countBufferedBytes(change.payload);
    }
    return ByteWriter.createGathering(capacity)
        .writeList(changes, (change, writer) -> change.writeTo(writer, epoch))
        .toByteArray();
  }

  public static List<Change> decodeChanges(ByteReader reader, long epoch) {
    return reader.readList(input -> readFrom(input, epoch));
  }

  private static Change readFrom(ByteReader reader, long epoch) {
    Kind kind = reader.readEnum(KINDS);
    Key key = new Key(reader.readSizedBytes());
    Version version = Version.readRelative(reader, epoch);
    int flags = reader.readByte();
    if ((flags & ORIGIN_FLAG) != 0) {
      var _ = Version.readFrom(reader);
    }
    if ((flags & SUFFIX_FLAG) != 0) {
      key = key.withSuffix(reader.readSizedBytes());
    }
    Version baseVersion = reader.readBoolean() ? Version.readRelative(reader, epoch) : null;
    return new Change(
        kind,
        key,
        version,
        baseVersion,
        reader.readInt(),
        reader.readVarintAsInt(),
        reader.readSizedBytes(),
        (flags & SINGLE_KEY_FLAG) == 0,
        (flags & INFLATED_DELTA_FLAG) != 0 ? reader.readSizedBytes() : null);
  }

  private void writeTo(ByteWriter writer, long epoch) {
    writer.writeEnum(kind).writeSizedBytes(key.getBytes());
    version.writeRelative(writer, epoch);
    writer.writeByte(
        (transactional ? 0 : SINGLE_KEY_FLAG)
            | (inflatedDelta != null ? INFLATED_DELTA_FLAG : 0)
            | (key.hasSuffix() ? SUFFIX_FLAG : 0));
    if (key.hasSuffix()) {
      writer.writeSizedBytes(key.getSuffix());
    }
    writer.writeNullable(baseVersion, (base, output) -> base.writeRelative(output, epoch));
    writer.writeInt(checksum).writeVarint(recordBytes).writeSizedBytes(payload);
    if (inflatedDelta != null) {
      writer.writeSizedBytes(inflatedDelta);
    }
  }
}
