package io.headwater.cli.system;

import static io.headwater.cli.system.ExpectedData.createKeys;
import static io.headwater.cli.system.TestDeployment.SOURCE;
import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cli.system.WriteLoad.Mix;
import io.headwater.local.LocalNode;
import java.io.IOException;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class CrashRecoveryTest {
  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  @Test
  void keepsAcknowledgedWritesWhenNodesAndWholeSitesAreKilledUnderLoad() throws IOException {
    deployment.start(3, 3);
    var data = new ExpectedData(deployment.getClient(SOURCE));
    // So many keys that none is set twice: an overwrite would hide the loss of the earlier write.
    var load =
        deployment.registerResource(
            new WriteLoad(data, createKeys("key", 1_000_000), 200, 1000, Mix.SETS_AND_DELETES));
    load.awaitWrites(500);

    for (String node : List.of("site-a-1", "site-b-1", "site-a-2")) {
      deployment.runLocal("node", "kill", node);
      load.awaitWrites(500);
      deployment.runLocal("node", "start", node);
      load.awaitWrites(500);
    }
    deployment.runOnSite("kill", SOURCE);
    deployment.runOnSite("start", SOURCE);
    load.awaitWrites(500);
    deployment.runOnSite("kill", "site-c");
    load.awaitWrites(500);
    deployment.runOnSite("start", "site-c");
    load.awaitWrites(500);

    load.stop();
    deployment.assertConvergence(data);
  }

  /** Known from SeaweedFS: after a restart, the cursor skipped the backlog. */
  @Test
  void deliversTheWholeBacklogWhenNodesRestartDuringCatchUp() throws IOException {
    deployment.start(
        2, 3, "--set=cluster.partition_count=6", "--set=replication.fullsync_interval=365d");
    var data = new ExpectedData(deployment.getClient(SOURCE));
    List<String> counters = createKeys("counter", 30);
    data.writeKeys(counters, 20);
    deployment.assertConvergence(data);
    var monitor =
        deployment.registerResource(
            new MonotonicReadMonitor(deployment.getClient("site-b"), counters, List.of()));

    deployment.runLocal("link", "cut");
    Map<Instant, List<String>> batches = new LinkedHashMap<>();
    for (int batch = 0; batch < 40; batch++) {
      List<String> keys = createKeys("batch" + batch, batch < 20 ? 10 : 250);
      data.writeKeys(keys, 4000);
      batches.put(Instant.now(), keys);
      data.writeKeys(counters, 20);
    }
    // The backlog of 20 MB takes five minutes at this rate, so every restart interrupts it.
    deployment.runLocal("link", "set", "--link-mbps=0.5");
    deployment.runLocal("link", "heal");
    for (String site : List.of(SOURCE, "site-b")) {
      for (LocalNode node : deployment.getLocalDeployment().getNodes(site)) {
        long linkBytes = deployment.getLinkBytesSentTo("site-b");
        awaitCondition().until(() -> deployment.getLinkBytesSentTo("site-b") > linkBytes + 60_000);
        deployment.restartNode(node);
        assertClaimedWritesArePresent(data, batches);
      }
    }
    assertThat(deployment.getClient("site-b").readAllData().size()).isLessThan(5200);

    deployment.runLocal("link", "set", "--link-mbps=40");
    awaitCondition().until(() -> assertClaimedWritesArePresent(data, batches));
    deployment.assertConvergence(data);
    monitor.stopAndCheck();
  }

  /** Checks {@code complete_through} of both ends; returns whether it covers all batches. */
  private boolean assertClaimedWritesArePresent(
      ExpectedData data, Map<Instant, List<String>> batches) throws IOException {
    Instant completeThrough =
        Stream.of(deployment.getSinkStatus("site-b"), deployment.getSiteStatus("site-b"))
            .map(status -> status.required("complete_through"))
            .map(time -> time.isNull() ? Instant.MIN : Instant.parse(time.asText()))
            .max(Instant::compareTo)
            .orElseThrow();
    List<String> claimedKeys =
        batches.entrySet().stream()
            .filter(batch -> batch.getKey().isBefore(completeThrough))
            .flatMap(batch -> batch.getValue().stream())
            .toList();
    data.assertMatches(
        claimedKeys.stream(), deployment.getClient("site-b").readValues(claimedKeys));
    return batches.keySet().stream().allMatch(completeThrough::isAfter);
  }
}
