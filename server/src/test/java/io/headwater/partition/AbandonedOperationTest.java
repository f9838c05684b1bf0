package io.headwater.partition;

import static io.headwater.partition.PartitionHarness.createKey;
import static io.headwater.partition.PartitionHarness.createRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.WorkMeter;
import io.headwater.partition.PartitionHarness.Node;
import io.headwater.partition.scheduling.CostClass;
import io.headwater.partition.scheduling.LargeReads;
import io.headwater.record.Key;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition spends neither memory nor work on an operation that is finished or abandoned. */
class AbandonedOperationTest {
  private static final Key KEY = createKey("key");
  private static final long SLOW_UNITS = 100 * WorkMeter.SHARED_THREAD_UNITS;

  private final PartitionHarness partition = new PartitionHarness(3);
  private final Node leader = partition.waitForLeader();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void finishedReadIsUnreachableWhileALaterOneOfItsSubmissionRuns(boolean atLeader) {
    Node node = atLeader ? leader : partition.listFollowers().getFirst();
    Consumer<Keyspace> leaveEventLoop = _ -> WorkMeter.chargeWork(WorkMeter.EVENT_LOOP_UNITS + 1);
    List<TestOperation> reads = new ArrayList<>();
    reads.add(new TestOperation(List.of(KEY), leaveEventLoop));
    var firstRead = new WeakReference<>(reads.getFirst());
    var firstReadCollected = new AtomicBoolean();
    var lastRead =
        new TestOperation(
            List.of(KEY),
            leaveEventLoop.andThen(
                _ -> {
                  partition.simulator.runFor(Duration.ofSeconds(1));
                  reads.clear();
                  System.gc();
                  firstReadCollected.set(firstRead.refersTo(null));
                }));
    reads.add(lastRead);

    node.replica.submitReads(true, reads);

    partition.awaitSuccess(lastRead);
    assertThat(firstReadCollected).isTrue();
  }

  @Test
  void abandonedReadDoesNotStart() {
    TestOperation read = leader.submitRead(List.of(), _ -> {});

    read.markAbandoned();

    assertThat(partition.awaitOutcome(read)).isEqualTo(Failure.OVERLOADED);
    assertThat(read.getRunCount()).isZero();
  }

  @Test
  void slowReadEndsOnceItIsAbandoned() {
    List<TestOperation> reads = new ArrayList<>();
    var finished = new AtomicBoolean();
    reads.add(
        leader.submitRead(
            List.of(KEY),
            _ -> {
              WorkMeter.chargeWork(SLOW_UNITS);
              reads.getFirst().markAbandoned();
              WorkMeter.chargeWork(1);
              finished.set(true);
            }));

    assertThat(partition.awaitOutcome(reads.getFirst())).isEqualTo(Failure.OVERLOADED);
    assertThat(finished).isFalse();
  }

  @Test
  void queueOfSlowReadsDropsAbandonedOnesWhileNoReadFinishes() {
    LargeReads queue =
        leader.replica.getContext().permits().getClassPermits(CostClass.SLOW).reads();
    List<TestOperation> reads = new ArrayList<>();

    for (int index = 0; index < 10_000; index++) {
      reads.add(new TestOperation(List.of(KEY), _ -> {}));
      queue.submitRead(_ -> {}, reads.getLast(), () -> {});
      reads.getLast().markAbandoned();
    }

    assertThat(reads.stream().filter(read -> !read.isDone()).count()).isLessThan(100);
  }

  @Test
  void abandonedWriteBehindASlowOneDoesNotRun() {
    List<TestOperation> laterWrites = new ArrayList<>();
    TestOperation slowWrite =
        leader.submitWrite(
            List.of(KEY),
            _ -> {
              WorkMeter.chargeWork(SLOW_UNITS);
              laterWrites.add(partition.submitRecord(KEY, createRecord("awaited")));
              laterWrites.add(partition.submitRecord(KEY, createRecord("abandoned")));
              partition.simulator.runFor(Duration.ofSeconds(1));
              laterWrites.getLast().markAbandoned();
            });

    partition.awaitSuccess(slowWrite);

    assertThat(partition.awaitOutcome(laterWrites.getLast())).isEqualTo(Failure.OVERLOADED);
    assertThat(leader.readValue(KEY)).isEqualTo("awaited");
  }
}
