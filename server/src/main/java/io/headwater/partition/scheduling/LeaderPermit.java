package io.headwater.partition.scheduling;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Lets one leader of a node at a time do a kind of work. Thread-safe. */
public final class LeaderPermit {
  private record Request(LeaderScheduler leader, Runnable task) {}

  private final Deque<Request> requests = new ArrayDeque<>();
  private @Nullable LeaderScheduler holder;

  public synchronized boolean tryAcquire(LeaderScheduler leader) {
    if (holder != null) {
      return false;
    }
    holder = leader;
    return true;
  }

  /** Runs {@code task} as a task of {@code leader} once it holds the permit. */
  public synchronized void acquirePermit(LeaderScheduler leader, Runnable task) {
    requests.add(new Request(leader, task));
    grantPermit();
  }

  /** Releases the permit if {@code leader} holds it, and withdraws its request. */
  public synchronized void releasePermit(LeaderScheduler leader) {
    requests.removeIf(request -> request.leader.equals(leader));
    if (leader.equals(holder)) {
      holder = null;
      grantPermit();
    }
  }

  private void grantPermit() {
    if (holder == null && !requests.isEmpty()) {
      Request request = requests.remove();
      holder = request.leader;
      request.leader.execute(request.task);
    }
  }
}
