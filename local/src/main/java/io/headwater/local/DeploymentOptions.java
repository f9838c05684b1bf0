package io.headwater.local;

import static java.util.Objects.requireNonNullElse;

import io.headwater.local.emulator.LinkConditions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The options of {@link LocalDeployment#start}. An option that is not set keeps the deployment's
 * saved value, or the default of {@code local up} in a new deployment.
 */
public final class DeploymentOptions {
  /** What a node with up to 64 replicas needs under load; the lowest default of node.memory. */
  public static final long MIN_NODE_MEMORY_BYTES = 576L << 20;

  static final int DEFAULT_SITE_COUNT = 3;
  static final int DEFAULT_NODE_COUNT = 3;
  static final int DEFAULT_BASE_PORT = 7000;
  static final int DEFAULT_LINK_MBPS = 1000;
  private static final List<Double> DEFAULT_RTT_MILLIS = List.of(80.0, 150.0);

  private final Map<String, String> configOverrides = new TreeMap<>();
  private @Nullable Integer siteCount;
  private @Nullable Integer nodeCount;
  private @Nullable Integer zoneCount;
  private @Nullable Integer basePort;
  private @Nullable Double linkMbps;
  private @Nullable List<Double> rttMillis;
  private @Nullable Duration timeout;
  private boolean linkCut;
  private Consumer<String> progressListener = _ -> {};

  public DeploymentOptions setSiteCount(@Nullable Integer siteCount) {
    this.siteCount = siteCount;
    return this;
  }

  /** Sets the number of nodes per site. */
  public DeploymentOptions setNodeCount(@Nullable Integer nodeCount) {
    this.nodeCount = nodeCount;
    return this;
  }

  public DeploymentOptions setZoneCount(@Nullable Integer zoneCount) {
    this.zoneCount = zoneCount;
    return this;
  }

  /** Sets the first port; {@link PortReservation} finds a free range. */
  public DeploymentOptions setBasePort(@Nullable Integer basePort) {
    this.basePort = basePort;
    return this;
  }

  public DeploymentOptions setLinkMbps(@Nullable Double linkMbps) {
    this.linkMbps = linkMbps;
    return this;
  }

  /** Sets the round-trip times from site-a to each other site. */
  public DeploymentOptions setRttMillis(@Nullable List<Double> rttMillis) {
    this.rttMillis = rttMillis;
    return this;
  }

  /** Starts with site-a silently cut off, so that no connection between it and a sink is made. */
  public DeploymentOptions setLinkCut(boolean linkCut) {
    this.linkCut = linkCut;
    return this;
  }

  /**
   * Overrides a configuration key on all nodes, such as {@code replication.queue_max_bytes}, or on
   * one, such as {@code site-a-1:node.cores}.
   */
  public DeploymentOptions setConfig(String key, String value) {
    configOverrides.put(key, value);
    return this;
  }

  /** Sets {@code node.memory}, such as "2GiB", instead of deriving it from the machine's memory. */
  public DeploymentOptions setNodeMemory(String size) {
    return setConfig(NodeConfigWriter.MEMORY_KEY, size);
  }

  /** Sets how long the deployment may take to become ready. */
  public DeploymentOptions setTimeout(@Nullable Duration timeout) {
    this.timeout = timeout;
    return this;
  }

  /** Sets the receiver of progress messages, which are single lines. */
  public DeploymentOptions setProgressListener(Consumer<String> progressListener) {
    this.progressListener = progressListener;
    return this;
  }

  Consumer<String> getProgressListener() {
    return progressListener;
  }

  /** The default allows for nodes that share two cores while their JVMs start. */
  Duration getTimeout(DeploymentLayout layout) {
    return requireNonNullElse(
        timeout, Duration.ofSeconds(120 + 5L * layout.siteCount() * layout.nodeCount()));
  }

  /** Returns the result of applying these options to {@code saved}, or to the defaults if null. */
  DeploymentSettings resolveSettings(@Nullable DeploymentSettings saved) {
    DeploymentSettings base = saved != null ? saved : createDefaultSettings();
    var layout =
        new DeploymentLayout(
            requireNonNullElse(siteCount, base.layout().siteCount()),
            requireNonNullElse(nodeCount, base.layout().nodeCount()),
            requireNonNullElse(basePort, base.layout().basePort()),
            requireNonNullElse(zoneCount, base.layout().zoneCount()),
            base.layout().addedNodeSites(),
            base.layout().removedNodes());
    if (saved != null && !layout.equals(saved.layout())) {
      throw new IllegalArgumentException(
          ("the deployment was created with --sites %d --nodes %d --base-port %d --zones %d, which cannot"
                  + " change; omit these options or use another --dir")
              .formatted(
                  saved.layout().siteCount(),
                  saved.layout().nodeCount(),
                  saved.layout().basePort(),
                  saved.layout().zoneCount()));
    }
    var link = base.link().withSpeed(linkMbps, rttMillis);
    var overrides = new TreeMap<>(base.configOverrides());
    overrides.putAll(configOverrides);
    return new DeploymentSettings(
        DeploymentSettings.FORMAT_VERSION,
        layout,
        linkCut ? link.withCut(0, LinkConditions.Cut.SILENT) : link,
        overrides);
  }

  private static DeploymentSettings createDefaultSettings() {
    return new DeploymentSettings(
        DeploymentSettings.FORMAT_VERSION,
        new DeploymentLayout(DEFAULT_SITE_COUNT, DEFAULT_NODE_COUNT, DEFAULT_BASE_PORT),
        new LinkConditions(DEFAULT_LINK_MBPS, DEFAULT_RTT_MILLIS),
        Map.of());
  }
}
