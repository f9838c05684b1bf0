package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.simulation.sites.ClientOperation.Kind;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ReplyAtCommitTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void keepsAnAcknowledgedWriteThatNoReplicaHadAppliedAtThePowerLoss(int nodeCount) {
    ScriptedSites sites = ScriptedSites.startSites(nodeCount);
    KeyHistory key = sites.getKey(0);
    ClientOperation write = writeUntilAcknowledged(sites, key);
    assertThat(key.getRecord(sites.siteA)).isNull();

    sites.siteA.nodes.forEach(SiteNode::losePower);
    sites.deployment.startNodes();

    assertThat(sites.readKey(sites.siteA, key)).isEqualTo(write.writeId);
    sites.checkConvergence();
  }

  @Test
  void readsEachWriteFromItsAcknowledgement() {
    ScriptedSites sites = ScriptedSites.startSites(3);
    sites.siteA.nodes.forEach(node -> node.process.setMaxSchedulingDelay(Duration.ofMillis(2)));
    for (int round = 0; round < 30; round++) {
      ClientOperation write = writeUntilAcknowledged(sites, sites.getKey(0));

      assertThat(sites.readKey(sites.siteA, sites.getKey(0))).isEqualTo(write.writeId);
    }
  }

  private static ClientOperation writeUntilAcknowledged(ScriptedSites sites, KeyHistory key) {
    ClientOperation write =
        sites.deployment.clients.submitOperation(
            sites.findLeader(sites.siteA), Kind.UPDATE, List.of(key));
    sites.deployment.simulator.runUntil(() -> write.succeeded, Duration.ofSeconds(5));
    return write;
  }
}
