package io.headwater.partition.scheduling;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;

/** Lets few leaders of a node, or few of their jobs, do a kind of work at a time. Thread-safe. */
public final class LeaderPermit {
  private record Request(LeaderScheduler leader, Object owner, Runnable task) {}

  private final int maxHolderCount;
  private final Deque<Request> requests = new ArrayDeque<>();
  private final Set<Object> holders = new HashSet<>();

  LeaderPermit(int maxHolderCount) {
    this.maxHolderCount = maxHolderCount;
  }

  public int getMaxHolderCount() {
    return maxHolderCount;
  }

  public synchronized boolean tryAcquire(LeaderScheduler leader) {
    return holders.size() < maxHolderCount && holders.add(leader);
  }

  /** Runs {@code task} as a task of {@code leader} once it holds the permit. */
  public void acquirePermit(LeaderScheduler leader, Runnable task) {
    acquirePermit(leader, leader, task);
  }

  /** Runs {@code task} as a task of {@code leader} once {@code owner} holds the permit. */
  public synchronized void acquirePermit(LeaderScheduler leader, Object owner, Runnable task) {
    requests.add(new Request(leader, owner, task));
    grantPermit();
  }

  /** Releases the permit if {@code owner} holds it, and withdraws its request. */
  public synchronized void releasePermit(Object owner) {
    requests.removeIf(request -> request.owner.equals(owner));
    if (holders.remove(owner)) {
      grantPermit();
    }
  }

  private void grantPermit() {
    if (holders.size() < maxHolderCount && !requests.isEmpty()) {
      Request request = requests.remove();
      holders.add(request.owner);
      request.leader.execute(request.task);
    }
  }
}
