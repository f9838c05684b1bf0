package io.headwater.cli.backup;

import java.io.IOException;

/**
 * A failure that the command has found itself, after which {@link Transfer} repeats the attempt.
 */
final class RetryableException extends IOException {
  RetryableException(String message) {
    super(message);
  }
}
