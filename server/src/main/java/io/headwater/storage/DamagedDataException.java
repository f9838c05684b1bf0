package io.headwater.storage;

/** Stored data of a partition is unreadable, failed a checksum or contradicts other stored data. */
public final class DamagedDataException extends RuntimeException {
  private final boolean readError;

  public DamagedDataException(String message) {
    this(message, false);
  }

  private DamagedDataException(String message, boolean readError) {
    super(message);
    this.readError = readError;
  }

  public static DamagedDataException createReadError(String message) {
    return new DamagedDataException(message, true);
  }

  /** Returns whether the device failed the read, so that the data may be intact. */
  public boolean isReadError() {
    return readError;
  }
}
