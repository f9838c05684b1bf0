package io.headwater.checker.load;

import java.io.IOException;
import java.time.Duration;

/** Repeats an attempt on the running sites until it succeeds. */
public final class Polling {
  /** An action that throws while the sites are not in the expected state. */
  public interface Attempt<T> {
    T runAttempt() throws IOException, InterruptedException;
  }

  private static final Duration INTERVAL = Duration.ofMillis(100);

  private Polling() {}

  /** Returns the result of {@code attempt}. After {@code timeout}, throws its last error. */
  public static <T> T retryUntilSuccess(String description, Duration timeout, Attempt<T> attempt)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        return attempt.runAttempt();
      } catch (IOException e) {
        if (System.nanoTime() - startNanos > timeout.toNanos()) {
          throw new IOException(
              "%s did not succeed within %d s: %s"
                  .formatted(description, timeout.toSeconds(), e.getMessage()),
              e);
        }
      }
      Thread.sleep(INTERVAL);
    }
  }
}
