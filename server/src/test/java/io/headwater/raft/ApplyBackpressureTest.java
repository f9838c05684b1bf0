package io.headwater.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Bug 510: followers accepted entries much faster than they applied them. */
class ApplyBackpressureTest {
  private static final int SLOW_ENTRIES_PER_SECOND = 50;
  private static final int ENTRIES_IN_FLIGHT = 4;

  private SimulatedSite site;
  private SimulatedNode leader;
  private List<SimulatedNode> followers;
  private long committedCount;
  private boolean loadStopped;

  @Test
  void leaderSlowsDownToTheRateOfItsFollowers() {
    startSite(3);
    followers.forEach(follower -> limitApplyRate(follower, SLOW_ENTRIES_PER_SECOND));

    startLoad();
    site.simulator.runFor(Duration.ofSeconds(90));

    assertThat(countCommits(Duration.ofSeconds(20)))
        .isBetween(10L * SLOW_ENTRIES_PER_SECOND, 30L * SLOW_ENTRIES_PER_SECOND);
    leader.kill();
    assertThat(measureOutage()).isLessThan(Duration.ofSeconds(4));
  }

  @Test
  void slowMinorityDoesNotSlowDownTheLeader() {
    startSite(5);
    startLoad();
    long initialCount = countCommits(Duration.ofSeconds(3));

    followers.subList(0, 2).forEach(follower -> limitApplyRate(follower, 1));
    site.simulator.runFor(Duration.ofSeconds(3));

    assertThat(countCommits(Duration.ofSeconds(3))).isGreaterThan(initialCount * 9 / 10);
  }

  @Test
  void deadFollowerDoesNotSlowDownTheLeader() {
    startSite(3);
    startLoad();
    long initialCount = countCommits(Duration.ofSeconds(3));

    followers.getFirst().kill();

    // A commit no longer takes the faster of two syncs.
    assertThat(countCommits(Duration.ofSeconds(3))).isGreaterThan(initialCount / 2);
  }

  @Test
  void writesContinueSlowlyBesideADeadFollowerAndOneThatAppliesNothing() {
    startSite(3);
    followers.getFirst().kill();
    setSliceDuration(followers.getLast(), Duration.ofHours(1));

    startLoad();
    site.simulator.runFor(Duration.ofSeconds(3));

    assertThat(countCommits(Duration.ofSeconds(5))).isBetween(30L, 50L);
  }

  @Test
  void followerWithABacklogHandsOverAfterItWinsTheElection() {
    startSite(3);
    SimulatedNode slowFollower = followers.getFirst();
    limitApplyRate(slowFollower, 1);
    startLoad();
    site.simulator.runFor(Duration.ofSeconds(3));
    site.network.block(leader.hostName, followers.getLast().hostName);
    site.simulator.runFor(Duration.ofMillis(20));

    leader.kill();

    assertThat(measureOutage()).isLessThan(Duration.ofSeconds(3));
    assertThat(site.findLeader(0)).isEqualTo(followers.getLast());
  }

  @Test
  void delayedProposalsAreDroppedWithTheLeadership() {
    startSite(3);
    followers.forEach(follower -> limitApplyRate(follower, SLOW_ENTRIES_PER_SECOND));
    startLoad();
    site.simulator.runFor(Duration.ofSeconds(3));
    loadStopped = true;
    long term = leader.machines.getFirst().getLeaderTerm();

    leader.groups.getFirst().transferLeadership(followers.getFirst().nodeId);
    followers.forEach(follower -> setSliceDuration(follower, Duration.ZERO));
    site.simulator.runFor(Duration.ofMillis(100));
    long countAtHandover = committedCount;
    site.waitUntilConverged();

    assertThat(leader.groups.getFirst().getStatus().term()).isGreaterThan(term);
    assertThat(committedCount).isEqualTo(countAtHandover);
  }

  private void startSite(int nodeCount) {
    site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, nodeCount, 1);
    site.simulator.runFor(Duration.ofSeconds(1));
    leader = site.waitForLeader(0);
    followers = site.nodes.stream().filter(node -> !node.equals(leader)).toList();
  }

  private static void limitApplyRate(SimulatedNode node, int entriesPerSecond) {
    setSliceDuration(node, Duration.ofSeconds(1).dividedBy(entriesPerSecond));
  }

  private static void setSliceDuration(SimulatedNode node, Duration duration) {
    HashingMachine machine = node.machines.getFirst();
    machine.maxSliceEntryCount = 1;
    machine.sliceListener = scheduler -> node.process.stallScheduler(scheduler, duration);
  }

  private void startLoad() {
    for (int count = 0; count < ENTRIES_IN_FLIGHT; count++) {
      proposeRepeatedly(leader.machines.getFirst().getLeaderTerm());
    }
  }

  private void proposeRepeatedly(long term) {
    Runnable onCommitted =
        () -> {
          committedCount++;
          if (!loadStopped) {
            proposeRepeatedly(term);
          }
        };
    leader.groups.getFirst().propose(term, new byte[20], _ -> {}, onCommitted);
  }

  private long countCommits(Duration duration) {
    long initialCount = committedCount;
    site.simulator.runFor(duration);
    return committedCount - initialCount;
  }

  private Duration measureOutage() {
    long startNanos = site.simulator.getNanoTime();
    site.waitForLeader(0);
    return Duration.ofNanos(site.simulator.getNanoTime() - startNanos);
  }
}
