package io.headwater.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Requests hold all their permits, and one more request waits. */
class LargeAllocationsTest {
  private static final long LARGE_BYTES = 8 << 20;

  private final CompletableFuture<Void> requestsReleased = new CompletableFuture<>();
  private final AtomicInteger admittedCount = new AtomicInteger();
  private final List<Thread> requestThreads = new ArrayList<>();

  @BeforeEach
  void exhaustRequestPermits() {
    while (admittedCount.get() == requestThreads.size()) {
      requestThreads.add(startTask(() -> LargeAllocations.runLargeRequest(this::holdPermit)));
    }
  }

  @AfterEach
  void finishRequests() throws InterruptedException {
    requestsReleased.complete(null);
    for (Thread thread : requestThreads) {
      thread.join();
    }
    assertThat(admittedCount).hasValue(requestThreads.size());
  }

  @Test
  void requestWaitsForAPermitWithoutATimeout() {
    assertThat(requestThreads.getLast().getState()).isEqualTo(Thread.State.WAITING);
  }

  @Test
  void partitionTaskDoesNotWaitForRequests() {
    Thread thread = startTask(() -> LargeAllocations.announceBytes(LARGE_BYTES));

    assertThat(thread.getState()).isEqualTo(Thread.State.TERMINATED);
  }

  private void holdPermit() {
    LargeAllocations.announceBytes(LARGE_BYTES);
    admittedCount.incrementAndGet();
    requestsReleased.join();
  }

  /** Returns once the task waits or has ended. */
  private static Thread startTask(Runnable task) {
    Thread thread = Thread.ofPlatform().daemon().start(() -> LargeAllocations.runTask(task));
    var idleStates =
        Set.of(Thread.State.WAITING, Thread.State.TIMED_WAITING, Thread.State.TERMINATED);
    await().pollDelay(Duration.ofMillis(1)).until(thread::getState, idleStates::contains);
    return thread;
  }
}
