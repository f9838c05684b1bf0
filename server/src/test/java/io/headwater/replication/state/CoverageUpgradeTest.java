package io.headwater.replication.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.record.Key;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import io.headwater.replication.protocol.Coverage;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CoverageUpgradeTest {
  private static final Version STREAM_POSITION = new Version(1, 100);

  @Test
  void gapsOfFormat1CoverAllLeavesFromTheLowestPosition() {
    var state = new ReplicationState();
    state.coverage.closeGap(LeafRange.ALL);
    assertThat(decodeAsFormat1(state).hasGap()).isFalse();

    state.coverage.openGap(new LeafRange(5, 6), new Version(1, 7));
    state.coverage.openGap(new LeafRange(10, 20), new Version(1, 9));
    Coverage upgraded = decodeAsFormat1(state);
    assertThat(
            IntStream.range(0, Key.LEAF_COUNT)
                .mapToObj(leaf -> upgraded.getCompletePosition(leaf, STREAM_POSITION)))
        .containsOnly(new Version(1, 7));
    assertThat(ReplicationState.decodeState(state.encodeState()).coverage.hasGap(0)).isFalse();
  }

  /** Format 2 has two more bytes after its version, and appends fields. */
  private static Coverage decodeAsFormat1(ReplicationState state) {
    byte[] current = state.encodeState();
    byte[] encoded = Arrays.copyOfRange(current, 2, current.length);
    encoded[0] = 1;
    return ReplicationState.decodeState(encoded).coverage;
  }
}
