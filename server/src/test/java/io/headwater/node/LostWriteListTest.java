package io.headwater.node;

import static io.headwater.replication.state.UnresolvedWrite.Kind.CONFLICT;
import static io.headwater.replication.state.UnresolvedWrite.Kind.LOST;
import static io.headwater.replication.state.WriteSelection.DEFAULT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.partition.PartitionState;
import io.headwater.partition.Role;
import io.headwater.replication.lostwrites.ApplyResult;
import io.headwater.storage.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LostWriteListTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAPartialListDuringARejoin(boolean streamStarted) {
    var sites = new TakeoverScript("");
    sites.cutSites("a");
    sites.writeKeys("a", "key=lost");
    sites.promoteIsolatedSite("b");
    long formerEpoch = sites.getReplica("a").getAppliedState().position().epoch();
    sites.deployment.network.healAll();
    sites.deployment.simulator.runUntil(
        () -> {
          PartitionState state = sites.getReplica("a").getAppliedState();
          return streamStarted
              ? state.position().epoch() != formerEpoch
              : state.role() == Role.REJOINING;
        },
        CoreDeployment.TIMEOUT);
    sites.cutSites("a");

    assertThatThrownBy(() -> sites.listWrites("a", LOST))
        .hasMessageContaining("has not finished rejoining");

    sites.healLinks("b");
    assertThat(sites.listGroups("a", LOST)).containsExactly("key");
  }

  /** Site b makes the write without the newer value of site c, which is promoted or adopted. */
  @ParameterizedTest
  @CsvSource({
    "SREM set member, SADD set member, c, set",
    "SREM set member, SADD set member, d, set",
    "SADD absent member, SREM absent member, c, absent",
    "SADD absent member, SREM absent member, d, absent",
    "RPUSH absent element, LREM absent 0 element, c, absent",
    "SADD set added, SADD set member, c, ''",
    "SADD set added, SADD set member, d, ''"
  })
  void listsAnUnreplicatedUnchangedWriteIfANewerValueUndoesIt(
      String newerCommand, String unchangedCommand, String source, String expectedKeys) {
    var sites = new TakeoverScript(new CoreDeployment(1, List.of("a", "b", "c", "d"), 1, 1, ""));
    sites.runTransaction("a", "SADD set member other");
    sites.waitUntilStreaming("a");
    sites.cutSites("b", "d");
    sites.runTransaction("a", newerCommand);
    sites.promoteIsolatedSite("b");
    assertThat(sites.runTransaction("b", unchangedCommand)).isEqualTo(":0");
    sites.deployment.awaitResult(
        sites.deployment.getOperations(TakeoverScript.getNode(source)).promoteSite(false, 2));

    sites.deployment.network.healAll();
    sites.cutSites("a", source.equals("c") ? "d" : "c");
    sites.runForSeconds(30);
    sites.healLinks(source);
    sites.restartSite("b");
    sites.runForSeconds(10);

    assertThat(String.join(" ", sites.listGroups("b", CONFLICT))).isEqualTo(expectedKeys);
    assertThat(sites.listGroups("b", LOST)).isEmpty();
  }

  @Test
  void listsAnUndoneUnchangedWriteAfterTheRejoin() {
    assertKeepsOrListsAddedMember("TTL set");
  }

  @Test
  void listsAnUndoneUnchangedWriteWhoseKeyGotAnExpiryTime() {
    assertKeepsOrListsAddedMember("EXPIRE set 86400");
  }

  @Test
  void listsAnUndoneUnchangedWriteWhoseKeyGotAnotherUnchangedWrite() {
    assertKeepsOrListsAddedMember("SADD set other");
  }

  /** The source runs {@code command} between the rejoin of site b and the offer of site c. */
  private static void assertKeepsOrListsAddedMember(String command) {
    TakeoverScript sites = rejoinAfterUnchangedWrite("", null);

    sites.runTransaction("d", command);
    sites.healLinks("d");

    assertKeepsOrListsAddedMember(sites);
  }

  @ParameterizedTest
  @ValueSource(strings = {"TTL set", "EXPIRE set 86400", "SADD set other"})
  void listsAnUndoneUnchangedWriteAfterAFailback(String command) {
    TakeoverScript sites = rejoinAfterUnchangedWrite("", null);
    sites.deployment.awaitResult(sites.deployment.getOperations("b-1").promoteSite(false, 0));

    sites.runTransaction("b", command);
    sites.healLinks("b");

    assertKeepsOrListsAddedMember(sites);
  }

  @Test
  void listsAnUndoneUnchangedWriteAfterAFailbackAndASwitchover() {
    TakeoverScript sites = rejoinAfterUnchangedWrite("", null);
    for (String node : List.of("b-1", "d-1")) {
      sites.deployment.awaitResult(sites.deployment.getOperations(node).promoteSite(false, 0));
      sites.runForSeconds(20);
    }

    sites.healLinks("d");

    assertKeepsOrListsAddedMember(sites);
  }

  /** After the last offer, site b gets the adopted value by a repair without a row. */
  @Test
  void listsAnUnchangedWriteThatARepairUndoes() {
    TakeoverScript sites = rejoinAfterUnchangedWrite("queue_max_bytes = \"16KiB\"", null);
    sites.cutSites("b");
    sites.runTransaction("d", "EXPIRE set 86400");
    IntStream.range(0, 1500).forEach(index -> sites.writeKeys("d", "key" + index + "=1"));
    sites.healLinksExcept("b");

    sites.healLinks("d");

    assertKeepsOrListsAddedMember(sites);
  }

  @Test
  void listsAnUndoneUnchangedWriteThatFollowedAReplicatedExpiry() {
    TakeoverScript sites = rejoinAfterUnchangedWrite("", "EXPIRE set 86400");

    sites.healLinks("d");

    assertKeepsOrListsAddedMember(sites);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SADD set member", "SREM set member", "DEL set"})
  void listsNoUnchangedWriteThatAClientHasRepeatedOrReplaced(String command) {
    TakeoverScript sites = rejoinAfterUnchangedWrite("", null);

    sites.runTransaction("d", command);
    sites.healLinks("d");

    assertThat(sites.listGroups("b", CONFLICT)).isEmpty();
  }

  /**
   * Site b streams {@code replicatedCommand}, unless it is null, to site d, adds a member that only
   * site c has removed, and rejoins site d without having replicated that write. Sites a and c stay
   * unreachable.
   */
  private static TakeoverScript rejoinAfterUnchangedWrite(
      String settings, String replicatedCommand) {
    var sites =
        new TakeoverScript(new CoreDeployment(1, List.of("a", "b", "c", "d"), 1, 1, settings));
    sites.runTransaction("a", "SADD set member other");
    sites.waitUntilStreaming("a");
    sites.cutSites("b", "d");
    sites.runTransaction("a", "SREM set member");
    sites.promoteIsolatedSite("b");
    if (replicatedCommand != null) {
      sites.deployment.network.heal(List.of("b-1"), List.of("d-1"));
      sites.runTransaction("b", replicatedCommand);
      sites.runForSeconds(20);
      sites.cutSites("d");
    }
    sites.runTransaction("b", "SADD set member");
    sites.deployment.awaitResult(sites.deployment.getOperations("d-1").promoteSite(false, 2));
    sites.deployment.network.healAll();
    sites.cutSites("a", "c");
    sites.runForSeconds(30);
    return sites;
  }

  private static void assertKeepsOrListsAddedMember(TakeoverScript sites) {
    assertThat(
            sites.runTransaction("d", "SISMEMBER set member").equals(":1")
                || sites.listGroups("b", CONFLICT).contains("set"))
        .withFailMessage("SADD of key=set is undone and not listed")
        .isTrue();
  }

  @Test
  void listsARecreatedSourcesDeleteOfAKeyThatOnlyItsSinksHave() {
    var sites = new TakeoverScript("");
    sites.writeKeys("a", "key=old");
    sites.waitUntilStreaming("a");
    sites.cutSites("a");
    sites.deployment.wipeNode("a-1");
    sites.deployment.awaitResult(
        sites.deployment.getOperations("a-1").getCreation().createSite(true));
    sites.runForSeconds(5);
    sites.writeKeys("a", "key");
    sites.promoteIsolatedSite("b");
    sites.deployment.network.healAll();
    sites.runForSeconds(20);
    sites.deployment.awaitResult(sites.deployment.getOperations("b-1").resetSink("a", true, true));
    sites.waitUntilStreaming("b");

    assertThat(sites.listGroups("a", LOST)).containsExactly("key");
    assertThat(sites.applyWrites(DEFAULT, false)).isEqualTo(new ApplyResult(0, 1, 0, 0));
    assertThat(sites.readKeys("b", "key")).containsExactly("old");
  }

  @Test
  void countsTheKeysThatAFormerLeaderHasApplied() {
    var deployment = new CoreDeployment(1, List.of("a", "b", "c"), 3, 1, "");
    var sites = new TakeoverScript(deployment);
    int keyCount = 1000;
    sites.cutSites("a");
    IntStream.range(0, keyCount).forEach(index -> sites.writeKeys("a", "key" + index + "=lost"));
    sites.promoteIsolatedSite("b");
    sites.healLinks("b");
    String leader = deployment.getCore("a-1").getTopology().partitions().getFirst().leader().name();
    String coordinator = leader.equals("a-1") ? "a-2" : "a-1";

    var result = deployment.getOperations(coordinator).getLostWrites().applyWrites(DEFAULT, false);
    deployment.simulator.runUntil(
        () -> sites.getReplica("b").getStore().getKeyCount() > keyCount / 2,
        CoreDeployment.TIMEOUT);
    deployment.crashNode(leader);

    assertThat(deployment.awaitResult(result)).isEqualTo(new ApplyResult(keyCount, 0, 0, 0));
  }

  @Test
  void countsTheKeysThatAFormerLeaderHasDiscarded() {
    var deployment = new CoreDeployment(1, List.of("a", "b", "c"), 3, 1, "");
    var sites = new TakeoverScript(deployment);
    sites.cutSites("a");
    sites.writeKeys("a", "key=lost");
    sites.promoteIsolatedSite("b");
    sites.healLinks("b");
    String leader = deployment.getCore("a-1").getTopology().partitions().getFirst().leader().name();
    String coordinator = leader.equals("a-1") ? "a-2" : "a-1";
    var store = deployment.getCore(leader).findPartition(0).getReplica().getStore();
    List<byte[]> rowKeys = new ArrayList<>();
    store.scanTable(Table.UNRESOLVED_WRITES, new byte[0], (rowKey, _) -> rowKeys.add(rowKey));

    var result = deployment.getOperations(coordinator).getLostWrites().discardWrites(DEFAULT);
    deployment.simulator.runUntil(
        () -> store.findRow(Table.UNRESOLVED_WRITES, rowKeys.getFirst()) == null,
        CoreDeployment.TIMEOUT);
    deployment.crashNode(leader);

    assertThat(deployment.awaitResult(result).lostWriteCount()).isOne();
  }
}
