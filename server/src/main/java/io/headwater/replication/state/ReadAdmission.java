package io.headwater.replication.state;

import io.headwater.partition.leader.PartitionLeader;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Bounds how many of a node's fullsync reads wait for the background rate limit. A session's stream
 * stops at the position of such a read until it is done, so sessions wait here instead, while their
 * streams run. Thread-safe.
 */
public final class ReadAdmission {
  /** Enough that the background threads have work while partitions start reads. */
  private static final int MAX_ADMITTED_COUNT = 8;

  /** The number of earlier requests that one of the highest priority passes. */
  private static final int MAX_PASSED_REQUESTS = 64;

  private record Request(double rank, PartitionLeader leader, Runnable task) {}

  private final Queue<Request> waitingRequests =
      new PriorityQueue<>(Comparator.comparingDouble(Request::rank));
  private long requestCount;
  private int admittedCount;

  /**
   * Runs {@code task}, which may start one background read, as a later task of {@code leader}.
   *
   * @param priority from 0 to 1: the share of the partition that awaits repair
   */
  public synchronized void requestAdmission(
      PartitionLeader leader, double priority, Runnable task) {
    waitingRequests.add(
        new Request((double) requestCount++ - priority * MAX_PASSED_REQUESTS, leader, task));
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
    request.leader.getScheduler().runTask(request.task);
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
