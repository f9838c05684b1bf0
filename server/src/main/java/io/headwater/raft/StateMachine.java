package io.headwater.raft;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one group. Raft calls these methods in order on the scheduler given to
 * {@link Consensus#startGroup}, where they may block.
 */
public interface StateMachine {
  /** A result of {@link #getStateBytes}. Such a group is replicated even to an exhausted disk. */
  long UNKNOWN_BYTES = -1;

  /**
   * A committed entry.
   *
   * @param payload empty for entries that Raft created
   */
  record Entry(LogPosition position, byte[] payload) {}

  /** A consistent copy of the state. Its methods run on any one thread at a time, and may block. */
  interface SnapshotReader extends AutoCloseable {
    LogPosition getPosition();

    /**
     * Returns the disk space that the receiver needs, or 0 if that is negligible. Does not block.
     */
    default long getByteCount() {
      return 0;
    }

    /**
     * Precedes the first {@link #readChunk}, with the receiver's result of {@link #beginInstall}.
     */
    default void resumeFrom(byte[] resumeToken) {}

    /** Before the first {@link #readChunk}: the receiver has no space for a second copy. */
    default void preferDifferences() {}

    /** Returns whether the next chunk is a part of a file, which needs no decoding. */
    default boolean isCopyingFiles() {
      return false;
    }

    /** Returns whether the next chunk has several megabytes. The first one must not. */
    default boolean isNextChunkLarge() {
      return false;
    }

    /** Returns the next chunk, usually of about 1 MiB, or null after the last. */
    byte @Nullable [] readChunk();

    @Override
    void close();
  }

  /**
   * Applies at least the first of the consecutive {@code entries}, and stores the last position
   * atomically with the effects. Other groups wait meanwhile, so it must limit its work.
   *
   * @return the number of entries that it has applied or ignored; a later call gets the others
   */
  int applyEntries(List<Entry> entries);

  /** This replica leads in {@code term} and has applied every entry of earlier terms. */
  void onLeadershipGained(long term);

  /** Follows each {@link #onLeadershipGained}. Proposals not yet applied may or may not commit. */
  void onLeadershipLost();

  /** Returns a size of the state that is equal on all replicas at one position. */
  default long getStateBytes() {
    return UNKNOWN_BYTES;
  }

  /** Makes all applied entries durable, then passes their last position to {@code callback}. */
  void flushState(Consumer<LogPosition> callback);

  /** Completes, on any thread, with a snapshot at or after the last applied entry. */
  CompletableFuture<? extends SnapshotReader> openSnapshot();

  /**
   * Gives up the state. Until {@link #finishInstall}, the state is invalid, and a restart finds it
   * empty or unchanged. Returns a token that describes the reusable parts of the state or of an
   * interrupted installation.
   */
  byte[] beginInstall();

  /**
   * Called while the state is invalid and no replica offers a snapshot. Returns the position of the
   * best state that the local disk holds, or null without one. The state remains invalid.
   */
  default @Nullable LogPosition reopenState() {
    return null;
  }

  /** Makes the state that {@link #reopenState} has found valid. */
  default void resumeState() {}

  /** Runs {@code callback}, on any thread, once {@code chunk} is stored. */
  void installChunk(byte[] chunk, Runnable callback);

  /**
   * Follows the callbacks of all chunks. Makes the installed state valid at {@code position}; runs
   * {@code callback} once it is durable.
   */
  void finishInstall(LogPosition position, Runnable callback);
}
