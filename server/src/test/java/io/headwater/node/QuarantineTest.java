package io.headwater.node;

import static io.headwater.node.TakeoverScript.ABSENT;
import static io.headwater.replication.state.UnresolvedWrite.Kind.LOST;
import static io.headwater.replication.state.WriteSelection.DEFAULT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.headwater.config.Address;
import io.headwater.replication.lostwrites.ApplyResult;
import io.headwater.replication.lostwrites.DiscardResult;
import io.headwater.replication.state.UnresolvedWrite;
import io.headwater.replication.state.WriteSelection;
import io.headwater.simulation.SimulatedBottleneck;
import java.math.BigInteger;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Site c has served writes of site a that the forced promotion of site b lacks. */
class QuarantineTest {
  private static final WriteSelection PARTIAL =
      new WriteSelection(WriteSelection.NO_EPOCH, List.of(), /* partial= */ true);

  private TakeoverScript sites;

  @Test
  void refusesOnlyTheKeysWhoseServedValueIsTakenBack() {
    loseLead("", "changed=8", "deleted", "created=8", "equal=8", "deletedTwice");
    sites.writeKeys("b", "equal=8");
    sites.writeKeys("b", "deletedTwice");
    sites.writeKeys("b", "kept=6");
    sites.writeKeys("b", "newer=1");

    sites.healLinks("b");

    assertThat(sites.listWrites("c", LOST))
        .extracting(
            write -> new String(write.key(), UTF_8),
            UnresolvedWrite::quarantined,
            UnresolvedWrite::superseded)
        .containsExactlyInAnyOrder(
            tuple("changed", true, false),
            tuple("deleted", true, false),
            tuple("created", true, false),
            tuple("equal", false, true),
            tuple("deletedTwice", false, true));
    List.of("changed", "deleted", "created").forEach(this::assertQuarantined);
    assertThat(sites.readKeys("c", "equal", "deletedTwice", "kept", "newer"))
        .containsExactly("8", ABSENT, "6", "1");
    assertThat(sites.deployment.getStatus("b-1").unresolvedWrites().quarantinedKeyCount())
        .isEqualTo(3);
    // The former source has served those values only as the source.
    assertThat(sites.readKeys("a", "changed", "deleted", "created"))
        .containsExactly("5", "5", ABSENT);
    assertThat(sites.listWrites("a", LOST)).hasSize(5).noneMatch(UnresolvedWrite::quarantined);
  }

  @Test
  void laterWritesRestartsAndSwitchoversDoNotReleaseAKey() {
    loseLead("", "changed=8");
    sites.healLinks("b");

    sites.runTransaction("b", "INCR changed");
    sites.restartSite("c");
    sites.runForSeconds(10);
    sites.deployment.awaitResult(
        sites.deployment.getOperations("b-1").switchSource("a", Duration.ofSeconds(10)));
    sites.waitUntilStreaming("a");

    assertQuarantined("changed");
    assertThatThrownBy(
            () ->
                sites.deployment.awaitResult(
                    sites.deployment.getOperations("c-1").promoteSite(false, 0)))
        .hasMessageContaining("quarantine");
    assertThat(sites.discardWrites("c", DEFAULT)).isEqualTo(new DiscardResult(1, 0, 0));
    assertThat(sites.readKeys("c", "changed")).containsExactly("6");
  }

  @Test
  void forwardedCommandsCannotRevealAQuarantinedKey() {
    loseLead("", "changed=8");
    sites.healLinks("b");
    var script = new ForwardedCommands("INCR {changed}other");
    script.containsScript = true;

    assertThat(forwardBatch(new ForwardedCommands("INCRBY changed 1"))).isEqualTo("DIVERGED");
    assertThat(forwardBatch(script)).isEqualTo("DIVERGED");
    assertThat(forwardBatch(new ForwardedCommands("INCR {changed}other"))).isEqualTo(":1");
    sites.discardWrites("c", DEFAULT);
    assertThat(forwardBatch(new ForwardedCommands("INCRBY changed 0"))).isEqualTo(":5");
  }

  @Test
  void discardOfOneKeyReleasesOnlyItsGroup() {
    loseLead("", "changed=8", "{t}1=8 {t}2=8");
    sites.healLinks("b");

    sites.discardWrites(
        "c", new WriteSelection(WriteSelection.NO_EPOCH, List.of("{t}1".getBytes(UTF_8))));

    assertThat(sites.readKeys("c", "{t}1", "{t}2")).containsExactly(ABSENT, ABSENT);
    assertQuarantined("changed");
  }

  @Test
  void discardReleasesMoreKeysThanOneEntryHolds() {
    int keyCount = 3000;
    loseLead(
        "",
        IntStream.range(0, keyCount)
            .mapToObj(index -> "{t}" + index + "=8")
            .collect(Collectors.joining(" ")));
    sites.healLinks("b");
    assertThat(countQuarantinedKeys()).isEqualTo(keyCount);

    assertThat(sites.discardWrites("c", new WriteSelection(1, List.of())).lostWriteCount())
        .isEqualTo(keyCount);

    assertThat(countQuarantinedKeys()).isZero();
  }

  /** The source's queue overflows with each write, so its reply precedes the repair of the key. */
  @Test
  void applyReleasesAKeyOnlyOnceTheSinkHoldsTheRepeatedWrite() {
    String value = new BigInteger(1 << 22, new Random(1)).toString(32);
    loseLead("queue_max_bytes = \"64KiB\"", "changed=" + value);
    sites.healLinks("b");
    sites.deployment.network.setBottleneck(
        "b-1", "c-1", new SimulatedBottleneck(sites.deployment.simulator, 1 << 20));
    sites.deployment.hosts.get("b-1").process.setBackgroundBytesPerSecond(1 << 18);
    var random = new Random(2);
    for (int index = 0; index < 10; index++) {
      sites.writeKeys("b", "backlog" + index + "=" + new BigInteger(1 << 22, random).toString(32));
    }

    var result = sites.getLostWrites("c").applyWrites(DEFAULT, false);
    sites.deployment.simulator.runUntil(() -> countQuarantinedKeys() == 0, CoreDeployment.TIMEOUT);

    assertThat(sites.readKeys("c", "changed").getFirst().length()).isEqualTo(value.length());
    assertThat(sites.deployment.awaitResult(result)).isEqualTo(new ApplyResult(1, 0, 0, 0));
  }

  @Test
  void applyAtTheFormerSourceLeavesTheSinkAnEqualWriteToApply() {
    loseLead("", "changed=8", "deleted");
    sites.healLinks("b");

    assertThat(sites.applyWrites(DEFAULT, false)).isEqualTo(new ApplyResult(2, 0, 0, 0));
    assertQuarantined("changed");
    assertThat(applyAtSink(false)).isEqualTo(new ApplyResult(2, 0, 0, 0));

    assertThat(sites.readKeys("c", "changed", "deleted")).containsExactly("8", ABSENT);
  }

  @Test
  void purgedTombstonesMakeCreatedKeysUncertain() {
    loseLead("tombstone_max_bytes = \"1B\"", "deleted", "recreated=8", "recreated");
    sites.writeKeys("b", "recreated=1");
    sites.writeKeys("b", "kept=6");
    sites.healLinks("b");

    assertThat(sites.listWrites("c", LOST))
        .extracting(write -> new String(write.key(), UTF_8), UnresolvedWrite::uncertain)
        .containsExactlyInAnyOrder(tuple("deleted", false), tuple("recreated", true));
    assertThat(sites.listGroups("a", LOST)).containsExactly("deleted", "recreated");
    assertThat(sites.readKeys("c", "kept")).containsExactly("6");

    assertThat(applyAtSink(true)).isEqualTo(new ApplyResult(1, 0, 1, 0));
    assertThat(sites.readKeys("c", "deleted")).containsExactly(ABSENT);
    assertQuarantined("recreated");
    sites.discardWrites("c", DEFAULT);
    assertThat(sites.readKeys("c", "recreated")).containsExactly("1");
  }

  /** Deletes that left no tombstone are all listed with the position of their slot group. */
  @Test
  void appliesEachOfSeveralDeletesWithOneVersion() {
    loseLead("tombstone_max_bytes = \"1B\"", "deleted", "changed", "kept");
    sites.healLinks("b");

    assertThat(applyAtSink(true)).isEqualTo(new ApplyResult(3, 0, 0, 0));

    assertThat(sites.readKeys("b", "deleted", "changed", "kept")).containsOnly(ABSENT);
  }

  @Test
  void secondDivergenceDoesNotTakeOverTheQuarantineOfTheFirst() {
    loseLead("", "changed=8");
    sites.healLinks("b");
    sites.cutSites("a");
    sites.writeKeys("b", "changed=6");
    sites.promoteIsolatedSite("a");
    sites.healLinksExcept("b");
    sites.healLinks("a");
    List<UnresolvedWrite> writes = sites.listWrites("c", LOST);
    assertThat(writes).extracting(UnresolvedWrite::quarantined).containsExactly(true, false);

    sites.discardWrites("c", new WriteSelection(writes.getLast().epoch(), List.of()));

    assertQuarantined("changed");
    assertThat(applyAtSink(true)).isEqualTo(new ApplyResult(0, 0, 0, 1));
    assertQuarantined("changed");
    var firstIncident = new WriteSelection(writes.getFirst().epoch(), List.of());
    assertThat(
            sites.deployment.awaitResult(sites.getLostWrites("c").applyWrites(firstIncident, true)))
        .isEqualTo(new ApplyResult(1, 0, 0, 0));
    assertThat(sites.readKeys("c", "changed")).containsExactly("8");
  }

  @Test
  void partialDiscardLetsASinkWithoutASourceBePromoted() {
    loseLead(
        "", IntStream.range(0, 200).mapToObj(index -> "key" + index + "=8").toArray(String[]::new));
    for (int batch = 0; batch < 200; batch++) {
      String tag = "{" + batch + "}";
      sites.writeKeys(
          "b",
          IntStream.range(0, 100).mapToObj(index -> tag + index + "=1").toArray(String[]::new));
    }
    sites.deployment.network.heal(List.of("b-1"), List.of("c-1"));
    sites.deployment.simulator.runUntil(() -> countQuarantinedKeys() > 0, CoreDeployment.TIMEOUT);
    sites.cutSites("b");
    assertThatThrownBy(() -> sites.discardWrites("c", DEFAULT)).hasMessageContaining("--partial");

    long discardedCount = sites.discardWrites("c", PARTIAL).lostWriteCount();
    sites.promoteIsolatedSite("c");

    List<String> values =
        sites.readKeys(
            "c", IntStream.range(0, 200).mapToObj(index -> "key" + index).toArray(String[]::new));
    assertThat(values).contains("8").filteredOn(ABSENT::equals).hasSize((int) discardedCount);
    assertThat(sites.listWrites("c", LOST)).isEmpty();
  }

  @Test
  void formerSourceThatIsPromotedListsAndAppliesItsOwnLostWrites() {
    sites = new TakeoverScript("");
    sites.cutSites("a");
    sites.writeKeys("a", "{t}1=lost", "{t}2=lost");
    sites.writeKeys("a", "{t}3=lost", "{t}4=lost");
    sites.deployment.awaitResult(sites.deployment.getOperations("b-1").promoteSite(false, 0));
    sites.writeKeys("b", "newer=1");
    sites.runForSeconds(5);
    sites.cutSites("b");
    sites.deployment.network.heal(List.of("a-1"), List.of("c-1"));
    sites.runForSeconds(10);

    sites.deployment.awaitResult(sites.deployment.getOperations("a-1").promoteSite(false, 0));
    sites.runForSeconds(1);

    assertThat(sites.readKeys("a", "newer", "{t}1")).containsExactly("1", ABSENT);
    assertThat(sites.listGroups("a", LOST)).containsExactly("{t}1 {t}2", "{t}3 {t}4");
    assertThat(sites.applyWrites(DEFAULT, false)).isEqualTo(new ApplyResult(0, 4, 0, 0));
    assertThat(sites.applyWrites(DEFAULT, true)).isEqualTo(new ApplyResult(4, 0, 0, 0));
    sites.runForSeconds(5);
    assertThat(sites.readKeys("c", "{t}1", "{t}4")).containsExactly("lost", "lost");
  }

  /**
   * Site b lags too, so it cannot tell the source that its disks are old. The source starts a
   * marker only if it waits for site c in vain.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readdedSinkQuarantinesWritesWhoseVersionsTheSourceHasAssignedAgain(boolean startsMarker) {
    sites = new TakeoverScript("");
    CoreDeployment deployment = sites.deployment;
    sites.writeKeys("a", "changed=5");
    sites.writeKeys("a", "kept=5");
    sites.waitUntilStreaming("a");
    sites.setSinkPaused("a", "b", true);
    if (!startsMarker) {
      sites.removeSink("a", "c");
    }
    sites.runForSeconds(5);
    CoreDeployment.Host olderDisks = deployment.hosts.get("a-1").createCopy();
    sites.cutSites("b");
    if (!startsMarker) {
      // Without force, site C would serve nothing until site B has stored its addition.
      addSink(/* force= */ true);
    }
    sites.writeKeys("a", "changed=8");
    sites.writeKeys("a", "temporary=8");
    sites.writeKeys("a", "temporary");
    sites.runForSeconds(10);
    assertThat(sites.readKeys("c", "changed")).containsExactly("8");
    deployment.network.healAll();
    deployment.cutSite("c");
    deployment.crashNode("a-1");
    deployment.hosts.put("a-1", olderDisks);
    // The snapshot includes the marker directory, which would otherwise reveal it.
    deployment.siteMarkers.get("a-1").getServedIncarnations().discardPositions();
    deployment.startNode("a-1");
    sites.runForSeconds(20);
    if (startsMarker) {
      sites.removeSink("a", "c");
    }
    List.of(0, 1, 2, 2).forEach(value -> sites.writeKeys("a", "newer=" + value));
    sites.setSinkPaused("a", "b", false);
    deployment.network.healAll();

    addSink(/* force= */ false);
    sites.waitUntilStreaming("a");

    assertQuarantined("changed");
    assertThat(sites.listGroups("c", LOST)).containsExactly("changed", "temporary");
    assertThat(sites.readKeys("c", "kept", "newer")).containsExactly("5", "2");
  }

  /** Each of {@code transactions} has assignments that are separated by spaces. */
  private void loseLead(String replicationSettings, String... transactions) {
    sites = new TakeoverScript(replicationSettings);
    List.of("changed", "deleted", "deletedTwice", "equal", "kept")
        .forEach(key -> sites.writeKeys("a", key + "=5"));
    sites.waitUntilStreaming("a");
    sites.cutSites("b");
    for (String transaction : transactions) {
      sites.writeKeys("a", transaction.split(" "));
    }
    sites.promoteIsolatedSite("b");
  }

  private void addSink(boolean force) {
    var address = Address.parse(sites.deployment.configs.addresses().apply("c-1/link"));
    sites.deployment.awaitResult(
        sites
            .deployment
            .getOperations("a-1")
            .getMembership()
            .addSink("c", List.of(address), force));
  }

  private ApplyResult applyAtSink(boolean overwrite) {
    return sites.deployment.awaitResult(sites.getLostWrites("c").applyWrites(DEFAULT, overwrite));
  }

  private long countQuarantinedKeys() {
    return sites.getReplica("c").getAppliedState().getQuarantinedKeyCount();
  }

  private String forwardBatch(ForwardedCommands batch) {
    sites
        .deployment
        .getCore("c-1")
        .getCrossSiteService()
        .forwardBatch(sites.deployment.getPartition("changed"), batch);
    return sites.deployment.awaitResult(batch.outcome);
  }

  private void assertQuarantined(String key) {
    assertThat(sites.runTransaction("c", "EXISTS " + key)).as(key).startsWith("-DIVERGED");
    var partition =
        sites.deployment.getCore("c-1").findPartition(sites.deployment.getPartition(key));
    assertThat(sites.deployment.awaitResult(partition.getKeyVersion(key.getBytes(UTF_8))).serving())
        .isFalse();
  }
}
