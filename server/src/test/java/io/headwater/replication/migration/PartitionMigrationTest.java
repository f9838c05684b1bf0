package io.headwater.replication.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.binary.ByteWriter;
import io.headwater.partition.PartitionHarness;
import io.headwater.record.Key;
import io.headwater.record.Slots;
import io.headwater.record.Version;
import io.headwater.replication.lostwrites.MissedRemovals;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.RowRange;
import io.headwater.replication.state.UnresolvedWrite;
import io.headwater.storage.Table;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The rows have the layouts of release 0.3.0, and are too many for one log entry. */
class PartitionMigrationTest {
  private static final int ROW_COUNT = 600;
  private static final Version VERSION = new Version(1, 7);

  private final PartitionHarness harness = new PartitionHarness(1);
  private final ReplicationState state = new ReplicationState();
  private final LeaderContext context =
      new LeaderContext(harness.nodes.getFirst().leader, state, null);
  private final List<Key> keys =
      IntStream.range(0, ROW_COUNT)
          .mapToObj(index -> PartitionHarness.createKey("{tag}" + index))
          .toList();

  @Test
  void listsOnlyTheOfferedChangesOfThePartlyAdoptedSlot() {
    state.tableMigration =
        new ReplicationState.TableMigration("c", Slots.computeSlot(keys.getFirst().getBytes()));

    migrateRows(
        () -> {
          keys.forEach(key -> addOfferedChange("c", key));
          addOfferedChange("c", PartitionHarness.createKey("{other}"));
          addOfferedChange("d", keys.getFirst());
        });

    assertThat(state.incidents.countWrites(UnresolvedWrite.Kind.CONFLICT)).isEqualTo(ROW_COUNT);
    assertThat(findFirstRow(Table.OFFERED_CHANGES)).isNull();
  }

  @Test
  void keepsTheKeysOfUnchangedWritesForTheConflictCheck() {
    state.tableMigration = new ReplicationState.TableMigration("", 0);
    state.source.addSink("a", Version.ZERO).lostWriteCount = 1;

    migrateRows(() -> keys.forEach(this::addReplayableWrite));

    assertThat(keys).allMatch(key -> MissedRemovals.mayContainKey(context, key));
    assertThat(findFirstRow(Table.REPLAYABLE_WRITES)).isNull();
  }

  private void migrateRows(Runnable rowWriter) {
    var finished = new AtomicBoolean();
    context
        .getScheduler()
        .execute(
            () -> {
              rowWriter.run();
              context.commitState(
                  () -> PartitionMigration.migrateTables(context, () -> finished.set(true)));
            });
    harness.waitUntil(finished::get);
    assertThat(state.tableMigration).isNull();
  }

  private void addOfferedChange(String sink, Key key) {
    int slot = Slots.computeSlot(key.getBytes());
    var rowKey = new ByteWriter().writeString(sink).writeByte(key.getSlotGroup());
    rowKey.writeByte(slot >>> Byte.SIZE).writeByte(slot).writeBytes(key.getBytes());
    var value = new ByteWriter().writeByte(2);
    VERSION.writeTo(value);
    VERSION.writeTo(value);
    value.writeNullableBytes(PartitionHarness.createRecord("offered")).writeBytes(new byte[3]);
    context
        .getEntryBuilder()
        .changeRow(Table.OFFERED_CHANGES, rowKey.toByteArray(), value.toByteArray());
  }

  /** Every second row has a retained index entry. */
  private void addReplayableWrite(Key key) {
    var value = new ByteWriter();
    VERSION.writeTo(value);
    boolean retained = keys.indexOf(key) % 2 == 0;
    value.writeVarint(300).writeBoolean(retained);
    if (retained) {
      VERSION.writeTo(value);
      value.writeVarint(200);
    }
    context
        .getEntryBuilder()
        .changeRow(
            Table.REPLAYABLE_WRITES,
            new ByteWriter().writeByte(0).writeBytes(key.getBytes()).toByteArray(),
            value.writeSizedBytes(key.getBytes()).toByteArray());
  }

  private byte[] findFirstRow(Table table) {
    byte[] prefix = table == Table.OFFERED_CHANGES ? new byte[] {1} : new byte[] {0};
    return RowRange.matchPrefix(prefix).findFirstValue(context.getStore(), table);
  }
}
