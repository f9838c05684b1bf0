package io.headwater.partition.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.Operation;
import io.headwater.record.Key;
import io.headwater.runtime.Scheduler;
import io.headwater.simulation.MemoryEngine;
import io.headwater.simulation.MemoryEngineProvider;
import io.headwater.storage.EngineNodeStore;
import io.headwater.storage.PartitionStore;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PrefetcherTest {
  private final Deque<Runnable> deviceReads = new ArrayDeque<>();
  private final Deque<Runnable> timers = new ArrayDeque<>();
  private final MemoryEngineProvider engines = new MemoryEngineProvider(1, deviceReads::add);
  private final MemoryEngine engine = engines.openEngine(0);
  private final PartitionStore store =
      new EngineNodeStore(engines, 1 << 16, 1 << 16).openPartition(0);
  private final List<Operation> passedOperations = new ArrayList<>();
  private final Prefetcher prefetcher =
      new Prefetcher(store, new InlineScheduler(), passedOperations::addAll);

  @Test
  void addsNoThreadHopWhileReadsAreServedFromMemory() {
    Operation operation = submitOperation("a");
    assertThat(passedOperations).containsExactly(operation);
    assertThat(deviceReads).isEmpty();
  }

  @Test
  void overlapsReadsAndKeepsTheOrderOfASlot() {
    engine.setReadingFromDevice(true);
    Operation first = submitOperation("{a}1");
    Operation second = submitOperation("{a}2");
    assertThat(deviceReads).hasSize(2);
    engine.setReadingFromDevice(false);
    Operation inMemory = submitOperation("{a}3");
    Operation keyless = submitOperation();
    Operation otherSlot = submitOperation("b");

    deviceReads.removeLast().run();
    assertThat(passedOperations).isEmpty();
    deviceReads.removeLast().run();
    assertThat(passedOperations).containsExactly(first, second, inMemory, keyless, otherSlot);
  }

  @Test
  void blockedReadSuspendsNoOtherSlotGroup() {
    engine.setReadingFromDevice(true);
    Operation blocked = submitOperation("a");
    Operation uncached = submitOperation("b");
    deviceReads.removeLast().run();
    Operation cached = submitOperation("b");
    assertThat(passedOperations).containsExactly(uncached, cached);

    deviceReads.remove().run();
    assertThat(passedOperations).containsExactly(uncached, cached, blocked);
  }

  @Test
  void operationOfTwoSlotsOrdersBoth() {
    engine.setReadingFromDevice(true);
    Operation blocked = submitOperation("a");
    engine.setReadingFromDevice(false);
    Operation spanning = submitOperation("{a}1", "b");
    Operation last = submitOperation("b");
    assertThat(passedOperations).isEmpty();

    deviceReads.remove().run();
    assertThat(passedOperations).containsExactly(blocked, spanning, last);
  }

  @Test
  void resumedOperationRepeatsNoLookupOfAnAbsentKey() {
    engine.setReadingFromDevice(true);
    Key key = submitOperation("a").getKeys().getFirst();
    deviceReads.remove().run();

    assertThat(store.getState(key)).isNull();
    assertThat(store.getMetadata(key)).isNull();
    assertThat(engine.getKeyReadCount()).isEqualTo(1);
  }

  @Test
  void hungReadsDelayOperationsOnlyUntilTheirTimeouts() {
    engine.setReadingFromDevice(true);
    Operation first = submitOperation("a");
    Operation second = submitOperation("b");
    assertThat(passedOperations).isEmpty();

    timers.remove().run();
    assertThat(passedOperations).containsExactly(first);
    timers.remove().run();
    assertThat(passedOperations).containsExactly(first, second);
    assertThat(timers).isEmpty();

    deviceReads.forEach(Runnable::run);
    assertThat(passedOperations).containsExactly(first, second);
  }

  @Test
  void startsNoReadsForAnOperationOfTheSlowLane() {
    engine.setReadingFromDevice(true);
    Operation operation = new KeyAccess(Collections.nCopies(100_000, new Key(new byte[1])));

    prefetcher.submitOperations(List.of(operation));

    assertThat(passedOperations).hasSize(1);
    assertThat(deviceReads).isEmpty();
  }

  private Operation submitOperation(String... keys) {
    var operation =
        new KeyAccess(Stream.of(keys).map(key -> new Key(key.getBytes(UTF_8))).toList());
    prefetcher.submitOperations(List.of(operation));
    return operation;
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
