package io.headwater.delta;

import io.headwater.binary.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.random.RandomGenerator;

/** Random inputs for property tests. */
public final class RandomInputs {
  private static final List<String> ALPHABETS =
      List.of("a", "ab", "0123456789", "0123456789abcdef-", "0019,:\"x", "etaoin shrdlu.ETA");

  private RandomInputs() {}

  /** Returns uniformly random bytes, or text over a random alphabet. */
  public static byte[] createBytes(RandomGenerator random, int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    int choice = random.nextInt(ALPHABETS.size() + 1);
    if (choice < ALPHABETS.size()) {
      byte[] alphabet = ALPHABETS.get(choice).getBytes(StandardCharsets.US_ASCII);
      for (int index = 0; index < length; index++) {
        bytes[index] = alphabet[(bytes[index] & 0xFF) % alphabet.length];
      }
    }
    return bytes;
  }

  /** Returns {@code base} after up to 7 replacements, insertions, deletions or repetitions. */
  public static byte[] editBytes(RandomGenerator random, byte[] base) {
    byte[] bytes = base;
    for (int remaining = random.nextInt(8); remaining > 0; remaining--) {
      int start = random.nextInt(bytes.length + 1);
      int length = random.nextInt(1 << random.nextInt(8));
      int skipLength = random.nextBoolean() ? length : random.nextInt(-100, 100);
      int end = Math.clamp(start + (long) skipLength, 0, bytes.length);
      bytes =
          new ByteWriter()
              .writeBytes(bytes, 0, start)
              .writeBytes(createBytes(random, length))
              .writeBytes(bytes, end, bytes.length - end)
              .toByteArray();
    }
    return bytes;
  }
}
