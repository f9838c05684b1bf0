package io.headwater.cli.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Lock;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Checks a distributed lock with a counter that is read and written in separate commands. */
final class LockCheck {
  private static final int INCREMENTS_PER_CLIENT = 20;

  private LockCheck() {}

  /** {@code locks} are different clients' instances of one lock. The counter must start at 0. */
  static void checkMutualExclusion(
      List<? extends Lock> locks, LongSupplier counterReader, LongConsumer counterWriter) {
    Runnable increment = () -> counterWriter.accept(counterReader.getAsLong() + 1);
    locks.stream()
        .map(
            lock ->
                CompletableFuture.runAsync(
                    () -> repeatUnderLock(lock, increment), Thread.ofPlatform().daemon()::start))
        .toList()
        .forEach(CompletableFuture::join);
    assertThat(counterReader.getAsLong()).isEqualTo(INCREMENTS_PER_CLIENT * (long) locks.size());
  }

  private static void repeatUnderLock(Lock lock, Runnable action) {
    for (int count = 0; count < INCREMENTS_PER_CLIENT; count++) {
      lock.lock();
      try {
        action.run();
      } finally {
        lock.unlock();
      }
    }
  }
}
