package io.headwater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.Operation;
import io.headwater.keyspace.TimeSliceException;
import io.headwater.keyspace.WorkMeter;
import io.headwater.record.Key;
import io.headwater.record.Records;
import io.headwater.record.Version;
import io.headwater.runtime.RequestBudget;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a partition does while another thread executes a write on a large record. */
class LargeOperationTest {
  private static final String LARGE = "{slot}large";
  private static final long SLOW_UNITS = 100 * WorkMeter.SHARED_THREAD_UNITS;
  private static final Key KEY = new Key(LARGE.getBytes(UTF_8));

  private final CoreDeployment deployment = new CoreDeployment(1, List.of("a"), 3, 1);

  @BeforeEach
  void writeLargeRecord() {
    deployment.waitUntilReady();
    deployment.waitUntilStreaming("a-1");
    assertThat(
            deployment.awaitResult(
                deployment.submitRecord("a-1", LARGE, createRecord(Records.NO_EXPIRY))))
        .isNull();
  }

  @Test
  void otherSlotsProceedAndItsOwnSlotKeepsItsOrder() {
    List<CompletableFuture<Failure>> later = new ArrayList<>();
    List<Integer> observedCounters = new ArrayList<>();
    var large =
        incrementCounter(
            () -> {
              later.add(
                  deployment.submitOperation(
                      "a-1",
                      "{slot}small",
                      true,
                      keyspace -> observedCounters.add(readCounter(keyspace))));
              later.add(incrementCounter(() -> {}));
              deployment.writeKey("a-1", "other");
              assertThat(later).noneMatch(CompletableFuture::isDone);
            });

    assertThat(deployment.awaitResult(large)).isNull();
    assertThat(later)
        .hasSize(2)
        .allSatisfy(result -> assertThat(deployment.awaitResult(result)).isNull());
    assertThat(observedCounters).containsExactly(1);
    assertThat(readCounter()).isEqualTo(2);
  }

  @Test
  void runsAgainIfItsKeyExpiresMeanwhile() {
    deployment.awaitResult(
        deployment.submitOperation(
            "a-1",
            LARGE,
            true,
            keyspace -> keyspace.putRecord(KEY, createRecord(keyspace.getTimeMillis() + 2000))));

    var large = incrementCounter(() -> deployment.simulator.runFor(Duration.ofSeconds(3)));

    assertThat(deployment.awaitResult(large)).isNull();
    assertThat(deployment.hasKey("a-1", LARGE)).isFalse();
  }

  @Test
  void costlyWriteWithSmallInputsLeavesThePartitionThread() {
    List<Boolean> finishedOnPartitionThread = new ArrayList<>();
    var costly =
        deployment.submitOperation(
            "a-1",
            "small",
            true,
            keyspace -> {
              WorkMeter.chargeWork(WorkMeter.SHARED_THREAD_UNITS + 1);
              finishedOnPartitionThread.add(keyspace.isTimeSliced());
            });

    assertThat(deployment.awaitResult(costly)).isNull();
    assertThat(finishedOnPartitionThread).containsExactly(false);
  }

  @Test
  void outdatedWriteIsRepeatedOffThePartitionThreadAndOnlyOnce() {
    List<String> inputs = List.of(LARGE, "{slot}first", "{slot}second");
    for (int index = 1; index < inputs.size(); index++) {
      Key key = new Key(inputs.get(index).getBytes(UTF_8));
      long lifetimeMillis = 3000L * index - 1000;
      deployment.awaitResult(
          deployment.submitOperation(
              "a-1",
              inputs.get(index),
              true,
              keyspace ->
                  keyspace.putRecord(
                      key,
                      Records.createRecord(
                          0, keyspace.getTimeMillis() + lifetimeMillis, new byte[1], 0, 1))));
    }
    var runCount = new AtomicInteger();

    var large =
        deployment.submitOperation(
            "a-1",
            inputs,
            true,
            keyspace -> {
              runCount.incrementAndGet();
              inputs.forEach(name -> keyspace.getRecord(new Key(name.getBytes(UTF_8))));
              deployment.simulator.runFor(Duration.ofSeconds(3));
              assertThat(keyspace.isTimeSliced()).isFalse();
              deployment.writeKey("a-1", "other");
            });

    assertThat(deployment.awaitResult(large)).isNull();
    assertThat(runCount).hasValue(2);
  }

  @Test
  void costlyReadOfACachedKeyLeavesTheEventLoop() {
    deployment.recordCacheBytes = 16 << 20;
    List.copyOf(deployment.hosts.keySet()).forEach(deployment::crashNode);
    List.copyOf(deployment.hosts.keySet()).forEach(deployment::startNode);
    deployment.waitUntilReady();
    deployment.writeKey("a-1", "small");
    deployment.simulator.runFor(Duration.ofSeconds(1));
    assertThat(deployment.hasKey("a-1", "small")).isTrue();
    List<String> events = new ArrayList<>();

    var read =
        deployment.submitOperation(
            "a-1",
            "small",
            false,
            _ -> {
              events.add("started");
              WorkMeter.chargeWork(WorkMeter.EVENT_LOOP_UNITS + 1);
              events.add("finished");
            });

    assertThat(events).containsExactly("started");
    assertThat(deployment.awaitResult(read)).isNull();
    assertThat(events).containsExactly("started", "started", "finished");
  }

  @Test
  void largeReadsOccupyFewThreads() {
    var runningCount = new AtomicInteger();
    List<Integer> observedCounts = new ArrayList<>();
    List<CompletableFuture<Failure>> reads = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      reads.add(
          deployment.submitOperation(
              "a-1",
              LARGE,
              false,
              _ -> {
                RequestBudget.getCurrent().reserveBytes(2 << 20);
                observedCounts.add(runningCount.incrementAndGet());
                deployment.simulator.runFor(Duration.ofMillis(10));
                runningCount.decrementAndGet();
              }));
    }

    assertThat(reads).allSatisfy(read -> assertThat(deployment.awaitResult(read)).isNull());
    assertThat(observedCounts).hasSize(12).contains(4).doesNotContain(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 8 << 20})
  void largeReadDoesNotWaitForSlowReads(int announcedBytes) {
    var returnedCount = new AtomicInteger();
    List<CompletableFuture<Failure>> reads = new ArrayList<>();
    List<String> events = new ArrayList<>();
    Runnable submitLargeRead =
        () ->
            reads.add(
                deployment.submitOperation(
                    "a-1",
                    LARGE,
                    false,
                    _ -> {
                      RequestBudget.getCurrent().reserveBytes(2 << 20);
                      events.add("large");
                    }));
    for (int index = 0; index < 40; index++) {
      reads.add(
          deployment.submitOperation(
              "a-1",
              LARGE,
              false,
              _ -> {
                WorkMeter.chargeWork(SLOW_UNITS);
                RequestBudget.getCurrent().reserveBytes(announcedBytes);
                // The innermost of these nested calls returns first, while all permits are held.
                deployment.simulator.runFor(Duration.ofMillis(100));
                if (returnedCount.getAndIncrement() == 0) {
                  submitLargeRead.run();
                  deployment.simulator.runFor(Duration.ofMillis(100));
                }
                events.add("slow");
              }));
    }

    assertThat(deployment.awaitResult(reads.getLast())).isNull();
    assertThat(events).startsWith("large", "slow");
  }

  @Test
  void scriptBeyondItsTimeSliceDoesNotWaitForSlowReads() {
    var returnedCount = new AtomicInteger();
    List<CompletableFuture<Failure>> reads = new ArrayList<>();
    List<String> events = new ArrayList<>();
    CoreDeployment.ScriptAction script =
        keyspace -> {
          if (keyspace.isTimeSliced()) {
            throw new TimeSliceException();
          }
          events.add("script");
        };
    for (int index = 0; index < 40; index++) {
      reads.add(
          deployment.submitOperation(
              "a-1",
              "small",
              false,
              _ -> {
                WorkMeter.chargeWork(SLOW_UNITS);
                deployment.simulator.runFor(Duration.ofMillis(100));
                if (returnedCount.getAndIncrement() == 0) {
                  reads.add(deployment.submitOperation("a-1", "small", false, script));
                  deployment.simulator.runFor(Duration.ofMillis(100));
                }
                events.add("slow");
              }));
    }

    assertThat(deployment.awaitResult(reads.getLast())).isNull();
    assertThat(events).startsWith("script", "slow");
  }

  @Test
  void slowReadOnlyScriptsOccupyOnlyPartOfTheReadPool() {
    // A nested task inherits the script's memory limit, so the large record replicates first.
    deployment.simulator.runFor(Duration.ofSeconds(30));
    var runningCount = new AtomicInteger();
    var maxRunningCount = new AtomicInteger();
    CoreDeployment.ScriptAction script =
        keyspace -> {
          if (keyspace.isTimeSliced()) {
            throw new TimeSliceException();
          }
          maxRunningCount.accumulateAndGet(runningCount.incrementAndGet(), Math::max);
          // Every script that can start runs nested in this call.
          deployment.simulator.runFor(Duration.ofMillis(100));
          runningCount.decrementAndGet();
        };
    List<CompletableFuture<Failure>> reads = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      reads.add(deployment.submitOperation("a-1", "small", false, script));
    }

    reads.forEach(read -> assertThat(deployment.awaitResult(read)).isNull());
    assertThat(maxRunningCount).hasValueBetween(2, 16);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 8 << 20})
  void largeWriteDoesNotWaitForASlowWriteOfAnotherSlot(int announcedBytes) {
    // Followers that applied the first write inside the slow one would charge its RequestBudget.
    deployment.simulator.runFor(Duration.ofSeconds(1));
    List<String> events = new ArrayList<>();
    List<CompletableFuture<Failure>> later = new ArrayList<>();
    var slow =
        deployment.submitOperation(
            "a-1",
            "small",
            true,
            _ -> {
              WorkMeter.chargeWork(SLOW_UNITS);
              RequestBudget.getCurrent().reserveBytes(announcedBytes);
              later.add(deployment.submitOperation("a-1", "small", true, _ -> events.add("first")));
              later.add(incrementCounter(() -> {}).whenComplete((_, _) -> events.add("large")));
              deployment.simulator.runFor(Duration.ofSeconds(1));
              later.add(
                  deployment.submitOperation("a-1", "small", true, _ -> events.add("second")));
              deployment.simulator.runFor(Duration.ofSeconds(1));
              events.add("slow");
            });

    assertThat(deployment.awaitResult(slow)).isNull();
    assertThat(later).allSatisfy(result -> assertThat(deployment.awaitResult(result)).isNull());
    assertThat(events).containsExactly("large", "slow", "first", "second");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 8 << 20})
  void shortCostlyWriteDoesNotWaitForASlowWriteOfAnotherSlot(int announcedBytes) {
    deployment.simulator.runFor(Duration.ofSeconds(1));
    List<String> events = new ArrayList<>();
    List<CompletableFuture<Failure>> later = new ArrayList<>();
    Consumer<Keyspace> shortWrite =
        _ -> {
          WorkMeter.chargeWork(8 * WorkMeter.SHARED_THREAD_UNITS);
          // A nested run must not wait for a permit that its own thread holds.
          RequestBudget.getCurrent().checkLimit(announcedBytes);
          events.add("short");
        };
    var slow =
        deployment.submitOperation(
            "a-1",
            "small",
            true,
            _ -> {
              WorkMeter.chargeWork(SLOW_UNITS);
              RequestBudget.getCurrent().reserveBytes(announcedBytes);
              later.add(deployment.submitOperation("a-1", "other", true, shortWrite));
              deployment.simulator.runFor(Duration.ofSeconds(1));
              events.add("slow");
            });

    assertThat(deployment.awaitResult(slow)).isNull();
    assertThat(deployment.awaitResult(later.getFirst())).isNull();
    assertThat(events).containsExactly("short", "slow");
  }

  @Test
  void writesOfAllLanesCompleteInTheOrderOfTheirSlot() {
    var random = new Random(1);
    List<CompletableFuture<Failure>> writes = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      String name = "key" + index % 5;
      Key key = new Key(name.getBytes(UTF_8));
      byte[] counter = {(byte) (index / 5 + 1)};
      long units = random.nextBoolean() ? SLOW_UNITS : 0;
      long announcedBytes = random.nextInt(3) * (12L << 20);
      boolean large = random.nextInt(4) == 0;
      writes.add(
          deployment.submitOperation(
              "a-1",
              name,
              true,
              keyspace -> {
                WorkMeter.chargeWork(units);
                RequestBudget.getCurrent().reserveBytes(announcedBytes);
                byte[] previous = keyspace.getRecord(key);
                assertThat(previous == null ? 1 : previous[previous.length - 1] + 1)
                    .isEqualTo(counter[0]);
                byte[] record =
                    large
                        ? createRecord(Records.NO_EXPIRY)
                        : Records.createRecord(0, Records.NO_EXPIRY, counter, 0, 1);
                record[record.length - 1] = counter[0];
                keyspace.putRecord(key, record);
              }));
    }

    assertThat(writes).allSatisfy(write -> assertThat(deployment.awaitResult(write)).isNull());
  }

  @Test
  void handoverDoesNotWaitForSlowWrites() {
    var leader = deployment.getCore("a-1").getTopology().partitions().getFirst().leader();
    var runCount = new AtomicInteger();
    List<CompletableFuture<Failure>> writes = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      writes.add(
          incrementCounter(
              () -> {
                if (runCount.incrementAndGet() == 2) {
                  deployment
                      .getCore(leader.name())
                      .findPartition(0)
                      .transferLeadership((leader.nodeId() + 1) % 3);
                }
                deployment.simulator.runFor(Duration.ofMillis(300));
              }));
    }

    assertThat(deployment.awaitResult(writes.removeFirst())).isNull();
    assertThat(writes.stream().map(deployment::awaitResult)).containsOnly(Failure.NOT_LEADER);
    assertThat(runCount).hasValue(2);
    deployment.simulator.runFor(Duration.ofSeconds(30));
    assertThat(deployment.awaitResult(incrementCounter(() -> {}))).isNull();
    assertThat(readCounter()).isEqualTo(2);
  }

  /** The handover begins in the task that grants the permit to the second write. */
  @Test
  void writeThatAHandoverHasFailedDoesNotRunWithAnEarlierPermit() {
    var leader = deployment.getCore("a-1").getTopology().partitions().getFirst().leader();
    NodeCore core = deployment.getCore(leader.name());
    var firstWrite =
        new Operation() {
          @Override
          public List<Key> getKeys() {
            return List.of(KEY);
          }

          @Override
          public void execute(Keyspace keyspace) {}

          @Override
          public void setPosition(Version position) {
            core.findPartition(0).getReplica().transferLeadership((leader.nodeId() + 1) % 3);
          }

          @Override
          public void onSuccess() {}

          @Override
          public void onFailure(Failure failure) {
            throw new AssertionError(failure);
          }
        };
    var runCount = new AtomicInteger();

    core.submitWrites(0, List.of(firstWrite));
    var secondWrite = incrementCounter(runCount::incrementAndGet);

    assertThat(deployment.awaitResult(secondWrite)).isEqualTo(Failure.NOT_LEADER);
    deployment.simulator.runFor(Duration.ofSeconds(5));
    assertThat(runCount).hasValue(0);
  }

  @Test
  void failsOnlyAfterItsExecutionIfLeadershipEnds() {
    String leader = deployment.getCore("a-1").getTopology().partitions().getFirst().leader().name();
    List<String> followers =
        deployment.hosts.keySet().stream().filter(name -> !name.equals(leader)).toList();
    List<String> events = new ArrayList<>();
    var large =
        incrementCounter(
            () -> {
              followers.forEach(deployment::crashNode);
              deployment.simulator.runFor(Duration.ofSeconds(10));
              events.add("executed");
            });

    assertThat(deployment.awaitResult(large.whenComplete((_, _) -> events.add("failed"))))
        .isEqualTo(Failure.NOT_LEADER);
    assertThat(events).containsExactly("executed", "failed");

    followers.forEach(deployment::startNode);
    deployment.waitUntilReady();
    deployment.waitUntilStreaming("a-1");
    assertThat(deployment.awaitResult(incrementCounter(() -> {}))).isNull();
    assertThat(readCounter()).isEqualTo(1);
  }

  /**
   * Increments the last byte of the record, if it exists. The first execution runs {@code
   * afterRead}.
   */
  private CompletableFuture<Failure> incrementCounter(Runnable afterRead) {
    Deque<Runnable> pending = new ArrayDeque<>(List.of(afterRead));
    return deployment.submitOperation(
        "a-1",
        LARGE,
        true,
        keyspace -> {
          if (keyspace.getRecord(KEY) != null) {
            byte[] record = createRecord(Records.NO_EXPIRY);
            record[record.length - 1] = (byte) (readCounter(keyspace) + 1);
            if (!pending.isEmpty()) {
              pending.remove().run();
            }
            keyspace.putRecord(KEY, record);
          }
        });
  }

  private int readCounter() {
    int[] counter = new int[1];
    assertThat(
            deployment.awaitResult(
                deployment.submitOperation(
                    "a-1", LARGE, false, keyspace -> counter[0] = readCounter(keyspace))))
        .isNull();
    return counter[0];
  }

  private static int readCounter(Keyspace keyspace) {
    byte[] record = keyspace.getRecord(KEY);
    return record[record.length - 1];
  }

  private static byte[] createRecord(long expiryMillis) {
    return Records.createRecord(0, expiryMillis, new byte[1 << 20], 0, 1 << 20);
  }
}
