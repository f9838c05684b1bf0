package io.headwater.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** {@code DBSIZE} fails while a leader moves, which must not cost a run its result. */
class KeyCountRetryTest {
  private static final Map<String, Long> KEY_COUNTS = Map.of("site-a", 7L);

  private final List<String> messages = new ArrayList<>();

  @Test
  void repeatsAFailedCount() throws InterruptedException {
    assertThat(countKeysAfterFailures(2)).isEqualTo(KEY_COUNTS);
    assertThat(messages).hasSize(2).allMatch(message -> message.contains("TRYAGAIN"));
  }

  @Test
  void returnsNoCountIfAllAttemptsFail() throws InterruptedException {
    assertThat(countKeysAfterFailures(Integer.MAX_VALUE)).isEmpty();
  }

  private Map<String, Long> countKeysAfterFailures(int failureCount) throws InterruptedException {
    return BenchmarkRun.countKeys(
        () -> {
          if (messages.size() < failureCount) {
            throw new IOException("TRYAGAIN");
          }
          return KEY_COUNTS;
        },
        Duration.ZERO,
        messages::add);
  }
}
