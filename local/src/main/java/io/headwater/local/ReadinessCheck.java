package io.headwater.local;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.client.AdminClient;
import io.headwater.local.emulator.LinkConditions.Cut;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Determines whether {@code local up} may return. Paused and isolated nodes are ignored. */
final class ReadinessCheck {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private final Path directory;
  private final List<String> acceptedStates;
  private final Set<LocalNode> readyNodes = new HashSet<>();

  /** A new deployment is ready only after its first fullsync, which has no data to transfer. */
  ReadinessCheck(Path directory, boolean newDeployment) {
    this.directory = directory;
    acceptedStates =
        newDeployment ? List.of("streaming") : List.of("streaming", "fullsync", "paused");
  }

  /** Returns a description of the first unmet condition, or empty if the deployment is ready. */
  Optional<String> findUnmetCondition() throws IOException {
    DeploymentSettings settings = DeploymentSettings.load(directory);
    List<LocalNode> nodes = new ArrayList<>();
    for (LocalNode node : settings.layout().getNodes(directory)) {
      if (!node.getProcess().isPaused() && !node.getIsolationFlag().isIsolated()) {
        nodes.add(node);
      }
    }
    for (LocalNode node : nodes) {
      if (!readyNodes.contains(node) && !createClient(node).isReady()) {
        return Optional.of(node.name() + " does not report a serving leader for every partition");
      }
      readyNodes.add(node);
    }
    List<String> sites = nodes.stream().map(LocalNode::site).distinct().toList();
    for (String site : sites) {
      LocalNode node = nodes.stream().filter(n -> n.site().equals(site)).findFirst().orElseThrow();
      Optional<String> condition = checkReplication(node, sites, settings);
      if (condition.isPresent()) {
        return condition;
      }
    }
    return Optional.empty();
  }

  /** Checks the links of the site of {@code node}, as that site reports them. */
  private Optional<String> checkReplication(
      LocalNode node, List<String> reachableSites, DeploymentSettings settings) {
    JsonNode status;
    try {
      status = createClient(node).getStatus();
    } catch (IOException e) {
      return Optional.of(node.name() + " does not report its status: " + e.getMessage());
    }
    boolean source = status.path("role").asText().equals("source");
    DeploymentLayout layout = settings.layout();
    for (JsonNode link : source ? status.path("sinks") : List.of(status)) {
      String otherSite = link.path(source ? "name" : "source").asText();
      String state = link.path("state").asText();
      if (reachableSites.contains(otherSite)
          && !acceptedStates.contains(state)
          && settings
                  .link()
                  .getCut(layout.findSiteIndex(node.site()), layout.findSiteIndex(otherSite))
              == Cut.NONE) {
        return Optional.of(
            "%s reports state '%s' for its link to %s".formatted(node.site(), state, otherSite));
      }
    }
    return Optional.empty();
  }

  private static AdminClient createClient(LocalNode node) {
    return new AdminClient(node.getAdminAddress(), REQUEST_TIMEOUT);
  }
}
