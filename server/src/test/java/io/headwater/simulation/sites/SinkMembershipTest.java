package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.SiteStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

/** {@code sink remove} and {@code sink add} of sites that keep their data. */
final class SinkMembershipTest {
  private final ScriptedSites sites = ScriptedSites.startSites(1);

  @Test
  void formerSourceCannotRemoveASinkOfItsSuccessor() {
    sites.isolateSite(sites.siteA);
    sites.promoteSite(sites.siteB, 0);
    removeSink(sites.siteA, sites.siteC);

    sites.deployment.reconnectSite(sites.siteA);
    sites.runForSeconds(15);

    assertThat(listSinks(sites.siteB)).containsExactly(sites.siteA.name, sites.siteC.name);
    sites.checkConvergence();
  }

  @Test
  void formerSourceCannotRemoveItsSuccessor() {
    sites.isolateSite(sites.siteA);
    sites.promoteSite(sites.siteB, 0);
    removeSink(sites.siteA, sites.siteB);
    sites.deployment.reconnectSite(sites.siteA);
    sites.runForSeconds(15);

    sites.promoteSite(sites.siteC, 0);

    assertThat(listSinks(sites.siteC)).containsExactly(sites.siteA.name, sites.siteB.name);
    sites.checkConvergence();
  }

  @Test
  void formerSourceCannotUndoARemovalByItsSuccessor() {
    sites.isolateSite(sites.siteA);
    sites.promoteSite(sites.siteB, 0);
    removeSink(sites.siteB, sites.siteC);

    sites.deployment.reconnectSite(sites.siteA);
    sites.runForSeconds(15);

    assertThat(listSinks(sites.siteB)).containsExactly(sites.siteA.name);
  }

  private void removeSink(Site source, Site sink) {
    Operator operator = sites.deployment.operator;
    var _ =
        operator
            .awaitResult(
                operator.submitCommand(source, site -> site.getMembership().removeSink(sink.name)))
            .orElseThrow();
    sites.runForSeconds(1);
  }

  private List<String> listSinks(Site source) {
    return sites.getStatus(source).sinks().stream().map(SiteStatus.Sink::name).toList();
  }
}
