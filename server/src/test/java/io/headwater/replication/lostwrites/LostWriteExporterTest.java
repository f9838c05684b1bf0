package io.headwater.replication.lostwrites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.record.Epochs;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import io.headwater.replication.protocol.History;
import io.headwater.replication.state.ReplicationState;
import org.junit.jupiter.api.Test;

/** Release 0.1.0 leaves a rejoining site with its source's history and no copy of its own. */
class LostWriteExporterTest {
  private static final Version FORK = new Version(Epochs.getHighestEpoch(1), 100);
  private static final Version POSITION = new Version(Epochs.getHighestEpoch(3), 150);
  private static final History FIRST_HISTORY =
      History.EMPTY.createBranch(FORK.epoch(), Version.ZERO, 1);

  @Test
  void recoversTheHistoryOfTheSourcesPredecessor() {
    assertThat(findOwnHistory(FORK.epoch())).isEqualTo(FIRST_HISTORY);
  }

  @Test
  void recoversTheHistoryOfARival() {
    long rivalEpoch = Epochs.getHighestEpoch(2);
    assertThat(findOwnHistory(rivalEpoch))
        .isEqualTo(FIRST_HISTORY.createBranch(rivalEpoch, FORK, 1));
  }

  private static History findOwnHistory(long ownEpoch) {
    var state = new ReplicationState();
    state.history = FIRST_HISTORY.createBranch(POSITION.epoch(), FORK, 1);
    state.takeover.ownEpochs.add(ownEpoch);
    state.coverage.closeGap(LeafRange.ALL);
    state.coverage.openGap(LeafRange.ALL, FORK);
    return LostWriteExporter.findOwnHistory(state, POSITION);
  }
}
