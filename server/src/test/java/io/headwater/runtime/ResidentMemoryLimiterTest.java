package io.headwater.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ResidentMemoryLimiterTest {
  private static final long BUDGET_BYTES = 4000;
  private static final long LIMIT_BYTES = 3500;
  private static final long MAX_CACHE_BYTES = 1000;

  private long usedBytes;
  private long freeBytes;
  private long cacheBytes = MAX_CACHE_BYTES;
  private final ResidentMemoryLimiter limiter =
      new ResidentMemoryLimiter(
          BUDGET_BYTES,
          this::getResidentBytes,
          () -> freeBytes = 0,
          deltaBytes -> cacheBytes = Math.clamp(cacheBytes + deltaBytes, 0, MAX_CACHE_BYTES));

  @Test
  void releasesNothingFarBelowTheBudget() {
    usedBytes = 2000;
    freeBytes = 300;

    limiter.checkMemory();

    assertThat(getResidentBytes()).isEqualTo(3300);
  }

  @Test
  void keepsTheCacheIfTrimmingSuffices() {
    usedBytes = 2400;
    freeBytes = 500;

    limiter.checkMemory();

    assertThat(freeBytes).isZero();
    assertThat(cacheBytes).isEqualTo(MAX_CACHE_BYTES);
  }

  @Test
  void shrinksTheCacheByWhatTrimmingCannotRelease() {
    usedBytes = 2800;
    freeBytes = 100;

    limiter.checkMemory();

    assertThat(getResidentBytes()).isEqualTo(LIMIT_BYTES);
  }

  @Test
  void growsTheCacheOnlyAfterRecurringPeaksHaveEnded() {
    for (int check = 0; check < 5 * ResidentMemoryLimiter.GROWTH_CHECK_COUNT; check++) {
      usedBytes = check % 20 == 0 ? 2800 : 2000;
      limiter.checkMemory();
      assertThat(cacheBytes).isEqualTo(700);
    }

    for (int check = 0; check < 2 * ResidentMemoryLimiter.GROWTH_CHECK_COUNT; check++) {
      limiter.checkMemory();
    }

    assertThat(cacheBytes).isEqualTo(MAX_CACHE_BYTES);
  }

  private long getResidentBytes() {
    return usedBytes + freeBytes + cacheBytes;
  }
}
