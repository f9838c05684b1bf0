package io.headwater.node;

import static io.headwater.testing.ExpectedFailure.assertStillFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.SiteStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No clock of a site measures an outage in which all its machines have rebooted. */
final class RebootedSourceLagTest {
  private static final List<String> NODES = List.of("a-1", "a-2", "a-3");

  private final CoreDeployment deployment = CoreDeployment.startThreeSites(1);

  @Test
  void lagIsKnownBeforeTheSinksHaveAnswered() {
    deployment.writeKey("a-1", "key");
    NODES.forEach(deployment::crashNode);
    deployment.simulator.runFor(Duration.ofSeconds(3));
    deployment.cutSite("a");
    NODES.forEach(deployment::startNode);

    SiteStatus status =
        deployment.waitForStatus(
            "a-1",
            current -> current.sinks().size() == 2 && current.unavailablePartitions().isEmpty());

    assertStillFails(
        665,
        "complete_through",
        () ->
            assertThat(status.sinks().getFirst().progress().completeThrough())
                .as("complete_through")
                .isAfter(Instant.EPOCH));
    deployment.network.healAll();
    deployment.waitForStatus(
        "a-1",
        current -> current.sinks().stream().allMatch(sink -> sink.progress().lagSeconds() < 2));
  }
}
