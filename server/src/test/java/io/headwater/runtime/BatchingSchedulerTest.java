package io.headwater.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.simulation.SimulatedProcess;
import io.headwater.simulation.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class BatchingSchedulerTest {
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Duration STEP = INTERVAL.dividedBy(20);

  private final Simulator simulator = new Simulator(1);
  private final SimulatedProcess process = new SimulatedProcess(simulator, "node");
  private final Scheduler scheduler =
      new BatchingScheduler(process.createScheduler(), process.getClock(), INTERVAL);
  private final List<Integer> finishedTasks = new ArrayList<>();
  private int taskCount;

  @BeforeEach
  void submitUntilTasksAreHeld() {
    while (taskCount < 1000 && finishedTasks.size() + 3 > taskCount) {
      scheduler.executeInBatch(createTask());
      simulator.runFor(STEP);
    }
    assertThat(finishedTasks).hasSize(taskCount - 3);
  }

  @Test
  void runsHeldTasksWithinTheInterval() {
    assertAllTasksRunInOrderWithin(INTERVAL);
  }

  @Test
  void runsHeldTasksBeforeAnOrdinaryTask() {
    scheduler.execute(createTask());

    assertAllTasksRunInOrderWithin(STEP);
  }

  @Test
  void runsHeldTasksBeforeATimer() {
    scheduler.schedule(Duration.ZERO, createTask());

    assertAllTasksRunInOrderWithin(STEP);
  }

  @Test
  void holdsNoTaskOnceTheLoadHasEnded() {
    simulator.runFor(INTERVAL.multipliedBy(100));

    for (int round = 0; round < 100; round++) {
      scheduler.executeInBatch(createTask());
      assertAllTasksRunInOrderWithin(STEP);
      simulator.runFor(INTERVAL.dividedBy(2));
    }
  }

  private Runnable createTask() {
    int taskNumber = taskCount++;
    return () -> finishedTasks.add(taskNumber);
  }

  private void assertAllTasksRunInOrderWithin(Duration duration) {
    simulator.runFor(duration);
    assertThat(finishedTasks).hasSize(taskCount).isSorted();
  }
}
