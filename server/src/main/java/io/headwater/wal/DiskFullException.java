package io.headwater.wal;

/** An operation failed for lack of disk space, and may be repeated. */
public final class DiskFullException extends RuntimeException {
  public DiskFullException(String message) {
    super(message);
  }
}
