package io.headwater.local;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.headwater.client.AdminClient;
import io.headwater.local.emulator.LinkConditions.Cut;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Determines whether {@code local up} may return, and creates the source of a new deployment once
 * its nodes answer. Paused and isolated nodes are ignored.
 */
final class ReadinessCheck {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration CREATION_TIMEOUT = Duration.ofMinutes(1);

  /** Long enough for a source to reach a site that believes itself to be the source. */
  private static final Duration SOURCE_TIMEOUT = Duration.ofSeconds(10);

  private final Path directory;
  private final LongSupplier nanoClock;
  private final List<String> acceptedStates;
  private final Set<LocalNode> readyNodes = new HashSet<>();
  private boolean creationPending;

  /** The first of the consecutive checks that found no site with the data, or null. */
  private @Nullable Long unsuppliedSinceNanos;

  private boolean stalled;

  /** A new deployment is ready only after its first fullsync, which has no data to transfer. */
  ReadinessCheck(Path directory, boolean newDeployment, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.directory = directory;
    creationPending = newDeployment;
    acceptedStates =
        newDeployment ? List.of("streaming") : List.of("streaming", "fullsync", "paused");
  }

  /** Returns a description of the first unmet condition, or empty if the deployment is ready. */
  Optional<String> findUnmetCondition() throws IOException {
    Long previousSinceNanos = unsuppliedSinceNanos;
    unsuppliedSinceNanos = null;
    Optional<String> condition = checkDeployment();
    Long nowNanos = unsuppliedSinceNanos;
    stalled = false;
    if (nowNanos != null && previousSinceNanos != null) {
      stalled = nowNanos - previousSinceNanos > SOURCE_TIMEOUT.toNanos();
      unsuppliedSinceNanos = previousSinceNanos;
    }
    return condition;
  }

  private Optional<String> checkDeployment() throws IOException {
    DeploymentSettings settings = DeploymentSettings.load(directory);
    List<LocalNode> nodes = new ArrayList<>();
    for (LocalNode node : settings.layout().getNodes(directory)) {
      if (!node.getProcess().isPaused() && !node.getIsolationFlag().isIsolated()) {
        nodes.add(node);
      }
    }
    if (creationPending) {
      try {
        new AdminClient(settings.layout().getNodes(directory).getFirst().getAdminAddress())
            .postJson("/v1/create", Map.of(), CREATION_TIMEOUT);
        creationPending = false;
      } catch (IOException e) {
        return Optional.of("`create` has not succeeded: " + e.getMessage());
      }
    }
    for (LocalNode node : nodes) {
      Optional<String> condition =
          readyNodes.contains(node) || createClient(node).isReady()
              ? Optional.empty()
              : explainUnreadyNode(node, nodes, settings);
      if (condition.isPresent()) {
        return condition;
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

  /**
   * Returns whether the checks have found, for a while, that a site lacks its data and no site can
   * supply it, which needs an operator. A slow check alone is no such finding.
   */
  boolean isStalled() {
    return stalled;
  }

  /** Returns empty for a node of a sink that is cut off from the source that must fill it. */
  private Optional<String> explainUnreadyNode(
      LocalNode node, List<LocalNode> nodes, DeploymentSettings settings) {
    JsonNode status = readStatus(node);
    boolean loading =
        !status.path("loading_partitions").isEmpty()
            && status.path("unavailable_partitions").isEmpty();
    if (loading && isCut(node.site(), status.path("source").asText(), settings)) {
      return Optional.empty();
    }
    if (loading
        && nodes.stream()
            .map(ReadinessCheck::readStatus)
            .noneMatch(ReadinessCheck::maySupplyData)) {
      unsuppliedSinceNanos = nanoClock.getAsLong();
    }
    return Optional.of(
        "%s is not ready: %s"
            .formatted(
                node.name(),
                status.path("outages").path(0).path("cause").asText("it is starting")));
  }

  private static boolean maySupplyData(JsonNode status) {
    return !status.path("role").asText().equals("sink")
        && status.path("loading_partitions").isEmpty();
  }

  private static JsonNode readStatus(LocalNode node) {
    try {
      return createClient(node).getStatus();
    } catch (IOException _) {
      return MissingNode.getInstance();
    }
  }

  private static boolean isCut(String site, String otherSite, DeploymentSettings settings) {
    DeploymentLayout layout = settings.layout();
    return !site.equals(otherSite)
        && layout.getSiteNames().contains(otherSite)
        && settings.link().getCut(layout.findSiteIndex(site), layout.findSiteIndex(otherSite))
            != Cut.NONE;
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
    for (JsonNode link : source ? status.path("sinks") : List.of(status)) {
      String otherSite = link.path(source ? "name" : "source").asText();
      String state = link.path("state").asText();
      if (reachableSites.contains(otherSite)
          && !acceptedStates.contains(state)
          && !isCut(node.site(), otherSite, settings)) {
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
