package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Five nodes with 32 partitions are one of the eight replica sets of 40 nodes with 256. */
class LeaderPlacementTest {
  /** A node without steal time has a queueing delay below 20 ms with this many leaders. */
  private static final int MAX_UNSATURATED_LEADER_COUNT = 12;

  private LoadedSite site;

  @AfterEach
  void printStatistics(TestInfo test) {
    System.out.println(test.getTestMethod().orElseThrow().getName() + ": " + site);
  }

  @Test
  void applyBacklogsMoveNoLeaders() {
    site = new LoadedSite(5, 32);
    slowDisk(2, Duration.ofHours(1));
    site.runLoad(100);
    site.resetStatistics();
    var random = new Random(1);

    for (int second = 0; second < 120; second += 2) {
      for (int nodeId : List.of(0, 1, 3, 4)) {
        site.backlogged[nodeId] = random.nextBoolean();
      }
      site.runLoad(2);
    }

    assertThat(site.getMaxLeaderCount()).isEqualTo(8);
    assertThat(site.getMoveCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, false, 70", "1.4, true, 38"})
  void wanderingStealTimeOverloadsNoOtherNode(
      double costFactor, boolean cpuLoadReported, int maxMoveCount) {
    site = new LoadedSite(5, 32);
    site.costFactor = costFactor;
    site.cpuLoadReported = cpuLoadReported;

    runWanderingSteal(900);

    assertThat(site.getMaxLeaderCount()).isLessThanOrEqualTo(8);
    assertThat(site.getMoveCount()).isBetween(1, maxMoveCount);
  }

  /** With at most 8 leaders per node, 2.2% of the requests are unserved. */
  @Test
  void nodesWithIdleCpusRelieveStolenOnes() {
    site = new LoadedSite(5, 32);

    runWanderingSteal(900);

    assertThat(site.getUnservedShare()).isLessThan(0.019);
    assertThat(site.getMaxLeaderCount()).isLessThanOrEqualTo(MAX_UNSATURATED_LEADER_COUNT);
    assertThat(site.getMoveCount()).isBetween(1, 70);
  }

  /** The slow nodes can lead 2 and 4 partitions, so the others need more than 8 each. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoSlowProcessorsDoNotThrottleTheSite(boolean backgroundWork) {
    site = new LoadedSite(5, 32);
    site.backgroundWork = backgroundWork;
    site.sharedWindow = true;
    site.noise = 0.03;
    site.nodeCostFactors[1] = 2.3;
    site.nodeCostFactors[4] = 2;

    site.runLoad(120);
    site.resetStatistics();
    site.runLoad(300);

    assertThat(site.getOnScheduleShare()).isEqualTo(1);
    assertThat(site.getMoveCount()).isLessThanOrEqualTo(3);
  }

  @Test
  void shortPeriodsOfStealTimeMoveNoLeader() {
    site = new LoadedSite(5, 32);

    for (int period = 0; period < 10; period++) {
      site.stolenCores[period % 3] = 3.6;
      site.runLoad(12);
      site.stolenCores[period % 3] = 0;
      site.runLoad(8);
    }

    assertThat(site.getMoveCount()).isZero();
  }

  @Test
  void stolenNodeShedsWhatItCannotCarryAndRegainsItSoon() {
    site = new LoadedSite(5, 32);

    site.stolenCores[0] = 3.5;
    site.runLoad(60);
    site.resetStatistics();
    site.runLoad(240);
    assertThat(site.getSaturatedShare()).isZero();
    assertThat(site.listLeaderCounts().getFirst()).isBetween(1, 4);

    site.stolenCores[0] = 0;
    site.runLoad(90);
    assertThat(site.listLeaderCounts()).allMatch(count -> count == 6 || count == 7);
  }

  @Test
  void slowDiskLosesItsLeadersWithin30SecondsAndRegainsThemOneByOne() {
    site = new LoadedSite(5, 32);

    slowDisk(1, Duration.ofSeconds(60));
    site.runLoad(30);
    assertThat(site.listLeaderCounts()).containsExactly(8, 0, 8, 8, 8);
    site.runLoad(30);

    for (int second = 0; second < 100; second += 4) {
      int moveCount = site.getMoveCount();
      site.runLoad(4);
      assertThat(site.getMoveCount() - moveCount).isLessThanOrEqualTo(1);
    }
    assertThat(site.listLeaderCounts()).allMatch(count -> count == 6 || count == 7);
  }

  @Test
  void overloadedSiteMovesNoLeader() {
    site = new LoadedSite(5, 32);

    site.costFactor = 1.7;
    site.stolenCores[3] = 1;
    site.runLoad(180);

    assertThat(site.getMoveCount()).isZero();
  }

  @Test
  void fortyNodesStayBalancedThroughStealTimeAndALostZone() {
    site = new LoadedSite(40, 256);
    List<String> lostNodes =
        IntStream.range(0, 40)
            .filter(nodeId -> nodeId % 3 == 1)
            .mapToObj(LoadedSite::getName)
            .toList();

    runWanderingSteal(90);
    assertThat(site.getMaxLeaderCount()).isLessThanOrEqualTo(MAX_UNSATURATED_LEADER_COUNT);

    Arrays.fill(site.stolenCores, 0);
    site.resetStatistics();
    lostNodes.forEach(site.deployment::crashNode);
    site.runLoad(60);
    assertThat(site.listLeaderCounts()).allMatch(count -> count <= 12);

    site.resetStatistics();
    lostNodes.forEach(site.deployment::startNode);
    site.runLoad(120);
    assertThat(site.getMaxLeaderCount()).isLessThanOrEqualTo(12);
    assertThat(site.listLeaderCounts()).allMatch(count -> count == 6 || count == 7);
  }

  /** Each node's steal time changes about once a minute, and exceeds 3 cores in a tenth. */
  private void runWanderingSteal(int seconds) {
    var random = new Random(1);
    for (int second = 0; second < seconds; second += 5) {
      for (int nodeId = 0; nodeId < site.stolenCores.length; nodeId++) {
        if (second == 0 || random.nextInt(12) == 0) {
          site.stolenCores[nodeId] = Math.min(5, 1.3 * random.nextExponential());
        }
      }
      site.runLoad(5);
    }
  }

  private void slowDisk(int nodeId, Duration duration) {
    CoreDeployment.Host host = site.deployment.hosts.get(LoadedSite.getName(nodeId));
    host.process.probeSlowDisk(host.diskReadDelays, Duration.ofMillis(50), duration);
  }
}
