package io.headwater.command;

import io.headwater.record.Key;
import java.util.ArrayList;
import java.util.List;

/**
 * One row of the {@link CommandTable}.
 *
 * @param name in lower case; {@code container|subcommand} for a subcommand
 * @param arity the argument count including the name, or its negated minimum
 * @param category the ACL category of the command's group, without {@code @}
 */
public record Command(
    String name, int arity, Access access, KeyPositions keys, String category, Handler handler) {
  /** What a command does to stored data. */
  public enum Access {
    NONE,
    READ,
    WRITE
  }

  /** The implementation of a command. The server defines those that need a connection. */
  public interface Handler {}

  /**
   * The indexes of the arguments that are keys.
   *
   * @param first 0 if no key has a fixed index
   * @param last negative to count from the end
   * @param countIndex the index of an argument that counts further keys following it, or 0
   */
  public record KeyPositions(int first, int last, int step, int countIndex) {
    public static final KeyPositions NONE = new KeyPositions(0, 0, 0, 0);
    public static final KeyPositions ALL = new KeyPositions(1, -1, 1, 0);
    public static final KeyPositions FIRST = new KeyPositions(1, 1, 1, 0);
    static final KeyPositions FIRST_TWO = new KeyPositions(1, 2, 1, 0);
    static final KeyPositions SECOND = new KeyPositions(2, 2, 1, 0);
    static final KeyPositions ALL_BUT_FIRST = new KeyPositions(2, -1, 1, 0);
    static final KeyPositions ALL_BUT_LAST = new KeyPositions(1, -2, 1, 0);
    static final KeyPositions COUNTED_AFTER_TIMEOUT = new KeyPositions(0, 0, 0, 2);
    static final KeyPositions PAIRS = new KeyPositions(1, -1, 2, 0);
    static final KeyPositions COUNTED = new KeyPositions(0, 0, 0, 1);
    static final KeyPositions FIRST_AND_COUNTED = new KeyPositions(1, 1, 1, 2);

    /**
     * Returns the keys in {@code arguments}. An invalid count is left for the handler to report.
     */
    public List<Key> extractKeys(Arguments arguments) {
      if (first == 1 && last == 1 && countIndex == 0) {
        return List.of(createKey(arguments.getBytes(1)));
      }
      PreparedKeys prepared = arguments.preparedKeys;
      if (prepared != null && prepared.positions.equals(this)) {
        return prepared.requireValidKeys();
      }
      List<Key> keys = new ArrayList<>();
      int lastIndex = last < 0 ? arguments.getCount() + last : last;
      for (int index = first; first > 0 && index <= lastIndex; index += step) {
        keys.add(createKey(arguments.getBytes(index)));
      }
      Long count = countIndex == 0 ? null : Numbers.tryParseLong(arguments.getBytes(countIndex));
      if (count != null && count < arguments.getCount() - countIndex) {
        for (int index = 1; index <= count; index++) {
          keys.add(createKey(arguments.getBytes(countIndex + index)));
        }
      }
      return keys;
    }

    /** Returns whether the number of keys depends on the request. */
    public boolean isVariable() {
      return last < 0 || countIndex > 0;
    }

    private static Key createKey(byte[] bytes) {
      if (bytes.length > Key.MAX_BYTES) {
        throw CommandException.createSizeError("key", bytes.length, Key.MAX_BYTES);
      }
      return new Key(bytes);
    }
  }

  /** Returns whether the command can run as an {@link Invocation}. */
  public boolean isDataCommand() {
    return handler instanceof DataHandler;
  }

  public boolean acceptsArgumentCount(int argumentCount) {
    return arity >= 0 ? argumentCount == arity : argumentCount >= -arity;
  }
}
