package io.headwater.wal;

import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * An operation other than a sync failed at the device or for lack of descriptors, and may be
 * repeated.
 */
public final class DiskAccessException extends UncheckedIOException {
  private final boolean deviceError;

  public DiskAccessException(String message, IOException cause, boolean deviceError) {
    super(message, cause);
    this.deviceError = deviceError;
  }

  /**
   * Returns whether the cause is {@code EIO} or {@code EROFS}; a lack of descriptors says nothing
   * about the file.
   */
  public boolean isDeviceError() {
    return deviceError;
  }
}
