package io.headwater.partition.log;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A log entry's new replication state: {@code prefix}, followed by the last {@code suffixLength}
 * bytes of the previous state. The state ends with its large parts, which rarely change.
 *
 * <p>The format is a byte, 0 for no change, then {@code prefix}, and {@code suffixLength} if that
 * byte is 2. Versions 2 and 3 of the entry have no suffix.
 */
public record ReplicationStateChange(byte[] prefix, int suffixLength) {
  private static final int UNCHANGED = 0;
  private static final int WITHOUT_SUFFIX = 1;
  private static final int WITH_SUFFIX = 2;

  public static ReplicationStateChange computeChange(byte[] previous, byte[] next) {
    // Arrays.mismatch is vectorized but compares forward, so this bisects the suffix.
    int low = 0;
    int high = Math.min(previous.length, next.length);
    while (low < high) {
      int length = (low + high + 1) >>> 1;
      if (Arrays.equals(
          previous,
          previous.length - length,
          previous.length - low,
          next,
          next.length - length,
          next.length - low)) {
        low = length;
      } else {
        high = length - 1;
      }
    }
    return new ReplicationStateChange(Arrays.copyOf(next, next.length - low), low);
  }

  public byte[] applyTo(byte[] previous) {
    if (suffixLength > previous.length) {
      throw new MalformedDataException(
          "suffixLength=%d exceeds the %d bytes of the previous replication state"
              .formatted(suffixLength, previous.length));
    }
    byte[] next = Arrays.copyOf(prefix, prefix.length + suffixLength);
    System.arraycopy(previous, previous.length - suffixLength, next, prefix.length, suffixLength);
    return next;
  }

  static @Nullable ReplicationStateChange readNullable(ByteReader reader) {
    int kind = reader.readByte();
    return switch (kind) {
      case UNCHANGED -> null;
      case WITHOUT_SUFFIX -> new ReplicationStateChange(reader.readSizedBytes(), 0);
      case WITH_SUFFIX ->
          new ReplicationStateChange(reader.readSizedBytes(), reader.readVarintAsInt());
      default ->
          throw new MalformedDataException(
              "a change of the replication state has unknown kind=" + kind);
    };
  }

  static ByteWriter writeNullable(@Nullable ReplicationStateChange change, ByteWriter writer) {
    return change == null
        ? writer.writeByte(UNCHANGED)
        : writer
            .writeByte(WITH_SUFFIX)
            .writeSizedBytes(change.prefix)
            .writeVarint(change.suffixLength);
  }
}
