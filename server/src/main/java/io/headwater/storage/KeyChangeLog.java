package io.headwater.storage;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.BasePatch;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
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
 * varint       address of the key's last base record in this log, or 0
 * sized bytes  encoded key
 * metadata     unless the key is removed
 * payload      a record that fits a metadata row; or the base identifier and a sized patch from
 *              the base; or the checksum of the previous record and a sized increment
 * </pre>
 */
final class KeyChangeLog {
  private static final int REMOVED_FLAG = 1;
  private static final int STORED_ROW_FLAG = 2;
  private static final int STORED_RECORD_ROW_FLAG = 4;

  /** An earlier entry with the same hash has another key. */
  private static final int COLLISION_FLAG = 8;

  private static final int PATCH_FLAG = 16;
  private static final int INCREMENT_FLAG = 32;

  /** The array at the entry's base address is a {@link KeyWrite#baseFrame}. */
  private static final int COMPRESSED_BASE_FLAG = 64;

  private static final long NO_BASE = 0;

  /** The approximate heap size of a key's mutation in a checkpoint, without key and patch. */
  private static final int MUTATION_BYTES = 128;

  private final ByteArena arena = new ByteArena();
  private final HashIndex index = new HashIndex();
  private final ByteWriter entryWriter = new ByteWriter();
  private long checkpointBytes;

  /** Keeps the compiler from removing the loads of {@link #prefetchEntries}. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchedBits;

  /** Loads what {@link #appendChange} reads for {@code keyHashes} into the processor's cache. */
  void prefetchEntries(long[] keyHashes) {
    int bits = 0;
    for (long address : index.getAddresses(keyHashes)) {
      bits |= address == HashIndex.ABSENT ? 0 : arena.getByte(address);
    }
    prefetchedBits = bits;
  }

  void appendChange(KeyWrite write) {
    Key key = write.key();
    KeyMetadata previous = write.previous();
    KeyMetadata next = write.next();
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
    byte[] base = write.baseFrame() != null ? write.baseFrame() : write.base();
    BasePatch patch = write.patch();
    // Only the first increment of a key would make the checkpoint read its row.
    byte[] increment = earlier == null && patch != null ? null : write.increment();
    if (increment != null) {
      flags |= INCREMENT_FLAG;
    } else if (patch != null && !patch.isEmpty()) {
      flags |= PATCH_FLAG;
    }
    long baseAddress = NO_BASE;
    if (MetadataRow.hasRecordRow(next) && base != null) {
      baseAddress = arena.adoptArray(base);
      flags |= write.baseFrame() != null ? COMPRESSED_BASE_FLAG : 0;
    } else if (MetadataRow.hasRecordRow(next) && earlier != null) {
      baseAddress = earlier.baseAddress;
      flags |= earlier.flags & COMPRESSED_BASE_FLAG;
    }

    entryWriter.clear();
    entryWriter.writeVarint(headAddress).writeByte(flags | (next == null ? REMOVED_FLAG : 0));
    key.writeTo(entryWriter.writeVarint(baseAddress));
    if (next != null) {
      next.writeTo(entryWriter);
    }
    if (increment != null) {
      KeyMetadata replaced = Objects.requireNonNull(previous);
      entryWriter.writeInt(replaced.hash().getChecksum()).writeSizedBytes(increment);
      checkpointBytes += increment.length;
      checkpointBytes += earlier == null ? MetadataRow.getMaxPatchBytes(replaced.recordBytes()) : 0;
    } else if (patch != null && !patch.isEmpty()) {
      entryWriter.writeInt(patch.baseId()).writeSizedBytes(patch.bytes());
      checkpointBytes += patch.bytes().length;
    } else if (base != null && baseAddress == NO_BASE) {
      entryWriter.writeBytes(base);
    }
    checkpointBytes += earlier == null ? MUTATION_BYTES + key.getBytes().length : 0;
    checkpointBytes += base == null ? 0 : base.length;
    index.putAddress(key.getHash(), arena.appendBytes(entryWriter));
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
    return findChange(readEntry(index.getAddress(key.getHash())), key, endAddress);
  }

  private @Nullable KeyChange findChange(@Nullable Entry head, Key key, long endAddress) {
    Entry newest = findEntry(head, key, endAddress);
    if (newest == null) {
      return null;
    }
    List<byte[]> patches = new ArrayList<>(2);
    int baseId = 0;
    Integer storedChecksum = null;
    for (Entry entry = newest; entry != null; ) {
      if (!entry.hasFlag(PATCH_FLAG | INCREMENT_FLAG)) {
        KeyMetadata metadata = entry.readMetadata();
        baseId = metadata == null ? 0 : MetadataRow.computeBaseId(metadata);
        break;
      }
      ByteReader payload = entry.openPayloadReader();
      int checksum = payload.readInt();
      patches.add(payload.readSizedBytes());
      if (entry.hasFlag(PATCH_FLAG)) {
        baseId = checksum;
        break;
      }
      entry = findEntry(readEntry(entry.previousAddress), key, endAddress);
      if (entry == null) {
        storedChecksum = checksum;
      }
    }
    Collections.reverse(patches);
    KeyMetadata metadata = newest.readMetadata();
    return new KeyChange(
        key,
        metadata,
        newest.readBase(metadata),
        newest.hasFlag(COMPRESSED_BASE_FLAG),
        baseId,
        patches,
        storedChecksum,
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
        if (keysOfHash.isEmpty()) {
          long hash = hashes.nextLong();
          Entry head = Objects.requireNonNull(readEntry(index.getAddress(hash)));
          if (!head.hasFlag(COLLISION_FLAG)) {
            change = findChange(head, head.readKey(hash), endAddress);
            continue;
          }
          for (Entry entry = head; entry != null; ) {
            keysOfHash.add(entry.readKey(hash));
            entry = entry.hasFlag(COLLISION_FLAG) ? readEntry(entry.previousAddress) : null;
          }
        }
        change = findChange(keysOfHash.removeFirst(), endAddress);
      }
      return change;
    };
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
    private final long baseAddress;
    private final byte[] block;
    private final int keyOffset;
    private final int keyEnd;

    private Entry(long address) {
      this.address = address;
      ByteReader reader = arena.openReader(address);
      previousAddress = reader.readVarint();
      flags = reader.readByte();
      baseAddress = reader.readVarint();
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

    private Key readKey(long hash) {
      return Key.decodeKey(block, keyOffset, keyEnd, hash);
    }

    @Nullable KeyMetadata readMetadata() {
      return hasFlag(REMOVED_FLAG) ? null : KeyMetadata.readFrom(openReaderAfterKey());
    }

    private ByteReader openPayloadReader() {
      ByteReader reader = openReaderAfterKey();
      var _ = KeyMetadata.readFrom(reader);
      return reader;
    }

    private byte @Nullable [] readBase(@Nullable KeyMetadata metadata) {
      if (baseAddress != NO_BASE) {
        return arena.getArray(baseAddress);
      }
      return metadata == null || metadata.isTombstone() || MetadataRow.hasRecordRow(metadata)
          ? null
          : openPayloadReader().readBytes(metadata.recordBytes());
    }

    private ByteReader openReaderAfterKey() {
      return new ByteReader(block, keyEnd, block.length - keyEnd);
    }
  }
}
