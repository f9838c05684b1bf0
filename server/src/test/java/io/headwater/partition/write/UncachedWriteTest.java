package io.headwater.partition.write;

import static io.headwater.partition.PartitionHarness.createKey;
import static io.headwater.partition.PartitionHarness.createRecord;
import static io.headwater.partition.PartitionHarness.decodeValue;
import static io.headwater.testing.ExpectedFailure.assertStillFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Keyspace;
import io.headwater.partition.PartitionHarness;
import io.headwater.partition.PartitionHarness.Node;
import io.headwater.partition.TestOperation;
import io.headwater.record.Key;
import io.headwater.simulation.MemoryEngine;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Writes whose keys need the disk. */
class UncachedWriteTest {
  private static final Key KEY = createKey("{a}key");

  private final PartitionHarness partition = new PartitionHarness(3);
  private final Node leader = partition.waitForLeader();
  private final MemoryEngine engine = leader.engine.openEngine(0);

  @Test
  void suspendedWriteFailsWhenTheLeadershipEnds() {
    engine.setReadingFromDevice(true);
    engine.blockPrefetches();
    TestOperation write = partition.submitRecord(KEY, createRecord("value"));
    partition.simulator.runFor(Duration.ofMillis(10));
    assertThat(write.isDone()).isFalse();

    leader.replica.transferLeadership(
        partition.nodes.indexOf(partition.listFollowers().getFirst()));
    partition.waitUntil(() -> leader.leader == null);

    assertThat(write.getFailure()).isEqualTo(Failure.NOT_LEADER);
  }

  @Test
  void writeOfAnUndeclaredUncachedKeyDelaysOnlyItsSlot() {
    Key declaredKey = createKey("{a}declared");
    Deque<Runnable> readTasks = evictKeyAndHoldReads();

    TestOperation uncached =
        leader.submitWrite(List.of(declaredKey), keyspace -> appendText(keyspace, " first"));
    TestOperation sameSlot =
        leader.submitWrite(List.of(declaredKey), keyspace -> appendText(keyspace, " second"));
    partition.waitUntil(() -> !readTasks.isEmpty());
    partition.writeValue(createKey("{b}other"), "value");
    assertThat(uncached.isDone()).isFalse();
    assertThat(sameSlot.isDone()).isFalse();

    leader.readExecutor = leader.process.createExecutor();
    readTasks.remove().run();
    partition.awaitSuccess(uncached);
    partition.awaitSuccess(sameSlot);
    assertThat(leader.readValue(KEY)).isEqualTo("stored first second");
  }

  /** The write reads nothing itself, but its delta needs the previous record. */
  @Test
  void writeWhosePrefetchHasNoEffectReadsOnTheReadPool() {
    Deque<Runnable> readTasks = evictKeyAndHoldReads();
    engine.blockPrefetches();
    long readCount = engine.getKeyReadCount();

    TestOperation write = partition.submitRecord(KEY, createRecord("next"));
    partition.waitUntil(() -> !readTasks.isEmpty());

    assertThat(engine.getKeyReadCount()).isEqualTo(readCount);
    readTasks.remove().run();
    partition.awaitSuccess(write);
  }

  /** A hung disk must stall the scheduler, because that causes the handover. */
  @Test
  void schedulerRepeatsAReadThatHangsOnTheReadPool() {
    Deque<Runnable> readTasks = evictKeyAndHoldReads();
    leader.submitWrite(List.of(createKey("{a}declared")), keyspace -> appendText(keyspace, "x"));
    partition.waitUntil(() -> !readTasks.isEmpty());
    assertThat(leader.replica.getStore().findCachedState(KEY)).isNull();

    partition.simulator.runFor(Prefetcher.TIMEOUT.multipliedBy(2));

    assertThat(leader.replica.getStore().findCachedState(KEY)).isNotNull();
  }

  @Test
  void expiryReadsNothingOnThePartitionsScheduler() {
    partition.awaitSuccess(
        partition.submitRecord(KEY, createRecord(new byte[1], partition.getTimeMillis() + 5000)));
    evictRecords();
    engine.blockPrefetches();
    leader.readExecutor = _ -> {};
    long readCount = engine.getKeyReadCount();

    partition.simulator.runFor(Duration.ofMillis(5500));

    assertStillFails(
        844,
        "reads of the scheduler",
        () ->
            assertThat(engine.getKeyReadCount()).as("reads of the scheduler").isEqualTo(readCount));
  }

  /** Leaves {@link #KEY} only on the disk, and returns the queue of a read pool without threads. */
  private Deque<Runnable> evictKeyAndHoldReads() {
    partition.writeValue(KEY, "stored");
    evictRecords();
    Deque<Runnable> readTasks = new ArrayDeque<>();
    leader.readExecutor = readTasks::add;
    return readTasks;
  }

  /** The first write of a key is not cached, so a checkpoint removes it from memory. */
  private void evictRecords() {
    partition.simulator.runFor(Duration.ofMillis(100));
    var flushed = new AtomicBoolean();
    leader.replica.getStore().flush(() -> flushed.set(true));
    partition.waitUntil(flushed::get);
    engine.setReadingFromDevice(true);
  }

  private static void appendText(Keyspace keyspace, String text) {
    keyspace.putRecord(KEY, createRecord(decodeValue(keyspace.getRecord(KEY)) + text));
  }

  @Test
  void followerRefusesAWriteWithoutReadingItsKeys() {
    Node follower = partition.listFollowers().getFirst();
    MemoryEngine followerEngine = follower.engine.openEngine(0);
    long readCount = followerEngine.getKeyReadCount();

    TestOperation write = follower.submitWrite(List.of(KEY), _ -> {});

    assertThat(partition.awaitOutcome(write)).isEqualTo(Failure.NOT_LEADER);
    assertThat(followerEngine.getKeyReadCount()).isEqualTo(readCount);
  }
}
