package io.headwater.record;

/**
 * How a key's record is stored: as a patch to its <i>base record</i>, the last one that was written
 * whole. At equal applied indexes, all replicas of a partition have the same base for each key.
 *
 * @param baseId the checksum of the key's hash when the base was written
 * @param bytes see {@code Patches}; empty if the base is the current record
 */
public record BasePatch(int baseId, byte[] bytes) {
  private static final byte[] NO_BYTES = {};

  /** Returns the patch of the record of {@code metadata}, if that is stored whole. */
  public static BasePatch createEmpty(KeyMetadata metadata) {
    return new BasePatch(metadata.hash().getChecksum(), NO_BYTES);
  }

  public boolean isEmpty() {
    return bytes.length == 0;
  }
}
