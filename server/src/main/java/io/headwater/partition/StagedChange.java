package io.headwater.partition;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.delta.Deltas;
import io.headwater.record.HashRange;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.LeafRange;
import io.headwater.record.RecordHash;
import io.headwater.record.Version;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.PartitionView;
import io.headwater.storage.Table;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A key's state that a sink has received and may not show yet, because it may lack other changes of
 * the same transaction. It is a row of {@link Table#STAGED_CHANGES}, whose key is a zero byte, the
 * key's big-endian hash and its bytes, and whose value is the components in order.
 *
 * @param visibleHash the hash of the record that reads return meanwhile
 * @param streamedBaseVersion the base version of the stream's change to that record, if any
 * @param payload a delta from the visible record if {@code delta}, and otherwise the record, which
 *     is empty for a tombstone
 */
public record StagedChange(
    KeyMetadata metadata,
    RecordHash visibleHash,
    @Nullable Version streamedBaseVersion,
    boolean delta,
    byte[] payload) {

  private static final int KEY_OFFSET = 1 + Long.BYTES;

  /** Returns the change from {@code visible} to {@code next}. */
  public static StagedChange createChange(
      @Nullable KeyState visible, KeyState next, @Nullable Version streamedBaseVersion) {
    byte[] record = Objects.requireNonNullElse(next.record(), new byte[0]);
    byte[] payload = record;
    if (record.length > 0 && visible != null && visible.record() != null) {
      payload = Deltas.encodeDelta(visible.record(), record);
    }
    boolean delta = payload.length < record.length;
    return new StagedChange(
        next.metadata(),
        visible == null ? RecordHash.ZERO : visible.metadata().hash(),
        streamedBaseVersion,
        delta,
        delta ? payload : record);
  }

  public static byte[] encodeRowKey(Key key) {
    return startRowKey(key.getHash()).writeBytes(key.getBytes()).toByteArray();
  }

  private static ByteWriter startRowKey(long hash) {
    return new ByteWriter().writeByte(0).writeLong(hash);
  }

  /** Adds the deletion of all staged changes to the entry of {@code leader}. */
  public static void deleteAllChanges(Leader leader) {
    leader.deleteRows(Table.STAGED_CHANGES, new byte[] {0}, new byte[] {1});
  }

  public static @Nullable StagedChange findChange(PartitionView view, Key key) {
    byte[] value = view.findRow(Table.STAGED_CHANGES, encodeRowKey(key));
    return value == null ? null : decodeChange(value);
  }

  /** Visits the changes of {@code range} after {@code previousKey}, if not null, in key order. */
  public static void scanChanges(
      PartitionView view,
      LeafRange range,
      @Nullable Key previousKey,
      BiPredicate<Key, StagedChange> visitor) {
    scanChanges(view, HashRange.convertLeaves(range), previousKey, visitor);
  }

  /** Like the other overload, for the keys whose hash is in {@code range}. */
  static void scanChanges(
      PartitionView view,
      HashRange range,
      @Nullable Key previousKey,
      BiPredicate<Key, StagedChange> visitor) {
    byte[] firstRowKey =
        previousKey == null
            ? startRowKey(range.first()).toByteArray()
            : Arrays.copyOf(
                encodeRowKey(previousKey), KEY_OFFSET + previousKey.getBytes().length + 1);
    view.scanTable(
        Table.STAGED_CHANGES,
        firstRowKey,
        (rowKey, value) -> {
          Key key = new Key(Arrays.copyOfRange(rowKey, KEY_OFFSET, rowKey.length));
          return range.containsHash(key.getHash()) && visitor.test(key, decodeChange(value));
        });
  }

  private static StagedChange decodeChange(byte[] value) {
    ByteReader reader = new ByteReader(value);
    return new StagedChange(
        KeyMetadata.readFrom(reader),
        RecordHash.readFrom(reader),
        reader.readNullable(Version::readFrom),
        reader.readBoolean(),
        reader.readSizedBytes());
  }

  public byte[] encodeChange() {
    ByteWriter writer = new ByteWriter(128 + payload.length);
    metadata.writeTo(writer);
    visibleHash.writeTo(writer);
    writer.writeNullable(streamedBaseVersion, Version::writeTo);
    return writer.writeBoolean(delta).writeSizedBytes(payload).toByteArray();
  }

  /** Returns what the change adds to the hash of its leaf. */
  public RecordHash getHashDifference() {
    return metadata.hash().subtract(visibleHash);
  }

  /** Returns the verified state of {@code key} after the change, given its {@code visible} one. */
  public KeyState computeState(Key key, @Nullable KeyState visible) {
    if (metadata.isTombstone()) {
      return new KeyState(metadata, null);
    }
    byte[] record = payload;
    if (delta) {
      record =
          visible == null || visible.record() == null
              ? null
              : Change.tryApplyDelta(visible.record(), payload);
    }
    if (record == null
        || !RecordHash.computeHash(key, metadata.version(), record).equals(metadata.hash())) {
      throw new DamagedDataException(
          "the staged change of key=%s at version=%s does not match its hash"
              .formatted(key, metadata.version()));
    }
    return new KeyState(metadata, record);
  }
}
