package io.headwater.partition.read;

import static io.headwater.partition.PartitionHarness.createKey;
import static io.headwater.partition.PartitionHarness.createRecord;
import static io.headwater.partition.PartitionHarness.decodeValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.TimeSliceException;
import io.headwater.keyspace.WorkMeter;
import io.headwater.partition.PartitionHarness;
import io.headwater.partition.PartitionHarness.Node;
import io.headwater.partition.TestOperation;
import io.headwater.record.Key;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadPipelineTest {
  private static final Key KEY = createKey("{slot}key");
  private static final Key SECOND_KEY = createKey("{slot}second");

  private final PartitionHarness partition = new PartitionHarness(3);
  private final Node leader = partition.waitForLeader();
  private final Node follower = partition.listFollowers().getFirst();

  @Test
  void followerReadWaitsUntilItHasAppliedAcknowledgedWrites() {
    follower.stallPartitionThread(Duration.ofSeconds(1));
    partition.writeValue(KEY, "new");
    assertThat(follower.getAppliedSequence()).isZero();

    assertThat(follower.readValue(KEY)).isEqualTo("new");
  }

  @Test
  void followerRefusesAReadThatRequiresTheLeader() {
    var read = new TestOperation(List.of(KEY), _ -> {});

    follower.replica.submitReads(false, List.of(read));

    assertThat(partition.awaitOutcome(read)).isEqualTo(Failure.NOT_LEADER);
  }

  @Test
  void leaderReadsCommittedChangesBeforeItAppliesThem() {
    TestOperation write = partition.submitRecord(KEY, createRecord("new"));
    partition.waitUntil(() -> write.getRunCount() == 1);
    leader.stallPartitionThread(Duration.ofSeconds(10));
    partition.awaitSuccess(write);

    assertThat(leader.readValue(KEY)).isEqualTo("new");
    assertThat(leader.getAppliedSequence()).isZero();
  }

  @Test
  void leaderWithoutAMajorityAnswersNoRead() {
    partition.writeValue(KEY, "old");
    assertThat(leader.readValue(KEY)).isEqualTo("old");
    partition.listFollowers().forEach(node -> node.process.pause());

    TestOperation read = leader.submitRead(List.of(KEY), keyspace -> keyspace.getRecord(KEY));

    assertThat(partition.awaitOutcome(read)).isEqualTo(Failure.UNAVAILABLE);
  }

  @Test
  void readOfSeveralKeysIgnoresAWriteDuringItsRun() {
    partition.writeValue(KEY, "old");
    partition.writeValue(SECOND_KEY, "old");
    List<String> values = new ArrayList<>();

    TestOperation read =
        follower.submitRead(
            List.of(KEY, SECOND_KEY),
            keyspace -> {
              values.add(decodeValue(keyspace.getRecord(KEY)));
              partition.writeValue(SECOND_KEY, "new");
              partition.waitUntil(() -> follower.getAppliedSequence() == 3);
              values.add(decodeValue(keyspace.getRecord(SECOND_KEY)));
            });

    partition.awaitSuccess(read);
    assertThat(values).containsExactly("old", "old");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void secondReadOfSeveralKeysRunsFromTheCache(boolean atLeader) {
    partition.writeValue(KEY, "value");
    Node node = atLeader ? leader : follower;
    partition.waitUntil(() -> node.getAppliedSequence() == 1);
    List<String> values = new ArrayList<>();
    List<Boolean> limitedRuns = new ArrayList<>();
    Consumer<Keyspace> action =
        keyspace -> {
          values.add(decodeValue(keyspace.getRecord(SECOND_KEY)));
          values.add(decodeValue(keyspace.getRecord(KEY)));
          limitedRuns.add(!tryChargeWork(WorkMeter.EVENT_LOOP_UNITS + 1));
        };

    partition.awaitSuccess(node.submitRead(List.of(KEY, SECOND_KEY), action));
    partition.awaitSuccess(node.submitRead(List.of(KEY, SECOND_KEY), action));

    assertThat(values).containsExactly(null, "value", null, "value");
    assertThat(limitedRuns).containsExactly(false, true);
  }

  @Test
  void cachedReadOfSeveralKeysIsRepeatedAfterAWriteDuringItsRun() {
    partition.writeValue(KEY, "old");
    partition.writeValue(SECOND_KEY, "old");
    partition.waitUntil(() -> leader.getAppliedSequence() == 2);
    leader.readValue(KEY);
    leader.readValue(SECOND_KEY);
    List<String> results = new ArrayList<>();

    TestOperation read =
        leader.submitRead(
            List.of(KEY, SECOND_KEY),
            keyspace -> {
              String value = decodeValue(keyspace.getRecord(SECOND_KEY));
              if (results.isEmpty()) {
                partition.writeValue(SECOND_KEY, "new");
                partition.waitUntil(() -> leader.getAppliedSequence() == 3);
              }
              results.add(value + keyspace.getChangeToken(SECOND_KEY).sequence());
            });

    partition.awaitSuccess(read);
    assertThat(results.getLast()).isEqualTo("new3");
  }

  @Test
  void readOfAnExpiredKeyCommitsItsDelete() {
    long expiryMillis = partition.getTimeMillis() + 60_000;
    partition.awaitSuccess(partition.submitRecord(KEY, createRecord(new byte[1], expiryMillis)));
    leader.process.jumpWallClock(Duration.ofMinutes(2));

    assertThat(leader.readValue(KEY)).isNull();

    // The follower's clock has not reached the expiry time.
    assertThat(follower.readValue(KEY)).isNull();
  }

  @Test
  void readAboveTheWorkLimitIsRepeatedWithoutOne() {
    TestOperation read =
        follower.submitRead(
            List.of(KEY), _ -> WorkMeter.chargeWork(WorkMeter.SHARED_THREAD_UNITS + 1));

    partition.awaitSuccess(read);
    assertThat(read.getRunCount()).isEqualTo(2);
  }

  @Test
  void readThatThrowsFailsAlone() {
    TestOperation read =
        follower.submitRead(
            List.of(KEY),
            _ -> {
              throw new IllegalStateException("injected failure");
            });

    assertThat(partition.awaitOutcome(read)).isEqualTo(Failure.UNAVAILABLE);
    assertThat(follower.readValue(KEY)).isNull();
  }

  private static boolean tryChargeWork(long units) {
    try {
      WorkMeter.chargeWork(units);
      return true;
    } catch (TimeSliceException _) {
      return false;
    }
  }
}
