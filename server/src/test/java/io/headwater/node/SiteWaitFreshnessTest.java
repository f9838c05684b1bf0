package io.headwater.node;

import static io.headwater.replication.state.WriteSelection.DEFAULT;
import static io.headwater.testing.ExpectedFailure.assertStillFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.operations.SiteOperations;
import io.headwater.forwarding.SiteConfirmationQuery;
import io.headwater.record.Version;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code WAIT} does not count a sink merely because it has confirmed the source's position. */
class SiteWaitFreshnessTest {
  private final TakeoverScript sites = new TakeoverScript("");

  @Test
  void writeThatChangedNothingNeedsALaterAcknowledgement() {
    assertThat(sites.runTransaction("a", "DEL session")).isEqualTo(":0");
    assertThat(listConfirmingSinks("a")).containsOnly("b", "c");

    sites.cutSites("a");
    assertThat(listConfirmingSinks("a")).as("without a further write").containsOnly("b", "c");
    sites.deployment.awaitResult(sites.deployment.getOperations("b-1").promoteSite(false, 0));
    sites.writeKeys("b", "session=token");
    assertThat(sites.runTransaction("a", "DEL session")).isEqualTo(":0");

    assertThat(listConfirmingSinks("a")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"a, DEL session", "a, SADD bans chat", "c, DEL session", "c, SADD bans chat"})
  void lostWriteThatChangedNothingFailsEveryWaitAfterTheRejoin(String site, String command) {
    assertThat(sites.runTransaction("a", "SADD bans chat")).isEqualTo(":1");
    sites.runForSeconds(1);
    boolean forwarded = site.equals("c");
    sites.cutSites(forwarded ? "b" : "a");
    SiteOperations candidate = sites.deployment.getOperations("b-1");
    sites.deployment.awaitResult(
        forwarded ? candidate.forcePromotion(false, 0) : candidate.promoteSite(false, 0));
    sites.writeKeys("b", "session=token");
    assertThat(sites.runTransaction("b", "SREM bans chat")).isEqualTo(":1");
    assertThat(forwarded ? forwardCommand(command) : sites.runTransaction("a", command))
        .isEqualTo(":0");

    sites.healLinks("b");
    sites.runForSeconds(5);

    assertThat(listConfirmingSinks(site)).isEmpty();
    assertThat(sites.listLostKeys(site)).containsExactly(command.split(" ", -1)[1]);
  }

  /** The expiry is lost too, but is not listed. */
  @Test
  void lostWriteThatChangedNothingIsListedAlthoughItFollowsAnExpiry() {
    sites.runTransaction("a", "SET cache 1 EX 90");
    sites.runForSeconds(1);
    sites.cutSites("a");
    sites.promoteIsolatedSite("b");
    sites.writeKeys("b", "session=token");
    Version position = sites.getReplica("a").getAppliedState().position();
    sites.deployment.simulator.runUntil(
        () -> sites.getReplica("a").getAppliedState().position().isAfter(position),
        CoreDeployment.TIMEOUT);
    assertThat(sites.runTransaction("a", "DEL session")).isEqualTo(":0");

    sites.healLinks("b");
    sites.runForSeconds(5);

    assertThat(listConfirmingSinks("a")).isEmpty();
  }

  @Test
  void lostWriteThatChangedNothingInALargeRecordFailsAWaitAfterTheRejoin() {
    sites.writeKeys("a", "save=" + "x".repeat(2 << 20));
    sites.runForSeconds(5);
    sites.cutSites("a");
    sites.promoteIsolatedSite("b");
    assertThat(sites.runTransaction("b", "EXPIRE save 9000")).isEqualTo(":1");
    assertThat(sites.runTransaction("a", "PERSIST save")).isEqualTo(":0");

    sites.healLinks("b");
    sites.runForSeconds(5);

    Set<String> sinkNames = listConfirmingSinks("a");
    assertStillFails(852, "Expecting empty", () -> assertThat(sinkNames).isEmpty());
  }

  @Test
  void sinkCountsNoPromotedSiteForAForwardedWriteThatChangedNothing() {
    assertThat(forwardCommand("DEL session")).isEqualTo(":0");
    sites.runForSeconds(2);
    assertThat(listConfirmingSinks("c")).containsOnly("b", "c");

    sites.cutSites("b");
    assertThat(listConfirmingSinks("c")).as("without a further write").containsOnly("b", "c");
    sites.deployment.awaitResult(sites.deployment.getOperations("b-1").forcePromotion(false, 0));
    sites.writeKeys("b", "session=token");
    assertThat(forwardCommand("DEL session")).isEqualTo(":0");

    for (int count = 0; count < 10; count++) {
      assertThat(listConfirmingSinks("c")).containsOnly("c");
    }
  }

  @Test
  void sinkCountsTheOthersDuringAStreamOfUnchangedWrites() {
    sites.deployment.network.setLatency("a-1", "b-1", Duration.ofMillis(150), Duration.ZERO);
    sites.runForSeconds(5);
    for (int millis = 0; millis < 10_000; millis += 20) {
      sites.deployment.simulator.schedule(
          Duration.ofMillis(millis), () -> submitForwardedCommand("DEL session"));
    }
    sites.runForSeconds(2);

    // As WAIT does, each repeated query states the age of the wait.
    long startNanos = sites.deployment.simulator.getNanoTime();
    Set<String> sinkNames = Set.of();
    for (int count = 0; count < 4 && sinkNames.size() < 2; count++) {
      long ageNanos = sites.deployment.simulator.getNanoTime() - startNanos;
      sinkNames = listConfirmingSinks("c", Duration.ofNanos(ageNanos));
    }

    assertThat(sinkNames).containsOnly("b", "c");
  }

  @Test
  void sinkWithQuarantinedKeysIsNotCounted() {
    sites.cutSites("b");
    sites.writeKeys("a", "gold=100");
    sites.promoteIsolatedSite("b");
    sites.healLinks("b");
    sites.runForSeconds(5);
    sites.writeKeys("b", "gold=7");

    assertThat(listConfirmingSinks("b")).containsOnly("a");

    sites.discardWrites("c", DEFAULT);
    assertThat(listConfirmingSinks("b")).containsOnly("a", "c");
  }

  private String forwardCommand(String command) {
    return sites.deployment.awaitResult(submitForwardedCommand(command).outcome);
  }

  private ForwardedCommands submitForwardedCommand(String command) {
    var batch = new ForwardedCommands(command);
    sites.deployment.getCore("c-1").getCrossSiteService().forwardBatch(0, batch);
    return batch;
  }

  private Set<String> listConfirmingSinks(String site) {
    return listConfirmingSinks(site, Duration.ZERO);
  }

  private Set<String> listConfirmingSinks(String site, Duration waitAge) {
    return sites
        .deployment
        .awaitResult(
            sites
                .deployment
                .getCore(TakeoverScript.getNode(site))
                .getCrossSiteService()
                .awaitSiteConfirmations(
                    new SiteConfirmationQuery(Map.of(), 2, 500, waitAge.toMillis())))
        .get(0)
        .confirmation()
        .sinkNames();
  }
}
