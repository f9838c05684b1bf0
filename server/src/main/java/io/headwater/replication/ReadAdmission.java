package io.headwater.replication;

import io.headwater.partition.Leader;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Bounds how many of a node's fullsync reads wait for the background rate limit. A session's stream
 * stops at the position of such a read until it is done, so sessions wait here instead, while their
 * streams run. Thread-safe.
 */
public final class ReadAdmission {
  /** Twice the most background threads, so that they have work while partitions start reads. */
  private static final int MAX_ADMITTED_COUNT = 8;

  private record Request(Leader leader, Runnable task) {}

  private final Deque<Request> waitingRequests = new ArrayDeque<>();
  private int admittedCount;

  /**
   * Runs {@code task}, which may start one background read, as a later task of {@code leader}.
   * Requests are admitted in their order.
   */
  synchronized void requestAdmission(Leader leader, Runnable task) {
    waitingRequests.add(new Request(leader, task));
    admitRequest();
  }

  private synchronized void releaseAdmission() {
    admittedCount--;
    admitRequest();
  }

  private void admitRequest() {
    if (admittedCount < MAX_ADMITTED_COUNT && !waitingRequests.isEmpty()) {
      admittedCount++;
      Request request = waitingRequests.remove();
      request.leader.getReplica().getScheduler().execute(() -> runRequest(request));
    }
  }

  private void runRequest(Request request) {
    request.leader.runTask(request.task);
    // Background tasks start in order, so this one marks the start of the read, if there is one.
    request
        .leader
        .getReplica()
        .getContext()
        .backgroundExecutor()
        .submit(
            () -> {
              releaseAdmission();
              return 0;
            });
  }
}
