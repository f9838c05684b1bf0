package io.headwater.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ThreadSchedulerTest {
  private final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
  private final ThreadScheduler scheduler = new ThreadScheduler("test", fatalError::complete);
  private final List<Integer> results = new ArrayList<>();

  @AfterEach
  void closeScheduler() {
    scheduler.close();
  }

  @Test
  void runsTasksInOrderOnItsThread() throws Exception {
    IntStream.range(0, 1000).forEach(index -> scheduler.execute(() -> results.add(index)));
    assertThat(CompletableFuture.supplyAsync(scheduler::isCurrentThread, scheduler).get()).isTrue();
    assertThat(scheduler.isCurrentThread()).isFalse();
    assertThat(results).hasSize(1000).isSorted();
  }

  @Test
  void runsTimerAfterItsDelayWhileBusy() throws Exception {
    scheduler.execute(this::resubmitForever);
    var runNanos = new CompletableFuture<Long>();
    long startNanos = System.nanoTime();
    scheduler.schedule(Duration.ofMillis(30), () -> runNanos.complete(System.nanoTime()));
    assertThat(runNanos.get(20, SECONDS) - startNanos).isGreaterThanOrEqualTo(30_000_000);
  }

  @Test
  void runsNoTaskAfterFatalError() throws Exception {
    scheduler.execute(
        () -> {
          scheduler.execute(() -> results.add(1));
          throw new IllegalStateException("injected");
        });
    assertThat(fatalError.get(20, SECONDS)).hasMessage("injected");
    scheduler.close();
    scheduler.execute(() -> results.add(2));
    assertThat(results).isEmpty();
  }

  private void resubmitForever() {
    scheduler.execute(this::resubmitForever);
  }
}
