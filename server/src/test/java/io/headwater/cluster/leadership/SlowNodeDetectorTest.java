package io.headwater.cluster.leadership;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.NodeHealth;
import io.headwater.cluster.model.Resource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SlowNodeDetectorTest {
  private static final int SAMPLES_PER_HOUR = 1800;
  private static final NodeHealth FAST_PEER = new NodeHealth(1, null, createDelays(0.0005));

  @Test
  void nodeOfHalfTheSpeedKeepsHalfItsShareAndRarelyTriesMore() {
    var detector = new SlowNodeDetector();
    List<Double> weights = new ArrayList<>();

    for (int sample = 0; sample < SAMPLES_PER_HOUR; sample++) {
      double delaySeconds = detector.getHealth().leaderWeight() > 0.6 ? 0.05 : 0.001;
      detector.addSample(
          createDelays(delaySeconds), createConditions(Collections.nCopies(4, FAST_PEER)));
      weights.add(detector.getHealth().leaderWeight());
    }

    assertThat(weights.subList(4, weights.size())).containsOnly(0.5, 0.75);
    assertThat(Collections.frequency(weights, 0.75)).isLessThan(SAMPLES_PER_HOUR / 30);
  }

  /** The load that one node sheds saturates the next, so a detector without a limit would cycle. */
  @Test
  void overloadNeverShedsMoreThanAQuarterOfTheWeight() {
    List<SlowNodeDetector> detectors = Stream.generate(SlowNodeDetector::new).limit(5).toList();

    for (int sample = 0; sample < SAMPLES_PER_HOUR; sample++) {
      List<NodeHealth> healths = detectors.stream().map(SlowNodeDetector::getHealth).toList();
      int saturatedIndex =
          healths.indexOf(
              Collections.max(healths, Comparator.comparingDouble(NodeHealth::leaderWeight)));
      for (int index = 0; index < 5; index++) {
        List<NodeHealth> peers = new ArrayList<>(healths);
        peers.remove(index);
        detectors
            .get(index)
            .addSample(
                createDelays(index == saturatedIndex ? 0.1 : 0.001), createConditions(peers));
      }
      assertThat(healths.stream().mapToDouble(NodeHealth::leaderWeight).sum())
          .isGreaterThanOrEqualTo(3.75);
    }
  }

  @Test
  void throttledNodeShedsLeadersUnlessItsPeersAreBehindToo() {
    for (double peerPressure : List.of(0.3, 1.0)) {
      var detector = new SlowNodeDetector();
      var peer = new NodeHealth(1, null, Map.of(Resource.COMPACTION, peerPressure));

      for (int sample = 0; sample < 4; sample++) {
        detector.addSample(Map.of(Resource.COMPACTION, 1.2), createConditions(List.of(peer, peer)));
      }

      assertThat(detector.getHealth().leaderWeight()).isEqualTo(peerPressure < 1 ? 0.5 : 1);
    }
  }

  @Test
  void delayBelowTheMinimumIsNotSlow() {
    var detector = new SlowNodeDetector();

    for (int sample = 0; sample < 20; sample++) {
      detector.addSample(createDelays(0.004), createConditions(List.of(FAST_PEER, FAST_PEER)));
      assertThat(detector.getHealth().isDegraded()).isFalse();
    }
  }

  private static SlowNodeDetector.Conditions createConditions(List<NodeHealth> peers) {
    return new SlowNodeDetector.Conditions(peers, 0, /* busy= */ false, /* costlyMoves= */ false);
  }

  private static Map<Resource, Double> createDelays(double queueSeconds) {
    return Map.of(Resource.TASK_QUEUE, queueSeconds);
  }
}
