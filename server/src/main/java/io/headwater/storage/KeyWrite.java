package io.headwater.storage;

import io.headwater.delta.Patches;
import io.headwater.record.BasePatch;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One change of a key, in the form in which it is stored. Storing it reads nothing, so only the
 * replica that calls {@link #planWrite} needs the key's record
 * (journal/decisions/blind-followers.md).
 *
 * @param previous the key's metadata before this change, earlier changes of the batch included
 * @param next null removes the key without a tombstone
 * @param base the new base record; null if the key keeps its base, or has no record
 * @param patch leads from the base to the next record; null if the key has no record, or if only
 *     {@code increment} is known
 * @param increment if not null, the patch from the previous record, which may be stored instead of
 *     {@code patch}
 * @param record the next record, for the cache; null if this replica has not computed it
 * @param baseFrame if not null, a frame of {@code base} from {@link
 *     io.headwater.binary.ZstdFrames#tryCompressValue}, which is stored instead of it
 */
public record KeyWrite(
    Key key,
    @Nullable KeyMetadata previous,
    @Nullable KeyMetadata next,
    byte @Nullable [] base,
    @Nullable BasePatch patch,
    byte @Nullable [] increment,
    byte @Nullable [] record,
    byte @Nullable [] baseFrame) {
  /** An increment that saves fewer bytes is not worth its composition at each replica. */
  private static final int MIN_SAVED_BYTES = 64;

  /** A read composes all consecutive increments in the write buffer, so their number is bounded. */
  private static final int MEAN_INCREMENT_COUNT = 32;

  /** Creates a write without a {@link #baseFrame}. */
  public KeyWrite(
      Key key,
      @Nullable KeyMetadata previous,
      @Nullable KeyMetadata next,
      byte @Nullable [] base,
      @Nullable BasePatch patch,
      byte @Nullable [] increment,
      byte @Nullable [] record) {
    this(key, previous, next, base, patch, increment, record, null);
  }

  public KeyWrite withBaseFrame(byte @Nullable [] frame) {
    return new KeyWrite(key, previous, next, base, patch, increment, record, frame);
  }

  /** Returns the write that stores {@code next} without a patch; null removes the key. */
  public static KeyWrite createWhole(
      Key key, @Nullable KeyMetadata previous, @Nullable KeyState next) {
    KeyMetadata metadata = next == null ? null : next.metadata();
    byte[] record = next == null ? null : next.record();
    BasePatch patch = metadata == null || record == null ? null : BasePatch.createEmpty(metadata);
    return new KeyWrite(key, previous, metadata, record, patch, null, record);
  }

  /**
   * Chooses between a new base, a patch from the base and an increment.
   *
   * @param delta if not null, the delta from the previous record to that of {@code next}
   * @param patchReader returns the patch of a key's previous record
   * @param recent whether a key's previous change is in no checkpoint yet. Otherwise a replica
   *     might have to read the key's row from its disk to store an increment.
   */
  public static KeyWrite planWrite(
      Key key,
      @Nullable KeyMetadata previous,
      @Nullable KeyState next,
      byte @Nullable [] delta,
      Function<Key, BasePatch> patchReader,
      Predicate<Key> recent) {
    byte[] record = next == null ? null : next.record();
    if (previous == null
        || next == null
        || record == null
        || delta == null
        || !MetadataRow.hasRecordRow(previous)
        || !MetadataRow.hasRecordRow(next.metadata())
        || delta.length > MetadataRow.getMaxPatchBytes(record.length)) {
      return createWhole(key, previous, next);
    }
    byte[] increment = Patches.createPatch(previous.recordBytes(), delta, record);
    BasePatch patch = increment == null ? null : composePatch(patchReader.apply(key), increment);
    if (increment == null
        || patch == null
        || patch.bytes().length > computeMaxPatchBytes(key, record.length, increment.length)) {
      return createWhole(key, previous, next);
    }
    boolean incremental =
        patch.bytes().length - increment.length >= MIN_SAVED_BYTES
            && recent.test(key)
            && next.metadata().hash().high() % MEAN_INCREMENT_COUNT != 0;
    return new KeyWrite(
        key, previous, next.metadata(), null, patch, incremental ? increment : null, record);
  }

  /**
   * A page of a collection gets many small edits, and each composition parses them all. The root
   * minimizes the bytes of its patches and bases per change
   * (journal/decisions/paged-collections.md).
   */
  private static int computeMaxPatchBytes(Key key, int recordBytes, int incrementBytes) {
    int maxBytes = MetadataRow.getMaxPatchBytes(recordBytes);
    return key.hasSuffix()
        ? Math.min(maxBytes, (int) Math.sqrt(2.0 * recordBytes * incrementBytes))
        : maxBytes;
  }

  /** Returns the patch with the effect of {@code patch} and then {@code increment}. */
  public static BasePatch composePatch(BasePatch patch, byte[] increment) {
    return new BasePatch(
        patch.baseId(),
        patch.isEmpty() ? increment : Patches.composePatches(List.of(patch.bytes(), increment)));
  }
}
