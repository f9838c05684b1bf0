package io.headwater.partition.repair;

import static io.headwater.partition.PartitionHarness.createRecord;
import static io.headwater.partition.PartitionHarness.decodeValue;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.headwater.delta.Deltas;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Keyspace;
import io.headwater.partition.PartitionHarness;
import io.headwater.partition.PartitionHarness.Node;
import io.headwater.partition.leader.PartitionLeader;
import io.headwater.partition.log.DivergenceHook;
import io.headwater.partition.log.DivergenceHook.Verdict;
import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.record.SlotGroups;
import io.headwater.record.Version;
import io.headwater.storage.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;

/** Three replicas of one partition, whose log entries a test builds as a sink's leader does. */
final class RepairedPartition {
  private record ListingHook(PartitionLeader leader, Map<Key, Verdict> verdicts)
      implements DivergenceHook {
    @Override
    public Verdict classifyChange(Key key, KeyState published, KeyState next) {
      return verdicts.getOrDefault(key, Verdict.NONE);
    }

    /** Appends to the key's row, so that a second listing shows. */
    @Override
    public void listKey(Key key, KeyState replaced, KeyState current, Verdict verdict) {
      byte[] row = leader.getPendingState().findRow(Table.UNRESOLVED_WRITES, key.getBytes());
      String text =
          (row == null ? "" : new String(row, UTF_8) + ",")
              + formatRecord(replaced == null ? null : replaced.record());
      leader
          .getEntryBuilder()
          .changeRow(Table.UNRESOLVED_WRITES, key.getBytes(), text.getBytes(UTF_8));
    }
  }

  static final String ABSENT = "absent";
  static final String DIVERGED = Failure.DIVERGED.name();

  final PartitionHarness harness = new PartitionHarness(3);
  final Map<Key, Verdict> verdicts = new HashMap<>();

  /** How often a leader may still call {@link RepairFinisher#advanceRepairs}. */
  int remainingFinisherSteps;

  private long lastSequence;

  RepairedPartition() {
    harness.leadershipListener = this::startFinisher;
    startFinisher(harness.waitForLeader().leader);
  }

  private void startFinisher(PartitionLeader leader) {
    var finisher =
        new RepairFinisher(
            leader, new ListingHook(leader, verdicts), leader.getEntryBuilder()::commitEntry);
    leader
        .getScheduler()
        .scheduleRepeatedly(
            Duration.ofMillis(25),
            () -> {
              if (remainingFinisherSteps > 0) {
                remainingFinisherSteps--;
                finisher.advanceRepairs();
              }
            });
  }

  /** Commits the entry that {@code builder} collects, and waits until the leader has applied it. */
  void commitEntry(Consumer<PartitionLeader> builder) {
    boolean[] applied = {false};
    proposeEntry(builder, () -> applied[0] = true);
    harness.waitUntil(() -> applied[0]);
  }

  void proposeEntry(Consumer<PartitionLeader> builder, Runnable onApplied) {
    PartitionLeader leader = harness.waitForLeader().leader;
    leader
        .getScheduler()
        .execute(
            () -> {
              builder.accept(leader);
              leader.getEntryBuilder().commitEntry(onApplied);
            });
  }

  /** Writes the visible {@code value}, which may be {@link #ABSENT}, to each of {@code keys}. */
  void writeKeys(List<Key> keys, String value) {
    commitEntry(leader -> keys.forEach(key -> writeKey(leader, key, value)));
  }

  void writeKey(PartitionLeader leader, Key key, String value) {
    leader.getEntryBuilder().changeKey(key, createState(key, ++lastSequence, value), null);
  }

  /** Like {@link #writeKeys}, for unpublished changes. */
  void repairKeys(List<Key> keys, String value) {
    commitEntry(leader -> keys.forEach(key -> repairKey(leader, key, ++lastSequence, value)));
  }

  void repairKey(PartitionLeader leader, Key key, long sequence, String value) {
    KeyState next = createState(key, sequence, value);
    KeyState current = leader.getPendingState().getKeyState(key);
    byte[] delta =
        current == null || current.record() == null || next.record() == null
            ? null
            : Deltas.encodeDelta(current.record(), next.record());
    var _ = UndoLog.changeKey(leader, key, next, delta, new ListingHook(leader, verdicts));
  }

  void purgeTombstone(Key key) {
    commitEntry(
        leader -> {
          Version version = leader.getPendingState().getKeyMetadata(key).version();
          leader.getEntryBuilder().changeKey(key, null, null);
          leader
              .getEntryBuilder()
              .setState(leader.getPendingState().getState().withPurgedThrough(version));
        });
  }

  void publishGroup(Key key) {
    commitEntry(leader -> UndoLog.publishGroups(leader, SlotGroups.createMask(key.getSlotGroup())));
  }

  void discardChanges() {
    commitEntry(leader -> UndoLog.discardGroups(leader, SlotGroups.ALL));
  }

  /** Lets the leader propose the entries of one call, and waits until they are applied. */
  void runFinisherStep() {
    remainingFinisherSteps = 1;
    harness.waitUntil(() -> remainingFinisherSteps == 0);
    commitEntry(_ -> {});
  }

  void waitUntilSettled() {
    do {
      runFinisherStep();
    } while (!harness.waitForLeader().replica.getAppliedState().isSettled());
  }

  /** Waits until every replica serves and has applied an entry after the earlier faults. */
  void waitUntilRecovered() {
    harness.waitUntil(
        () ->
            harness.nodes.stream()
                .allMatch(
                    node ->
                        node.replica.isServing()
                            && node.replica.getRaftGroup().getStatus().current()));
    harness.simulator.runFor(Duration.ofSeconds(3));
    commitEntry(_ -> {});
  }

  /** Returns the value of {@code key}, {@link #ABSENT}, or the name of the failure. */
  String readValue(Node node, Key key) {
    return runRead(node, List.of(key), keyspace -> formatRecord(keyspace.getRecord(key)));
  }

  /** Returns the result of {@code read} as a string, or the name of the failure. */
  String runRead(Node node, List<Key> keys, Function<Keyspace, Object> read) {
    Object[] result = new Object[1];
    Failure failure =
        harness.awaitOutcome(node.submitRead(keys, keyspace -> result[0] = read.apply(keyspace)));
    return failure != null ? failure.name() : String.valueOf(result[0]);
  }

  /** Returns the keys of a whole scan in pages of {@code pageSize}. */
  List<Key> scanKeys(Node node, int pageSize) {
    List<Key> keys = new ArrayList<>();
    long[] cursor = {0};
    do {
      long start = cursor[0];
      List<Key> page = new ArrayList<>();
      harness.awaitSuccess(
          node.submitRead(
              List.of(),
              keyspace -> {
                page.clear();
                cursor[0] = keyspace.scanKeys(start, pageSize, page::add);
              }));
      keys.addAll(page);
    } while (cursor[0] != 0);
    return keys;
  }

  /** Returns the values that each listing of a key has reported, separated by commas. */
  Map<Key, String> readListing(Node node) {
    Map<Key, String> listing = new TreeMap<>();
    node.replica
        .getStore()
        .scanTable(
            Table.UNRESOLVED_WRITES,
            new byte[0],
            (key, value) -> listing.put(new Key(key), new String(value, UTF_8)) == null);
    return listing;
  }

  static int countRows(Node node, Table table) {
    List<byte[]> rowKeys = new ArrayList<>();
    node.replica.getStore().scanTable(table, new byte[0], (rowKey, _) -> rowKeys.add(rowKey));
    return rowKeys.size();
  }

  static String formatRecord(byte[] record) {
    return record == null ? ABSENT : decodeValue(record);
  }

  private static KeyState createState(Key key, long sequence, String value) {
    return KeyState.createState(
        key, new Version(1, sequence), value.equals(ABSENT) ? null : createRecord(value));
  }
}
