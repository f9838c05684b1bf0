package io.headwater.cli.system;

import static io.headwater.cli.system.ExpectedData.createKeys;
import static io.headwater.cli.system.TestDeployment.SOURCE;
import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * It waits for states; PartialLinkFailureTest and RelayTreeTest check times and bytes in simulated
 * time.
 */
class RoutingTest {
  private static final int VALUE_BYTES = 2000;

  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  @Test
  void replicatesThroughTheOtherSinkWhileOneDirectionOfAPathIsCut() throws IOException {
    deployment.start(3, 1);
    var data = new ExpectedData(deployment.getClient(SOURCE));
    deployment.assertConvergence(data);

    deployment.runLocal("link", "cut", "--site=site-c", "--to=site-a", "--one-way");
    awaitPath("site-b", /* directConnected= */ false);
    data.writeKeys(createKeys("key", 500), VALUE_BYTES);
    deployment.assertConvergence(data);

    deployment.runLocal("link", "heal", "--site=site-a", "--to=site-c");
    awaitPath("", /* directConnected= */ true);
  }

  /** Waits until the source reaches site-c through {@code relay}, or directly if that is empty. */
  private void awaitPath(String relay, boolean directConnected) {
    awaitCondition()
        .untilAsserted(
            () -> {
              JsonNode link = deployment.getSiteStatus(SOURCE).at("/nodes/0/links/1");
              assertThat(link.path("site").asText()).isEqualTo("site-c");
              assertThat(link.required("connected").asBoolean()).isTrue();
              assertThat(link.path("relay").asText()).isEqualTo(relay);
              assertThat(link.required("direct_connected").asBoolean()).isEqualTo(directConnected);
            });
  }
}
