package io.headwater.runtime;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A fair semaphore whose permits belong to threads, and expire unless {@code timeout} is null. */
final class ExpiringSemaphore {
  private final int permitCount;
  private final @Nullable Duration timeout;
  private final Deque<Thread> waitingThreads = new ArrayDeque<>();
  private final SequencedMap<Thread, Long> expiryNanosByHolder = new LinkedHashMap<>();

  ExpiringSemaphore(int permitCount, @Nullable Duration timeout) {
    this.timeout = timeout;
    this.permitCount = permitCount;
  }

  synchronized void acquirePermit() {
    Thread thread = Thread.currentThread();
    waitingThreads.add(thread);
    try {
      while (!thread.equals(waitingThreads.peek())) {
        wait();
      }
      while (expiryNanosByHolder.size() >= permitCount) {
        long remainingNanos = expiryNanosByHolder.firstEntry().getValue() - System.nanoTime();
        if (timeout == null) {
          wait();
        } else if (remainingNanos > 0) {
          TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
        } else {
          expiryNanosByHolder.pollFirstEntry();
        }
      }
      expiryNanosByHolder.put(
          thread, System.nanoTime() + (timeout == null ? 0 : timeout.toNanos()));
    } catch (InterruptedException _) {
      thread.interrupt();
    } finally {
      waitingThreads.remove(thread);
      notifyAll();
    }
  }

  synchronized void releasePermit() {
    expiryNanosByHolder.remove(Thread.currentThread());
    notifyAll();
  }
}
