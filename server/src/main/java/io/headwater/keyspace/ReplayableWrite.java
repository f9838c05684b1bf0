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
 * @param changesRecord whether they give the key a new version
 * @param expiry their effect on the expiry time
 * @param commands the commands that found their effect present, oldest first; null if they have
 *     exceeded the bounds, or one of them cannot be repeated
 */
public record ReplayableWrite(
    boolean changesRecord, ExpiryChange expiry, @Nullable List<TimedCommand> commands) {
  public static final ReplayableWrite NONE = createExpiryWrite(ExpiryChange.NONE, false);

  private static final int MAX_COMMAND_COUNT = 32;
  private static final int MAX_COMMAND_BYTES = 4 << 10;

  /** A command, and the time at which it ran. */
  public record TimedCommand(ByteBuffer encodedArguments, long timeMillis) {
    /** Returns the {@code arguments} of {@link #createCommandWrite}. */
    public List<byte[]> decodeArguments() {
      return new ByteReader(copyBytes()).readList(ByteReader::readSizedBytes);
    }

    private static TimedCommand readFrom(ByteReader reader) {
      return new TimedCommand(ByteBuffer.wrap(reader.readSizedBytes()), reader.readLong());
    }

    private void writeTo(ByteWriter writer) {
      writer.writeSizedBytes(copyBytes()).writeLong(timeMillis);
    }

    private byte[] copyBytes() {
      byte[] bytes = new byte[countBytes()];
      encodedArguments.get(0, bytes);
      return bytes;
    }

    private int countBytes() {
      return encodedArguments.remaining();
    }
  }

  /** Returns a write whose effect on another value the client has not asked for. */
  public static ReplayableWrite createUnrepeatableWrite(boolean changesRecord) {
    return new ReplayableWrite(changesRecord, ExpiryChange.NONE, null);
  }

  public static ReplayableWrite createExpiryWrite(ExpiryChange expiry, boolean changesRecord) {
    return new ReplayableWrite(changesRecord, expiry, List.of());
  }

  /** {@code arguments} are the command's name and its arguments after the key. */
  public static ReplayableWrite createCommandWrite(
      List<byte[]> arguments, long timeMillis, boolean changesRecord) {
    if (arguments.stream().mapToLong(argument -> argument.length + 1L).sum() > MAX_COMMAND_BYTES) {
      return createUnrepeatableWrite(changesRecord);
    }
    var encoded = new ByteWriter();
    encoded.writeList(arguments, (argument, output) -> output.writeSizedBytes(argument));
    var command = new TimedCommand(ByteBuffer.wrap(encoded.toByteArray()), timeMillis);
    return new ReplayableWrite(changesRecord, ExpiryChange.NONE, List.of(command));
  }

  public static ReplayableWrite readFrom(ByteReader reader) {
    return new ReplayableWrite(
        reader.readBoolean(),
        ExpiryChange.readFrom(reader),
        reader.readNullable(list -> list.readList(TimedCommand::readFrom)));
  }

  public void writeTo(ByteWriter writer) {
    expiry.writeTo(writer.writeBoolean(changesRecord));
    writer.writeNullable(commands, (list, output) -> output.writeList(list, TimedCommand::writeTo));
  }

  /** Returns these writes followed by {@code next}. A repeated command counts once. */
  public ReplayableWrite appendWrite(ReplayableWrite next) {
    List<TimedCommand> merged = null;
    if (commands != null && next.commands != null) {
      merged = new ArrayList<>(commands);
      for (TimedCommand command : next.commands) {
        merged.removeIf(earlier -> earlier.encodedArguments.equals(command.encodedArguments));
        merged.add(command);
      }
      if (merged.size() > MAX_COMMAND_COUNT
          || merged.stream().mapToInt(TimedCommand::countBytes).sum() > MAX_COMMAND_BYTES) {
        merged = null;
      }
    }
    return new ReplayableWrite(
        changesRecord || next.changesRecord, expiry.appendChange(next.expiry), merged);
  }

  /** Returns these writes without the commands that {@code appendWrite(later)} would drop. */
  public ReplayableWrite trimCommands(ReplayableWrite later) {
    List<TimedCommand> merged = appendWrite(later).commands;
    return new ReplayableWrite(
        changesRecord,
        expiry,
        merged == null || later.commands == null
            ? null
            : merged.subList(0, merged.size() - later.commands.size()));
  }

  /**
   * Returns whether these writes have each command of {@code other}, and change the expiry time if
   * it does. Unrepeatable commands count as all commands, because adoption lists their key.
   */
  public boolean includesWrite(ReplayableWrite other) {
    if (expiry.equals(ExpiryChange.NONE) && !other.expiry.equals(ExpiryChange.NONE)) {
      return false;
    }
    List<TimedCommand> merged = appendWrite(other).commands;
    return commands == null || (merged != null && merged.size() == commands.size());
  }

  /** Returns the size of {@link #commands}. */
  public int countBytes() {
    return commands == null ? 0 : commands.stream().mapToInt(TimedCommand::countBytes).sum();
  }
}
