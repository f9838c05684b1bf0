package io.headwater.node;

import static io.headwater.replication.state.WriteSelection.DEFAULT;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.replication.lostwrites.DiscardResult;
import io.headwater.storage.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DiscardCountTest {
  private record StartedDiscard(
      CoreDeployment deployment, List<String> followers, CompletableFuture<DiscardResult> result) {}

  private static final Duration COORDINATOR_LATENCY = Duration.ofMillis(20);

  @Test
  void countsTheDiscardedKeysIfTheNextLeaderFailsToo() {
    StartedDiscard uninterrupted = crashLeaderDuringDiscard();
    assertThat(uninterrupted.deployment.awaitResult(uninterrupted.result).lostWriteCount()).isOne();
    long completionNanos = uninterrupted.deployment.simulator.getNanoTime();

    // The same run again, until the coordinator has sent its last status request.
    StartedDiscard interrupted = crashLeaderDuringDiscard();
    CoreDeployment deployment = interrupted.deployment;
    deployment.simulator.runFor(
        Duration.ofNanos(completionNanos - deployment.simulator.getNanoTime())
            .minus(COORDINATOR_LATENCY.multipliedBy(3).dividedBy(2)));
    interrupted.followers.forEach(deployment::crashNode);

    long discardedCount = deployment.awaitResult(interrupted.result).lostWriteCount();
    assertThat(discardedCount).isOne();
  }

  /** The coordinator holds no replica, and the leader crashes between its commit and its reply. */
  private static StartedDiscard crashLeaderDuringDiscard() {
    var deployment = new CoreDeployment(1, List.of("a", "b", "c"), 4, 1, "");
    var sites = new TakeoverScript(deployment);
    sites.cutSites("a");
    sites.writeKeys("a", "key=lost");
    sites.promoteIsolatedSite("b");
    sites.healLinks("b");
    String leader = deployment.getCore("a-1").getTopology().partitions().getFirst().leader().name();
    List<String> followers = new ArrayList<>(List.of("a-1", "a-2", "a-3"));
    assertThat(followers.remove(leader)).isTrue();
    followers.forEach(
        node -> deployment.network.setLatency("a-4", node, COORDINATOR_LATENCY, Duration.ZERO));
    var store = deployment.getCore(leader).findPartition(0).getReplica().getStore();
    List<byte[]> rowKeys = new ArrayList<>();
    store.scanTable(Table.UNRESOLVED_WRITES, new byte[0], (rowKey, _) -> rowKeys.add(rowKey));

    var result = deployment.getOperations("a-4").getLostWrites().discardWrites(DEFAULT);
    deployment.simulator.runUntil(
        () -> store.findRow(Table.UNRESOLVED_WRITES, rowKeys.getFirst()) == null,
        CoreDeployment.TIMEOUT);
    deployment.crashNode(leader);
    return new StartedDiscard(deployment, followers, result);
  }
}
