package io.headwater.partition;

import static io.headwater.partition.PartitionHarness.createKey;
import static io.headwater.partition.PartitionHarness.createRecord;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.partition.PartitionHarness.Node;
import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.record.Records;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.KeyWrite;
import io.headwater.storage.PartitionStore;
import io.headwater.storage.StoreBatch;
import io.headwater.storage.StoredRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only the leader reads a record to change it (journal/decisions/blind-followers.md). */
class BlindFollowerTest {
  private static final Key KEY = createKey("profile");
  private static final int VALUE_BYTES = 3000;

  private final PartitionHarness partition = new PartitionHarness(3);
  private final Map<Key, byte[]> values = new LinkedHashMap<>();
  private Random random = new Random(1);

  @Test
  void uniformWritesReadNothingAtAFollower() {
    List<Key> keys = IntStream.range(0, 50).mapToObj(index -> createKey("key:" + index)).toList();
    Set<Integer> baseIds = new HashSet<>();
    List<Long> initialReadCounts = countFollowerReads();

    for (int round = 0; round < 20; round++) {
      keys.forEach(key -> changeValue(key, VALUE_BYTES, 20));
      flushStores();
      baseIds.add(readBaseId(partition.waitForLeader(), keys.getFirst()));
    }

    assertThat(countFollowerReads()).isEqualTo(initialReadCounts);
    assertThat(baseIds).as("the bases of one key").hasSizeBetween(2, 5);
    verifyReplicas();
  }

  @Test
  void followerWithAnEarlierCheckpointComposesIncrementsWithItsRow() {
    changeValue(KEY, 100 << 10, 0);
    changeValue(KEY, 100 << 10, 2000);
    flushStores();
    // This change is a patch from the base, and stays in the leader's write buffer.
    changeValue(KEY, 100 << 10, 1);
    waitForApply();
    Node follower = partition.listFollowers().getFirst();
    follower.replica.getStore().flush(() -> {});
    waitForApply();
    long initialReadCount = follower.engine.openEngine(0).getKeyReadCount();

    changeValue(KEY, 100 << 10, 1);
    changeValue(KEY, 100 << 10, 1);
    flushStores();

    assertThat(follower.engine.openEngine(0).getKeyReadCount() - initialReadCount)
        .as("rows that the follower's checkpoint has composed with increments")
        .isEqualTo(1);
    verifyReplicas();
  }

  /** The sizes are inline, below and above the limit of a logged rebase, and large. */
  @ParameterizedTest
  @ValueSource(ints = {100, VALUE_BYTES, 100 << 10, 200 << 10})
  void replicasAgreeThroughRestartsAndLeaderChanges(int valueBytes) {
    random = new Random(valueBytes);
    List<Key> keys = List.of(createKey("a"), createKey("b"), createKey("c"));
    for (int step = 0; step < 150; step++) {
      Key key = keys.get(random.nextInt(keys.size()));
      Node node = partition.nodes.get(random.nextInt(partition.nodes.size()));
      switch (random.nextInt(20)) {
        case 0 -> flushStores();
        case 1 -> node.replica.getStore().flush(() -> {});
        case 2 -> {
          partition.restartNode(node);
          partition.simulator.runFor(Duration.ofSeconds(5));
        }
        case 3, 4 -> node.replica.getStore().getRecord(key);
        // Its next batch has several changes of a key.
        case 5, 6 -> node.stallPartitionThread(Duration.ofMillis(100));
        default ->
            changeValue(key, valueBytes, 1 + random.nextInt(Math.min(valueBytes / 20, 2000)));
      }
    }
    verifyReplicas();
  }

  @Test
  void followerWithAnotherBaseIsReplacedBeforeItAnswers() {
    Node follower = injectWrongBase();
    changeValue(KEY, VALUE_BYTES, 20);
    waitForApply();

    assertThatThrownBy(() -> follower.replica.getStore().getRecord(KEY))
        .isInstanceOf(DamagedDataException.class);
    TestOperation read = follower.submitRead(List.of(KEY), keyspace -> keyspace.getRecord(KEY));
    assertThat(partition.awaitOutcome(read)).isNotNull();
    partition.simulator.runFor(Duration.ofSeconds(10));
    verifyReplicas();
  }

  @Test
  void followerWithAnotherCachedBaseIsReplacedAtTheNextChange() {
    Node follower = injectWrongBase();
    follower.replica.getStore().getRecord(KEY);

    changeValue(KEY, VALUE_BYTES, 20);

    partition.simulator.runFor(Duration.ofSeconds(10));
    flushStores();
    // Its cache would hide the stored base.
    partition.restartNode(follower);
    partition.simulator.runFor(Duration.ofSeconds(10));
    verifyReplicas();
  }

  @Test
  void leaderWithADamagedBaseProposesNoPatch() {
    changeValue(KEY, VALUE_BYTES, 20);
    flushStores();
    Node leader = partition.waitForLeader();
    assertThat(leader.engine.openEngine(0).damageRecord(KEY)).isTrue();
    byte[] value = values.get(KEY).clone();
    value[0]++;

    TestOperation write = partition.submitRecord(KEY, createRecord(value, Records.NO_EXPIRY));

    assertThat(partition.awaitOutcome(write)).isNotNull();
    partition.simulator.runFor(Duration.ofSeconds(10));
    verifyReplicas();
  }

  /** Makes a follower store the current record as its base, with the next patch from the base. */
  private Node injectWrongBase() {
    changeValue(KEY, VALUE_BYTES, 20);
    // Patches insert this byte, so none of them fits the wrong base.
    byte[] original = values.get(KEY);
    byte[] longer = new byte[original.length + 1];
    System.arraycopy(original, 0, longer, 1, original.length);
    values.put(KEY, longer);
    changeValue(KEY, VALUE_BYTES, 0);
    flushStores();
    KeyState state = partition.waitForLeader().replica.getStore().getState(KEY);
    Node follower = partition.listFollowers().getFirst();
    PartitionStore store = follower.replica.getStore();
    StoreBatch batch = store.beginBatch();
    batch.changeKey(KeyWrite.createWhole(KEY, state.metadata(), state));
    batch.commit(store.getHeader());
    return follower;
  }

  /** Changes four runs of {@code byteCount} bytes, or creates a value of {@code valueBytes}. */
  private void changeValue(Key key, int valueBytes, int byteCount) {
    byte[] value = values.computeIfAbsent(key, _ -> createBytes(valueBytes));
    for (int run = 0; run < 4; run++) {
      int offset = random.nextInt(value.length - byteCount);
      System.arraycopy(createBytes(byteCount), 0, value, offset, byteCount);
    }
    partition.awaitSuccess(partition.submitRecord(key, createRecord(value, Records.NO_EXPIRY)));
  }

  private byte[] createBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private void waitForApply() {
    partition.simulator.runFor(Duration.ofSeconds(1));
  }

  private void flushStores() {
    waitForApply();
    List<Node> flushedNodes = new ArrayList<>();
    partition.nodes.forEach(node -> node.replica.getStore().flush(() -> flushedNodes.add(node)));
    partition.waitUntil(() -> flushedNodes.size() == partition.nodes.size());
  }

  private List<Long> countFollowerReads() {
    return partition.listFollowers().stream()
        .map(node -> node.engine.openEngine(0).getKeyReadCount())
        .toList();
  }

  private static int readBaseId(Node node, Key key) {
    return StoredRows.readRow(node.replica.getStore(), key).baseId();
  }

  private void verifyReplicas() {
    flushStores();
    for (Node node : partition.nodes) {
      assertThat(node.replica.isServing()).isTrue();
      values.forEach(
          (key, value) -> {
            assertThat(node.replica.getStore().getRecord(key))
                .isEqualTo(createRecord(value, Records.NO_EXPIRY));
            assertThat(readBaseId(node, key)).isEqualTo(readBaseId(partition.waitForLeader(), key));
          });
    }
  }
}
