package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.replication.state.WriteSelection;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Site a loses the creation of two keys. Site b later creates and deletes one of them. */
class LostWriteConflictTest {
  private static final Duration PURGE_DELAY = Duration.ofSeconds(10);

  private CoreDeployment deployment;

  @Test
  void appliesOnlyTheWriteWhoseKeyWasNotDeletedSince() {
    loseWritesAndDeleteKey("");
    for (String name : List.of("b-1", "a-1")) {
      deployment.crashNode(name);
      deployment.startNode(name);
      deployment.simulator.runFor(PURGE_DELAY);
    }

    assertThat(applyLostWrites(false)).isEqualTo(1);

    assertThat(deployment.hasKey("b-1", "deleted")).isFalse();
    assertThat(deployment.hasKey("b-1", "unchanged")).isTrue();
  }

  @Test
  void releasesTombstonesAfterApplyAndKeepsTheConflict() {
    loseWritesAndDeleteKey("");
    assertThat(applyLostWrites(false)).isEqualTo(1);

    deployment.waitForStatus("b-1", status -> status.tombstoneBytes() == 0);

    assertThat(applyLostWrites(false)).isZero();
    assertThat(applyLostWrites(true)).isEqualTo(1);
    assertThat(deployment.hasKey("b-1", "deleted")).isTrue();
  }

  @Test
  void reportsConflictsOnceTombstonesHaveExceededTheirBound() {
    loseWritesAndDeleteKey("tombstone_max_bytes = \"1B\"");

    assertThat(applyLostWrites(false)).isZero();
    assertThat(deployment.hasKey("b-1", "deleted")).isFalse();
  }

  @Test
  void reportsConflictsAfterAnotherChangeOfSource() {
    loseWritesAndDeleteKey("");
    deployment.awaitResult(deployment.getOperations("c-1").promoteSite(false, 0));
    deployment.waitUntilStreaming("c-1");

    assertThat(applyLostWrites(false)).isZero();
    assertThat(deployment.hasKey("c-1", "deleted")).isFalse();
  }

  private void loseWritesAndDeleteKey(String replicationSettings) {
    deployment = new CoreDeployment(1, List.of("a", "b", "c"), 1, 1, replicationSettings);
    deployment.waitUntilReady();
    deployment.waitUntilStreaming("a-1");
    createAndDeleteKey("a-1", "purged before the promotion");
    deployment.cutSite("a");
    deployment.writeKey("a-1", "deleted");
    deployment.writeKey("a-1", "unchanged");
    deployment.awaitResult(deployment.getOperations("b-1").promoteSite(false, 0));
    createAndDeleteKey("b-1", "deleted before the rejoin");
    deployment.network.healAll();
    deployment.waitUntilStreaming("b-1");
    createAndDeleteKey("b-1", "deleted");
  }

  private void createAndDeleteKey(String node, String key) {
    deployment.writeKey(node, key);
    deployment.deleteKey(node, key);
    deployment.simulator.runFor(PURGE_DELAY);
  }

  private long applyLostWrites(boolean overwrite) {
    return deployment
        .awaitResult(
            deployment
                .getOperations("a-1")
                .getLostWrites()
                .applyWrites(WriteSelection.DEFAULT, overwrite))
        .appliedCount();
  }
}
