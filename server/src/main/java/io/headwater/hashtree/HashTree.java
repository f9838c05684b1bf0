package io.headwater.hashtree;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.LeafRange;
import io.headwater.record.RecordHash;
import io.headwater.record.Version;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The leaves of a partition's hash tree, in one primitive array. Inner nodes are not stored: they
 * are sums, and adding all leaves takes microseconds. Not thread-safe.
 */
public final class HashTree {
  private static final int HASH_HIGH = 0;
  private static final int HASH_LOW = 1;
  private static final int KEY_COUNT = 2;
  private static final int RECORD_BYTES = 3;
  private static final int MAX_EPOCH = 4;
  private static final int MAX_SEQUENCE = 5;
  private static final int SUB_ROW_COUNT = 6;
  private static final int FIELD_COUNT = 7;

  private final long[] fields = new long[Key.LEAF_COUNT * FIELD_COUNT];

  /** Keeps the compiler from removing the loads of {@link #prefetchLeaves}. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchedBits;

  /** Loads the leaves of {@code keyHashes} into the processor's cache, with overlapping misses. */
  public void prefetchLeaves(long[] keyHashes) {
    long bits = 0;
    for (long hash : keyHashes) {
      int offset = Key.getLeaf(hash) * FIELD_COUNT;
      bits |= fields[offset] | fields[offset + FIELD_COUNT - 1];
    }
    prefetchedBits = bits;
  }

  /**
   * Replaces the contribution of {@code previous} to the leaf of {@code key} with that of {@code
   * next}.
   */
  public void changeKey(Key key, @Nullable KeyMetadata previous, @Nullable KeyMetadata next) {
    if (previous != null) {
      addRecord(key, previous, -1);
    }
    if (next != null) {
      addRecord(key, next, 1);
      raiseMaxVersion(key.getLeaf(), next.version());
    }
  }

  public void raiseMaxVersion(int leaf, Version version) {
    int offset = leaf * FIELD_COUNT;
    if (version.isAfter(getMaxVersion(offset))) {
      fields[offset + MAX_EPOCH] = version.epoch();
      fields[offset + MAX_SEQUENCE] = version.sequence();
    }
  }

  public TreeSummary summarizeLeaf(int leaf) {
    return summarizeLeaves(new LeafRange(leaf, leaf + 1));
  }

  public TreeSummary summarizeLeaves(LeafRange range) {
    long high = 0;
    long low = 0;
    long keyCount = 0;
    long subRowCount = 0;
    long recordBytes = 0;
    int maxOffset = range.start() * FIELD_COUNT;
    for (int offset = maxOffset; offset < range.end() * FIELD_COUNT; offset += FIELD_COUNT) {
      high += fields[offset + HASH_HIGH];
      low += fields[offset + HASH_LOW];
      keyCount += fields[offset + KEY_COUNT];
      subRowCount += fields[offset + SUB_ROW_COUNT];
      recordBytes += fields[offset + RECORD_BYTES];
      if (getMaxVersion(offset).isAfter(getMaxVersion(maxOffset))) {
        maxOffset = offset;
      }
    }
    return new TreeSummary(
        new RecordHash(high, low), keyCount, subRowCount, recordBytes, getMaxVersion(maxOffset));
  }

  public void clear() {
    Arrays.fill(fields, 0);
  }

  /** Writes the index and the fields of {@code leaf}. */
  public void writeLeaf(int leaf, ByteWriter writer) {
    int offset = leaf * FIELD_COUNT;
    writer.writeVarint(leaf);
    writer.writeLong(fields[offset + HASH_HIGH]).writeLong(fields[offset + HASH_LOW]);
    writer.writeVarint(fields[offset + KEY_COUNT]).writeVarint(fields[offset + SUB_ROW_COUNT]);
    writer.writeVarint(fields[offset + RECORD_BYTES]);
    writer.writeLong(fields[offset + MAX_EPOCH]).writeVarint(fields[offset + MAX_SEQUENCE]);
  }

  /** Writes every leaf that has ever held a key. */
  public void writeLeaves(ByteWriter writer) {
    for (int leaf = 0; leaf < Key.LEAF_COUNT; leaf++) {
      int offset = leaf * FIELD_COUNT;
      if (fields[offset + RECORD_BYTES] != 0 || getMaxVersion(offset).isAfter(Version.ZERO)) {
        writeLeaf(leaf, writer);
      }
    }
  }

  /** Replaces leaves with those that remain in {@code reader}; returns their indexes. */
  public BitSet readLeaves(ByteReader reader) {
    BitSet leaves = new BitSet();
    while (reader.getRemaining() > 0) {
      int leaf = reader.readVarintAsInt();
      int offset = leaf * FIELD_COUNT;
      leaves.set(leaf);
      fields[offset + HASH_HIGH] = reader.readLong();
      fields[offset + HASH_LOW] = reader.readLong();
      fields[offset + KEY_COUNT] = reader.readVarint();
      fields[offset + SUB_ROW_COUNT] = reader.readVarint();
      fields[offset + RECORD_BYTES] = reader.readVarint();
      fields[offset + MAX_EPOCH] = reader.readLong();
      fields[offset + MAX_SEQUENCE] = reader.readVarint();
    }
    return leaves;
  }

  private Version getMaxVersion(int offset) {
    return new Version(fields[offset + MAX_EPOCH], fields[offset + MAX_SEQUENCE]);
  }

  private void addRecord(Key key, KeyMetadata metadata, int sign) {
    if (!metadata.isTombstone()) {
      int offset = key.getLeaf() * FIELD_COUNT;
      fields[offset + HASH_HIGH] += sign * metadata.hash().high();
      fields[offset + HASH_LOW] += sign * metadata.hash().low();
      fields[offset + (key.hasSuffix() ? SUB_ROW_COUNT : KEY_COUNT)] += sign;
      fields[offset + RECORD_BYTES] += (long) sign * metadata.recordBytes();
    }
  }
}
