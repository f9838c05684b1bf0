package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.simulation.SimulatedBottleneck;
import java.math.BigInteger;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A {@code FLUSHALL} in the second epoch reaches only some sites before the next takeover. */
class FlushAdoptionTest {
  @Test
  void promotedSiteAdoptsAFlushThatOnlyASinkHas() {
    var sites = new TakeoverScript("");
    sites.cutSites("b");
    sites.writeKeys("a", "flushed=1");
    sites.promoteIsolatedSite("b");
    sites.healLinksExcept("c");
    UnchangedWriteTest.flushSite(sites, "b");
    sites.writeKeys("b", "later=1");
    sites.runForSeconds(5);
    sites.deployment.crashNode("b-1");
    sites.healLinksExcept("b");

    sites.deployment.awaitResult(sites.deployment.getOperations("c-1").promoteSite(false, 0));
    sites.runForSeconds(10);

    assertThat(sites.readKeys("a", "flushed")).containsExactly(TakeoverScript.ABSENT);
    assertThat(sites.readKeys("c", "later")).containsExactly("1");
  }

  @Test
  void rivalThatLosesTwiceOffersNoFlush() {
    var sites = new TakeoverScript("");
    sites.promoteIsolatedSite("c");
    sites.healLinksExcept("c");
    UnchangedWriteTest.flushSite(sites, "c");
    sites.writeKeys("a", "key=1");
    sites.runForSeconds(5);
    promoteSiteCDuringItsRejoin(sites, "a-1");

    sites.deployment.network.healAll();
    sites.runForSeconds(20);
    sites.waitUntilStreaming("a");

    assertThat(sites.readKeys("b", "key")).containsExactly("1");
  }

  @Test
  void sinkOffersAFlushFromAnAbandonedEpochOfItsSource() {
    var sites = new TakeoverScript("");
    sites.cutSites("a");
    sites.writeKeys("a", "flushed=1");
    sites.deployment.crashNode("a-1");
    sites.promoteIsolatedSite("c");
    sites.deployment.awaitResult(sites.deployment.getOperations("b-1").forcePromotion(false, 2));
    UnchangedWriteTest.flushSite(sites, "c");
    promoteSiteCDuringItsRejoin(sites, "b-1");
    sites.deployment.awaitResult(sites.deployment.getOperations("c-1").forcePromotion(false, 5));
    sites.healLinksExcept("a");
    sites.deployment.crashNode("c-1");
    sites.deployment.startNode("a-1");
    sites.runForSeconds(10);
    sites.deployment.awaitResult(sites.deployment.getOperations("a-1").forcePromotion(false, 9));

    sites.healLinksExcept("c");

    assertThat(sites.readKeys("b", "flushed")).containsExactly(TakeoverScript.ABSENT);
  }

  /** Site b adopts a tombstone before its flush, and the unreachable site d prevents its purge. */
  @Test
  void olderTombstoneOfASinkDoesNotExemptItsKeyFromAFlush() {
    var deployment = new CoreDeployment(1, List.of("a", "b", "c", "d"), 1, 1, "");
    var sites = new TakeoverScript(deployment);
    deployment.crashNode("d-1");
    sites.writeKeys("a", "{t}recreated=1");
    sites.cutSites("b");
    sites.writeKeys("a", "{t}recreated");
    sites.promoteIsolatedSite("b");
    sites.writeKeys("a", "{t}recreated=2", "{t}created=2");
    sites.healLinksExcept("a");
    UnchangedWriteTest.flushSite(sites, "b");
    sites.runForSeconds(5);
    deployment.crashNode("b-1");
    deployment.awaitResult(deployment.getOperations("a-1").forcePromotion(false, 2));

    sites.healLinksExcept("b");

    assertThat(sites.readKeys("c", "{t}recreated", "{t}created"))
        .containsExactly(TakeoverScript.ABSENT, TakeoverScript.ABSENT);
  }

  private static void promoteSiteCDuringItsRejoin(TakeoverScript sites, String sourceNode) {
    long epoch = sites.getReplica("c").getAppliedState().position().epoch();
    sites.deployment.network.setLatency(sourceNode, "c-1", Duration.ofMillis(100), Duration.ZERO);
    sites.deployment.network.healAll();
    sites.deployment.simulator.runUntil(
        () -> sites.getReplica("c").getAppliedState().position().epoch() != epoch,
        CoreDeployment.TIMEOUT);
    sites.cutSites("c");
    sites.deployment.awaitResult(sites.deployment.getOperations("c-1").promoteSite(false, 0));
  }

  @Test
  void flushInTheGapOfAPromotedSiteSplitsNoTransaction() {
    var deployment =
        new CoreDeployment(1, List.of("a", "b", "c", "d"), 1, 1, "queue_max_bytes = \"16KiB\"");
    var sites = new TakeoverScript(deployment);
    sites.writeKeys("a", "{t}sender=10");
    sites.runForSeconds(5);
    sites.cutSites("d");
    sites.writeKeys("a", "{t}sender=7", "{t}receiver=3");
    sites.promoteIsolatedSite("b");
    deployment.crashNode("a-1");
    UnchangedWriteTest.flushSite(sites, "b");
    sites.writeKeys(
        "b", "{t}sender=" + new BigInteger(1 << 19, new Random(1)).toString(16), "{t}other=1");
    deployment.network.setBottleneck(
        "b-1", "d-1", new SimulatedBottleneck(deployment.simulator, 2000));
    deployment.network.setLatency("b-1", "d-1", Duration.ofMillis(300), Duration.ZERO);
    sites.healLinksExcept("c");
    deployment.crashNode("b-1");
    sites.cutSites("d");
    sites.promoteIsolatedSite("d");

    sites.healLinksExcept("b");

    assertThat(sites.readKeys("c", "{t}sender", "{t}receiver")).containsExactly("7", "3");
  }
}
