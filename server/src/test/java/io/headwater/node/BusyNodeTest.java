package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.SiteStatus;
import io.headwater.keyspace.Topology;
import io.headwater.runtime.Clock;
import io.headwater.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Long queues that advance, at every node of a site, are no failure. */
class BusyNodeTest {
  private final CoreDeployment deployment = new CoreDeployment(1, List.of("a"), 3, 6);
  private Duration queueingDelay = Duration.ZERO;

  @BeforeEach
  void startSite() {
    deployment.waitUntilReady();
    deployment.partitionSchedulerFactory =
        process -> new BusyScheduler(process.createScheduler(), process.getClock());
    List<String> names = List.copyOf(deployment.hosts.keySet());
    names.forEach(deployment::crashNode);
    names.forEach(deployment::startNode);
    deployment.waitUntilReady();
    deployment.waitUntilStreaming("a-1");
    deployment.simulator.runFor(Duration.ofSeconds(10));
  }

  @Test
  void longQueuesAreNoStallAndMoveNoLeader() {
    List<Topology.Partition> partitions = deployment.getCore("a-1").getTopology().partitions();

    queueingDelay = Duration.ofSeconds(7);

    for (int second = 0; second < 30; second++) {
      deployment.simulator.runFor(Duration.ofSeconds(1));
      assertThat(deployment.getCore("a-1").isReady()).isTrue();
    }
    assertThat(deployment.getCore("a-1").getTopology().partitions()).isEqualTo(partitions);
  }

  @Test
  void statusAndReadinessDoNotWaitBehindTheQueues() {
    queueingDelay = Duration.ofSeconds(2);
    deployment.simulator.runFor(Duration.ofSeconds(5));

    SiteStatus status = deployment.getStatus("a-1");

    assertThat(status.unavailablePartitions()).isEmpty();
    assertThat(status.acceptingWrites()).isTrue();
    assertThat(deployment.awaitResult(deployment.getOperations("a-1").isAcceptingWrites()))
        .isTrue();
  }

  @Test
  void statusAndReadinessWaitForALongTaskOfALeader() {
    stallPartitionSchedulers(Duration.ofSeconds(2));
    SiteStatus status = deployment.getStatus("a-1");
    assertThat(status.unavailablePartitions()).isEmpty();
    assertThat(status.acceptingWrites()).isTrue();

    stallPartitionSchedulers(Duration.ofSeconds(2));
    assertThat(deployment.awaitResult(deployment.getOperations("a-1").isAcceptingWrites()))
        .isTrue();
  }

  @Test
  void statusReportsPartitionsWhoseTaskHangs() {
    stallPartitionSchedulers(Duration.ofMinutes(1));

    assertThat(deployment.getStatus("a-1").unavailablePartitions()).hasSize(6);
  }

  private void stallPartitionSchedulers(Duration duration) {
    for (var host : deployment.hosts.values()) {
      host.partitionSchedulers.forEach(
          scheduler -> host.process.stallScheduler(scheduler.getPriorityView(), duration));
    }
  }

  /** Runs each task after {@link #queueingDelay}, as if the workers served other schedulers. */
  private final class BusyScheduler implements Scheduler {
    private final Scheduler delegate;
    private final Clock clock;
    private final Queue<Runnable> tasks = new ArrayDeque<>();

    BusyScheduler(Scheduler delegate, Clock clock) {
      this.delegate = delegate;
      this.clock = clock;
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
      delegate.schedule(queueingDelay, () -> tasks.remove().run());
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
      delegate.schedule(delay, () -> execute(task));
    }

    @Override
    public Scheduler getPriorityView() {
      return delegate;
    }

    @Override
    public long getProgressToken() {
      return clock.getNanoTime();
    }
  }
}
