package io.headwater.storage;

/** Stored data of a partition failed a checksum or contradicts other stored data. */
public final class DamagedDataException extends RuntimeException {
  public DamagedDataException(String message) {
    super(message);
  }
}
