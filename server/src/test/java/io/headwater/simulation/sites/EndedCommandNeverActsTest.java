package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.simulation.sites.EndedCommandNeverActs.Action;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node may start to leave without {@code node remove} only when its replacement joins. */
final class EndedCommandNeverActsTest {
  private final ScriptedSites sites = ScriptedSites.startSites(3);
  private final Site site = sites.siteA;
  private final Operator operator = sites.deployment.operator;
  private final SiteNode replaced = site.nodes.getLast();

  @BeforeEach
  void enableChecker() {
    operator.endedCommands.enabled = true;
  }

  @Test
  void acceptsAReplacementThatIsRemovedInTheRevisionInWhichItJoins() {
    SiteNode first = registerNode(replaced.name);
    SiteNode second = registerNode(first.name);
    sites.runForSeconds(2);

    startNode(first);
    startNode(second);

    sites.waitUntil(() -> !site.nodes.contains(replaced));
    assertThat(site.nodes).contains(second);
  }

  @Test
  void rejectsARemovalWithoutACommandWhileTheReplacementIsJoining() {
    startNode(registerNode(null));
    sites.runForSeconds(3);
    registerNode(replaced.name);

    assertThatThrownBy(
            () ->
                sites.runCommand(
                    site,
                    operations ->
                        operations.getMembership().removeNodes(List.of(replaced.name), false)))
        .hasMessageContaining("action=REMOVE_NODE for " + replaced.name);
  }

  private SiteNode registerNode(String replacedName) {
    var node = new SiteNode(sites.deployment, site, site.nextNodeId++);
    var result =
        operator.submitAction(
            site.nodes.getFirst(),
            Action.ADD_NODE,
            node.name,
            operations -> operations.getMembership().addNode(node.getClusterNode(), replacedName));
    assertThat(operator.awaitResult(result)).isPresent();
    return node;
  }

  private void startNode(SiteNode node) {
    site.nodes.add(node);
    node.startProcess();
  }
}
