package io.headwater.local;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The output of {@code local status --json}. Byte counters are TCP payload that the link has
 * delivered since the emulator started.
 */
public record DeploymentStatus(String directory, LinkStatus link, List<SiteStatus> sites) {
  /** The state of a process. */
  public enum ProcessState {
    @JsonProperty("running")
    RUNNING,
    @JsonProperty("paused")
    PAUSED,
    @JsonProperty("stopped")
    STOPPED
  }

  /** The link emulator; {@code pid} is null while it is stopped. */
  public record LinkStatus(
      ProcessState state, @Nullable Long pid, double linkMbps, List<Double> rttMs) {}

  /**
   * One site.
   *
   * @param cut "none", "silent" or "reset"
   * @param cutTo the cuts of single paths, by receiving site
   * @param linkBytesSentTo {@code linkBytesSent} by receiving site
   */
  public record SiteStatus(
      String name,
      String cut,
      Map<String, String> cutTo,
      long linkBytesSent,
      long linkBytesReceived,
      Map<String, Long> linkBytesSentTo,
      List<NodeStatus> nodes) {}

  /** One node; {@code pid} is null while it is stopped. */
  public record NodeStatus(
      String name,
      ProcessState state,
      @Nullable Long pid,
      boolean isolated,
      String clientAddress,
      String adminAddress,
      String dataDirectory,
      String configFile,
      String logFile) {}

  /** Returns the site named {@code name}. */
  public SiteStatus getSite(String name) {
    return sites.stream()
        .filter(site -> site.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("unknown site '" + name + "'"));
  }

  /** Returns the node named {@code name}. */
  public NodeStatus getNode(String name) {
    return sites.stream()
        .flatMap(site -> site.nodes().stream())
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("unknown node '" + name + "'"));
  }
}
