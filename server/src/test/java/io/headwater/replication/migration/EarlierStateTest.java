package io.headwater.replication.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.partition.log.AppliedHeader;
import io.headwater.partition.log.PartitionRole;
import io.headwater.partition.log.PartitionState;
import io.headwater.record.Version;
import io.headwater.replication.protocol.SourceTime;
import io.headwater.replication.state.ClockOffset;
import io.headwater.replication.state.GroupPositions;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.ReplicationState.TableMigration;
import io.headwater.replication.state.ReplicationStatus.Promotion;
import io.headwater.replication.takeover.LossWindows;
import java.io.IOException;
import java.io.InputStream;
import java.util.HexFormat;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EarlierStateTest {
  private static final Version FORK = new Version(1, 100);

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0"})
  void sourceKeepsItsSinksAndItsOpenLossWindow(String release) throws IOException {
    GroupPositions positions =
        migrateState(release + ".source", PartitionRole.SOURCE, new Version(2, 130));

    ReplicationState state = positions.state();
    assertThat(state.hasData()).isTrue();
    assertThat(state.source.drainRevision).isEqualTo(9);
    assertThat(state.source.sinks.get("c").completePosition).isEqualTo(new Version(1, 90));
    assertThat(state.source.sinks.get("c").fullsyncCount).isEqualTo(3);
    assertThat(positions.getPosition(5).version()).isEqualTo(new Version(2, 130));
    assertThat(positions.getShownPosition(5).version()).isEqualTo(FORK);
    Promotion promotion = LossWindows.describePromotion(state.history, 2, "a"::equals, 9000);
    assertThat(promotion.previousSource()).isEqualTo("a");
    assertThat(promotion.sourceFenced()).isFalse();
    assertThat(promotion.lossStartMillis()).isEqualTo(4000);
    assertThat(promotion.lossEndMillis()).isEqualTo(9000);
  }

  @Test
  void readsTheFieldsAfterTheEvidenceOfFormat3() throws IOException {
    ReplicationState state =
        migrateState("0.3.0.source", PartitionRole.SOURCE, new Version(2, 130)).state();

    assertThat(state.takeover.flushEpoch).isEqualTo(2);
    assertThat(state.source.activeMillis).isEqualTo(7000);
    assertThat(state.clockOffset).isEqualTo(new ClockOffset(11, 12, 13));
    assertThat(
            LossWindows.describePromotion(state.history, 2, "a"::equals, 9000)
                .removedSiteStartMillis())
        .isEqualTo(Map.of("d", 2000L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.2.0", "0.3.0"})
  void sourceInAnExclusiveAdoptionServesAgain(String release) throws IOException {
    GroupPositions positions =
        migrateState(release + ".source", PartitionRole.REJOINING, new Version(2, 130));

    assertThat(positions.partition().role()).isEqualTo(PartitionRole.SOURCE);
    assertThat(positions.state().tableMigration).isEqualTo(new TableMigration("c", 77));
    assertThat(positions.state().getInheritedHorizon()).isEqualTo(new Version(1, 40));
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0"})
  void groupWithAGapIsInexactAndHasShownTheStreamPosition(String release) throws IOException {
    GroupPositions positions = migrateState(release + ".sinkWithGap", PartitionRole.SINK, FORK);

    assertThat(positions.state().hasData()).isTrue();
    assertThat(positions.state().groups.getValue(0).inexact()).isTrue();
    assertThat(positions.getExactPosition(0).version()).isEqualTo(new Version(1, 60));
    assertThat(positions.getShownPosition(0).version()).isEqualTo(FORK);
    // Store format 1 had other leaves, so its gap extends to all groups.
    assertThat(positions.state().groups.getValue(1).inexact()).isEqualTo(release.equals("0.1.0"));
    assertThat(positions.state().sink.sourceTime).isEqualTo(new SourceTime(1, 5000, 0, 0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0"})
  void rejoiningSourceStillListsItsLostWritesButNoRepairedKey(String release) throws IOException {
    GroupPositions positions =
        migrateState(release + ".rejoiningSource", PartitionRole.REJOINING, new Version(2, 130));
    ReplicationState state = positions.state();

    positions.followLineages(state.history, _ -> state.history.getHead());

    assertThat(state.isDivergent(5, new Version(1, 101))).isTrue();
    assertThat(state.isDivergent(5, FORK)).isFalse();
    assertThat(state.isDivergent(5, new Version(2, 110))).isFalse();
  }

  /** Only release 0.1.0 makes a rejoining source list its lost writes under the new epoch. */
  @ParameterizedTest
  @CsvSource({
    "0.1.0.rejoiningSource, REJOINING, true",
    "0.2.0.rejoiningSource, REJOINING, false",
    "0.1.0.sinkWithGap, SINK, false"
  })
  void countsTheCurrentEpochAsBeforeTheUpgradeOnlyAfterAnInterruptedRejoin(
      String name, PartitionRole role, boolean expected) throws IOException {
    ReplicationState state = migrateState(name, role, new Version(2, 130)).state();

    assertThat(state.epoch < state.incidents.upgradeEpoch).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"0.1.0, 100, false", "0.2.0, 107, true", "0.3.0, 100, false", "0.3.0, 107, true"})
  void restoredSourceThatAwaitedItsSinksIsALearnerAtItsBackup(
      String release, long sequence, boolean inexact) throws IOException {
    GroupPositions positions =
        migrateState(release + ".restoredSource", PartitionRole.SOURCE, new Version(2, sequence));

    assertThat(positions.state().learner).isTrue();
    assertThat(positions.state().history.getLastEpoch()).isEqualTo(1);
    assertThat(positions.partition().role()).isEqualTo(PartitionRole.REJOINING);
    assertThat(positions.getExactPosition(5).version()).isEqualTo(FORK);
    assertThat(positions.state().groups.getValue(5).inexact()).isEqualTo(inexact);
  }

  /** Returns the state as the second leader after the upgrade reads it. */
  private static GroupPositions migrateState(String name, PartitionRole role, Version position)
      throws IOException {
    var encodings = new Properties();
    try (InputStream input =
        EarlierStateTest.class.getResourceAsStream("earlier-states.properties")) {
      encodings.load(input);
    }
    var earlier = new EarlierState(HexFormat.of().parseHex(encodings.getProperty(name)));
    PartitionState partition =
        earlier.convertPartition(AppliedHeader.EMPTY.state().withRole(role, position));
    return new GroupPositions(
        ReplicationState.decodeState(earlier.getState().encodeState()), partition);
  }
}
