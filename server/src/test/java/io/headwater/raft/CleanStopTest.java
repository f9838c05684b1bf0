package io.headwater.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.raft.SimulatedNode.DataDirectory;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One of three nodes is dead, and a second one has stopped cleanly. */
class CleanStopTest {
  private final SimulatedSite site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, 3, 1);
  private final SimulatedNode holder = site.getNode(0);
  private final SimulatedNode stopped = site.getNode(1);
  private final SimulatedNode dead = site.getNode(2);

  @BeforeEach
  void stopTwoNodes() {
    dead.kill();
    site.commitEntries(0, 5);
    stopCleanly();
  }

  @Test
  void rebootedNodeRestoresTheMajorityEachTime() {
    for (int round = 0; round < 2; round++) {
      stopped.losePower();
      stopped.start();
      site.commitEntries(0, 1);
      assertThat(site.read(stopped, 0)).isPositive();
      stopCleanly();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void imageOfAnEarlierStopIsRefused(boolean recoveredByLeader) {
    DataDirectory image = stopped.copyData();
    if (recoveredByLeader) {
      site.messageFilter =
          (_, _, batch) ->
              !SimulatedSite.containsMessage(batch, Message.TokenRequest.class::isInstance);
      dead.start();
      site.waitForLeader(0).groups.getFirst().transferLeadership(dead.nodeId);
    }
    stopped.start();
    site.simulator.runUntil(
        () -> !stopped.groups.getFirst().getStatus().recovering(), SimulatedSite.TIMEOUT);
    site.commitEntries(0, 1);
    dead.kill();
    stopped.losePower();
    site.messageFilter = (_, _, _) -> true;

    stopped.data = image;
    stopped.start();

    assertWaitsFor(dead);
  }

  /** Otherwise the holder would later accept the image although the other two have committed. */
  @Test
  void nodeCountsOnlyOnceItsTokenIsUsedUp() {
    holder.process.pause();
    stopped.start();
    dead.start();
    assertWaitsFor(holder);

    dead.kill();
    holder.kill();
    holder.start();
    site.commitEntries(0, 1);
    assertThat(site.read(stopped, 0)).isPositive();
  }

  private void stopCleanly() {
    site.simulator.runUntil(stopped.host.close()::isDone, SimulatedSite.TIMEOUT);
    stopped.kill();
    site.simulator.runFor(Duration.ofSeconds(5));
  }

  private void assertWaitsFor(SimulatedNode node) {
    site.simulator.runFor(Duration.ofSeconds(20));
    assertThat(site.findLeader(0)).isNull();
    assertThat(stopped.groups.getFirst().getStatus().electionFailure())
        .isEqualTo(new ElectionFailure(List.of(node.nodeId), List.of(stopped.nodeId), false));
  }
}
