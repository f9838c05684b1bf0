package io.headwater.node;

import static io.headwater.replication.state.UnresolvedWrite.Kind.LOST;
import static io.headwater.replication.state.WriteSelection.DEFAULT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.partition.log.PartitionRole;
import io.headwater.partition.log.PartitionState;
import io.headwater.replication.lostwrites.ApplyResult;
import io.headwater.replication.state.WriteSelection;
import io.headwater.storage.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
              : state.role() == PartitionRole.REJOINING;
        },
        CoreDeployment.TIMEOUT);
    sites.cutSites("a");

    assertThatThrownBy(() -> sites.listWrites("a", LOST))
        .hasMessageContaining("has not finished rejoining");

    sites.healLinks("b");
    assertThat(sites.listGroups("a", LOST)).containsExactly("key");
  }

  /** In a cut, the source cannot tell whether a successor has removed the member. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsAWriteThatChangedNoByteOnlyIfItsSourceWasCutOff(boolean duringCut) {
    var sites = new TakeoverScript("");
    sites.runTransaction("a", "SADD set member other");
    sites.waitUntilStreaming("a");
    sites.runForSeconds(1);
    if (duringCut) {
      sites.cutSites("a");
    }
    assertThat(sites.runTransaction("a", "SADD set member")).isEqualTo(":0");
    sites.cutSites("a");
    sites.promoteIsolatedSite("b");
    sites.healLinks("b");

    assertThat(sites.listGroups("a", LOST)).isEqualTo(duringCut ? List.of("set") : List.of());
    sites.applyWrites(WriteSelection.DEFAULT, false);
    assertThat(sites.listGroups("a", LOST)).isEmpty();
    assertThat(sites.runTransaction("a", "SCARD set")).isEqualTo(":2");
    assertThat(sites.runTransaction("a", "SISMEMBER set member")).isEqualTo(":1");
  }

  @Test
  void listsAPurgedDeleteOfAKeyThatTheSourceHasChangedAsUncertain() {
    var sites = new TakeoverScript("tombstone_max_bytes = \"1B\"");
    sites.writeKeys("a", "session=token");
    sites.waitUntilStreaming("a");
    sites.cutSites("a");
    sites.writeKeys("a", "session");
    sites.promoteIsolatedSite("b");
    sites.runTransaction("b", "EXPIRE session 3600");
    sites.healLinks("b");

    assertThat(sites.listLostKeys("a")).containsExactly("session");
    assertThat(sites.listWrites("a", LOST).getFirst().uncertain()).isTrue();
    assertThat(sites.applyWrites(DEFAULT, true)).isEqualTo(new ApplyResult(0, 0, 1, 0));
    assertThat(sites.runTransaction("a", "GET session")).isEqualTo("token");
  }

  @Test
  void resetOfARecreatedSourceListsItsWrites() {
    var sites = new TakeoverScript("");
    sites.writeKeys("a", "key=old");
    sites.waitUntilStreaming("a");
    sites.cutSites("a");
    sites.deployment.wipeNode("a-1");
    sites.deployment.awaitResult(
        sites.deployment.getOperations("a-1").getCreation().createSite(true));
    sites.runForSeconds(5);
    sites.writeKeys("a", "key=new");
    sites.writeKeys("a", "created=new");
    sites.promoteIsolatedSite("b");
    sites.deployment.network.healAll();
    sites.runForSeconds(20);
    sites.deployment.awaitResult(sites.deployment.getOperations("b-1").resetSink("a", true, true));
    sites.waitUntilStreaming("b");

    assertThat(sites.listGroups("a", LOST)).containsExactly("created", "key");
    assertThat(sites.applyWrites(DEFAULT, false)).isEqualTo(new ApplyResult(0, 2, 0, 0));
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
