package io.headwater.partition.write;

import static io.headwater.partition.PartitionHarness.createKey;
import static io.headwater.partition.PartitionHarness.createRecord;
import static io.headwater.partition.PartitionHarness.decodeValue;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.headwater.command.StagedKeyspace;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.KeyValueService;
import io.headwater.keyspace.WorkMeter;
import io.headwater.partition.PartitionHarness;
import io.headwater.partition.PartitionHarness.Node;
import io.headwater.partition.TestOperation;
import io.headwater.record.Key;
import io.headwater.record.Records;
import io.headwater.storage.Table;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WritePipelineTest {
  private static final Key KEY = createKey("{slot}key");
  private static final Key OTHER_SLOT_KEY = createKey("other");

  private final PartitionHarness partition = new PartitionHarness(3);
  private final Node leader = partition.waitForLeader();

  @Test
  void writesSeeTheUncommittedWritesBeforeThem() {
    List<TestOperation> writes = IntStream.range(0, 200).mapToObj(_ -> submitAppend("x")).toList();

    writes.forEach(partition::awaitSuccess);

    assertThat(writes.stream().map(write -> write.getPosition().sequence()))
        .isSorted()
        .doesNotHaveDuplicates();
    assertThat(partition.nodes).allMatch(node -> node.readValue(KEY).equals("x".repeat(200)));
  }

  @Test
  void writeCompletesOnlyOnceAMajorityHasIt() {
    partition.listFollowers().forEach(follower -> follower.process.pause());
    TestOperation write = submitAppend("x");
    partition.simulator.runFor(Duration.ofMillis(300));
    assertThat(write.isDone()).isFalse();

    partition.listFollowers().getFirst().process.resume();

    partition.awaitSuccess(write);
  }

  @Test
  void lossOfLeadershipDistinguishesProposedFromUnproposedWrites() {
    partition.listFollowers().forEach(follower -> follower.process.crash());
    List<TestOperation> writes = IntStream.range(0, 400).mapToObj(_ -> submitAppend("x")).toList();

    assertThat(writes)
        .allSatisfy(
            write ->
                assertThat(partition.awaitOutcome(write))
                    .isEqualTo(
                        write.getRunCount() > 0 ? Failure.UNKNOWN_OUTCOME : Failure.NOT_LEADER));
    assertThat(writes.getFirst().getFailure()).isEqualTo(Failure.UNKNOWN_OUTCOME);
    assertThat(writes.getLast().getFailure()).isEqualTo(Failure.NOT_LEADER);
  }

  @Test
  void refusedWriteDoesNotRun() {
    partition.writeFailure = Failure.READ_ONLY;

    TestOperation write = submitAppend("x");

    assertThat(partition.awaitOutcome(write)).isEqualTo(Failure.READ_ONLY);
    assertThat(write.getRunCount()).isZero();
  }

  @Test
  void operationThatThrowsChangesNothingAndLaterOnesSucceed() {
    TestOperation failing =
        leader.submitWrite(
            List.of(KEY),
            keyspace -> {
              keyspace.putRecord(KEY, createRecord("partial"));
              throw new IllegalStateException("injected failure");
            });

    partition.awaitSuccess(submitAppend("x"));

    assertThat(failing.getFailure()).isEqualTo(Failure.UNAVAILABLE);
    assertThat(leader.readValue(KEY)).isEqualTo("x");
  }

  @Test
  void writeAboveTheKeyLimitChangesNothing() {
    List<Key> keys = createKeys(KeyValueService.MAX_OPERATION_KEYS + 1);

    assertThat(partition.awaitOutcome(submitRecords(keys, Records.NO_EXPIRY)))
        .isEqualTo(Failure.TOO_LARGE);
    assertThat(leader.readValue(keys.getFirst())).isNull();
  }

  @Test
  void fullDiskRefusesNewRecordsButNotDeletes() {
    partition.writeValue(KEY, "x");
    partition.diskFull = true;

    assertThat(partition.awaitOutcome(submitAppend("y"))).isEqualTo(Failure.DISK_FULL);
    partition.awaitSuccess(
        leader.submitWrite(List.of(KEY), keyspace -> keyspace.deleteRecord(KEY)));
    assertThat(leader.readValue(KEY)).isNull();
  }

  @Test
  void slowWriteDelaysOnlyItsOwnSlot() {
    List<String> order = new ArrayList<>();
    leader.submitWrite(
        List.of(KEY),
        keyspace -> {
          WorkMeter.chargeWork(WorkMeter.SHARED_THREAD_UNITS + 1);
          partition.simulator.runFor(Duration.ofMillis(100));
          keyspace.putRecord(KEY, createRecord("slow"));
          order.add("slow");
        });
    TestOperation sameSlot = submitAppend("+later");
    leader.submitWrite(List.of(OTHER_SLOT_KEY), _ -> order.add("other slot"));

    partition.awaitSuccess(sameSlot);

    assertThat(order).containsExactly("other slot", "slow");
    assertThat(leader.readValue(KEY)).isEqualTo("slow+later");
  }

  @Test
  void transferOfLeadershipFailsAnOperationThatAwaitsExpiries() {
    List<Key> keys = createKeys(KeyValueService.MAX_OPERATION_KEYS + 10_000);
    long expiryMillis = partition.getTimeMillis() + 5000;
    partition.awaitSuccess(submitRecords(keys.subList(0, 15_000), expiryMillis));
    partition.awaitSuccess(submitRecords(keys.subList(15_000, keys.size()), expiryMillis));
    partition.waitUntil(() -> partition.getTimeMillis() >= expiryMillis);
    TestOperation read = leader.submitWrite(keys, keyspace -> keys.forEach(keyspace::hasRecord));
    TestOperation laterWrite = submitAppend("x");
    partition.waitUntil(() -> read.getRunCount() == 1);
    partition.simulator.runFor(Duration.ofMillis(20));

    leader.replica.transferLeadership(
        partition.nodes.indexOf(partition.listFollowers().getFirst()));

    assertThat(partition.awaitOutcome(read)).isEqualTo(Failure.NOT_LEADER);
    assertThat(partition.awaitOutcome(laterWrite)).isEqualTo(Failure.NOT_LEADER);
    assertThat(laterWrite.getRunCount()).isZero();
  }

  @Test
  void observerAddsToTheEntryOfTheWrites() {
    List<Key> confirmedKeys = new ArrayList<>();
    byte[] rowKey = {1};
    partition.writeObserver =
        writes -> {
          confirmedKeys.addAll(writes.getConfirmedKeys());
          assertThat(writes.beginsFlush()).isTrue();
          leader.leader.getEntryBuilder().changeRow(Table.MISSED_REMOVALS, rowKey, new byte[] {2});
        };
    Key absentKey = createKey("{slot}absent");

    leader.submitWrite(
        List.of(KEY, absentKey),
        keyspace -> {
          keyspace.recordFlush();
          keyspace.putRecord(KEY, createRecord("x"));
          keyspace.deleteRecord(absentKey);
        });

    Node follower = partition.listFollowers().getFirst();
    partition.waitUntil(() -> follower.getAppliedSequence() == 1);
    assertThat(confirmedKeys).containsExactly(absentKey);
    assertThat(follower.replica.getStore().findRow(Table.MISSED_REMOVALS, rowKey))
        .containsExactly(2);
  }

  @Test
  void onlyCommittedSavepointsTakeEffect() {
    Key abandonedKey = createKey("{slot}abandoned");
    Key transientKey = createKey("{slot}transient");

    TestOperation write =
        leader.submitWrite(
            List.of(KEY, abandonedKey, transientKey),
            keyspace -> {
              var outer = new StagedKeyspace(keyspace);
              new StagedKeyspace(outer).putRecord(abandonedKey, createRecord("x"));
              var inner = new StagedKeyspace(outer);
              inner.putRecord(KEY, createRecord("longer"));
              inner.putRecord(KEY, createRecord("x"));
              inner.putRecord(transientKey, createRecord("x"));
              inner.deleteRecord(transientKey);
              inner.commitChanges();
              assertThat(keyspace.hasRecord(KEY)).isFalse();
              assertThat(outer.getChangedBytes())
                  .isEqualTo(
                      (long) KEY.getBytes().length
                          + transientKey.getBytes().length
                          + createRecord("x").length);
              outer.commitChanges();
            });

    partition.awaitSuccess(write);
    assertThat(leader.readValue(KEY)).isEqualTo("x");
    assertThat(leader.readValue(abandonedKey)).isNull();
    // The transient key has a tombstone, which a WATCH of it sees.
    assertThat(write.getPosition().sequence()).isEqualTo(2);
  }

  /** Bug 25. The count includes the simulated network and disks of all three replicas. */
  @Test
  void largeWriteIsCopiedFewTimes() {
    byte[] record = createRecord(new byte[4 << 20], Records.NO_EXPIRY);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long initialBytes = threads.getCurrentThreadAllocatedBytes();

    partition.awaitSuccess(partition.submitRecord(KEY, record));
    partition.waitUntil(
        () -> partition.nodes.stream().allMatch(node -> node.getAppliedSequence() == 1));

    assertThat((threads.getCurrentThreadAllocatedBytes() - initialBytes) / record.length)
        .isBetween(3L, 32L);
  }

  private TestOperation submitAppend(String suffix) {
    return leader.submitWrite(
        List.of(KEY),
        keyspace -> {
          String value = decodeValue(keyspace.getRecord(KEY));
          keyspace.putRecord(KEY, createRecord(value == null ? suffix : value + suffix));
        });
  }

  private TestOperation submitRecords(List<Key> keys, long expiryMillis) {
    byte[] record = createRecord(new byte[1], expiryMillis);
    return leader.submitWrite(
        keys, keyspace -> keys.forEach(key -> keyspace.putRecord(key, record)));
  }

  private static List<Key> createKeys(int keyCount) {
    return IntStream.range(0, keyCount).mapToObj(index -> createKey("{slot}" + index)).toList();
  }
}
