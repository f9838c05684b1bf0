package io.headwater.cli.system;

import io.headwater.client.Credentials;
import io.headwater.config.Addresses;
import io.headwater.config.NodeConfig;
import io.headwater.local.PortReservation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;

/** The output of {@code init} for sites on free loopback ports. It starts no node. */
final class GeneratedDeployment implements AutoCloseable {
  private static final int PORTS_PER_NODE = 4;

  private final Path directory;
  private final PortReservation ports;

  /** Generates site-a, site-b and so on, with {@code nodeCounts} nodes. */
  GeneratedDeployment(Path directory, int... nodeCounts) throws IOException {
    this.directory = directory;
    ports = PortReservation.reservePorts(PORTS_PER_NODE * IntStream.of(nodeCounts).sum());
    List<String> options =
        new ArrayList<>(
            List.of(
                "--set=cluster.partition_count=4",
                "--set=node.data_directory=data",
                "--set=node.memory=768MiB",
                "--set=node.cores=2",
                "--set=storage.min_free_bytes=1MiB"));
    int port = ports.getBasePort();
    for (int siteIndex = 0; siteIndex < nodeCounts.length; siteIndex++) {
      var option = new StringJoiner(",", "--site=site-" + (char) ('a' + siteIndex) + "=", "");
      for (int nodeIndex = 0; nodeIndex < nodeCounts[siteIndex]; nodeIndex++) {
        option.add("127.0.0.1:" + port);
        port += PORTS_PER_NODE;
      }
      options.add(option.toString());
    }
    runInit(options.toArray(String[]::new));
  }

  void runInit(String... options) {
    List<String> arguments = new ArrayList<>(List.of("init", "--dir=" + directory));
    arguments.addAll(List.of(options));
    CommandResult.runCommand(arguments).assertSuccess();
  }

  Path getDirectory() {
    return directory;
  }

  Path getNodeFile(String nodeName, String fileName) {
    return directory.resolve("nodes").resolve(nodeName).resolve(fileName);
  }

  NodeConfig loadConfig(String nodeName) {
    return NodeConfig.load(getNodeFile(nodeName, "node.toml"));
  }

  Addresses getAddresses(String nodeName) {
    return loadConfig(nodeName).node().listenAddresses();
  }

  Path getCredentialsFile(String userName) {
    return directory.resolve("credentials").resolve(userName + ".toml");
  }

  Credentials loadCredentials(String userName) throws IOException {
    return Credentials.loadCredentials(getCredentialsFile(userName));
  }

  @Override
  public void close() throws IOException {
    ports.close();
  }
}
