package io.headwater.collection;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.keyspace.Keyspace;
import io.headwater.record.Key;
import io.headwater.record.Records;
import io.headwater.record.Slots;
import java.util.Arrays;

/**
 * The keys of one collection's sub-rows. Their bytes are the highest two-byte string of its slot,
 * and their suffix is the collection's identifier and a page number, both varints.
 *
 * <p>Pages have numbers from 1, which are never reused. Number 0 is the collection's {@link
 * GarbageRow}, and for identifier 0 the slot's counter. That counts the identifiers, and the pages
 * of copy-on-write edits ({@link PageRun}).
 */
final class PageKeys {
  private static final char[] NAMES_BY_SLOT = computeNames();

  private final Key slotKey;
  final long collectionId;

  /** {@code key} is any key of the collection's slot. */
  PageKeys(Key key, long collectionId) {
    slotKey = new Key(encodeName(NAMES_BY_SLOT[Slots.computeSlot(key.getBytes())]));
    this.collectionId = collectionId;
  }

  /** Returns the keys of the collection that {@code subRow} belongs to. */
  static PageKeys findCollection(Key subRow) {
    return new PageKeys(subRow, new ByteReader(subRow.getSuffix()).readVarint());
  }

  /** Returns the key of the counter in the slot of {@code key}. */
  static Key getCounterKey(Key key) {
    return new PageKeys(key, 0).getKey(0);
  }

  /** Takes the next {@code count} values of the counter of {@code key}, and returns the first. */
  static long allocateIds(Keyspace keyspace, Key key, int count) {
    Key counterKey = getCounterKey(key);
    byte[] counter = keyspace.getRecord(counterKey);
    long lastId = counter == null ? 0 : new ByteReader(counter, 1, Long.BYTES).readLong();
    ByteWriter next = Records.startRecord(ValueType.STRING.code, Records.NO_EXPIRY, Long.BYTES);
    keyspace.putRecord(counterKey, next.writeLong(lastId + count).getBuffer());
    return lastId + 1;
  }

  /** Returns the page number of {@code subRow}, or -1 if it belongs to another collection. */
  long findPageNumber(Key subRow) {
    var suffix = new ByteReader(subRow.getSuffix());
    return suffix.readVarint() == collectionId
            && Arrays.equals(subRow.getBytes(), slotKey.getBytes())
        ? suffix.readVarint()
        : -1;
  }

  Key getKey(long pageNumber) {
    return slotKey.withSuffix(
        new ByteWriter(20).writeVarint(collectionId).writeVarint(pageNumber).toByteArray());
  }

  /** The slot's checksum maps the strings of two bytes to all its values. */
  private static char[] computeNames() {
    char[] names = new char[Slots.SLOT_COUNT];
    for (int name = 0; name <= Character.MAX_VALUE; name++) {
      names[Slots.computeSlot(encodeName(name))] = (char) name;
    }
    return names;
  }

  private static byte[] encodeName(int name) {
    return new byte[] {(byte) (name >>> Byte.SIZE), (byte) name};
  }
}
