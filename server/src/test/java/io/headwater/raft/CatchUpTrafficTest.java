package io.headwater.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class CatchUpTrafficTest {
  private static final int MISSED_ENTRY_COUNT = 2000;

  /** A group's backlog limit is eight of its windows, as with the defaults. */
  private static final RaftConfig CONFIG =
      new RaftConfig(RaftConfig.DEFAULT.log(), Duration.ofMillis(1), 64 << 10, 128 << 10, 1);

  /** Bug 382: the follower refused the entries beyond its backlog limit, which were sent again. */
  @Test
  void slowlyApplyingFollowerReceivesEachMissedEntryOnce() {
    var site = SimulatedSite.startSite(1, CONFIG, 3, 1);
    SimulatedNode follower = site.getNode(2);
    follower.kill();
    for (int count = 0; count < MISSED_ENTRY_COUNT; count++) {
      site.propose(site.waitForLeader(0), 0, 1000);
      site.simulator.runFor(Duration.ofMillis(5));
    }
    var sentEntryCount = new AtomicInteger();
    site.messageFilter =
        (_, receiverNodeId, batch) -> {
          MessageCodec.readBatch(
              batch,
              (_, _, _, _, message) -> {
                if (receiverNodeId == follower.nodeId && message instanceof Message.Append append) {
                  sentEntryCount.addAndGet(append.entries().size());
                }
              });
          return true;
        };
    follower.machineProcess = new SimulatedProcess(site.simulator, "machine");

    follower.start();
    HashingMachine machine = follower.machines.getFirst();
    while (machine.getState().position().index() < MISSED_ENTRY_COUNT) {
      long appliedIndex = machine.getState().position().index();
      follower.machineProcess.pause();
      site.simulator.runFor(Duration.ofMillis(100));
      follower.machineProcess.resume();
      site.simulator.runUntil(
          () -> machine.getState().position().index() > appliedIndex, SimulatedSite.TIMEOUT);
    }

    site.waitUntilConverged();
    assertThat(sentEntryCount).hasValue(MISSED_ENTRY_COUNT);
  }
}
