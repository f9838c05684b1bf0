package io.headwater.partition.log;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.RecordHash;
import io.headwater.record.Version;
import io.headwater.storage.DamagedDataException;
import org.jspecify.annotations.Nullable;

/**
 * The published state of a key that has an unpublished change. The encoding is the components in
 * order.
 *
 * @param metadata null if the key had neither a record nor a tombstone
 * @param verdict that of the key's last change; unless it is {@code NONE}, the key has a {@link
 *     DivergedKey} row too
 * @param payload a patch from the stored record if {@code delta}, and otherwise the published
 *     record, which is empty if there is none
 */
public record UndoRow(
    @Nullable KeyMetadata metadata, DivergenceHook.Verdict verdict, boolean delta, byte[] payload) {
  private static final byte[] NO_PAYLOAD = {};

  /**
   * Returns the row that restores {@code published}.
   *
   * @param patch if not null, turns the stored record into that of {@code published}
   */
  public static UndoRow createRow(
      @Nullable KeyState published, byte @Nullable [] patch, DivergenceHook.Verdict verdict) {
    if (published == null || published.record() == null) {
      return new UndoRow(
          published == null ? null : published.metadata(), verdict, false, NO_PAYLOAD);
    }
    return patch != null && patch.length < published.record().length
        ? new UndoRow(published.metadata(), verdict, true, patch)
        : new UndoRow(published.metadata(), verdict, false, published.record());
  }

  public static UndoRow decodeRow(byte[] value) {
    ByteReader reader = new ByteReader(value);
    return new UndoRow(
        reader.readNullable(KeyMetadata::readFrom),
        reader.readEnum(DivergenceHook.Verdict.values()),
        reader.readBoolean(),
        reader.readSizedBytes());
  }

  /** Decodes a row of {@link UndoTable#STAGED_CHANGES}, of which two fields are obsolete. */
  static UndoRow decodeStagedChange(byte[] value) {
    ByteReader reader = new ByteReader(value);
    KeyMetadata metadata = KeyMetadata.readFrom(reader);
    var _ = RecordHash.readFrom(reader);
    var _ = reader.readNullable(Version::readFrom);
    return new UndoRow(
        metadata, DivergenceHook.Verdict.NONE, reader.readBoolean(), reader.readSizedBytes());
  }

  public byte[] encodeRow() {
    return new ByteWriter(64 + payload.length)
        .writeNullable(metadata, KeyMetadata::writeTo)
        .writeEnum(verdict)
        .writeBoolean(delta)
        .writeSizedBytes(payload)
        .toByteArray();
  }

  /**
   * Returns the verified published state of {@code key}.
   *
   * @param stored the key's stored state, which only a {@link #delta} needs
   */
  public @Nullable KeyState computeState(Key key, @Nullable KeyState stored) {
    if (metadata == null || metadata.isTombstone()) {
      return metadata == null ? null : new KeyState(metadata, null);
    }
    byte[] record = payload;
    if (delta) {
      record =
          stored == null || stored.record() == null
              ? null
              : Change.tryApplyDelta(stored.record(), payload);
    }
    if (record == null
        || !RecordHash.computeHash(key, metadata.version(), record).equals(metadata.hash())) {
      throw new DamagedDataException(
          "the undo row of key=%s at version=%s does not match its hash"
              .formatted(key, metadata.version()));
    }
    return new KeyState(metadata, record);
  }
}
