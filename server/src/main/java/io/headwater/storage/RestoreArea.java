package io.headwater.storage;

import java.util.function.Consumer;

/**
 * Holds a copy of a partition from a backup, beside the partition's own rows, until a restore
 * installs it. Thread-safe.
 */
public interface RestoreArea {
  /**
   * Starts or resumes the copy {@code copyId}. It replaces any other copy, and makes the previous
   * importer fail.
   *
   * @param verifier reads the copy before it counts as complete, and rejects it by throwing
   */
  Importer openImporter(long copyId, Consumer<EngineView> verifier);

  /** Returns whether the copy {@code copyId} is complete and durable. */
  boolean containsCopy(long copyId);

  /** Deletes complete and partial copies. Does not block. */
  void deleteCopies();
}
