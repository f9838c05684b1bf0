package io.headwater.node;

import static io.headwater.node.TakeoverScript.ABSENT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.SiteStatus;
import io.headwater.record.Key;
import io.headwater.record.Version;
import io.headwater.replication.protocol.Coverage;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.ReplicationStatus;
import io.headwater.replication.state.UnresolvedWrite;
import io.headwater.simulation.SimulatedBottleneck;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Site a is lost, site c is ahead, and site b is promoted. */
class CandidateCatchUpTest {
  private static final int KEY_COUNT = 400;

  enum Fault {
    DONOR_LEADER_CRASH,
    CANDIDATE_LEADER_CRASH,
    DONOR_SITE_RESTART,
    CANDIDATE_SITE_RESTART,
    LINK_OUTAGE
  }

  @Test
  void copiesRecordsAndDeletesWithTheirOriginalVersions() {
    var sites = new TakeoverScript("");
    sites.writeKeys("a", "changed=old");
    sites.writeKeys("a", "deleted=old");
    sites.waitUntilStreaming("a");
    sites.cutSites("b");
    sites.writeKeys("a", "changed=new");
    sites.writeKeys("a", "deleted");
    sites.writeKeys("a", "created=new");
    loseSource(sites);

    promoteSite(sites);

    assertThat(sites.readKeys("b", "changed", "deleted", "created"))
        .containsExactly("new", ABSENT, "new");
    for (String key : List.of("changed", "created")) {
      assertThat(readVersion(sites, "b", key)).isEqualTo(readVersion(sites, "a", key));
    }
    sites.healLinks("b");
    for (String site : List.of("a", "b", "c")) {
      assertThat(sites.listWrites(site, UnresolvedWrite.Kind.LOST)).isEmpty();
    }
  }

  @Test
  void copiesDeletesWhoseTombstonesTheDonorHasPurged() {
    var sites = new TakeoverScript("tombstone_max_bytes = \"1KiB\"");
    writeKeys(sites, "=old");
    sites.waitUntilStreaming("a");
    sites.cutSites("b");
    writeKeys(sites, "");
    loseSource(sites);
    assertThat(sites.getReplica("c").getAppliedState().purgedThrough()).isNotEqualTo(Version.ZERO);

    promoteSite(sites);

    assertValues(sites, "b", ABSENT);
  }

  /** Each sink has published other slot groups of one repair, so the candidate keeps some. */
  @Test
  void copiesEachGroupAtItsOwnPositionFromADonorWithAGap() {
    var sites = new TakeoverScript("queue_max_bytes = \"64KiB\"");
    writeKeys(sites, "=old");
    sites.waitUntilStreaming("a");
    sites.cutSites("b", "c");
    writeLargeValues(sites);
    sites.deployment.network.healAll();
    sites.deployment.cutSite("b");
    sites.deployment.network.setBottleneck(
        "a-1", "c-1", new SimulatedBottleneck(sites.deployment.simulator, 100_000));
    sites.deployment.simulator.runUntil(
        () -> countCurrentGroups(sites, "c") >= 16, CoreDeployment.TIMEOUT);
    sites.deployment.cutSite("a");
    loseSource(sites);
    assertThat(countCurrentGroups(sites, "c")).isLessThan(Key.SLOT_GROUP_COUNT);
    List<String> shown = readValues(sites, "c");
    assertThat(shown).contains("old").anyMatch(value -> !value.equals("old"));

    promoteSite(sites);

    assertThat(readValues(sites, "b")).isEqualTo(shown);
    sites.waitForStatus(
        "c", status -> status.upstream().state() == ReplicationStatus.State.STREAMING);
    assertThat(readValues(sites, "c")).isEqualTo(shown);
  }

  @ParameterizedTest
  @EnumSource
  void showsNothingBeforeTheForkAndKeepsItsHeldGroups(Fault fault) {
    var deployment = new CoreDeployment(1, List.of("a", "b", "c"), 3, 1, "");
    var sites = new TakeoverScript(deployment);
    writeKeys(sites, "=old");
    sites.waitUntilStreaming("a");
    sites.cutSites("b");
    writeLargeValues(sites);
    loseSource(sites);
    List<String> shown = readValues(sites, "c");
    var link = new SimulatedBottleneck(deployment.simulator, 100_000);
    for (String donor : deployment.configs.getNodeNames("c")) {
      deployment
          .configs
          .getNodeNames("b")
          .forEach(node -> deployment.network.setBottleneck(donor, node, link));
    }

    var _ = deployment.getOperations("b-1").promoteSite(false, 0);
    deployment.simulator.runUntil(() -> countHeldGroups(sites) >= 8, CoreDeployment.TIMEOUT);
    assertThat(sites.readKeys("b", "key0", "key1", "key2")).containsOnly("old");
    int heldCount = countHeldGroups(sites);
    assertThat(heldCount).isLessThan(Key.SLOT_GROUP_COUNT);
    injectFault(sites, fault);
    sites.runForSeconds(2);
    assertThat(countHeldGroups(sites)).isGreaterThanOrEqualTo(heldCount);
    if (fault == Fault.CANDIDATE_SITE_RESTART || fault == Fault.CANDIDATE_LEADER_CRASH) {
      sites.runForSeconds(5);
      var _ = deployment.getOperations("b-1").promoteSite(false, 0);
    }

    sites.waitForStatus("b", SiteStatus::acceptingWrites);
    assertThat(readValues(sites, "b")).isEqualTo(shown);
  }

  private static void injectFault(TakeoverScript sites, Fault fault) {
    CoreDeployment deployment = sites.deployment;
    List<String> restartedNodes =
        switch (fault) {
          case DONOR_LEADER_CRASH -> List.of(findLeader(deployment, "c"));
          case CANDIDATE_LEADER_CRASH -> List.of(findLeader(deployment, "b"));
          case DONOR_SITE_RESTART -> deployment.configs.getNodeNames("c");
          case CANDIDATE_SITE_RESTART -> deployment.configs.getNodeNames("b");
          case LINK_OUTAGE -> List.of();
        };
    restartedNodes.forEach(deployment::crashNode);
    if (fault == Fault.LINK_OUTAGE) {
      deployment.cutSite("c");
    }
    sites.runForSeconds(4);
    restartedNodes.forEach(deployment::startNode);
    deployment.network.healAll();
    deployment.cutSite("a");
  }

  private static String findLeader(CoreDeployment deployment, String site) {
    return deployment.getCore(site + "-1").getTopology().partitions().getFirst().leader().name();
  }

  private static ReplicationState readState(TakeoverScript sites, String site) {
    return ReplicationState.decodeState(sites.getReplica(site).getAppliedReplicationState());
  }

  private static int countHeldGroups(TakeoverScript sites) {
    return readState(sites, "b").sink.heldGroups.size();
  }

  /** Returns 0 unless {@code site} is in a repair. */
  private static long countCurrentGroups(TakeoverScript sites, String site) {
    Coverage coverage = readState(sites, site).coverage;
    return coverage.hasGap() ? Math.round(coverage.getCurrentFraction() * Key.SLOT_GROUP_COUNT) : 0;
  }

  private static void loseSource(TakeoverScript sites) {
    sites.runForSeconds(5);
    sites.deployment.cutSite("a");
    sites.runForSeconds(10);
    sites.healLinksExcept("a");
  }

  private static void promoteSite(TakeoverScript sites) {
    sites.deployment.awaitResult(sites.deployment.getOperations("b-1").promoteSite(false, 0));
  }

  private static void writeKeys(TakeoverScript sites, String suffix) {
    for (int index = 0; index < KEY_COUNT; index++) {
      sites.writeKeys("a", "key" + index + suffix);
    }
  }

  /** Enough keys for a fullsync to compare several ranges. */
  private static void writeLargeValues(TakeoverScript sites) {
    var random = new SplittableRandom(1);
    for (int batch = 0; batch < KEY_COUNT; batch++) {
      List<String> assignments = new ArrayList<>(List.of("key" + batch + "=new" + batch));
      for (int index = 0; index < 40; index++) {
        byte[] value = new byte[64];
        random.nextBytes(value);
        assignments.add("{key%d}%d=%s".formatted(batch, index, HexFormat.of().formatHex(value)));
      }
      sites.writeKeys("a", assignments.toArray(String[]::new));
    }
  }

  private static List<String> readValues(TakeoverScript sites, String site) {
    return sites.readKeys(
        site,
        IntStream.range(0, KEY_COUNT).mapToObj(index -> "key" + index).toArray(String[]::new));
  }

  private static void assertValues(TakeoverScript sites, String site, String value) {
    assertThat(readValues(sites, site)).hasSize(KEY_COUNT).containsOnly(value);
  }

  private static Version readVersion(TakeoverScript sites, String site, String key) {
    return sites.getReplica(site).getStore().getMetadata(new Key(key.getBytes(UTF_8))).version();
  }
}
