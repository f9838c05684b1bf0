package io.headwater.cli.system;

import static io.headwater.cli.system.ExpectedData.createKeys;
import static io.headwater.cli.system.TestDeployment.SOURCE;
import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.cli.system.WriteLoad.Mix;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class RelayTest {
  private static final int VALUE_BYTES = 2000;

  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  @Test
  void sendsOneCopyAndKeepsTheSecondSinkCurrentWhileTheFirstIsCutOff() throws IOException {
    deployment.start(3, 1, "--set=replication.relay=true");
    var data = new ExpectedData(deployment.getClient(SOURCE));
    deployment.assertConvergence(data);
    awaitRelay("site-b");
    long startBytes = getSourceLinkBytes();
    List<String> keys = createKeys("key", 2000);
    data.writeKeys(keys, VALUE_BYTES);
    deployment.assertConvergence(data);
    long relayedBytes = getSourceLinkBytes() - startBytes;

    var load =
        deployment.registerResource(
            new WriteLoad(data, keys, VALUE_BYTES, 100, Mix.SETS_AND_DELETES));
    deployment.runLocal("link", "cut", "--site=site-b");
    awaitRelay("");
    awaitCondition()
        .untilAsserted(
            () -> {
              JsonNode cutSink = deployment.getSinkStatus("site-b");
              assertThat(cutSink.path("lag_cause").asText()).isEqualTo("link_down");
              assertThat(deployment.getSinkStatus("site-c").required("lag_seconds").asDouble())
                  .isLessThan(2);
            });
    startBytes = getSourceLinkBytes();
    data.writeKeys(createKeys("direct", keys.size()), VALUE_BYTES);
    load.stop();
    awaitCondition()
        .until(() -> deployment.getSinkStatus("site-c").path("pending_writes").asLong(-1) == 0);
    assertThat(relayedBytes)
        .as("link bytes for two sinks, against 1.5 times those for one")
        .isLessThan((getSourceLinkBytes() - startBytes) * 3 / 2);

    deployment.runLocal("link", "heal");
    awaitRelay("site-b");
    load.assertNoFailedWrites();
    deployment.assertConvergence(data);
  }

  /** Waits until the source reaches site-c through {@code relay}, or directly if that is empty. */
  private void awaitRelay(String relay) {
    awaitCondition()
        .untilAsserted(
            () -> {
              JsonNode link = deployment.getSiteStatus(SOURCE).at("/nodes/0/links/1");
              assertThat(link.path("site").asText()).isEqualTo("site-c");
              assertThat(link.path("relay").asText()).isEqualTo(relay);
            });
  }

  private long getSourceLinkBytes() throws IOException {
    return deployment.getLinkBytesSentTo("site-b") + deployment.getLinkBytesSentTo("site-c");
  }
}
