package io.headwater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.record.Key;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Sites b and c form one branch after the loss of site a, and sites d and e another. */
class OfferedExpiryTest {
  private final CoreDeployment deployment =
      new CoreDeployment(1, List.of("a", "b", "c", "d", "e"), 1, 1, "tombstone_max_bytes = \"1B\"");
  private final TakeoverScript sites = new TakeoverScript(deployment);

  /** Site c never had the value, so only its purged keys show that the delete is newer. */
  @Test
  void expiryOfAnOlderValueUndoesNoPurgedDelete() {
    sites.cutSites("b", "c");
    sites.runTransaction("a", "SET key stale");
    sites.runForSeconds(5);
    deployment.crashNode("a-1");
    deployment.network.heal(List.of("b-1"), List.of("c-1"));
    promoteSite("b");
    sites.runTransaction("b", "DEL key");
    sites.runForSeconds(5);
    deployment.crashNode("b-1");
    assertThat(sites.getReplica("c").getStore().getMetadata(new Key("key".getBytes(UTF_8))))
        .isNull();
    // The second promotion gives this branch a later epoch than that of the delete.
    promoteSite("d");
    promoteSite("e");
    assertThat(sites.runTransaction("e", "EXPIRE key 9000")).isEqualTo(":1");
    sites.runForSeconds(5);
    deployment.crashNode("e-1");
    sites.healLinksExcept("a");

    promoteSite("c");

    assertThat(List.of("c", "d"))
        .map(site -> sites.runTransaction(site, "EXISTS key"))
        .containsExactly(":0", ":0");
  }

  private void promoteSite(String site) {
    deployment.awaitResult(deployment.getOperations(site + "-1").promoteSite(false, 0));
    sites.runForSeconds(20);
  }
}
