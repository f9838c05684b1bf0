package io.headwater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.collection.CollectionEdit;
import io.headwater.collection.CollectionStore;
import io.headwater.collection.CollectionView;
import io.headwater.collection.ValueType;
import io.headwater.keyspace.Keyspace;
import io.headwater.record.Key;
import io.headwater.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leader answers reads between any two tasks of its partition thread, without that thread. */
class UnappliedReadTest {
  private static final String NODE = "a-1";
  private static final List<String> KEYS = List.of("{player}:profile", "{player}:inventory");
  private static final int MAX_TASK_COUNT = 2_000;

  private final CoreDeployment deployment = new CoreDeployment(1, List.of("a"), 1, 1);
  private final Queue<Runnable> heldTasks = new ArrayDeque<>();
  private boolean holding;

  @BeforeEach
  void startNode() {
    deployment.partitionSchedulerFactory =
        process -> new HoldingScheduler(process.createScheduler());
    deployment.waitUntilStreaming(NODE);
    deployment.crashNode(NODE);
    deployment.startNode(NODE);
    deployment.createSource(NODE);
    deployment.waitUntilStreaming(NODE);
    KEYS.forEach(key -> deployment.writeKey(NODE, key));
  }

  @Test
  void readOfSeveralKeysSeesACommittedEntryAsAWhole() {
    holding = true;
    var delete =
        deployment.submitOperation(
            NODE,
            KEYS,
            true,
            keyspace -> KEYS.forEach(key -> keyspace.deleteRecord(createKey(key))));

    for (int count = 0; count < MAX_TASK_COUNT && readPresentKeys(KEYS).equals(KEYS); count++) {
      runHeldTask();
    }

    assertThat(readPresentKeys(KEYS)).isEmpty();
    assertThat(delete).isCompletedWithValue(null);
    assertThat(getTombstoneBytes()).as("the entry is not applied").isZero();
  }

  @Test
  void readDoesNotWaitForThePurgeOfItsTombstone() {
    deployment.deleteKey(NODE, KEYS.getFirst());
    deployment.simulator.runUntil(() -> getTombstoneBytes() > 0, CoreDeployment.TIMEOUT);
    holding = true;

    for (int count = 0; count < MAX_TASK_COUNT && getTombstoneBytes() > 0; count++) {
      assertThat(readPresentKeys(List.of(KEYS.getFirst()))).isEmpty();
      runHeldTask();
    }

    assertThat(getTombstoneBytes()).isZero();
  }

  @Test
  void readOfAPagedCollectionSeesThePagesOfACommittedEntry() {
    var create =
        deployment.submitOperation(
            NODE, List.of("list"), true, keyspace -> pushElements(keyspace, 100, 0));
    assertThat(deployment.awaitResult(create)).isNull();
    deployment.simulator.runFor(Duration.ofMillis(100));
    holding = true;
    var push =
        deployment.submitOperation(
            NODE, List.of("list"), true, keyspace -> pushElements(keyspace, 1, 7));
    for (int count = 0; count < MAX_TASK_COUNT && !push.isDone(); count++) {
      runHeldTask();
    }
    assertThat(push).isCompletedWithValue(null);

    byte[][] firstElement = new byte[1][];
    var read =
        deployment.submitOperation(
            NODE,
            List.of("list"),
            false,
            keyspace -> firstElement[0] = openList(keyspace).getMember(0));
    for (int count = 0; count < MAX_TASK_COUNT && !read.isDone(); count++) {
      deployment.simulator.runFor(Duration.ofMillis(20));
      runHeldTask();
    }

    assertThat(read).isCompletedWithValue(null);
    assertThat(firstElement[0][0]).isEqualTo((byte) 7);
  }

  private static void pushElements(Keyspace keyspace, int count, int firstByte) {
    byte[] element = Arrays.copyOf(new byte[] {(byte) firstByte}, 1000);
    var edit =
        new CollectionEdit(openList(keyspace))
            .insertElements(0, Collections.nCopies(count, element));
    CollectionStore.applyEdit(keyspace, createKey("list"), edit);
  }

  private static CollectionView openList(Keyspace keyspace) {
    Key key = createKey("list");
    return CollectionStore.openCollection(keyspace, key, ValueType.LIST, keyspace.getRecord(key));
  }

  private List<String> readPresentKeys(List<String> keys) {
    List<String> presentKeys = new ArrayList<>(keys);
    var read =
        deployment.submitOperation(
            NODE,
            keys,
            false,
            keyspace -> presentKeys.removeIf(key -> keyspace.getRecord(createKey(key)) == null));
    deployment.simulator.runFor(Duration.ofMillis(20));
    assertThat(read).isCompletedWithValue(null);
    return presentKeys;
  }

  /** Runs one task of the partition thread, and lets the entries that it proposes commit. */
  private void runHeldTask() {
    if (!heldTasks.isEmpty()) {
      heldTasks.remove().run();
    }
    deployment.simulator.runFor(Duration.ofMillis(50));
  }

  private long getTombstoneBytes() {
    return deployment.hosts.get(NODE).store.openPartition(0).getTombstoneBytes();
  }

  private static Key createKey(String name) {
    return new Key(name.getBytes(UTF_8));
  }

  private final class HoldingScheduler implements Scheduler {
    private final Scheduler delegate;

    HoldingScheduler(Scheduler delegate) {
      this.delegate = delegate;
    }

    @Override
    public void execute(Runnable task) {
      delegate.execute(() -> runOrHoldTask(task));
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
      delegate.schedule(delay, () -> runOrHoldTask(task));
    }

    private void runOrHoldTask(Runnable task) {
      if (holding) {
        heldTasks.add(() -> delegate.execute(task));
      } else {
        task.run();
      }
    }
  }
}
