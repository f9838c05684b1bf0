package io.headwater.cli.system;

import static io.headwater.cli.system.ExpectedData.createKeys;
import static io.headwater.cli.system.TestDeployment.SOURCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.headwater.cli.system.WriteLoad.Mix;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestReporter;
import org.junit.jupiter.api.extension.RegisterExtension;

class MemoryBoundTest {
  private static final long NODE_MEMORY_BYTES = 512L << 20;
  private static final long QUEUE_BYTES = 32L << 20;
  private static final int VALUE_BYTES = 50_000;

  /** Ten times the Java heap, unless the system property gives another amount. */
  private static final long WRITTEN_BYTES =
      Long.getLong("headwater.cutBytes", 10 * NODE_MEMORY_BYTES / 3);

  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  /** Known from TiKV: resuming a long backlog exhausted the memory of the source's nodes. */
  @Test
  void staysWithinMemoryAndQueueBoundsDuringALongCutAndItsCatchUp(TestReporter reporter)
      throws IOException {
    assumeTrue(Files.exists(Path.of("/proc/self/status")), "reading resident memory needs /proc");
    deployment.start(
        2,
        1,
        "--link-mbps=100",
        "--set=node.memory=" + NODE_MEMORY_BYTES + "B",
        "--set=replication.queue_max_bytes=" + QUEUE_BYTES + "B");
    var data = new ExpectedData(deployment.getClient(SOURCE));
    List<String> keys = createKeys("key", 400);

    deployment.runLocal("link", "cut");
    for (long bytes = 0; bytes < WRITTEN_BYTES; bytes += (long) keys.size() * VALUE_BYTES) {
      data.writeKeys(keys, VALUE_BYTES);
      assertThat(deployment.getSinkStatus("site-b").required("queue_bytes").asLong())
          .isLessThanOrEqualTo(QUEUE_BYTES);
    }
    var load =
        deployment.registerResource(
            new WriteLoad(data, createKeys("live", 1000), 1000, 200, Mix.SETS_AND_DELETES));
    deployment.runLocal("link", "heal");
    deployment.awaitSinkState("site-b", "streaming");
    load.stop();

    load.assertNoFailedWrites();
    deployment.assertConvergence(data);
    for (String node : List.of("site-a-1", "site-b-1")) {
      long peakBytes = readPeakResidentBytes(node);
      reporter.publishEntry("peak resident bytes of " + node, Long.toString(peakBytes));
      assertThat(peakBytes)
          .as("peak resident bytes of " + node)
          .isLessThanOrEqualTo(NODE_MEMORY_BYTES);
    }
  }

  private long readPeakResidentBytes(String node) throws IOException {
    long pid = deployment.getLocalDeployment().getStatus().getNode(node).pid();
    String line =
        Files.readAllLines(Path.of("/proc/" + pid + "/status")).stream()
            .filter(entry -> entry.startsWith("VmHWM:"))
            .findFirst()
            .orElseThrow();
    return 1024 * Long.parseLong(line.replaceAll("\\D", ""));
  }
}
