package io.headwater.replication.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.record.Version;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdoptionProgressUpgradeTest {
  /** The result of {@code encodeState} in release 0.2.0 for the values that the test asserts. */
  private static final String ENCODED_STATE =
      "02000000000000000000000000000100000000000000000000000000000000000000000000000000"
          + "00000000000000000000000000000000000000000000000000000000000000000000000000000000"
          + "00000000000000000000000000000000000001016300000100000000000000000000000000000000"
          + "000109000000000000000000000100000000000000010000000000000001044d00000101610000";

  @Test
  void readsTheExclusiveAdoptionOfAnEarlierRelease() {
    ReplicationState state = ReplicationState.decodeState(HexFormat.of().parseHex(ENCODED_STATE));

    AdoptionProgress progress = state.takeover.exclusiveAdoption;
    assertThat(progress).isNotNull();
    assertThat(progress.sinkName).isEqualTo("c");
    assertThat(progress.basis.position()).isEqualTo(new Version(1, 9));
    assertThat(progress.basis.ownEpochs()).isEqualTo(List.of(1L));
    assertThat(progress.basis.lastForeignPosition()).isEqualTo(new Version(1, 4));
    assertThat(progress.slot).isEqualTo(77);
    assertThat(state.takeover.unreachedSites).containsExactly("a");
  }
}
