package io.headwater.local;

import io.headwater.config.Units;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;

/** The {@code local} command. docs/reference/cli.md#local-sites describes it. */
@Command(
    name = "local",
    description = "Run several sites on this machine, and inject faults.",
    subcommands = {LocalLinkCommand.class, LocalNodeCommand.class})
public final class LocalCommand {
  /** The work of a subcommand. */
  interface Action {
    void run(LocalDeployment deployment) throws IOException;
  }

  /** The options of {@code local up} other than those of the link. */
  static final class UpOptions {
    @Option(
        names = "--sites",
        paramLabel = "N",
        description = "Number of sites (default: " + DeploymentOptions.DEFAULT_SITE_COUNT + ").")
    @Nullable Integer siteCount;

    @Option(
        names = "--nodes",
        paramLabel = "N",
        description = "Nodes per site (default: " + DeploymentOptions.DEFAULT_NODE_COUNT + ").")
    @Nullable Integer nodeCount;

    @Option(
        names = "--zones",
        paramLabel = "N",
        description = "Assign each site's nodes to zone-1 ... zone-N in turn (default: none).")
    @Nullable Integer zoneCount;

    @Option(
        names = "--base-port",
        paramLabel = "PORT",
        description =
            "First of at most 1000 ports (default: " + DeploymentOptions.DEFAULT_BASE_PORT + ").")
    @Nullable Integer basePort;

    @Option(
        names = "--set",
        paramLabel = "KEY=VALUE",
        showDefaultValue = Visibility.NEVER,
        description = "Override a configuration key on all nodes.")
    Map<String, String> configOverrides = new LinkedHashMap<>();

    @Option(names = "--cut", description = "Start with site-a cut off from the other sites.")
    boolean linkCut;

    @Option(
        names = "--timeout",
        paramLabel = "DURATION",
        description = "How long to wait for readiness (default: 120s, plus 5s per node).")
    @Nullable String timeout;
  }

  /** The options that {@code local up} and {@code local link set} share. */
  static final class LinkOptions {
    @Option(
        names = "--link-mbps",
        paramLabel = "N",
        description =
            "Each site's cap per direction, in Mbit/s (initially "
                + DeploymentOptions.DEFAULT_LINK_MBPS
                + ").")
    @Nullable Double linkMbps;

    @Option(
        names = "--rtt-ms",
        paramLabel = "MS",
        split = ",",
        description = "Round-trip times from site-a to each other site (initially 80,150).")
    @Nullable List<Double> rttMillis;
  }

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      scope = ScopeType.INHERIT,
      description = "The directory that holds all state of the deployment.")
  private Path directory = Path.of(".headwater");

  @Option(
      names = "--json",
      scope = ScopeType.INHERIT,
      description = "Print the resulting status as JSON.")
  private boolean json;

  @Spec private CommandSpec spec;

  @Command(
      name = "up",
      description = "Start the nodes and the link emulator, and wait until they serve requests.")
  void startDeployment(@Mixin UpOptions up, @Mixin LinkOptions link) throws IOException {
    runAction(
        deployment -> {
          DeploymentOptions options =
              new DeploymentOptions()
                  .setSiteCount(up.siteCount)
                  .setNodeCount(up.nodeCount)
                  .setZoneCount(up.zoneCount)
                  .setBasePort(up.basePort)
                  .setLinkMbps(link.linkMbps)
                  .setRttMillis(link.rttMillis)
                  .setLinkCut(up.linkCut)
                  .setTimeout(up.timeout == null ? null : Units.parseDuration(up.timeout))
                  .setProgressListener(this::printProgress);
          up.configOverrides.forEach(options::setConfig);
          deployment.start(options);
          printStatusTable(deployment);
        });
  }

  @Command(name = "down", description = "Stop all processes and keep the data.")
  void stopDeployment(
      @Option(names = "--delete", description = "Also delete the data, logs and settings.")
          boolean delete)
      throws IOException {
    runAction(
        deployment -> {
          if (!deployment.exists()) {
            printProgress("There is no deployment in " + deployment.getDirectory());
          } else if (delete) {
            deployment.destroy();
            printProgress("Deleted the deployment in " + deployment.getDirectory());
          } else {
            deployment.stop();
            printProgress("Stopped; the data remains in " + deployment.getDirectory());
          }
        });
  }

  @Command(name = "status", description = "Show processes, addresses and link counters.")
  void printStatus() throws IOException {
    runAction(
        deployment -> {
          var _ = deployment.getSiteNames(); // Fails if there is no deployment.
          printStatusTable(deployment);
        });
  }

  /** Runs {@code action}, reports an invalid argument as a usage error, and handles --json. */
  void runAction(Action action) throws IOException {
    var deployment = new LocalDeployment(directory, true);
    try {
      action.run(deployment);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(
          spec.commandLine().getParseResult().asCommandLineList().getLast(), e.getMessage(), e);
    }
    if (json) {
      printOutput(
          Json.formatJson(
              deployment.exists() ? deployment.getStatus() : Map.of("sites", List.of())));
    }
  }

  void printProgress(String message) {
    PrintWriter writer = spec.commandLine().getErr();
    writer.println(message);
    writer.flush();
  }

  private void printStatusTable(LocalDeployment deployment) throws IOException {
    if (!json) {
      printOutput(StatusFormatter.formatStatus(deployment.getStatus()));
    }
  }

  private void printOutput(String text) {
    PrintWriter writer = spec.commandLine().getOut();
    writer.print(text);
    writer.flush();
  }
}
