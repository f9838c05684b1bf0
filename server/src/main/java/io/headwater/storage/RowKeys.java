package io.headwater.storage;

import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import io.headwater.record.Version;
import java.util.Arrays;

/**
 * The engine keys of one partition. Integers are big-endian, so byte order is numeric order.
 *
 * <pre>
 * METADATA, RECORDS  partition (2) | key hash (8) | key
 * other families     partition (2) | section (1)  | suffix
 *
 * section            suffix
 * STATE              none
 * TREE_CHECKPOINT    none
 * TREE_LOG           index (4)
 * TOMBSTONES         epoch (8) | sequence (8) | key
 * EXPIRY             expiry time with the sign bit flipped (8) | key
 * each Table         the caller's key
 * </pre>
 */
public final class RowKeys {
  /** A key range within a partition. The ordinal is stored: add constants at the end. */
  public enum Section {
    STATE,
    TREE_CHECKPOINT,
    TREE_LOG,
    TOMBSTONES,
    EXPIRY,
    QUEUE,
    LOST_WRITES,
    ADOPTED_KEYS,
    STAGED_CHANGES,
    CHANGE_INDEX,
    UNRESOLVED_WRITES,
    LOST_TRANSACTIONS,
    APPLIED_GROUPS,
    MISSED_REMOVALS,
    OFFERED_CHANGES,
    PURGED_KEYS,
    SENT_GROUPS,
    REPLAYABLE_WRITES,
    EVIDENCE_INDEX,
    REPLACED_CHANGES,
    UNDO_ROWS,
    DIVERGED_KEYS,
    QUARANTINED_KEYS;

    public static Section getSection(Table table) {
      return switch (table) {
        case QUEUE -> QUEUE;
        case LOST_WRITES -> LOST_WRITES;
        case ADOPTED_KEYS -> ADOPTED_KEYS;
        case STAGED_CHANGES -> STAGED_CHANGES;
        case CHANGE_INDEX -> CHANGE_INDEX;
        case UNRESOLVED_WRITES -> UNRESOLVED_WRITES;
        case LOST_TRANSACTIONS -> LOST_TRANSACTIONS;
        case APPLIED_GROUPS -> APPLIED_GROUPS;
        case MISSED_REMOVALS -> MISSED_REMOVALS;
        case OFFERED_CHANGES -> OFFERED_CHANGES;
        case PURGED_KEYS -> PURGED_KEYS;
        case SENT_GROUPS -> SENT_GROUPS;
        case REPLAYABLE_WRITES -> REPLAYABLE_WRITES;
        case EVIDENCE_INDEX -> EVIDENCE_INDEX;
        case REPLACED_CHANGES -> REPLACED_CHANGES;
        case UNDO_ROWS -> UNDO_ROWS;
        case DIVERGED_KEYS -> DIVERGED_KEYS;
        case QUARANTINED_KEYS -> QUARANTINED_KEYS;
      };
    }
  }

  /**
   * Covers these keys, the values of all families, the delta format of patches, and {@link
   * RocksDirectory}.
   */
  public static final int FORMAT_VERSION = 2;

  static final int KEY_OFFSET = 2 + Long.BYTES;
  public static final int SUFFIX_OFFSET = 3;
  static final int TOMBSTONE_KEY_OFFSET = SUFFIX_OFFSET + 2 * Long.BYTES;
  static final int EXPIRY_KEY_OFFSET = SUFFIX_OFFSET + Long.BYTES;

  private static final int MAX_PARTITION = 0xFFFD;

  private final int partition;

  public RowKeys(int partition) {
    if (partition < 0 || partition > MAX_PARTITION) {
      throw new IllegalArgumentException(
          "partition=%d must be between 0 and %d".formatted(partition, MAX_PARTITION));
    }
    this.partition = partition;
  }

  static Key decodeKey(byte[] rowKey, int keyOffset) {
    return new Key(Arrays.copyOfRange(rowKey, keyOffset, rowKey.length));
  }

  /** Returns the lowest key above {@code rowKey}. */
  static byte[] getSuccessor(byte[] rowKey) {
    return Arrays.copyOf(rowKey, rowKey.length + 1);
  }

  /** Returns the row key of {@code key} in the METADATA and RECORDS families. */
  public byte[] encodeKey(Key key) {
    return startKey(partition, Long.BYTES + key.getBytes().length)
        .writeLong(key.getHash())
        .writeBytes(key.getBytes())
        .getBuffer();
  }

  public int getPartition() {
    return partition;
  }

  public byte[] getPartitionStart() {
    return startKey(partition, 0).getBuffer();
  }

  public byte[] getPartitionEnd() {
    return startKey(partition + 1, 0).getBuffer();
  }

  /** Returns the lower bound of the keys in {@code leaf}, which may be {@link Key#LEAF_COUNT}. */
  byte[] getLeafStart(int leaf) {
    return leaf == Key.LEAF_COUNT ? getPartitionEnd() : getHashStart(Key.getFirstHash(leaf));
  }

  /** Returns the lower bound of the row keys of the keys with {@code hash}. */
  byte[] getHashStart(long hash) {
    return startKey(partition, Long.BYTES).writeLong(hash).getBuffer();
  }

  public byte[] getSectionStart(Section section) {
    return startSectionKey(section, 0).getBuffer();
  }

  public byte[] getSectionEnd(Section section) {
    byte[] rowKey = getSectionStart(section);
    rowKey[SUFFIX_OFFSET - 1]++;
    return rowKey;
  }

  public byte[] encodeSectionKey(Section section, byte[] suffix) {
    return startSectionKey(section, suffix.length).writeBytes(suffix).getBuffer();
  }

  byte[] encodeTreeLogKey(int index) {
    return startSectionKey(Section.TREE_LOG, Integer.BYTES).writeInt(index).getBuffer();
  }

  byte[] encodeTombstoneKey(Version version, byte[] keyBytes) {
    return startSectionKey(Section.TOMBSTONES, 2 * Long.BYTES + keyBytes.length)
        .writeLong(version.epoch())
        .writeLong(version.sequence())
        .writeBytes(keyBytes)
        .getBuffer();
  }

  byte[] encodeExpiryKey(long expiryMillis, byte[] keyBytes) {
    return startSectionKey(Section.EXPIRY, Long.BYTES + keyBytes.length)
        .writeLong(expiryMillis ^ Long.MIN_VALUE)
        .writeBytes(keyBytes)
        .getBuffer();
  }

  @SuppressWarnings("EnumOrdinal")
  private ByteWriter startSectionKey(Section section, int suffixBytes) {
    return startKey(partition, 1 + suffixBytes).writeByte(section.ordinal());
  }

  private static ByteWriter startKey(int partition, int remainingBytes) {
    return new ByteWriter(2 + remainingBytes).writeByte(partition >>> 8).writeByte(partition);
  }
}
