package io.headwater.replication.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class AdoptionProgressUpgradeTest {
  /** The result of {@code encodeState} in release 0.2.0 for the values that the test asserts. */
  private static final String ENCODED_STATE =
      "02000000000000000000000000000100000000000000000000000000000000000000000000000000"
          + "00000000000000000000000000000000000000000000000000000000000000000000000000000000"
          + "00000000000000000000000000000000000001016300000100000000000000000000000000000000"
          + "000109000000000000000000000100000000000000010000000000000001044d00000101610000";

  @Test
  void skipsTheExclusiveAdoptionOfAnEarlierRelease() {
    ReplicationState state = ReplicationState.decodeState(HexFormat.of().parseHex(ENCODED_STATE));

    assertThat(state.takeover.unreachedSites).containsExactly("a");
  }
}
