package io.headwater.storage;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.delta.Patches;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.PrimitiveIterator;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The buffered changes of a partition's keys: an append-only log in memory, indexed by key hash. A
 * reader passes an earlier {@link #getEndAddress} to see the log as it was then. One thread at a
 * time appends; any thread may read. An entry:
 *
 * <pre>
 * varint       address of the previous entry with the same key hash, or 0
 * 1 byte       flags
 * varint       size of the key's patches since its last whole record, this entry's included
 * sized bytes  encoded key
 * metadata     unless the key is removed
 * payload      a sized patch, a record that fits a metadata row, or the address of a larger record
 * </pre>
 */
final class KeyChangeLog {
  private static final int REMOVED_FLAG = 1;
  private static final int STORED_ROW_FLAG = 2;
  private static final int STORED_RECORD_ROW_FLAG = 4;

  /** An earlier entry with the same hash has another key. */
  private static final int COLLISION_FLAG = 8;

  /** The approximate heap size of a key's mutation in a checkpoint, without key and patch. */
  private static final int MUTATION_BYTES = 128;

  private final ByteArena arena = new ByteArena();
  private final HashIndex index = new HashIndex();
  private long checkpointBytes;

  /** Appends a change with the parameters of {@link StoreBatch#changeKey}. */
  void appendChange(
      Key key, @Nullable KeyMetadata previous, @Nullable KeyState next, byte @Nullable [] delta) {
    long headAddress = index.getAddress(key.getHash());
    Entry head = readEntry(headAddress);
    Entry earlier = findEntry(head, key, Long.MAX_VALUE);
    int flags =
        earlier != null
            ? earlier.flags & (STORED_ROW_FLAG | STORED_RECORD_ROW_FLAG)
            : (previous != null ? STORED_ROW_FLAG : 0)
                | (MetadataRow.hasRecordRow(previous) ? STORED_RECORD_ROW_FLAG : 0);
    if (head != null && (head.hasFlag(COLLISION_FLAG) || !head.hasKey(key))) {
      flags |= COLLISION_FLAG;
    }
    byte[] record = next == null ? null : next.record();
    int earlierPatchBytes = earlier == null ? 0 : earlier.patchBytes;
    byte[] patch = record == null ? null : createPatch(previous, record, delta, earlierPatchBytes);

    ByteWriter writer = new ByteWriter(192 + key.getBytes().length);
    writer.writeVarint(headAddress).writeByte(flags | (next == null ? REMOVED_FLAG : 0));
    writer.writeVarint(patch == null ? 0 : earlierPatchBytes + patch.length);
    key.writeTo(writer);
    if (next != null) {
      next.metadata().writeTo(writer);
    }
    if (record != null && patch != null) {
      writer.writeSizedBytes(patch);
      checkpointBytes += earlier == null ? MetadataRow.getMaxPatchBytes(record.length) : 0;
    } else if (record != null && record.length > MetadataRow.MAX_INLINE_BYTES) {
      writer.writeVarint(arena.adoptArray(record));
    } else if (record != null) {
      writer.writeBytes(record);
    }
    checkpointBytes += earlier == null ? MUTATION_BYTES + key.getBytes().length : 0;
    checkpointBytes += patch != null ? patch.length : record != null ? record.length : 0;
    index.putAddress(key.getHash(), arena.appendBytes(writer));
  }

  /** Returns an address above those of all entries so far. Only for the appending thread. */
  long getEndAddress() {
    return arena.getEndAddress();
  }

  /** Only for the appending thread. */
  long getHeapBytes() {
    return arena.getHeapBytes() + index.getHeapBytes();
  }

  /** Returns about how much more heap the log's checkpoint needs. Only for the appending thread. */
  long getCheckpointBytes() {
    return checkpointBytes;
  }

  /** Returns false only if {@code key} has no entry at or above {@code address}. */
  boolean mayHaveChangedSince(Key key, long address) {
    return index.getAddress(key.getHash()) >= address;
  }

  /** Returns the last entry of {@code key} below {@code endAddress}, if it has any. */
  @Nullable Entry findLastEntry(Key key, long endAddress) {
    return findEntry(readEntry(index.getAddress(key.getHash())), key, endAddress);
  }

  /** Returns the effect of the entries of {@code key} below {@code endAddress}, if it has any. */
  @Nullable KeyChange findChange(Key key, long endAddress) {
    Entry newest = findLastEntry(key, endAddress);
    if (newest == null) {
      return null;
    }
    List<byte[]> patches = new ArrayList<>();
    Entry entry = newest;
    while (entry != null && entry.patchBytes > 0) {
      patches.add(entry.readPatch());
      entry = findEntry(readEntry(entry.previousAddress), key, endAddress);
    }
    Collections.reverse(patches);
    KeyMetadata base = entry == null ? null : entry.readMetadata();
    return new KeyChange(
        key,
        newest.readMetadata(),
        entry == null ? null : entry.readRecord(),
        base == null ? 0 : MetadataRow.computeBaseId(base),
        patches,
        newest.hasFlag(STORED_ROW_FLAG),
        newest.hasFlag(STORED_RECORD_ROW_FLAG));
  }

  /**
   * Returns a source of {@link #findChange} for the keys from the unsigned {@code firstHash}, in
   * key order. It returns null after the last.
   */
  Supplier<@Nullable KeyChange> iterateChanges(long firstHash, long endAddress) {
    PrimitiveIterator.OfLong hashes = index.iterateHashes(firstHash);
    NavigableSet<Key> keysOfHash = new TreeSet<>();
    return () -> {
      KeyChange change = null;
      while (change == null && (!keysOfHash.isEmpty() || hashes.hasNext())) {
        Entry entry = keysOfHash.isEmpty() ? readEntry(index.getAddress(hashes.nextLong())) : null;
        while (entry != null) {
          keysOfHash.add(entry.readKey());
          entry = entry.hasFlag(COLLISION_FLAG) ? readEntry(entry.previousAddress) : null;
        }
        change = findChange(keysOfHash.removeFirst(), endAddress);
      }
      return change;
    };
  }

  /**
   * Returns null if the whole record must be stored. A key's patches take at most the size of its
   * record, which bounds the time of a read.
   */
  private static byte @Nullable [] createPatch(
      @Nullable KeyMetadata previous, byte[] record, byte @Nullable [] delta, int earlierBytes) {
    if (previous == null
        || delta == null
        || !MetadataRow.hasRecordRow(previous)
        || record.length <= MetadataRow.MAX_INLINE_BYTES
        || delta.length > MetadataRow.getMaxPatchBytes(record.length)
        || earlierBytes > record.length) {
      return null;
    }
    return Patches.createPatch(previous.recordBytes(), delta, record);
  }

  private @Nullable Entry findEntry(@Nullable Entry first, Key key, long endAddress) {
    Entry entry = first;
    while (entry != null && (entry.address >= endAddress || !entry.hasKey(key))) {
      entry = readEntry(entry.previousAddress);
    }
    return entry;
  }

  private @Nullable Entry readEntry(long address) {
    return address == HashIndex.ABSENT ? null : new Entry(address);
  }

  /** An entry that is decoded up to its key. */
  final class Entry {
    private final long address;
    private final long previousAddress;
    private final int flags;
    private final int patchBytes;
    private final byte[] block;
    private final int keyOffset;
    private final int keyEnd;

    private Entry(long address) {
      this.address = address;
      ByteReader reader = arena.openReader(address);
      previousAddress = reader.readVarint();
      flags = reader.readByte();
      patchBytes = reader.readVarintAsInt();
      block = reader.getBuffer();
      keyOffset = reader.skipBytes(reader.readVarintAsInt());
      keyEnd = reader.getOffset();
    }

    private boolean hasFlag(int flag) {
      return (flags & flag) != 0;
    }

    private boolean hasKey(Key key) {
      return key.matchesEncoding(block, keyOffset, keyEnd);
    }

    private Key readKey() {
      return Key.decodeKey(block, keyOffset, keyEnd);
    }

    @Nullable KeyMetadata readMetadata() {
      return hasFlag(REMOVED_FLAG) ? null : KeyMetadata.readFrom(openReaderAfterKey());
    }

    private byte[] readPatch() {
      ByteReader reader = openReaderAfterKey();
      var _ = KeyMetadata.readFrom(reader);
      return reader.readSizedBytes();
    }

    private byte @Nullable [] readRecord() {
      ByteReader reader = openReaderAfterKey();
      KeyMetadata metadata = hasFlag(REMOVED_FLAG) ? null : KeyMetadata.readFrom(reader);
      if (metadata == null || metadata.isTombstone()) {
        return null;
      }
      return MetadataRow.hasRecordRow(metadata)
          ? arena.getArray(reader.readVarint())
          : reader.readBytes(metadata.recordBytes());
    }

    private ByteReader openReaderAfterKey() {
      return new ByteReader(block, keyEnd, block.length - keyEnd);
    }
  }
}
