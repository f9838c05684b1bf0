package io.headwater.security;

import java.nio.file.Path;

/** A certificate, key or users file is unusable. The message names the file and the cause. */
public final class SecurityFileException extends RuntimeException {
  public SecurityFileException(Path file, String cause) {
    super(file + ": " + cause);
  }
}
