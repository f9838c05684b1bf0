package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.config.Address;
import io.headwater.partition.Role;
import io.headwater.simulation.SimulatedBottleneck;
import java.math.BigInteger;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A site is promoted before it has caught up with the source that it replaces. */
class PredecessorOfferTest {
  private final TakeoverScript sites = new TakeoverScript("");
  private final String value = new BigInteger(1 << 19, new Random(1)).toString(16);
  private final SimulatedBottleneck bottleneck =
      new SimulatedBottleneck(sites.deployment.simulator, 1000);

  @BeforeEach
  void promoteSiteWithSlowSink() {
    sites.writeKeys("a", "key=old");
    sites.runForSeconds(5);
    sites.cutSites("c");
    sites.writeKeys("a", "key=" + value);
    sites.promoteIsolatedSite("b");
    sites.deployment.crashNode("a-1");
    sites.deployment.network.setBottleneck("b-1", "c-1", bottleneck);
    sites.deployment.network.setLatency("b-1", "c-1", Duration.ofMillis(200), Duration.ZERO);
    sites.healLinksExcept("a");
  }

  @Test
  void keepsTheEvidenceForARemovedPredecessor() {
    sites.deployment.network.resetConnections("b-1", "c-1");
    sites.promoteIsolatedSite("c");
    sites.deployment.wipeNode("a-1");
    sites.healLinksExcept("b");
    sites.removeSink("c", "b");
    sites.runTransaction("c", "EXPIRE key 9000");

    var address = Address.parse(sites.deployment.configs.addresses().apply("b-1/link"));
    sites.deployment.awaitResult(
        sites.deployment.getOperations("c-1").getMembership().addSink("b", List.of(address)));
    bottleneck.setBytesPerSecond(1 << 20);
    sites.healLinks("c");

    assertThat(sites.runTransaction("b", "STRLEN key")).isEqualTo(":" + value.length());
  }

  @Test
  void writesWaitForAReachablePredecessorWithRecordsOfAnEarlierEpoch() {
    var _ = sites.deployment.getOperations("c-1").forcePromotion(false, 0);
    sites.deployment.simulator.runUntil(
        () -> sites.getReplica("c").getAppliedState().role() == Role.SOURCE,
        CoreDeployment.TIMEOUT);
    assertThat(sites.runTransaction("c", "STRLEN key")).isEqualTo(":3");
    bottleneck.setBytesPerSecond(1 << 20);
    sites.waitForStatus("c", status -> status.acceptingWrites());

    assertThat(sites.runTransaction("c", "APPEND key !")).isEqualTo(":" + (value.length() + 1));
  }
}
