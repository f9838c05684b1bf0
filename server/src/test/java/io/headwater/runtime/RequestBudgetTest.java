package io.headwater.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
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
class RequestBudgetTest {
  private static final long LARGE_BYTES = 8 << 20;

  private final CompletableFuture<Void> requestsReleased = new CompletableFuture<>();
  private final AtomicInteger admittedCount = new AtomicInteger();
  private final List<Thread> requestThreads = new ArrayList<>();

  @BeforeEach
  void exhaustRequestPermits() {
    while (admittedCount.get() == requestThreads.size()) {
      requestThreads.add(
          startTask(
              () ->
                  new RequestBudget(RequestBudget.Kind.LARGE_REQUEST).runWithin(this::holdPermit)));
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
    Thread thread = startTask(() -> RequestBudget.getCurrent().reserveBytes(LARGE_BYTES));

    assertThat(thread.getState()).isEqualTo(Thread.State.TERMINATED);
  }

  @Test
  void refusedRequestLeavesTheEnclosingBudgetCurrentAndUnchanged() {
    var task = new RequestBudget(RequestBudget.Kind.NODE_TASK);
    var request = new RequestBudget(RequestBudget.Kind.SMALL_REQUEST);

    task.runWithin(
        () -> {
          task.reserveBytes(RequestBudget.MIN_COUNTED_BYTES);
          Runnable allocation = () -> RequestBudget.getCurrent().reserveBytes(LARGE_BYTES);
          assertThatThrownBy(() -> request.runWithin(allocation))
              .isInstanceOf(RequestBudget.RefusedException.class);
          assertThat(RequestBudget.tryRunSmallRead(allocation)).isFalse();

          assertThat(RequestBudget.getCurrent()).isSameAs(task);
          assertThat(task.getReservedBytes()).isEqualTo(RequestBudget.MIN_COUNTED_BYTES);
        });

    assertThat(task.getReservedBytes()).isZero();
  }

  private void holdPermit() {
    RequestBudget.getCurrent().reserveBytes(LARGE_BYTES);
    admittedCount.incrementAndGet();
    requestsReleased.join();
  }

  /** Returns once the task waits or has ended. */
  private static Thread startTask(Runnable task) {
    Thread thread = Thread.ofPlatform().daemon().start(() -> RequestBudget.runTask(task));
    var idleStates =
        Set.of(Thread.State.WAITING, Thread.State.TIMED_WAITING, Thread.State.TERMINATED);
    await().pollDelay(Duration.ofMillis(1)).until(thread::getState, idleStates::contains);
    return thread;
  }
}
