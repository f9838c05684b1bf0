package io.headwater.record;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * A key and its 64-bit hash. Keys sort by unsigned hash, which is also their order on disk. The
 * hash's top 6 bits are the slot group, so only the other 58 are uniform.
 */
public final class Key implements Comparable<Key> {
  public static final int MAX_BYTES = 64 << 10;

  /** The number of hash tree leaves of a partition. */
  public static final int LEAF_COUNT = 1 << 12;

  /** The number of equal ranges of leaves, each of which holds all keys of its slots. */
  public static final int SLOT_GROUP_COUNT = 64;

  private static final int SLOT_GROUP_BITS = Integer.numberOfTrailingZeros(SLOT_GROUP_COUNT);

  private static final int LEAF_SHIFT = Long.SIZE - Integer.numberOfTrailingZeros(LEAF_COUNT);
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private final byte[] bytes;
  private final long hash;

  /** Takes ownership of {@code bytes}. */
  public Key(byte[] bytes) {
    this.bytes = bytes;
    long slotGroup = Slots.computeSlot(bytes) % SLOT_GROUP_COUNT;
    this.hash =
        (slotGroup << (Long.SIZE - SLOT_GROUP_BITS))
            | (HASHER.hashBytesToLong(bytes) >>> SLOT_GROUP_BITS);
  }

  /** Returns the lowest hash, as an unsigned number, of a key in {@code leaf}. */
  public static long getFirstHash(int leaf) {
    return (long) leaf << LEAF_SHIFT;
  }

  /** Returns the leaf of a key with {@code hash}. */
  public static int getLeaf(long hash) {
    return (int) (hash >>> LEAF_SHIFT);
  }

  public int getLeaf() {
    return getLeaf(hash);
  }

  /** Returns the key's bytes, which the caller must not modify. */
  public byte[] getBytes() {
    return bytes;
  }

  /** Returns the key's slot group. All keys of a transaction have the same one. */
  public int getSlotGroup() {
    return getLeaf() / (LEAF_COUNT / SLOT_GROUP_COUNT);
  }

  public long getHash() {
    return hash;
  }

  @Override
  public int compareTo(Key other) {
    int order = Long.compareUnsigned(hash, other.hash);
    return order != 0 ? order : Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Key key && hash == key.hash && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return (int) hash;
  }

  /** Returns the key in printable ASCII, with other bytes as {@code \xNN}, so it is safe to log. */
  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    for (char character : new String(bytes, StandardCharsets.ISO_8859_1).toCharArray()) {
      boolean printable = character >= ' ' && character <= '~' && character != '\\';
      text.append(printable ? String.valueOf(character) : "\\x%02x".formatted((int) character));
    }
    return text.toString();
  }
}
