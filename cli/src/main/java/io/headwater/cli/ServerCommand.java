package io.headwater.cli;

import io.headwater.node.Node;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "server", description = "Runs one node until it receives SIGTERM or SIGINT.")
final class ServerCommand implements Runnable {
  @Option(names = "--config", required = true, paramLabel = "FILE", description = "The TOML file.")
  Path configFile;

  @Override
  public void run() {
    Node.runUntilStopped(configFile, UnaryOperator.identity());
  }
}
