package io.headwater.storage;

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

  /** Releases the descriptor of an unfinished import. Its complete files remain for a later one. */
  default void cancelImport() {}
}
