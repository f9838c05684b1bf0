package io.headwater.binary;

/** Bytes from a disk or a connection do not follow their format. */
public final class MalformedDataException extends RuntimeException {
  public MalformedDataException(String message) {
    super(message);
  }
}
