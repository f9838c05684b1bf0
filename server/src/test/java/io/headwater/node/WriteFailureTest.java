package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.SiteStatus;
import io.headwater.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WriteFailureTest {
  private static final String BLOCKED_NODE = "a-1";

  private final CoreDeployment deployment = new CoreDeployment(1, List.of("a"), 3, 6);
  private boolean blocked;

  @Test
  void nodeWithBlockedPartitionThreadsLeadsNothingUntilTheyResume() {
    deployment.waitUntilReady();
    deployment.partitionSchedulerFactory =
        process -> new BlockableScheduler(process.createScheduler());
    deployment.crashNode(BLOCKED_NODE);
    deployment.startNode(BLOCKED_NODE);
    deployment.waitUntilReady();
    waitForLeaderCount(2);

    blocked = true;
    assertThat(waitForLeaderCount(0).writeFailure()).contains("blocked");
    assertThat(deployment.getCore(BLOCKED_NODE).isReady()).isFalse();
    writeKeys();

    // The blocked node still votes, and may win the elections that follow.
    deployment.crashNode("a-3");
    deployment.waitForStatus("a-2", status -> status.nodes().get(1).report().leaderCount() == 6);
    writeKeys();

    blocked = false;
    assertThat(waitForLeaderCount(2).writeFailure()).isNull();
    deployment.waitUntilReady();
    writeKeys();
  }

  private void writeKeys() {
    IntStream.range(0, 50).forEach(index -> deployment.writeKey("a-2", "key" + index));
  }

  private SiteStatus.NodeReport waitForLeaderCount(int leaderCount) {
    Function<SiteStatus, SiteStatus.NodeReport> reportReader =
        status -> status.nodes().getFirst().report();
    return reportReader.apply(
        deployment.waitForStatus(
            "a-2",
            status ->
                reportReader.apply(status) != null
                    && reportReader.apply(status).leaderCount() == leaderCount));
  }

  /** Runs no task while {@link #blocked}; the next task afterwards first runs those that waited. */
  private final class BlockableScheduler implements Scheduler {
    private final Scheduler delegate;
    private final Queue<Runnable> waitingTasks = new ArrayDeque<>();

    BlockableScheduler(Scheduler delegate) {
      this.delegate = delegate;
    }

    @Override
    public void execute(Runnable task) {
      delegate.execute(() -> runUnlessBlocked(task));
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
      delegate.schedule(delay, () -> runUnlessBlocked(task));
    }

    @Override
    public boolean isCurrentThread() {
      return delegate.isCurrentThread();
    }

    private void runUnlessBlocked(Runnable task) {
      waitingTasks.add(task);
      while (!blocked && !waitingTasks.isEmpty()) {
        waitingTasks.remove().run();
      }
    }
  }
}
