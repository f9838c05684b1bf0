package io.headwater.workload;

/** Hash functions that derive a field's value from its key and version in constant time. */
final class Hashing {
  static final long EPOCH_MILLIS = 1_790_000_000_000L;

  private Hashing() {}

  /** The SplitMix64 finalizer, a bijection. */
  static long mixBits(long bits) {
    bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
    return bits ^ (bits >>> 31);
  }

  static long computeHash(long parentHash, long salt) {
    return mixBits(parentHash + 0x9E3779B97F4A7C15L * (salt + 1));
  }

  /** Maps {@code hash} to [0, limit). */
  static int reduceHash(long hash, int limit) {
    return (int) (((hash >>> 32) * limit) >>> 32);
  }

  /** Returns a value in [0, limit) that depends on {@code parentHash} and {@code salt}. */
  static int deriveNumber(long parentHash, long salt, int limit) {
    return reduceHash(computeHash(parentHash, salt), limit);
  }

  /** Returns a value in [0, 1). */
  static double deriveFraction(long parentHash, int salt) {
    return (computeHash(parentHash, 3000 + salt) >>> 11) * 0x1.0p-53;
  }

  static <T> T selectElement(T[] choices, long hash) {
    return choices[reduceHash(hash, choices.length)];
  }

  static long computePlayerHash(long seedHash, long player) {
    return computeHash(seedHash, 2 * player);
  }

  static long computeMatchHash(long seedHash, long match) {
    return computeHash(seedHash, 2 * match + 1);
  }

  /**
   * Counts the versions up to {@code version} that change a field of {@code group}: all of them for
   * group 0, about half for other groups.
   */
  static long countEvents(long keyHash, int group, int version) {
    long mask = group == 0 ? -1L : computeHash(keyHash, 1000 + group);
    return (computeHash(keyHash, 2000 + group) >>> 61)
        + (long) (version >>> 6) * Long.bitCount(mask)
        + Long.bitCount(mask & ((1L << (version & 63)) - 1));
  }

  /** Counts the events of {@code fieldIndex} when events go round-robin over {@code fieldCount}. */
  static long countChanges(long eventCount, int fieldIndex, int fieldCount) {
    return (eventCount + fieldCount - 1 - fieldIndex) / fieldCount;
  }

  /** Returns a value that increases with {@code changeCount}, by {@code step} on average. */
  static long computeCounter(long fieldHash, long changeCount, int step) {
    return changeCount * step + deriveNumber(fieldHash, changeCount, step);
  }

  /** Returns a value in [0, limit) whose parity alternates, so that consecutive values differ. */
  static long computeGauge(long fieldHash, long changeCount, int limit) {
    return 2L * deriveNumber(fieldHash, changeCount, limit / 2) + ((changeCount + fieldHash) & 1);
  }

  static long computeTimestampMillis(long fieldHash, long changeCount, int stepMillis) {
    return EPOCH_MILLIS + (fieldHash >>> 33) + computeCounter(fieldHash, changeCount, stepMillis);
  }
}
