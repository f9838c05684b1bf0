package io.headwater.storage;

/**
 * Point reads of an {@link Engine} that never wait for the disk. They throw {@link
 * UncachedRowException} instead.
 */
public interface MemoryView extends EngineView {
  /** Only a read from the disk can tell whether the row exists, or return its value. */
  final class UncachedRowException extends RuntimeException {
    public UncachedRowException() {
      super(null, null, false, false);
    }
  }

  @Override
  default Cursor openCursor(Family family, byte[] startKey, byte[] endKey) {
    throw new UncachedRowException();
  }
}
