package io.headwater.storage.cache;

import io.headwater.binary.MalformedDataException;
import io.headwater.binary.ZstdFrames;
import io.headwater.delta.Deltas;
import io.headwater.delta.Patches;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.RecordHash;
import org.jspecify.annotations.Nullable;

/**
 * The compressed form of a cached record: a frame of its base, beside the patch that the entry
 * holds anyway. A write that keeps the base thus compresses nothing.
 */
final class CompressedBases {
  private CompressedBases() {}

  /** Returns null if the base of {@code record} and {@code patch} does not compress. */
  static byte @Nullable [] tryCompressBase(byte[] record, byte[] patch) {
    return ZstdFrames.tryCompressValue(
        patch.length == 0 ? record : Patches.restoreBase(patch, record));
  }

  /**
   * Returns null unless the result has the hash in {@code metadata}. A frame lacks the parts of the
   * base that its first patch replaced, so it does not fit a patch that a rollback has restored.
   */
  static byte @Nullable [] tryAssembleRecord(
      Key key, KeyMetadata metadata, byte[] frame, byte[] patch) {
    try {
      byte[] base = ZstdFrames.decompressFrame(frame);
      byte[] record = patch.length == 0 ? base : Deltas.applyDelta(base, patch);
      return RecordHash.computeHash(key, metadata.version(), record).equals(metadata.hash())
          ? record
          : null;
    } catch (MalformedDataException _) {
      return null;
    }
  }
}
