package io.headwater.storage;

import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Read access to an {@link Engine}. Methods are thread-safe, may block on the disk, and throw
 * {@link DamagedDataException} if the engine finds corruption. Callers must not modify the arrays
 * that they receive.
 */
public interface EngineView {
  /**
   * Iterates over rows as of its creation, in unsigned byte order. Used by one thread at a time.
   */
  interface Cursor extends AutoCloseable {
    /** Moves to the first or next row; returns false if there is none. */
    boolean advanceRow();

    byte[] getKey();

    byte[] getValue();

    @Override
    void close();
  }

  byte @Nullable [] getValue(Family family, byte[] key);

  /** Like {@link #getValue} in {@link Family#RECORDS}. */
  default @Nullable BaseRecord getBaseRecord(byte[] key) {
    byte[] value = getValue(Family.RECORDS, key);
    return value == null ? null : new BaseRecord(value, null);
  }

  /**
   * Opens a cursor over the keys from {@code startKey}, inclusive, to {@code endKey}, exclusive.
   * The rows that it reads are not cached.
   */
  Cursor openCursor(Family family, byte[] startKey, byte[] endKey);

  /**
   * Calls {@code read} with each index below {@code count}, possibly on several threads, so that
   * waits for the device overlap. Returns after the last call, or throws the exception of one.
   */
  default void runReads(int count, IntConsumer read) {
    for (int index = 0; index < count; index++) {
      read.accept(index);
    }
  }
}
