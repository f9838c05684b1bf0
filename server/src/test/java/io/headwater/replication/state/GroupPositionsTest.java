package io.headwater.replication.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.partition.log.AppliedHeader;
import io.headwater.partition.log.PartitionRole;
import io.headwater.record.Key;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import io.headwater.replication.migration.ReplicationStateReader;
import io.headwater.replication.protocol.HistoryPosition;
import io.headwater.replication.protocol.RandomHistory;
import io.headwater.replication.protocol.RandomHistory.Snapshot;
import io.headwater.replication.protocol.SlotGroupMap;
import io.headwater.replication.protocol.SourceTime;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class GroupPositionsTest {
  private static final int SEED_COUNT = 300;

  @Test
  void followingOtherLineagesFindsEachDivergenceAndMovesNoGroup() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var model = new RandomHistory(new SplittableRandom(seed));
      Snapshot own = model.getLastSnapshot();
      GroupPositions positions = createSink(model);
      for (int change = 0; change < 3; change++) {
        SlotGroupMap<Snapshot> targets = model.selectSnapshots();

        positions.followLineages(
            model.getHistory(), slotGroup -> targets.getValue(slotGroup).position());

        ReplicationState state = positions.state();
        for (int slotGroup = 0; slotGroup < Key.SLOT_GROUP_COUNT; slotGroup += 9) {
          List<HistoryPosition> targetSteps =
              targets.getValue(slotGroup).steps().getValue(slotGroup);
          assertThat(positions.getPosition(slotGroup))
              .as("seed=%d", seed)
              .isEqualTo(own.position());
          assertThat(state.coverage.getGroupPosition(slotGroup, own.position().version()))
              .as("seed=%d", seed)
              .isEqualTo(
                  RandomHistory.findLastSharedStep(slotGroup, own, targets.getValue(slotGroup))
                      .version());
          for (HistoryPosition step : own.steps().getValue(slotGroup)) {
            assertThat(state.isDivergent(slotGroup, step.version()))
                .as("seed=%d", seed)
                .isEqualTo(!targetSteps.contains(step));
          }
        }
      }
    }
  }

  @Test
  void encodingPreservesEveryState() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var random = new SplittableRandom(seed);
      var model = new RandomHistory(random);
      GroupPositions positions = createSink(model);
      SlotGroupMap<Snapshot> targets = model.selectSnapshots();
      positions.followLineages(
          model.getHistory(), slotGroup -> targets.getValue(slotGroup).position());
      positions.closeGap(LeafRange.getSlotGroupLeaves(random.nextInt(Key.SLOT_GROUP_COUNT)));
      ReplicationState state = positions.state();
      state.epoch = random.nextLong(Long.MAX_VALUE);
      state.sourceSite = "b";
      state.learner = random.nextBoolean();
      state.restoreId = random.nextLong();
      state.sink.sourceTime =
          new SourceTime(
              1, random.nextLong(1L << 45), random.nextInt(9), random.nextInt(Integer.MAX_VALUE));
      state.sink.sourceClockLeadMillis = random.nextInt(1000);
      state.sink.heldGroups.put(3, new HistoryPosition(new Version(2, 5), 4));
      state.takeover.ownEpochs.add(random.nextLong());
      state.takeover.formerSinks = List.of(new SinkProgress("c", 4, state.sink.sourceTime));
      state.source.addSink("c", new Version(1, 2)).learner = random.nextBoolean();
      state.source.addSink("d", new Version(1, 3)).beginRun(0, random.nextLong());
      state.source.removeSink("d", new Version(1, 4));

      ReplicationState decoded = ReplicationState.decodeState(state.encodeState());

      // Encoding also fills the cache of the history's bytes, which the comparison includes.
      assertThat(decoded.encodeState()).as("seed=%d", seed).isEqualTo(state.encodeState());
      assertThat(decoded).as("seed=%d", seed).usingRecursiveComparison().isEqualTo(state);
      assertThat(ReplicationStateReader.decodeEpoch(state.encodeState())).isEqualTo(state.epoch);
      assertThat(ReplicationStateReader.decodeCoverage(state.encodeState()))
          .usingRecursiveComparison()
          .isEqualTo(state.coverage);
      assertThat(ReplicationStateReader.FORMAT.hasData(state.encodeState()))
          .isEqualTo(!state.learner);
    }
  }

  @Test
  void repairRaisesOnlyTheHorizonOfGroupsWithoutAGap() {
    GroupPositions positions = createSink(new RandomHistory(new SplittableRandom(1)));
    positions.state().coverage.openGap(LeafRange.ALL, positions.partition().position());

    positions.closeGap(LeafRange.getSlotGroupLeaves(3));

    assertThat(positions.state().groups.getValue(3).tombstoneHorizon())
        .isEqualTo(positions.partition().position());
    assertThat(positions.state().groups.getValue(4).tombstoneHorizon()).isEqualTo(Version.ZERO);
  }

  private static GroupPositions createSink(RandomHistory model) {
    var state = new ReplicationState();
    state.learner = false;
    state.history = model.getHistory();
    state.coverage.closeGap(LeafRange.ALL);
    return new GroupPositions(
        state,
        AppliedHeader.EMPTY
            .state()
            .withRole(PartitionRole.SINK, model.getLastSnapshot().position().version()));
  }
}
