package io.headwater.checker.faults;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.checker.history.Event;
import io.headwater.checker.load.Site;
import io.headwater.local.LocalNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The rolling upgrade of docs/operating/upgrade.md. It follows all other faults, because they start
 * nodes with this release, which cannot run after {@code upgrade finalize}.
 */
public final class RollingUpgrade {
  private final FaultContext context;
  private final Operator operator;
  private final Path launcher;

  /** {@code launcher} is the {@code bin/headwater} of the later release. */
  public RollingUpgrade(FaultContext context, Path launcher) {
    this.context = context;
    this.launcher = launcher;
    operator = context.operator();
  }

  /** Upgrades the sinks and then {@code source}. One node of each site goes back once. */
  public void upgradeSites(Site source) throws IOException, InterruptedException {
    long startMicros = operator.recorder().getTimeMicros();
    List<Site> sites = new ArrayList<>(context.shuffleSinks(source));
    sites.add(source);
    for (Site site : sites) {
      operator.printProgress("Upgrade of " + site.name());
      List<LocalNode> nodes = operator.shuffleList(context.deployment().getNodes(site.name()));
      for (LocalNode node : nodes) {
        upgradeNode(node, source);
      }
      LocalNode revertedNode = nodes.getFirst();
      DiskDamage.stopNode(context.deployment(), revertedNode);
      context.deployment().startNodes(List.of(revertedNode.name()));
      operator.awaitRecovery(source);
      upgradeNode(revertedNode, source);
    }
    JsonNode version =
        operator
            .runCommand(source, "/v1/upgrade/finalize", Map.of("yes", true))
            .required("cluster_version");
    for (Site site : sites) {
      operator.waitForStatus(site, status -> status.required("cluster_version").equals(version));
    }
    operator.printProgress("  all sites have cluster_version=" + version);
    context.sleepRandomly(1);
    operator
        .recorder()
        .recordEvent(
            new Event.Fault("rolling-upgrade", startMicros, operator.recorder().getTimeMicros()));
  }

  private void upgradeNode(LocalNode node, Site source) throws IOException, InterruptedException {
    DiskDamage.stopNode(context.deployment(), node);
    List<String> command =
        List.of(
            launcher.toAbsolutePath().toString(),
            "local",
            "node",
            "start",
            "--dir=" + context.deployment().getDirectory(),
            node.name());
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(
          "%s exited with %d: %s".formatted(command, process.exitValue(), output.strip()));
    }
    operator.awaitRecovery(source);
  }
}
