package io.headwater.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.wal.DiskAccessException;
import io.headwater.wal.LogConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Runs the target's log rate per node, 37,500 writes/s of 190 bytes. The rate and the default byte
 * limits are divided by {@link #SCALE}, so durations are real. Group 0 has 1/32 of the traffic, as
 * one of a node's replicas does, and group 1 the rest.
 */
class LogRetentionTest {
  private static final int SCALE = 512;
  private static final int BYTES_PER_STEP = 37_500 * 190 / SCALE / 2;
  private static final long MAX_LOG_BYTES = LogConfig.DEFAULT.maxLogBytes() / SCALE;
  private static final long DEFAULT_RETAINED_BYTES = (16L << 30) / SCALE;

  private SimulatedSite site;

  @Test
  void nodeThatWasDownForThirtyMinutesGetsNoSnapshotAlthoughItsPeersRestarted() {
    startSite(DEFAULT_RETAINED_BYTES);
    assertLogsAreSmall();
    site.getNode(2).losePower();
    for (int nodeId = 0; nodeId < 2; nodeId++) {
      runLoad(900);
      site.getNode(nodeId).kill();
      site.getNode(nodeId).start();
    }

    site.getNode(2).start();

    assertCatchUp(0, 0);
  }

  @Test
  void tickBeforeTheBoundIsSetKeepsTheArchive() {
    startSite(DEFAULT_RETAINED_BYTES);
    site.getNode(2).kill();
    runLoad(200);
    SimulatedNode node = site.getNode(0);
    node.kill();
    var expectedFiles = listArchiveFiles(node);
    node.hostCreationHook = () -> site.simulator.runFor(Duration.ofMillis(10));

    node.start();

    assertThat(listArchiveFiles(node)).isNotEmpty().isEqualTo(expectedFiles);
  }

  @Test
  void transferOfFifteenMinutesIsNotRepeated() {
    startSite(DEFAULT_RETAINED_BYTES);
    HashingMachine machine = site.getNode(2).machines.getFirst();
    // The snapshot has two windows of chunks.
    machine.chunkInstallDuration = Duration.ofSeconds(450);
    machine.markDamaged();
    site.getNode(2).groups.getFirst().requestSnapshot();

    runLoad(899);

    assertThat(machine.isUsable()).isFalse();
    assertCatchUp(1, 0);
  }

  @Test
  void outageBeyondTheBoundReleasesAllEntriesAndEndsWithSnapshots() {
    startSite(2 * MAX_LOG_BYTES);
    site.getNode(2).kill();
    for (int second = 0; second < 400; second++) {
      runLoad(1);
      assertThat(site.getNode(0).data.disk().getUsedBytes()).isLessThan(MAX_LOG_BYTES * 7 / 2);
    }
    assertLogsAreSmall();

    site.getNode(2).start();

    assertCatchUp(1, 1);
  }

  @Test
  void corruptBlockCostsASnapshotOfItsGroupOnly() {
    startSite(DEFAULT_RETAINED_BYTES);
    site.getNode(2).kill();
    runLoad(200);
    for (SimulatedNode node : site.nodes.subList(0, 2)) {
      node.data.disk().corruptByte(listArchiveFiles(node).getLast(), 20);
    }

    site.getNode(2).start();

    assertCatchUp(1, 0);
  }

  @Test
  void failedDeletionOfAnArchiveFileIsRepeated() {
    startSite(DEFAULT_RETAINED_BYTES);
    site.getNode(2).kill();
    runLoad(200);
    SimulatedNode node = site.getNode(0);
    var failingFiles = new HashSet<>(listArchiveFiles(node));
    assertThat(failingFiles).isNotEmpty();
    node.data
        .disk()
        .setAccessHook(
            (operation, name) -> {
              if (operation.equals("delete") && failingFiles.remove(name)) {
                throw new DiskAccessException("cannot delete " + name, new IOException(), true);
              }
            });

    site.getNode(2).start();
    runLoad(60);

    assertThat(failingFiles).isEmpty();
    assertThat(listArchiveFiles(node)).isEmpty();
  }

  private void startSite(long maxRetainedBytes) {
    RaftConfig defaults = RaftConfig.DEFAULT;
    LogConfig log = defaults.log();
    var config =
        new RaftConfig(
            new LogConfig(
                log.segmentBytes() / SCALE,
                MAX_LOG_BYTES,
                log.cacheBytes() / SCALE,
                log.minSyncInterval()),
            defaults.batchInterval(),
            defaults.windowBytes() / SCALE,
            defaults.maxBacklogBytes() / SCALE,
            1);
    site = new SimulatedSite(1, config, 3, 3, 2);
    site.maxRetainedBytes = maxRetainedBytes;
    site.nodes.forEach(SimulatedNode::start);
    runLoad(200);
  }

  private void runLoad(int seconds) {
    for (int step = 0; step < 2 * seconds; step++) {
      for (int groupId = 0; groupId < 2; groupId++) {
        SimulatedNode leader = site.findLeader(groupId);
        if (leader != null) {
          site.propose(leader, groupId, BYTES_PER_STEP * (groupId == 0 ? 1 : 31) / 32);
        }
      }
      site.simulator.runFor(Duration.ofMillis(500));
    }
  }

  private void assertCatchUp(Integer... expectedInstallCounts) {
    runLoad(60);
    assertThat(site.isConverged()).isTrue();
    assertThat(site.getNode(2).machines)
        .extracting(HashingMachine::getInstallCount)
        .containsExactly(expectedInstallCounts);
    assertLogsAreSmall();
  }

  private void assertLogsAreSmall() {
    for (SimulatedNode node : site.nodes) {
      assertThat(listArchiveFiles(node)).isEmpty();
      assertThat(node.data.disk().getUsedBytes()).isLessThan(MAX_LOG_BYTES * 3 / 2);
    }
  }

  private static List<String> listArchiveFiles(SimulatedNode node) {
    return node.data.disk().listFiles().stream().filter(name -> name.endsWith(".archive")).toList();
  }
}
