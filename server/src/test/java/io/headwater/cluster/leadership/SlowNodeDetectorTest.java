package io.headwater.cluster.leadership;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.NodeHealth;
import io.headwater.cluster.model.Resource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SlowNodeDetectorTest {
  private static final int SAMPLES_PER_HOUR = 1800;
  private static final NodeHealth FAST_PEER = new NodeHealth(1, null, createDelays(0.0005));

  @Test
  void diskOfHalfTheSpeedKeepsHalfItsShareAndRarelyTriesMore() {
    var detector = new SlowNodeDetector();
    List<Double> weights = new ArrayList<>();

    for (int sample = 0; sample < SAMPLES_PER_HOUR; sample++) {
      double delaySeconds = detector.getHealth().leaderWeight() > 0.6 ? 0.03 : 0.001;
      detector.addSample(
          Map.of(Resource.DISK_READ, delaySeconds),
          createConditions(Collections.nCopies(4, FAST_PEER)));
      weights.add(detector.getHealth().leaderWeight());
    }

    assertThat(weights.subList(4, weights.size())).containsOnly(0.5, 0.75);
    assertThat(Collections.frequency(weights, 0.75)).isLessThan(SAMPLES_PER_HOUR / 30);
  }

  @Test
  void stealTimeWithoutQueuesIsNotSlow() {
    var detector = new SlowNodeDetector();

    addSamples(detector, 100, Map.of(Resource.CPU_STEAL, 0.45, Resource.TASK_QUEUE, 0.005));

    assertThat(detector.getHealth().isDegraded()).isFalse();
  }

  @Test
  void moderateDelayDoesNotEmptyANodeWhoseMovesAreCostly() {
    var detector = new SlowNodeDetector();

    addSamples(detector, 100, Map.of(Resource.DISK_READ, 0.03));
    assertThat(detector.getHealth().leaderWeight()).isEqualTo(0.25);
    addSamples(detector, 20, Map.of(Resource.DISK_READ, 0.05));
    assertThat(detector.getHealth().leaderWeight()).isZero();
  }

  @Test
  void longQueuesLowerTheWeightByOneStepUntilTheyEnd() {
    var detector = new SlowNodeDetector();

    for (int round = 0; round < 5; round++) {
      addSamples(detector, 100, Map.of(Resource.CPU_STEAL, 0.45, Resource.TASK_QUEUE, 0.2));
      assertThat(detector.getHealth().leaderWeight()).isEqualTo(0.75);
      addSamples(detector, 10, Map.of(Resource.CPU_STEAL, 0.45));
      addSamples(detector, 5, Map.of());
      assertThat(detector.getHealth().leaderWeight()).isEqualTo(1);
    }
  }

  @Test
  void severeDelayThatEndsAtHalfTheLoadDoesNotEmptyTheNode() {
    var detector = new SlowNodeDetector();

    addSamples(detector, 8, Map.of(Resource.NETWORK, 0.045));
    assertThat(detector.getHealth().leaderWeight()).isEqualTo(0.5);
    addSamples(detector, 20, Map.of());
    assertThat(detector.getHealth().leaderWeight()).isEqualTo(1);
  }

  @Test
  void faultyNodeIsEmptiedAndOccasionalSlowSamplesDoNotPreventItsReturn() {
    var detector = new SlowNodeDetector();

    addSamples(detector, 11, Map.of(Resource.DISK_READ, 0.05));
    assertThat(detector.getHealth().leaderWeight()).isZero();
    for (int period = 0; period < 8; period++) {
      addSamples(detector, 8, Map.of());
      addSamples(detector, 1, Map.of(Resource.DISK_READ, 0.05));
    }

    assertThat(detector.getHealth().leaderWeight()).isEqualTo(1);
  }

  @Test
  void nodeWithExcessLeadersIsNeverUnusable() {
    var detector = new SlowNodeDetector();
    var conditions =
        new SlowNodeDetector.Conditions(
            List.of(FAST_PEER),
            /* excessLeaders= */ true,
            /* busy= */ true,
            /* costlyMoves= */ true);

    for (int sample = 0; sample < 100; sample++) {
      detector.addSample(createDelays(0.2), conditions);
    }
    assertThat(detector.getHealth().leaderWeight()).isEqualTo(1);
    for (int sample = 0; sample < 100; sample++) {
      detector.addSample(Map.of(Resource.DISK_READ, 0.08), conditions);
    }
    assertThat(detector.getHealth().leaderWeight()).isEqualTo(0.5);
  }

  @Test
  void slowNodeTakesItsLeadersBackFromSlowerPeers() {
    var detector = new SlowNodeDetector();
    addSamples(detector, 11, Map.of(Resource.DISK_READ, 0.05));
    var overloadedPeer = new NodeHealth(1, null, createDelays(0.3));

    for (int sample = 0; sample < 20; sample++) {
      detector.addSample(
          Map.of(Resource.DISK_READ, 0.05), createConditions(List.of(overloadedPeer)));
    }

    assertThat(detector.getHealth().leaderWeight()).isEqualTo(1);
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

  /** Adds the samples of a node with fast peers, an even share and costly moves. */
  private static void addSamples(
      SlowNodeDetector detector, int sampleCount, Map<Resource, Double> delays) {
    var conditions =
        new SlowNodeDetector.Conditions(
            List.of(FAST_PEER),
            /* excessLeaders= */ false,
            /* busy= */ false,
            /* costlyMoves= */ true);
    for (int sample = 0; sample < sampleCount; sample++) {
      detector.addSample(delays, conditions);
    }
  }

  private static SlowNodeDetector.Conditions createConditions(List<NodeHealth> peers) {
    return new SlowNodeDetector.Conditions(
        peers, /* excessLeaders= */ false, /* busy= */ false, /* costlyMoves= */ false);
  }

  private static Map<Resource, Double> createDelays(double queueSeconds) {
    return Map.of(Resource.TASK_QUEUE, queueSeconds);
  }
}
