package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.replication.protocol.SourceMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The pause with which {@code sink remove} waits while only site C confirms synchronous writes. */
final class SynchronousRemovalTest {
  private final ScriptedSites sites = new ScriptedSites(1, RunParameters.createDefault(1, 1, 12));
  private final Deployment deployment = sites.deployment;

  @BeforeEach
  void writeSynchronousKeyWithoutSiteB() {
    deployment.history.synchronousWrites.selectKeys(1);
    sites.startNodes();
    sites.runForSeconds(4);
    sites.dropMessages(sites.siteB, SourceMessage.Stream.class);
    sites.writeKey(sites.siteA, sites.getKey(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void interruptedRemovalKeepsOnlyThePauseOfAnOperator(boolean operatorPauses) {
    var removal = deployment.operator.removeSink(sites.siteA, sites.siteC, false);
    sites.waitUntil(() -> sites.siteA.document.getSinkSettings(sites.siteC.name).paused());
    if (operatorPauses) {
      sites.runCommand(sites.siteA, site -> site.setSinkPaused(sites.siteC.name, true));
    }
    assertThat(removal).isNotDone();

    sites.siteA.nodes.forEach(SiteNode::losePower);
    deployment.startNodes();
    sites.runForSeconds(30);

    assertThat(sites.siteA.document.getSinkSettings(sites.siteC.name).paused())
        .as("paused")
        .isEqualTo(operatorPauses);
    if (!operatorPauses) {
      sites.writeKey(sites.siteA, sites.getKey(2));
    }
  }

  @Test
  void removalIsRefusedIfItsPauseHasEnded() {
    var removal = deployment.operator.removeSink(sites.siteA, sites.siteC, false);
    sites.runForSeconds(5);
    sites.runCommand(sites.siteA, site -> site.setSinkPaused(sites.siteC.name, false));

    sites.deliverAllMessages();

    assertThat(sites.requireRefusal(removal)).contains("site-c may be the only sink");
  }
}
