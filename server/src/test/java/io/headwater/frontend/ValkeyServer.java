package io.headwater.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;

/** A real {@code valkey-server}: a cluster of one node, on a free loopback port. */
final class ValkeyServer implements AutoCloseable {
  final int port;
  private final Process process;

  /** Starts the server. Skips the calling test if it is not installed, unless CI is true. */
  ValkeyServer(Path directory) throws IOException {
    Optional<Path> program =
        Stream.of("VALKEY_BIN", "PATH")
            .map(System::getenv)
            .filter(Objects::nonNull)
            .flatMap(Pattern.compile(File.pathSeparator)::splitAsStream)
            .map(entry -> Path.of(entry, "valkey-server"))
            .filter(Files::isExecutable)
            .findFirst();
    String reason = "valkey-server is neither in $VALKEY_BIN nor on $PATH";
    assertThat(program.isPresent() || !"true".equals(System.getenv("CI"))).as(reason).isTrue();
    Assumptions.assumeTrue(program.isPresent(), reason);
    int busPort;
    try (ServerSocket client = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        ServerSocket bus = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = client.getLocalPort();
      busPort = bus.getLocalPort();
    }
    Path configFile = directory.resolve("valkey.conf");
    Files.writeString(
        configFile,
        "bind 127.0.0.1\nport %d\ncluster-enabled yes\ncluster-port %d\nsave \"\"\n"
            .formatted(port, busPort));
    process =
        new ProcessBuilder(program.orElseThrow().toString(), configFile.toString())
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("valkey.log").toFile())
            .start();
  }

  void waitUntilReady() {
    await()
        .atMost(Duration.ofSeconds(30))
        .ignoreExceptions()
        .until(
            () -> {
              try (WireClient client = new WireClient(port)) {
                client.callCommand("CLUSTER ADDSLOTSRANGE 0 16383");
                return client.callCommand("CLUSTER INFO").text().contains("cluster_state:ok");
              }
            });
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
