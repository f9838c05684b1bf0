package io.headwater.partition.write;

import static io.headwater.partition.PartitionHarness.createKey;
import static io.headwater.partition.PartitionHarness.createRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.keyspace.Failure;
import io.headwater.partition.PartitionHarness;
import io.headwater.partition.PartitionHarness.Node;
import io.headwater.partition.TestOperation;
import io.headwater.record.Key;
import io.headwater.simulation.MemoryEngine;
import java.time.Duration;
import java.util.List;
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
  void followerRefusesAWriteWithoutReadingItsKeys() {
    Node follower = partition.listFollowers().getFirst();
    MemoryEngine followerEngine = follower.engine.openEngine(0);
    long readCount = followerEngine.getKeyReadCount();

    TestOperation write = follower.submitWrite(List.of(KEY), _ -> {});

    assertThat(partition.awaitOutcome(write)).isEqualTo(Failure.NOT_LEADER);
    assertThat(followerEngine.getKeyReadCount()).isEqualTo(readCount);
  }
}
