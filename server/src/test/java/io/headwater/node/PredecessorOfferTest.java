package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.partition.Role;
import io.headwater.simulation.SimulatedBottleneck;
import java.math.BigInteger;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A site is promoted before it has caught up with the source that it replaces. */
class PredecessorOfferTest {
  @Test
  void writesWaitForAReachablePredecessorWithRecordsOfAnEarlierEpoch() {
    var sites = new TakeoverScript("");
    String value = new BigInteger(1 << 19, new Random(1)).toString(16);
    sites.cutSites("c");
    sites.writeKeys("a", "key=" + value);
    sites.promoteIsolatedSite("b");
    sites.deployment.crashNode("a-1");
    var bottleneck = new SimulatedBottleneck(sites.deployment.simulator, 1000);
    sites.deployment.network.setBottleneck("b-1", "c-1", bottleneck);
    sites.deployment.network.setLatency("b-1", "c-1", Duration.ofMillis(200), Duration.ZERO);
    sites.healLinksExcept("a");

    var _ = sites.deployment.getOperations("c-1").forcePromotion(false, 0);
    sites.deployment.simulator.runUntil(
        () -> sites.getReplica("c").getAppliedState().role() == Role.SOURCE,
        CoreDeployment.TIMEOUT);
    assertThat(sites.getReplica("c").getStore().getKeyCount()).isZero();
    bottleneck.setBytesPerSecond(1 << 20);
    sites.waitForStatus("c", status -> status.acceptingWrites());

    assertThat(sites.runTransaction("c", "APPEND key !")).isEqualTo(":" + (value.length() + 1));
  }
}
