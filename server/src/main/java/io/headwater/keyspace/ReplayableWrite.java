package io.headwater.keyspace;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes of one key that have left its value unchanged. They count as writes, and can be repeated
 * on another value of that key. Immutable.
 *
 * @param changesRecord whether they have changed the expiry time
 * @param expiryMillis the last expiry time that they have set, or null
 * @param commands the encoded commands that found their effect present, oldest first; null if they
 *     have exceeded the bounds, or one of them cannot be repeated
 */
public record ReplayableWrite(
    boolean changesRecord, @Nullable Long expiryMillis, @Nullable List<ByteBuffer> commands) {
  private static final int MAX_COMMAND_COUNT = 32;
  private static final int MAX_COMMAND_BYTES = 4 << 10;

  /** A write whose effect on another value the client has not asked for. */
  public static final ReplayableWrite UNREPEATABLE = new ReplayableWrite(false, null, null);

  public static ReplayableWrite createExpiryWrite(long expiryMillis, boolean changesRecord) {
    return new ReplayableWrite(changesRecord, expiryMillis, List.of());
  }

  /** {@code arguments} are the command's name and its arguments after the key. */
  public static ReplayableWrite createCommandWrite(List<byte[]> arguments) {
    if (arguments.stream().mapToLong(argument -> argument.length + 1L).sum() > MAX_COMMAND_BYTES) {
      return UNREPEATABLE;
    }
    var command = new ByteWriter();
    command.writeList(arguments, (argument, output) -> output.writeSizedBytes(argument));
    return new ReplayableWrite(false, null, List.of(ByteBuffer.wrap(command.toByteArray())));
  }

  /** Returns the argument of {@link #createCommandWrite} for an element of {@link #commands}. */
  public static List<byte[]> decodeCommand(ByteBuffer command) {
    return new ByteReader(copyBytes(command)).readList(ByteReader::readSizedBytes);
  }

  public static ReplayableWrite readFrom(ByteReader reader) {
    return new ReplayableWrite(
        reader.readBoolean(),
        reader.readNullable(ByteReader::readLong),
        reader.readNullable(
            list -> list.readList(input -> ByteBuffer.wrap(input.readSizedBytes()))));
  }

  public void writeTo(ByteWriter writer) {
    writer.writeBoolean(changesRecord);
    writer.writeNullable(expiryMillis, (millis, output) -> output.writeLong(millis));
    writer.writeNullable(
        commands,
        (list, output) ->
            output.writeList(
                list, (command, element) -> element.writeSizedBytes(copyBytes(command))));
  }

  /** Returns these writes followed by {@code next}. A repeated command counts once. */
  public ReplayableWrite appendWrite(ReplayableWrite next) {
    List<ByteBuffer> merged = null;
    if (commands != null && next.commands != null) {
      merged = new ArrayList<>(commands);
      merged.removeAll(next.commands);
      merged.addAll(next.commands);
      if (merged.size() > MAX_COMMAND_COUNT
          || merged.stream().mapToInt(ByteBuffer::remaining).sum() > MAX_COMMAND_BYTES) {
        merged = null;
      }
    }
    return new ReplayableWrite(
        changesRecord || next.changesRecord,
        next.expiryMillis != null ? next.expiryMillis : expiryMillis,
        merged);
  }

  /** Returns the size of {@link #commands}. */
  public int countBytes() {
    return commands == null ? 0 : commands.stream().mapToInt(ByteBuffer::remaining).sum();
  }

  private static byte[] copyBytes(ByteBuffer command) {
    byte[] bytes = new byte[command.remaining()];
    command.get(0, bytes);
    return bytes;
  }
}
