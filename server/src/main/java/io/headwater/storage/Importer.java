package io.headwater.storage;

import java.time.Duration;

/** Stores the chunks of one {@link Exporter}. Runs on any one thread at a time, and may block. */
public interface Importer {
  /** Returns the argument of {@link Exporter#resumeFrom}. */
  byte[] createResumeToken();

  /** After one call has failed, all later ones fail. */
  void writeChunk(byte[] chunk);

  /**
   * Makes the copy complete and durable.
   *
   * @throws DamagedDataException if a chunk is missing
   */
  void finishImport();

  /**
   * Like {@link #finishImport}, but returns false if the copy still needs a migration after {@code
   * timeout}. That continues in the background, and a later call finishes the import.
   */
  default boolean tryFinishImport(Duration timeout) {
    finishImport();
    return true;
  }

  /** Releases the descriptor of an unfinished import. Its complete files remain for a later one. */
  default void cancelImport() {}
}
