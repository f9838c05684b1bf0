package io.headwater.partition;

import static io.headwater.partition.PartitionHarness.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.partition.PartitionHarness.Node;
import io.headwater.record.Key;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;

class BlockedReadTest {
  private final PartitionHarness partition = new PartitionHarness(3);

  @Test
  void uncachedReadDoesNotWaitForAnotherOfItsSubmission() {
    Node leader = partition.waitForLeader();
    Deque<Runnable> readTasks = new ArrayDeque<>();
    leader.readExecutor = readTasks::add;
    TestOperation blocked = createRead(createKey("a"));
    TestOperation other = createRead(createKey("b"));

    leader.replica.submitReads(false, List.of(blocked, other));
    readTasks.removeLast().run();
    partition.awaitSuccess(other);

    assertThat(readTasks).hasSize(1);
    readTasks.remove().run();
    partition.awaitSuccess(blocked);
  }

  private static TestOperation createRead(Key key) {
    return new TestOperation(List.of(key), keyspace -> keyspace.getRecord(key));
  }
}
