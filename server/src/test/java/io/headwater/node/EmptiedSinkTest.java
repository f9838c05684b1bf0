package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.WaitCause;
import io.headwater.config.NodeConfig;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

final class EmptiedSinkTest {
  private final TakeoverScript sites = new TakeoverScript("");
  private final CoreDeployment deployment = sites.deployment;

  @Test
  void sinkWhoseConfigurationOmitsTheSourceNamesTheCommandThatRefillsIt() {
    sites.writeKeys("a", "gold=100");
    deployment.awaitResult(deployment.getOperations("c-1").promoteSite(false, 0));
    sites.waitUntilStreaming("c");
    deployment.crashNode("a-1");
    sites.removeSink("c", "a");
    String configText = deployment.getConfigText("b-1");
    deployment.configTexts.put(
        "b-1", configText.substring(0, configText.lastIndexOf("[[replication.sites]]")));
    deployment.wipeNode("b-1");
    sites.runForSeconds(20);

    WaitCause waiting = deployment.getStatus("b-1").waiting();
    assertThat(waiting).isNotNull();
    assertThat(waiting.cause()).contains("`sink add c --link-addresses");
    assertThat(waiting.requiredCommand()).isEqualTo(WaitCause.Command.SINK_ADD);

    NodeConfig sourceConfig =
        NodeConfig.parse(deployment.getConfigText("c-1"), Path.of("/simulated/node.toml"));
    deployment.awaitResult(
        deployment
            .getOperations("b-1")
            .getMembership()
            .addSink("c", List.of(sourceConfig.getLocalNode().addresses().link())));
    sites.waitUntilStreaming("c");
    sites.waitForStatus("b", status -> status.voter() && status.waiting() == null);
    assertThat(sites.readKeys("b", "gold")).containsExactly("100");
  }
}
