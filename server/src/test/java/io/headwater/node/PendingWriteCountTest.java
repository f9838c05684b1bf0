package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The commands of one operation make one change per key, as those of a pipeline do. */
class PendingWriteCountTest {
  private final CoreDeployment deployment = new CoreDeployment(1, List.of("a", "b"), 3, 1);
  private final TakeoverScript sites = new TakeoverScript(deployment);

  @Test
  void countsEachUnconfirmedWriteAlsoAfterARestart() {
    pushElements(500);
    waitForPendingWrites("a-1", 0);
    sites.runForSeconds(3);
    sites.cutSites("b");

    pushElements(200);
    pushElements(30);

    assertThat(getPendingWrites()).isEqualTo(230);
    sites.restartSite("a");
    deployment.waitForStatus("a-1", status -> status.sinks().getFirst().pendingWrites() != null);
    assertThat(getPendingWrites()).isEqualTo(230);

    deployment.network.healAll();
    waitForPendingWrites("a-1", 0);
    sites.cutSites("b");
    pushElements(7);
    assertThat(getPendingWrites()).isEqualTo(7);
  }

  @Test
  void siteThatIsTheSourceAgainCountsOnlyItsNewWrites() {
    pushElements(500);
    for (String site : List.of("b", "a")) {
      deployment.awaitResult(deployment.getOperations(site + "-1").promoteSite(false, 0));
      sites.waitUntilStreaming(site);
    }
    sites.cutSites("b");

    pushElements(7);

    assertThat(getPendingWrites()).isEqualTo(7);
  }

  @Test
  void newSourceInheritsTheCountOfASinkThatIsCutOff() {
    var three = new TakeoverScript("");
    three.cutSites("c");
    three.runTransaction("a", Collections.nCopies(200, "RPUSH list x").toArray(String[]::new));
    three.runForSeconds(2);

    three.deployment.awaitResult(three.deployment.getOperations("b-1").promoteSite(false, 0));
    three.runForSeconds(5);

    assertThat(three.deployment.getStatus("b-1").sinks().getLast().pendingWrites()).isEqualTo(200);
  }

  private void pushElements(int count) {
    sites.runTransaction("a", Collections.nCopies(count, "RPUSH list x").toArray(String[]::new));
  }

  private Long getPendingWrites() {
    sites.runForSeconds(1);
    return deployment.getStatus("a-1").sinks().getFirst().pendingWrites();
  }

  private void waitForPendingWrites(String node, long count) {
    deployment.waitForStatus(
        node, status -> Long.valueOf(count).equals(status.sinks().getFirst().pendingWrites()));
  }
}
