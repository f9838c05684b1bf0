package io.headwater.config;

import io.headwater.record.Key;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** The keys whose writes are acknowledged only once sinks have stored them. Immutable. */
public final class SynchronousKeys {
  public static final SynchronousKeys NONE = new SynchronousKeys(List.of(), 1);

  private final List<String> prefixes;
  private final byte[][] encodedPrefixes;
  private final int sinkCount;

  public SynchronousKeys(List<String> prefixes, int sinkCount) {
    this.prefixes = List.copyOf(prefixes);
    this.sinkCount = sinkCount;
    encodedPrefixes =
        prefixes.stream()
            .map(prefix -> prefix.getBytes(StandardCharsets.UTF_8))
            .toArray(byte[][]::new);
  }

  public boolean isEmpty() {
    return encodedPrefixes.length == 0;
  }

  public List<String> getPrefixes() {
    return prefixes;
  }

  /** Returns the number of sinks that must store a write. */
  public int getSinkCount() {
    return sinkCount;
  }

  /** A page is not one of them: its header stands for it. */
  public boolean containsKey(Key key) {
    byte[] name = key.getBytes();
    for (byte[] prefix : encodedPrefixes) {
      if (name.length >= prefix.length
          && Arrays.equals(name, 0, prefix.length, prefix, 0, prefix.length)) {
        return !key.hasSuffix();
      }
    }
    return false;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof SynchronousKeys keys
        && prefixes.equals(keys.prefixes)
        && sinkCount == keys.sinkCount;
  }

  @Override
  public int hashCode() {
    return 31 * prefixes.hashCode() + sinkCount;
  }

  @Override
  public String toString() {
    return "SynchronousKeys[prefixes=%s, sinkCount=%d]".formatted(prefixes, sinkCount);
  }
}
