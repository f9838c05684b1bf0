package io.headwater.partition.log;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.BasePatch;
import io.headwater.record.KeyMetadata;
import io.headwater.storage.KeyWrite;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a log entry adds to a {@link Change}, so that a follower stores it as its leader did. The
 * encoding is the components in order.
 *
 * @param next null if the key is removed
 * @param baseId encoded only for {@link Operation#PATCH_FROM_BASE}
 * @param payload empty if it equals the payload of the change
 */
record LoggedWrite(
    @Nullable KeyMetadata previous,
    @Nullable KeyMetadata next,
    Operation operation,
    int baseId,
    byte[] payload) {
  /** The ordinal is part of the log format. */
  enum Operation {
    /** The key has no record afterwards. */
    NONE,
    /** The payload is the new base record. */
    WHOLE,
    /** The payload is the patch from the key's base. */
    PATCH_FROM_BASE,
    /** The payload is the patch from the key's previous record. */
    PATCH_FROM_PREVIOUS,
    /** Each replica reads the previous record, and stores the result of the delta as the base. */
    REBASE_BY_READ,
    /** The payload is a Zstandard frame of the new base record. Needs {@code cluster_version} 2. */
    COMPRESSED_WHOLE
  }

  /** Logging a larger record costs more than reading it. */
  static final int MAX_LOGGED_REBASE_BYTES = 64 << 10;

  private static final int TYPICAL_METADATA_BYTES = 80;
  private static final byte[] NO_PAYLOAD = {};
  private static final Operation[] OPERATIONS = Operation.values();

  /** Encodes one element for each of {@code mutations}, without their number. */
  static byte[] encodeWrites(List<KeyMutation> mutations) {
    LoggedWrite[] writes = new LoggedWrite[mutations.size()];
    int capacity = 0;
    for (int index = 0; index < writes.length; index++) {
      writes[index] = describeMutation(mutations.get(index));
      capacity += TYPICAL_METADATA_BYTES + ByteWriter.countBufferedBytes(writes[index].payload);
    }
    var writer = ByteWriter.createGathering(capacity);
    for (LoggedWrite write : writes) {
      write.writeTo(writer);
    }
    return writer.toByteArray();
  }

  static LoggedWrite readFrom(ByteReader reader) {
    KeyMetadata previous = reader.readNullable(KeyMetadata::readFrom);
    KeyMetadata next = reader.readNullable(KeyMetadata::readFrom);
    Operation operation = reader.readEnum(OPERATIONS);
    int baseId = operation == Operation.PATCH_FROM_BASE ? reader.readInt() : 0;
    return new LoggedWrite(previous, next, operation, baseId, reader.readSizedBytes());
  }

  /** Returns the record or patch, for an operation that has one. */
  byte[] getPayload(Change change) {
    return payload.length == 0 ? change.payload() : payload;
  }

  void writeTo(ByteWriter writer) {
    writer.writeNullable(previous, KeyMetadata::writeTo).writeNullable(next, KeyMetadata::writeTo);
    writer.writeEnum(operation);
    if (operation == Operation.PATCH_FROM_BASE) {
      writer.writeInt(baseId);
    }
    writer.writeSizedBytes(payload);
  }

  private static LoggedWrite describeMutation(KeyMutation mutation) {
    KeyWrite write = mutation.write();
    byte[] delta = mutation.delta();
    byte[] base = write.base();
    BasePatch patch = write.patch();
    Operation operation = Operation.NONE;
    byte[] payload = NO_PAYLOAD;
    if (write.baseFrame() != null) {
      operation = Operation.COMPRESSED_WHOLE;
    } else if (base != null && delta == null) {
      operation = Operation.WHOLE;
    } else if (base != null && base.length > MAX_LOGGED_REBASE_BYTES) {
      operation = Operation.REBASE_BY_READ;
    } else if (base != null) {
      operation = Operation.WHOLE;
      payload = base;
    } else if (write.increment() != null) {
      operation = Operation.PATCH_FROM_PREVIOUS;
      payload = write.increment();
    } else if (patch != null) {
      operation = Operation.PATCH_FROM_BASE;
      payload = patch.bytes();
    }
    return new LoggedWrite(
        write.previous(),
        write.next(),
        operation,
        patch == null ? 0 : patch.baseId(),
        Arrays.equals(payload, delta) ? NO_PAYLOAD : payload);
  }
}
