package io.headwater.replication.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.replication.takeover.LossWindows;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TakeoverUpgradeTest {
  @Test
  void unfencedSourceOfAnEarlierReleaseKeepsItsWindow() {
    var state = new ReplicationState();
    state.epoch = 2;
    state.agreementMillis = 9_000;
    state.takeover.ownEpochs.add(state.epoch);
    state.takeover.previousSource = "a";
    state.takeover.lossStartMillis = 5_000;
    state.takeover.unfencedSources.add("a");
    byte[] encoded = state.encodeState();
    // Format 3 only appends fields to a state without sinks.
    encoded[0] = 2;

    var promotion = LossWindows.describePromotion(ReplicationState.decodeState(encoded));

    assertThat(promotion.removedSiteStartMillis()).isEqualTo(Map.of("a", 5_000L));
  }
}
