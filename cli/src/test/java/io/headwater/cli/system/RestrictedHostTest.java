package io.headwater.cli.system;

import static io.headwater.cli.system.ExpectedData.createKeys;
import static io.headwater.cli.system.TestDeployment.SOURCE;
import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cli.Main;
import io.headwater.local.LocalNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs a source node under restrictions that its host imposes. */
class RestrictedHostTest {
  private static final int DESCRIPTOR_LIMIT = 1024;

  /** The client, admin, peer and link ports are consecutive. */
  private static final int PORT_COUNT = 4;

  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  private Process process;

  @AfterEach
  void killNode() throws InterruptedException {
    if (process != null) {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void refusesConnectionsBeyondTheDescriptorLimitOnEveryPortAndKeepsWriting() throws Exception {
    LocalNode node =
        restartSourceNode("ulimit -n " + DESCRIPTOR_LIMIT, deployment.getScratchDirectory());
    var data = new ExpectedData(deployment.getClient(SOURCE));
    data.writeKeys(createKeys("before", 10), 100);

    for (int index = 0; index < PORT_COUNT * DESCRIPTOR_LIMIT; index++) {
      deployment.registerResource(
          new Socket(InetAddress.getLoopbackAddress(), node.clientPort() + index % PORT_COUNT));
    }
    // 50 MB need several new log segments and table files.
    for (int round = 0; round < 5; round++) {
      data.writeKeys(createKeys("key", 200), 50_000);
    }

    data.assertMatches(deployment.getClient(SOURCE).readAllData());
    assertThat(getLogFile())
        .content()
        .contains("(ulimit -n) is " + DESCRIPTOR_LIMIT)
        .doesNotContain("Too many open files");
  }

  /** Mounting with noexec needs privileges; no library loads from a missing directory either. */
  @Test
  void replicatesCompressedValuesWithoutAUsableTemporaryDirectory() throws Exception {
    restartSourceNode("true", Files.createFile(deployment.getScratchDirectory().resolve("file")));
    var data = new ExpectedData(deployment.getClient(SOURCE));

    data.writeKeys(createKeys("key", 10), 500_000);

    awaitCondition()
        .untilAsserted(() -> data.assertMatches(deployment.getClient("site-b").readAllData()));
  }

  /** Starts two sites, and then the source's node again from a shell that has run {@code setup}. */
  private LocalNode restartSourceNode(String setup, Path temporaryDirectory) throws IOException {
    deployment.start(2, 1);
    LocalNode node = deployment.getLocalDeployment().getNodes(SOURCE).getFirst();
    deployment.runLocal("node", "kill", node.name());
    process =
        new ProcessBuilder(
                "sh",
                "-c",
                setup + " && exec \"$@\"",
                "sh",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx640m",
                "-Djava.io.tmpdir=" + temporaryDirectory,
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "server",
                "--config",
                node.getConfigFile().toString())
            .redirectErrorStream(true)
            .redirectOutput(getLogFile().toFile())
            .start();

    awaitCondition()
        .untilAsserted(() -> assertThat(getLogFile()).content().contains("admin API on"));
    awaitCondition()
        .until(
            () -> deployment.getClient(SOURCE).sendCommand("GET", "key").join().error().isEmpty());
    // The admin port is bound after the client port.
    awaitCondition().until(() -> Files.readString(getLogFile()).contains(" started: "));
    return node;
  }

  private Path getLogFile() {
    return deployment.getScratchDirectory().resolve("output.log");
  }
}
