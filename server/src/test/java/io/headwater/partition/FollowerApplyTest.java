package io.headwater.partition;

import static io.headwater.partition.PartitionHarness.createKey;
import static io.headwater.partition.PartitionHarness.createRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.partition.PartitionHarness.Node;
import io.headwater.record.Key;
import io.headwater.record.Records;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Bug 510: small entries that change a large record kept a follower's thread for minutes. */
class FollowerApplyTest {
  private static final Key KEY = createKey("board");
  private static final int WRITE_COUNT = 100;

  private final PartitionHarness partition = new PartitionHarness(3);
  private final Random random = new Random(1);
  private final byte[] value = new byte[300 << 10];

  @Test
  void otherTasksOfTheThreadRunBetweenSlicesOfTheBacklog() {
    random.nextBytes(value);
    Node follower = partition.listFollowers().getFirst();
    follower.stallPartitionThread(Duration.ofSeconds(5));
    for (int count = 0; count < WRITE_COUNT; count++) {
      changeOneByte();
    }
    List<Long> appliedCounts = new ArrayList<>();

    sampleProgress(follower, follower.getAppliedSequence(), appliedCounts);
    partition.waitUntil(() -> follower.getAppliedSequence() == WRITE_COUNT);
    partition.simulator.runFor(Duration.ofMillis(100));

    // One slice ends with the record that takes it beyond 1 MiB.
    assertThat(appliedCounts).allSatisfy(count -> assertThat(count).isLessThanOrEqualTo(4));
    assertThat(appliedCounts.stream().mapToLong(Long::longValue).sum()).isEqualTo(WRITE_COUNT);
    assertThat(follower.replica.getStore().getRecord(KEY))
        .isEqualTo(createRecord(value, Records.NO_EXPIRY));
  }

  @Test
  void changeOfACachedLargeRecordReadsNoStoredRow() {
    random.nextBytes(value);
    Node follower = partition.listFollowers().getFirst();
    changeOneByte();
    partition.waitUntil(() -> follower.getAppliedSequence() == 1);
    follower.replica.getStore().flush(() -> {});
    partition.simulator.runFor(Duration.ofSeconds(1));
    changeOneByte();
    partition.waitUntil(() -> follower.getAppliedSequence() == 2);
    long initialReadCount = follower.engine.openEngine(0).getPointReadCount();

    for (int count = 0; count < WRITE_COUNT; count++) {
      changeOneByte();
    }
    partition.waitUntil(() -> follower.getAppliedSequence() == 2 + WRITE_COUNT);

    assertThat(follower.engine.openEngine(0).getPointReadCount()).isEqualTo(initialReadCount);
  }

  private void changeOneByte() {
    value[random.nextInt(value.length)]++;
    partition.awaitSuccess(partition.submitRecord(KEY, createRecord(value, Records.NO_EXPIRY)));
  }

  /** Stands for another partition, and records how many changes precede each of its tasks. */
  private static void sampleProgress(Node follower, long lastSequence, List<Long> appliedCounts) {
    follower.scheduler.execute(
        () -> {
          long sequence = follower.getAppliedSequence();
          appliedCounts.add(sequence - lastSequence);
          if (sequence < WRITE_COUNT) {
            sampleProgress(follower, sequence, appliedCounts);
          }
        });
  }
}
