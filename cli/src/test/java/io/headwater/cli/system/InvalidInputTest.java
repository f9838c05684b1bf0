package io.headwater.cli.system;

import static io.headwater.cli.system.ExpectedData.createKeys;
import static io.headwater.cli.system.TestDeployment.SOURCE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.local.LocalNode;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class InvalidInputTest {
  private static final int MAX_KEY_BYTES = 64 << 10;
  private static final int MAX_VALUE_BYTES = 16 << 20;

  /** Tests run in the module's directory. */
  private static final Path LAUNCHER = Path.of("../bin/headwater").toAbsolutePath().normalize();

  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  @Test
  void rejectsMalformedAndOversizedRequestsAndLosesNothing() throws IOException {
    deployment.start(2, 1);
    SiteClient source = deployment.getClient(SOURCE);
    var data = new ExpectedData(source);
    data.writeKeys(createKeys("key", 100), 100);
    InetSocketAddress node = source.getNodes().getFirst();

    assertThat(sendRawRequest(node, "*2\r\n$3\r\nGET\r\n$x\r\n"))
        .startsWith("-ERR Protocol error")
        .contains("length");
    assertThat(sendRawRequest(node, "*3\r\n$3\r\nSET\r\n$5\r\nkey:0\r\n:1\r\n"))
        .startsWith("-ERR Protocol error")
        .contains("'$'");
    assertThat(source.sendCommand("NOSUCHCOMMAND", "key:0").join().error())
        .containsIgnoringCase("NOSUCHCOMMAND");
    assertThat(source.sendCommand("SET", "k".repeat(MAX_KEY_BYTES + 1), "v").join().error())
        .contains("key", "limit of " + MAX_KEY_BYTES);
    assertThat(source.sendCommand("SET", "key:0", "v".repeat(MAX_VALUE_BYTES + 1)).join().error())
        .contains("limit of " + MAX_VALUE_BYTES);
    assertThat(deployment.getClient("site-b").sendCommand("SET", "key:0", "v").join().error())
        .startsWith("READONLY");

    data.writeKeys(List.of("k".repeat(MAX_KEY_BYTES)), MAX_VALUE_BYTES);
    deployment.assertConvergence(data);
  }

  @Test
  void refusesToStartServerWithWrongKeyOrWithResourcesInUse() throws Exception {
    deployment.start(1, 1);
    var data = new ExpectedData(deployment.getClient(SOURCE));
    data.writeKeys(createKeys("key", 100), 100);
    LocalNode node = deployment.getLocalDeployment().getNode("site-a-1");
    String config = Files.readString(node.getConfigFile());
    String dataDirectory = node.getDataDirectory().toString();

    runServer(config.replace("memory =", "memroy =")).assertError(1, "node.memroy");
    runServer(config.replace(dataDirectory, "other-data")).assertError(1, "127.0.0.1:", "in use");
    int freePort = deployment.reservePorts(1, 1);
    String otherPorts = config;
    for (int offset = 0; offset < 4; offset++) {
      otherPorts =
          otherPorts.replace(":" + (node.clientPort() + offset), ":" + (freePort + offset));
    }
    runServer(otherPorts).assertError(1, dataDirectory, "in use");

    data.writeKeys(createKeys("later", 100), 100);
    deployment.restartNode(node);
    deployment.assertConvergence(data);
  }

  @Test
  void reportsUsageErrorsAndUnreachableNodes() throws Exception {
    String unusedAddress = "127.0.0.1:" + deployment.reservePorts(1, 1);

    runLauncher("no-such-command").assertError(2, "no-such-command");
    runLauncher("status", "--admin", unusedAddress).assertError(1, unusedAddress);
    runLauncher("server", "--config", "missing.toml").assertError(1, "missing.toml");
  }

  private CommandResult runServer(String config) throws IOException, InterruptedException {
    Files.writeString(deployment.getScratchDirectory().resolve("server.toml"), config);
    return runLauncher("server", "--config", "server.toml");
  }

  /** Runs bin/headwater from another working directory. Its first call may build the project. */
  private CommandResult runLauncher(String... arguments) throws IOException, InterruptedException {
    Path directory = deployment.getScratchDirectory();
    List<String> command =
        Stream.concat(Stream.of(LAUNCHER.toString()), Stream.of(arguments)).toList();
    Process process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectOutput(directory.resolve("stdout").toFile())
            .redirectError(directory.resolve("stderr").toFile())
            .start();
    try {
      assertThat(process.waitFor(5, TimeUnit.MINUTES)).as("%s has exited", command).isTrue();
    } finally {
      process.destroyForcibly();
    }
    return new CommandResult(
        command,
        process.exitValue(),
        Files.readString(directory.resolve("stdout")),
        Files.readString(directory.resolve("stderr")));
  }

  /** Returns everything that the node sends before it closes the connection. */
  private static String sendRawRequest(InetSocketAddress node, String request) throws IOException {
    try (var socket = new Socket(node.getAddress(), node.getPort())) {
      socket.setSoTimeout((int) TestDeployment.TIMEOUT.toMillis());
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
