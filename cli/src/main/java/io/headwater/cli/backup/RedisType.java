package io.headwater.cli.backup;

import static io.headwater.cli.backup.TransactionClient.createCommand;

import io.headwater.command.DumpCommands;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The value types that an import takes, and the commands that copy them. */
enum RedisType {
  STRING("STRLEN", "GET", "SET"),
  HASH("HLEN", "HGETALL", "HSET"),
  LIST("LLEN", "LRANGE", "RPUSH", "0", "-1"),
  SET("SCARD", "SMEMBERS", "SADD"),
  ZSET("ZCARD", "ZRANGE", "ZADD", "0", "-1", "WITHSCORES");

  /** More elements are written with {@code RESTORE}, because each argument counts toward limits. */
  private static final int MAX_COMMAND_ELEMENTS = 1 << 19;

  private final String lengthCommand;
  private final String readCommand;
  private final String writeCommand;
  private final String readArguments;

  RedisType(
      String lengthCommand, String readCommand, String writeCommand, String... readArguments) {
    this.lengthCommand = lengthCommand;
    this.readCommand = readCommand;
    this.writeCommand = writeCommand;
    this.readArguments = String.join(" ", readArguments);
  }

  /** Returns the type that {@code TYPE} calls {@code name}, or null if it is not supported. */
  static @Nullable RedisType findType(String name) {
    return Stream.of(values())
        .filter(type -> type.name().equalsIgnoreCase(name))
        .findFirst()
        .orElse(null);
  }

  /** Returns the number of elements of a reply that each entry takes. */
  int getEntryWidth() {
    return this == HASH || this == ZSET ? 2 : 1;
  }

  String getLengthCommandName() {
    return lengthCommand;
  }

  String getChunkCommandName() {
    return this == LIST ? readCommand : name().charAt(0) + "SCAN";
  }

  /** Returns the command that reads about {@code count} entries. A list's cursor is an index. */
  byte[][] createChunkCommand(byte[] key, String cursor, long count) {
    return this == LIST
        ? createCommand(readCommand, key, cursor, Long.toString(Long.parseLong(cursor) + count - 1))
        : createCommand(getChunkCommandName(), key, cursor, "COUNT", Long.toString(count));
  }

  byte[][] createLengthCommand(byte[] key) {
    return createCommand(lengthCommand, key);
  }

  byte[][] createReadCommand(byte[] key) {
    return readArguments.isEmpty()
        ? createCommand(readCommand, key)
        : createCommand(readCommand, key, readArguments.split(" ", -1));
  }

  /** Returns the command that creates {@code key} from the {@code elements} that were read. */
  byte[][] createWriteCommand(byte[] key, List<byte[]> elements) {
    if (elements.size() > MAX_COMMAND_ELEMENTS) {
      byte[][] command = Arrays.copyOf(createCommand("RESTORE", key, "0"), 4);
      command[3] = DumpCommands.encodeCollection(name(), elements);
      return command;
    }
    byte[][] command = Arrays.copyOf(createCommand(writeCommand, key), 2 + elements.size());
    for (int index = 0; index < elements.size(); index++) {
      // ZRANGE returns each score after its member, and ZADD takes it before.
      command[2 + index] = elements.get(this == ZSET ? index ^ 1 : index);
    }
    return command;
  }

  /** Returns the size of the stored value, which the value limit applies to. */
  long computeValueBytes(List<byte[]> elements) {
    if (this == STRING) {
      return elements.getFirst().length;
    }
    long bytes = computeVarintBytes(elements.size() / getEntryWidth());
    for (int index = 0; index < elements.size(); index++) {
      int length = this == ZSET && index % 2 == 1 ? Double.BYTES : elements.get(index).length;
      bytes += computeVarintBytes(length) + length;
    }
    return bytes;
  }

  private static int computeVarintBytes(int value) {
    return Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(value | 1), 7);
  }
}
