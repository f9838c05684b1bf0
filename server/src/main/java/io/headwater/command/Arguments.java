package io.headwater.command;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The arguments of a request; index 0 is the command name. Text is ISO 8859-1, which preserves
 * every byte. A method that parses throws {@link CommandException} on invalid input.
 */
public class Arguments {
  private static final int MAX_EXCERPT_LENGTH = 128;

  private final byte[][] values;
  @Nullable PreparedKeys preparedKeys;

  /** Takes ownership of {@code values}. */
  public Arguments(byte[][] values) {
    this.values = values;
  }

  Arguments(Arguments source) {
    this(source.values);
  }

  /**
   * Does the work of {@link Command.KeyPositions#extractKeys} and {@link
   * Invocation#computeCommonSlot} on the calling thread, so that later calls return at once.
   */
  public final void prepareKeys(Command.KeyPositions positions) {
    preparedKeys = new PreparedKeys(positions, this);
  }

  public final int getCount() {
    return values.length;
  }

  /** Returns an argument, which the caller must not modify. A missing one is a syntax error. */
  public final byte[] getBytes(int index) {
    if (index >= values.length) {
      throw CommandException.createSyntaxError();
    }
    return values[index];
  }

  /** Returns the arguments from {@code firstIndex} on. */
  public final List<byte[]> getRemaining(int firstIndex) {
    return Arrays.asList(values).subList(firstIndex, values.length);
  }

  /** Returns at most the first 128 bytes of an argument, for an error message. */
  public final String getExcerpt(int index) {
    byte[] bytes = getBytes(index);
    return new String(bytes, 0, Math.min(bytes.length, MAX_EXCERPT_LENGTH), ISO_8859_1);
  }

  /** Returns an argument in lower case, for comparison with option names. */
  public final String getKeyword(int index) {
    return getExcerpt(index).toLowerCase(Locale.ROOT);
  }

  /** Returns whether an argument equals the lower-case {@code keyword}, ignoring case. */
  public final boolean isKeyword(int index, String keyword) {
    byte[] bytes = getBytes(index);
    if (bytes.length != keyword.length()) {
      return false;
    }
    for (int offset = 0; offset < bytes.length; offset++) {
      if (Character.toLowerCase(bytes[offset]) != keyword.charAt(offset)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns whether an argument is the keyword {@code first}. Otherwise it must be {@code second}.
   */
  final boolean parseChoice(int index, String first, String second) {
    if (!isKeyword(index, first) && !isKeyword(index, second)) {
      throw CommandException.createSyntaxError();
    }
    return isKeyword(index, first);
  }

  public final long parseLong(int index) {
    return parseLong(index, Long.MIN_VALUE, Numbers.NOT_AN_INTEGER);
  }

  /** Parses an integer of at least {@code minimum}, or fails with {@code errorMessage}. */
  public final long parseLong(int index, long minimum, String errorMessage) {
    Long value = Numbers.tryParseLong(getBytes(index));
    if (value == null || value < minimum) {
      throw new CommandException(errorMessage);
    }
    return value;
  }

  /** Parses an integer whose negation does not overflow. */
  final long parseNegatableLong(int index) {
    long value = parseLong(index);
    if (value == Long.MIN_VALUE) {
      throw new CommandException(
          "ERR value is out of range, value must between %d and %d"
              .formatted(-Long.MAX_VALUE, Long.MAX_VALUE));
    }
    return value;
  }

  final long parseCount(int index) {
    return parseLong(index, 0, "ERR value is out of range, must be positive");
  }

  /** Fails with a syntax error if there are more than {@code maximumCount} arguments. */
  public final void requireAtMost(int maximumCount) {
    if (values.length > maximumCount) {
      throw CommandException.createSyntaxError();
    }
  }
}
