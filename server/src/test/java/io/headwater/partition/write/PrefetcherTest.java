package io.headwater.partition.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.Operation;
import io.headwater.record.Key;
import io.headwater.runtime.Scheduler;
import io.headwater.simulation.MemoryEngineProvider;
import io.headwater.storage.EngineNodeStore;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;

class PrefetcherTest {
  private final Deque<Runnable> deviceReads = new ArrayDeque<>();
  private final Deque<Runnable> timers = new ArrayDeque<>();
  private final MemoryEngineProvider engines = new MemoryEngineProvider(1, deviceReads::add);
  private final List<Integer> finishedTasks = new ArrayList<>();
  private final Prefetcher prefetcher =
      new Prefetcher(new EngineNodeStore(engines).openPartition(0), new InlineScheduler());

  @Test
  void addsNoThreadHopWhileReadsAreServedFromMemory() {
    submitTask(1);
    assertThat(finishedTasks).containsExactly(1);
    assertThat(deviceReads).isEmpty();
  }

  @Test
  void overlapsReadsAndKeepsTheOrderOfTasks() {
    engines.openEngine(0).setReadingFromDevice(true);
    submitTask(1);
    submitTask(2);
    assertThat(deviceReads).hasSize(2);
    engines.openEngine(0).setReadingFromDevice(false);
    prefetcher.runAfterPrefetch(List.of(), () -> finishedTasks.add(3));

    deviceReads.removeLast().run();
    assertThat(finishedTasks).isEmpty();
    deviceReads.removeLast().run();
    assertThat(finishedTasks).containsExactly(1, 2, 3);
  }

  @Test
  void hungReadsDelayTasksOnlyUntilTheTimeout() {
    engines.openEngine(0).setReadingFromDevice(true);
    submitTask(1);
    submitTask(2);
    assertThat(finishedTasks).isEmpty();

    while (!timers.isEmpty()) {
      timers.remove().run();
    }
    assertThat(finishedTasks).containsExactly(1, 2);

    deviceReads.forEach(Runnable::run);
    assertThat(finishedTasks).containsExactly(1, 2);
  }

  @Test
  void startsNoReadsForAnOperationOfTheSlowLane() {
    engines.openEngine(0).setReadingFromDevice(true);
    List<Key> keys = Collections.nCopies(100_000, new Key(new byte[1]));

    prefetcher.runAfterPrefetch(List.of(new KeyAccess(keys)), () -> finishedTasks.add(1));

    assertThat(finishedTasks).containsExactly(1);
    assertThat(deviceReads).isEmpty();
  }

  private void submitTask(int number) {
    var operation = new KeyAccess(List.of(new Key(new byte[] {(byte) number})));
    prefetcher.runAfterPrefetch(List.of(operation), () -> finishedTasks.add(number));
  }

  private record KeyAccess(List<Key> getKeys) implements Operation {
    @Override
    public void execute(Keyspace keyspace) {}

    @Override
    public void onSuccess() {}

    @Override
    public void onFailure(Failure failure) {}
  }

  private final class InlineScheduler implements Scheduler {
    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
      timers.add(task);
    }
  }
}
