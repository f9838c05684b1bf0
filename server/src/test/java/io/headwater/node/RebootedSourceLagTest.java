package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.SiteStatus;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No clock of a site measures an outage in which all its machines have rebooted. */
final class RebootedSourceLagTest {
  private static final List<String> NODES = List.of("a-1", "a-2", "a-3");

  private final CoreDeployment deployment = CoreDeployment.startThreeSites(1);

  @Test
  void lagIsUnknownUntilASinkAnswersAlthoughItHasNotCaughtUp() {
    deployment.writeKey("a-1", "key");
    deployment.simulator.runFor(Duration.ofSeconds(5));
    deployment.cutSite("a");
    long cutNanos = deployment.simulator.getNanoTime();
    deployment.writeKey("a-1", "unreplicated");
    NODES.forEach(deployment::crashNode);
    deployment.simulator.runFor(Duration.ofSeconds(30));
    NODES.forEach(deployment::startNode);

    SiteStatus status =
        deployment.waitForStatus(
            "a-1",
            current -> current.sinks().size() == 2 && current.unavailablePartitions().isEmpty());

    assertThat(status.sinks().getFirst().progress())
        .returns(false, SiteStatus.Progress::lagKnown)
        .returns(SiteStatus.Progress.UNKNOWN_LAG_SECONDS, SiteStatus.Progress::lagSeconds);

    // The first acknowledgement of a mark follows the sink's answer by a round trip.
    for (String node : NODES) {
      for (String sinkNode : List.of("b-1", "b-2", "b-3", "c-1", "c-2", "c-3")) {
        deployment.network.setLatency(node, sinkNode, Duration.ofMillis(400), Duration.ZERO);
      }
    }
    deployment.network.healAll();
    status =
        deployment.waitForStatus(
            "a-1", current -> current.sinks().getFirst().progress().lagKnown());

    double outageSeconds = (deployment.simulator.getNanoTime() - cutNanos) / 1e9;
    assertThat(status.sinks().getFirst().progress().lagSeconds())
        .isBetween(outageSeconds - 0.1, outageSeconds + 3);
    deployment.waitForStatus(
        "a-1",
        current -> current.sinks().stream().allMatch(sink -> sink.progress().lagSeconds() < 2));
  }
}
