package io.headwater.storage;

import org.jspecify.annotations.Nullable;

/**
 * Reads a durable state of one partition as chunks. Runs on any one thread at a time, and may
 * block.
 */
public interface Exporter extends AutoCloseable {
  /**
   * Omits what the importer already has. Call it before the first {@link #readChunk}.
   *
   * @param resumeToken the result of the importer's {@link PartitionStore#beginImport}
   */
  void resumeFrom(byte[] resumeToken);

  /**
   * Returns up to about 1 MiB unless {@link #isNextChunkLarge}, or null after the last chunk.
   *
   * @throws DamagedDataException instead of completing a file that fails its checksums
   */
  byte @Nullable [] readChunk();

  /** Sends differences to an importer that accepts them, however much has changed. */
  default void preferDifferences() {}

  /** Returns whether the next chunk holds one value of several megabytes. The first never does. */
  default boolean isNextChunkLarge() {
    return false;
  }

  /** Returns whether the next chunk is a part of a file, which needs no decoding. */
  default boolean isCopyingFiles() {
    return true;
  }

  @Override
  void close();
}
