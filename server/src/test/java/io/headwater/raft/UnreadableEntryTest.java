package io.headwater.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.simulation.SimulatedDisk;
import io.headwater.wal.LogConfig;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnreadableEntryTest {
  /** The cache keeps no synced entry, and the log is never compacted. */
  private static final RaftConfig CONFIG =
      RaftConfig.DEFAULT.withLog(new LogConfig(1 << 20, 16 << 20, 1, Duration.ofMillis(1)));

  @Test
  void corruptAppliedEntryCostsTheFollowerASnapshot() {
    var site = SimulatedSite.startSite(1, CONFIG, 3, 1);
    SimulatedNode leader = site.waitForLeader(0);
    long term = leader.machines.getFirst().getLeaderTerm();
    SimulatedNode follower = site.getNode(2);
    follower.kill();
    site.commitEntries(0, 100);
    SimulatedDisk disk = leader.data.disk();
    disk.corruptByte(disk.listFiles().getFirst(), 5000);

    follower.start();
    site.waitUntilConverged();

    assertThat(follower.machines.getFirst().getInstallCount()).isEqualTo(1);
    assertThat(leader.machines.getFirst().getLeaderTerm()).isEqualTo(term);
  }

  @Test
  void followerGetsASnapshotForAnUnreadableUnappliedEntry() {
    var site = SimulatedSite.startSite(1, CONFIG, 3, 1);
    SimulatedNode follower = site.getNode(2);
    site.commitEntries(0, 20);
    restartWithUnreadableLog(follower);

    site.waitUntilConverged();

    assertThat(follower.machines.getFirst().getInstallCount()).isPositive();
  }

  @Test
  void onlyVoterLosesNothingToATransientReadError() {
    var site = SimulatedSite.startSite(1, CONFIG, 1, 1);
    SimulatedNode node = site.getNode(0);
    site.commitEntries(0, 20);
    restartWithUnreadableLog(node);
    site.simulator.runFor(Duration.ofSeconds(10));
    assertThat(site.findLeader(0)).isNull();

    node.data.disk().setReadFailing(false);

    site.waitUntilConverged();
    site.commitEntries(0, 1);
  }

  /** The state machine restarts empty, so that it needs every entry. */
  private static void restartWithUnreadableLog(SimulatedNode node) {
    node.kill();
    node.data =
        new SimulatedNode.DataDirectory(node.data.disk(), List.of(HashingMachine.State.EMPTY));
    node.start();
    node.data.disk().setReadFailing(true);
  }
}
