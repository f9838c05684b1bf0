package io.headwater.script;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.headwater.command.CommandException;
import java.lang.foreign.MemorySegment;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Set;

/** The source of a script, with the options of its {@code #!lua} line. Thread-safe. */
public final class Script {
  private static final int MAX_SOURCE_BYTES = 1 << 20;
  private static final String FLAGS_OPTION = "flags=";
  private static final String READ_ONLY_FLAG = "no-writes";
  private static final Set<String> IGNORED_FLAGS =
      Set.of("", "allow-oom", "allow-stale", "allow-cross-slot-keys");

  private final byte[] source;
  private final String digest;
  private final int codeOffset;
  private final boolean readOnly;
  private volatile boolean invalid;

  /** Takes ownership of {@code source}, or throws {@link CommandException}. */
  public Script(byte[] source) {
    if (source.length > MAX_SOURCE_BYTES) {
      throw CommandException.createSizeError("script", source.length, MAX_SOURCE_BYTES);
    }
    this.source = source;
    digest = computeDigest(source);
    boolean hasShebang = source.length >= 2 && source[0] == '#' && source[1] == '!';
    codeOffset = hasShebang ? new String(source, ISO_8859_1).indexOf('\n') : 0;
    if (codeOffset < 0) {
      throw new CommandException("ERR Invalid script shebang");
    }
    readOnly = hasShebang && parseShebang(new String(source, 0, codeOffset, ISO_8859_1));
  }

  /** Returns the SHA-1 digest of {@code bytes} in lower-case hexadecimal. */
  static String computeDigest(byte[] bytes) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-1").digest(bytes));
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException(exception);
    }
  }

  /** Returns the source, which the caller must not modify. */
  public byte[] getSource() {
    return source;
  }

  public String getDigest() {
    return digest;
  }

  public boolean isReadOnly() {
    return readOnly;
  }

  /** Returns the source without its shebang. */
  MemorySegment getCode() {
    String code = new String(source, codeOffset, source.length - codeOffset, ISO_8859_1);
    return MemorySegment.ofArray(LongBrackets.raiseLevels(code).getBytes(ISO_8859_1));
  }

  /** Returns whether the script is known not to compile. */
  boolean isInvalid() {
    return invalid;
  }

  void markInvalid() {
    invalid = true;
  }

  /** Returns whether {@code line} declares the script as read-only. */
  private static boolean parseShebang(String line) {
    String[] words = line.strip().split("\\s+", -1);
    if (!words[0].equalsIgnoreCase("#!lua")) {
      throw new CommandException(
          "ERR Could not find scripting engine '" + words[0].substring(2) + "'");
    }
    boolean readOnly = false;
    for (int index = 1; index < words.length; index++) {
      if (!words[index].startsWith(FLAGS_OPTION)) {
        throw new CommandException("ERR Unknown lua shebang option: " + words[index]);
      }
      for (String flag : words[index].substring(FLAGS_OPTION.length()).split(",", -1)) {
        if (flag.equals(READ_ONLY_FLAG)) {
          readOnly = true;
        } else if (!IGNORED_FLAGS.contains(flag)) {
          throw new CommandException("ERR Unexpected flag in script shebang: " + flag);
        }
      }
    }
    return readOnly;
  }
}
