package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.PromotionReport.RemovedSite;
import io.headwater.cluster.operations.SiteOperations.SwitchoverReport;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** {@code unfenced_removed_sites} in a deployment of four sites. */
final class RemovedSiteReportTest {
  private final TakeoverScript script =
      new TakeoverScript(new CoreDeployment(1, List.of("a", "b", "c", "d"), 1, 1, ""));

  @Test
  void omitsAFencedSiteAfterASinkHasMissedTwoSwitchovers() {
    script.deployment.crashNode("c-1");
    switchSource("a", "b");
    switchSource("b", "d");
    removeSite("d", "a");

    script.deployment.startNode("c-1");
    script.waitUntilStreaming("d");

    assertThat(listRemovedSites("d")).isEmpty();

    script.runForSeconds(3);
    switchSource("d", "b");
    assertThat(listRemovedSites("b")).isEmpty();
  }

  @Test
  void omitsAFencedSiteThatThePredecessorHasRemoved() {
    script.deployment.crashNode("c-1");
    switchSource("a", "b");
    removeSite("b", "a");
    switchSource("b", "d");

    script.deployment.startNode("c-1");
    script.waitUntilStreaming("d");

    assertThat(listRemovedSites("d")).isEmpty();
  }

  @Test
  void listsASourceThatWasRemovedBeforeItWasFenced() {
    script.deployment.crashNode("a-1");
    script.deployment.awaitResult(script.deployment.getOperations("b-1").promoteSite(false, 0));
    switchSource("b", "d");
    script.removeSink("d", "a");
    script.waitUntilStreaming("d");

    assertThat(listRemovedSites("d")).extracting(RemovedSite::site).containsExactly("a");
    assertThat(runSwitchover("d", "b").unfencedRemovedSites())
        .extracting(RemovedSite::site)
        .containsExactly("a");
  }

  private void switchSource(String source, String target) {
    var _ = runSwitchover(source, target);
    script.runForSeconds(20);
  }

  private SwitchoverReport runSwitchover(String source, String target) {
    return script.deployment.awaitResult(
        script
            .deployment
            .getOperations(TakeoverScript.getNode(source))
            .switchSource(target, Duration.ofSeconds(30)));
  }

  private void removeSite(String source, String site) {
    script.removeSink(source, site);
    script.deployment.crashNode(TakeoverScript.getNode(site));
    script.runForSeconds(5);
  }

  private List<RemovedSite> listRemovedSites(String source) {
    return script
        .deployment
        .awaitResult(script.deployment.getOperations(TakeoverScript.getNode(source)).getStatus())
        .promotion()
        .unfencedRemovedSites();
  }
}
