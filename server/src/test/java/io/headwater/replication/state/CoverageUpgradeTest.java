package io.headwater.replication.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.record.Key;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import io.headwater.replication.protocol.Coverage;
import io.headwater.replication.protocol.CoveredSite;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CoverageUpgradeTest {
  private static final Version STREAM_POSITION = new Version(1, 100);

  @Test
  void gapsOfFormat1CoverAllLeavesFromTheLowestPosition() {
    var state = new ReplicationState();
    state.coverage.closeGap(LeafRange.ALL);
    assertThat(decodeAsFormat1(state).coverage.hasGap()).isFalse();

    state.coverage.openGap(new LeafRange(5, 6), new Version(1, 7));
    state.coverage.openGap(new LeafRange(10, 20), new Version(1, 9));
    Coverage upgraded = decodeAsFormat1(state).coverage;
    assertThat(
            IntStream.range(0, Key.LEAF_COUNT)
                .mapToObj(leaf -> upgraded.getCompletePosition(leaf, STREAM_POSITION)))
        .containsOnly(new Version(1, 7));
    assertThat(ReplicationState.decodeState(state.encodeState()).coverage.hasGap(0)).isFalse();
  }

  @Test
  void agreementOfAnEarlierReleaseCoversOnlyTheConfiguredSites() {
    var state = new ReplicationState();
    state.sink.coveredSites = List.of(new CoveredSite("a", /* progressKnown= */ true));
    SinkState upgraded = decodeAsFormat1(state).sink;

    assertThat(upgraded.coversAllSites(createDirective())).as("coversAllSites").isTrue();
    assertThat(upgraded.coversAllSites(createDirective("c"))).isFalse();
    assertThat(state.sink.coversAllSites(createDirective())).isFalse();
  }

  private static SiteDirective createDirective(String... changedSites) {
    List<SiteDirective.RemoteSite> sites =
        List.of(
            new SiteDirective.RemoteSite("a", false, 0, true),
            new SiteDirective.RemoteSite("c", false, 0, true));
    return new SiteDirective(1, 1, "a", 0, false, sites, List.of());
  }

  /** Format 2 has two more bytes after its version, and appends fields. */
  private static ReplicationState decodeAsFormat1(ReplicationState state) {
    byte[] current = state.encodeState();
    byte[] encoded = Arrays.copyOfRange(current, 2, current.length);
    encoded[0] = 1;
    return ReplicationState.decodeState(encoded);
  }
}
