package io.headwater.record;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * A key and its 64-bit hash. Keys sort by unsigned hash, which is also their order on disk. The
 * hash's top 6 bits are the slot group, so only the other 58 are uniform.
 *
 * <p>A key with a suffix addresses a <i>sub-row</i>, which no client can name. It has the slot of
 * its bytes, and a hash of its own. The <i>encoded key</i> is:
 *
 * <pre>
 * varint key length | key | suffix
 * </pre>
 */
public final class Key implements Comparable<Key> {
  public static final int MAX_BYTES = 64 << 10;
  public static final int MAX_SUFFIX_BYTES = 64;

  /** The number of hash tree leaves of a partition. */
  public static final int LEAF_COUNT = 1 << 12;

  /** The number of equal ranges of leaves, each of which holds all keys of its slots. */
  public static final int SLOT_GROUP_COUNT = 64;

  private static final int SLOT_GROUP_BITS = Integer.numberOfTrailingZeros(SLOT_GROUP_COUNT);

  private static final int LEAF_SHIFT = Long.SIZE - Integer.numberOfTrailingZeros(LEAF_COUNT);
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private static final byte[] NO_SUFFIX = {};

  private final byte[] bytes;
  private final byte[] suffix;
  private final long hash;

  /** Takes ownership of {@code bytes}. */
  public Key(byte[] bytes) {
    this.bytes = bytes;
    this.suffix = NO_SUFFIX;
    this.hash =
        composeHash(Slots.computeSlot(bytes) % SLOT_GROUP_COUNT, HASHER.hashBytesToLong(bytes));
  }

  private Key(byte[] bytes, byte[] suffix, long hash) {
    this.bytes = bytes;
    this.suffix = suffix;
    this.hash = hash;
  }

  /** Decodes the encoded key in {@code buffer} from {@code start} to {@code end}, exclusive. */
  public static Key decodeKey(byte[] buffer, int start, int end) {
    var reader = new ByteReader(buffer, start, end - start);
    Key owner = new Key(reader.readSizedBytes());
    return reader.getRemaining() == 0
        ? owner
        : owner.withSuffix(reader.readBytes(reader.getRemaining()));
  }

  /** Like the other overload, for a key whose {@code hash} is known. */
  public static Key decodeKey(byte[] buffer, int start, int end, long hash) {
    var reader = new ByteReader(buffer, start, end - start);
    byte[] bytes = reader.readSizedBytes();
    return new Key(
        bytes,
        reader.getRemaining() == 0 ? NO_SUFFIX : reader.readBytes(reader.getRemaining()),
        hash);
  }

  /** Reads what {@link #writeTo} wrote. */
  public static Key readFrom(ByteReader reader) {
    int start = reader.skipBytes(reader.readVarintAsInt());
    return decodeKey(reader.getBuffer(), start, reader.getOffset());
  }

  /** Writes the length of the encoded key as a varint, then the encoded key. */
  public ByteWriter writeTo(ByteWriter writer) {
    return writeEncoding(writer.writeVarint(getEncodedLength()));
  }

  /** Writes the encoded key, which does not delimit itself. */
  public ByteWriter writeEncoding(ByteWriter writer) {
    return writer.writeSizedBytes(bytes).writeBytes(suffix);
  }

  public byte[] encodeKey() {
    return writeEncoding(new ByteWriter(getEncodedLength())).getBuffer();
  }

  public int getEncodedLength() {
    return ByteWriter.getSizedLength(bytes) + suffix.length;
  }

  /** Returns whether {@link #decodeKey} would return this key for the same arguments. */
  public boolean matchesEncoding(byte[] buffer, int start, int end) {
    int keyEnd = end - suffix.length;
    return end - start == getEncodedLength()
        && new ByteReader(buffer, start, end - start).readVarint() == bytes.length
        && Arrays.equals(buffer, keyEnd - bytes.length, keyEnd, bytes, 0, bytes.length)
        && Arrays.equals(buffer, keyEnd, end, suffix, 0, suffix.length);
  }

  /** Returns the key of a sub-row with this key's bytes. Takes ownership of {@code newSuffix}. */
  public Key withSuffix(byte[] newSuffix) {
    if (newSuffix.length == 0 || newSuffix.length > MAX_SUFFIX_BYTES) {
      throw new MalformedDataException(
          "a key suffix has %d bytes; expected 1 to %d"
              .formatted(newSuffix.length, MAX_SUFFIX_BYTES));
    }
    long fullHash =
        HASHER.hashLongLongToLong(HASHER.hashBytesToLong(bytes), HASHER.hashBytesToLong(newSuffix));
    return new Key(bytes, newSuffix, composeHash(getSlotGroup(), fullHash));
  }

  private static long composeHash(long slotGroup, long fullHash) {
    return (slotGroup << (Long.SIZE - SLOT_GROUP_BITS)) | (fullHash >>> SLOT_GROUP_BITS);
  }

  /** Returns the suffix, which may be empty and which the caller must not modify. */
  public byte[] getSuffix() {
    return suffix;
  }

  public boolean hasSuffix() {
    return suffix.length > 0;
  }

  /** Returns the slot group of a key with {@code hash}. */
  public static int getSlotGroup(long hash) {
    return (int) (hash >>> (Long.SIZE - SLOT_GROUP_BITS));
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

  /** Returns the key's bytes without the suffix, which the caller must not modify. */
  public byte[] getBytes() {
    return bytes;
  }

  /** Returns the key's slot group. All keys of a transaction have the same one. */
  public int getSlotGroup() {
    return getSlotGroup(hash);
  }

  public long getHash() {
    return hash;
  }

  @Override
  public int compareTo(Key other) {
    int order = Long.compareUnsigned(hash, other.hash);
    if (order != 0) {
      return order;
    }
    if (bytes.length != other.bytes.length) {
      return Arrays.compareUnsigned(encodeKey(), other.encodeKey());
    }
    order = Arrays.compareUnsigned(bytes, other.bytes);
    return order != 0 ? order : Arrays.compareUnsigned(suffix, other.suffix);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Key key
        && hash == key.hash
        && Arrays.equals(bytes, key.bytes)
        && Arrays.equals(suffix, key.suffix);
  }

  @Override
  public int hashCode() {
    return (int) hash;
  }

  /**
   * Returns the key in printable ASCII, with other bytes as {@code \xNN}, so it is safe to log. A
   * suffix follows {@code \s} in hexadecimal.
   */
  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    for (char character : new String(bytes, StandardCharsets.ISO_8859_1).toCharArray()) {
      boolean printable = character >= ' ' && character <= '~' && character != '\\';
      text.append(printable ? String.valueOf(character) : "\\x%02x".formatted((int) character));
    }
    return hasSuffix() ? text + "\\s" + HexFormat.of().formatHex(suffix) : text.toString();
  }
}
