package io.headwater.config;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import io.headwater.config.NodeConfig.ClusterNode;
import io.headwater.config.NodeConfig.Rebalancing;
import io.headwater.config.NodeConfig.RemoteSite;
import io.headwater.record.Slots;
import io.headwater.runtime.CoreAffinity;
import io.headwater.runtime.CpuAssignment;
import io.headwater.security.SecurityFiles;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.Set;

/** With {@link AccessConfigParser}, defines every key, its default and its valid range. */
final class ConfigParser {
  /** Holds the block cache of a small site and leaves a development machine usable. */
  private static final long DEFAULT_MEMORY_BYTES = 2L << 30;

  /** Below this, the JVM and RocksDB's write buffers alone exceed the budget. */
  private static final long MIN_MEMORY_BYTES = 128L << 20;

  /**
   * See journal/decisions/cold-start.md. A smaller node has no spare memory or CPU time for a
   * warm-up.
   */
  private static final Duration DEFAULT_WARM_UP = Duration.ofSeconds(10);

  private static final long MIN_WARM_UP_MEMORY_BYTES = 4L << 30;
  private static final int MIN_WARM_UP_CORES = 3;

  /** Gives each of 40 nodes about six leaders. All sites must agree, so no node count enters it. */
  private static final int DEFAULT_PARTITION_COUNT = 256;

  /** A fullsync of equal sites exchanges a few hashes per partition, so it can run often. */
  private static final Duration DEFAULT_FULLSYNC_INTERVAL = Duration.ofMinutes(10);

  /** Leaves room for the flushes and compactions that are in progress when writes stop. */
  private static final long DEFAULT_MIN_FREE_BYTES = 1L << 30;

  /** Outlasts the default dead_node_timeout at 37,500 writes/s of 214 log bytes. */
  private static final long DEFAULT_LOG_RETENTION_MAX_BYTES = 16L << 30;

  /** Reading 750 GB of replicas per node in a week averages 1.2 MB/s. */
  private static final Duration DEFAULT_SCRUB_INTERVAL = Duration.ofDays(7);

  /** Rarely binds: background scans slow themselves down when foreground reads get slow. */
  private static final long DEFAULT_BACKGROUND_MIN_BYTES_PER_SECOND = 20L << 20;

  private static final long DEFAULT_BACKGROUND_BYTES_PER_SECOND = 1L << 30;

  private static final Duration MIN_INTERVAL = Duration.ofMillis(100);
  private static final int MAX_REPLICATION_FACTOR = 9;
  private static final int MAX_NODE_ID = 1_000_000;
  private static final List<String> PORT_NAMES = List.of("client", "admin", "peer", "link");

  private ConfigParser() {}

  static NodeConfig parseConfig(String text, Path file) {
    var root =
        new ConfigTable(
            file,
            "",
            parseToml(text, file),
            List.of("node", "cluster", "replication", "storage", "clients", "security"));
    NodeConfig.Cluster cluster = parseCluster(root);
    SecurityFiles security =
        AccessConfigParser.parseSecurity(AccessConfigParser.getSecurityTable(root));
    boolean loopbackOnly = security == null;
    return new NodeConfig(
        parseNode(root, cluster, loopbackOnly, file),
        cluster,
        parseReplication(root, cluster.site()),
        parseStorage(root),
        AccessConfigParser.parseClientLimits(root),
        security);
  }

  private static JsonNode parseToml(String text, Path file) {
    try {
      return new TomlMapper().readTree(text.startsWith("\uFEFF") ? text.substring(1) : text);
    } catch (JsonProcessingException e) {
      JsonLocation location = e.getLocation();
      int lineNumber = location == null ? 1 : Math.max(1, location.getLineNr());
      String line = text.lines().skip(lineNumber - 1).findFirst().orElse("").strip();
      throw new ConfigException(
          "%s:%d: invalid TOML (%s) at or before: %s"
              .formatted(file, lineNumber, e.getOriginalMessage(), line));
    }
  }

  private static NodeConfig.Node parseNode(
      ConfigTable root, NodeConfig.Cluster cluster, boolean loopbackOnly, Path file) {
    ConfigTable table =
        root.getTable(
            "node",
            "name",
            "id",
            "data_directory",
            "memory",
            "cores",
            "warm_up",
            "request_cpus",
            "worker_cpus",
            "client_listen",
            "admin_listen",
            "peer_listen",
            "link_listen");
    String name = table.getName("name");
    ClusterNode member =
        cluster.nodes().stream()
            .filter(node -> node.name().equals(name))
            .findFirst()
            .orElseThrow(() -> table.createError("name", "the name of one of [[cluster.nodes]]"));
    Addresses advertised = member.addresses();
    if (table.hasKey("id") && cluster.nodes().size() == 1) {
      throw table.createError(
          "id", "a running node of the site in [[cluster.nodes]], besides this one");
    }
    long memoryBytes = table.getSize("memory", DEFAULT_MEMORY_BYTES, MIN_MEMORY_BYTES);
    int cores = table.getInteger("cores", Runtime.getRuntime().availableProcessors(), 1, 4096);
    boolean large = memoryBytes >= MIN_WARM_UP_MEMORY_BYTES && cores >= MIN_WARM_UP_CORES;
    return new NodeConfig.Node(
        name,
        table.hasKey("id")
            ? OptionalInt.of(table.getInteger("id", 0, 0, MAX_NODE_ID))
            : OptionalInt.empty(),
        table.getPath("data_directory", "a directory path"),
        memoryBytes,
        cores,
        table.getDuration("warm_up", large ? DEFAULT_WARM_UP : Duration.ZERO, Duration.ZERO),
        table.hasKey("request_cpus") || table.hasKey("worker_cpus")
            ? new CpuAssignment(
                table.getIndexes("request_cpus", CoreAffinity.MAX_CPU_COUNT),
                table.getIndexes("worker_cpus", CoreAffinity.MAX_CPU_COUNT))
            : null,
        new Addresses(
            parseListenAddress(table, "client", advertised.client(), loopbackOnly, file),
            parseListenAddress(table, "admin", advertised.admin(), loopbackOnly, file),
            parseListenAddress(table, "peer", advertised.peer(), loopbackOnly, file),
            parseListenAddress(table, "link", advertised.link(), loopbackOnly, file)));
  }

  private static Address parseListenAddress(
      ConfigTable table, String portName, Address advertised, boolean loopbackOnly, Path file) {
    String key = portName + "_listen";
    Address address = table.hasKey(key) ? table.getAddress(key) : advertised;
    if (loopbackOnly && !isLoopback(address)) {
      throw new ConfigException(
          ("%s: %s = \"%s\" is not a loopback address, so the [security] table is required;"
                  + " 'headwater init' creates the configuration, certificates and credentials")
              .formatted(
                  file,
                  table.hasKey(key) ? "node." + key : "cluster.nodes." + portName + "_address",
                  address));
    }
    return address;
  }

  private static boolean isLoopback(Address address) {
    try {
      return Arrays.stream(InetAddress.getAllByName(address.host()))
          .allMatch(InetAddress::isLoopbackAddress);
    } catch (UnknownHostException e) {
      return false;
    }
  }

  private static NodeConfig.Cluster parseCluster(ConfigTable root) {
    ConfigTable table =
        root.getTable(
            "cluster",
            "site",
            "partition_count",
            "replication_factor",
            "nodes",
            "dead_node_timeout",
            "moves_per_node",
            "snapshot_max_bytes_per_second");
    List<ClusterNode> nodes = new ArrayList<>();
    Set<Address> usedAddresses = new HashSet<>();
    for (ConfigTable nodeTable :
        table.getTables(
            "nodes",
            "name",
            "client_address",
            "admin_address",
            "peer_address",
            "link_address",
            "zone")) {
      String name = nodeTable.getName("name");
      if (nodes.stream().anyMatch(node -> node.name().equals(name))) {
        throw nodeTable.createError("name", "a name that no other node has");
      }
      for (String portName : PORT_NAMES) {
        if (!usedAddresses.add(nodeTable.getAddress(portName + "_address"))) {
          throw nodeTable.createError(portName + "_address", "an address that is used only once");
        }
      }
      var addresses =
          new Addresses(
              nodeTable.getAddress("client_address"),
              nodeTable.getAddress("admin_address"),
              nodeTable.getAddress("peer_address"),
              nodeTable.getAddress("link_address"));
      String zone = nodeTable.hasKey("zone") ? nodeTable.getName("zone") : "";
      nodes.add(new ClusterNode(name, addresses, zone));
    }
    if (nodes.isEmpty()) {
      throw table.createError("nodes", "one [[cluster.nodes]] table for each node of this site");
    }
    return new NodeConfig.Cluster(
        table.getName("site"),
        table.getInteger("partition_count", DEFAULT_PARTITION_COUNT, 1, Slots.SLOT_COUNT),
        table.getInteger(
            "replication_factor",
            NodeConfig.Cluster.computeDefaultReplicationFactor(nodes.size()),
            1,
            Math.min(nodes.size(), MAX_REPLICATION_FACTOR)),
        List.copyOf(nodes),
        parseRebalancing(table));
  }

  private static Rebalancing parseRebalancing(ConfigTable table) {
    Rebalancing defaults = Rebalancing.DEFAULT;
    return new Rebalancing(
        table.getDuration("dead_node_timeout", defaults.deadNodeTimeout(), Duration.ZERO),
        table.getInteger("moves_per_node", defaults.movesPerNode(), 1, 64),
        table.getSize(
            "snapshot_max_bytes_per_second", defaults.snapshotMaxBytesPerSecond(), 64 << 10));
  }

  private static NodeConfig.Replication parseReplication(ConfigTable root, String localSite) {
    ConfigTable table =
        root.getTable(
            "replication",
            "initial_source",
            "queue_max_bytes",
            "tombstone_max_bytes",
            "fullsync_interval",
            "catch_up",
            "link_max_mbps",
            "routing",
            "max_direct_sinks",
            "failover",
            "failover_timeout",
            "failover_max_lag",
            "synchronous_key_prefixes",
            "synchronous_sink_count",
            "sites");
    List<String> siteNames = new ArrayList<>(List.of(localSite));
    List<RemoteSite> sites = new ArrayList<>();
    for (ConfigTable siteTable : table.getTables("sites", "name", "link_addresses")) {
      String name = siteTable.getName("name");
      if (siteNames.contains(name)) {
        throw siteTable.createError("name", "a name that differs from each of " + siteNames);
      }
      siteNames.add(name);
      sites.add(new RemoteSite(name, siteTable.getAddresses("link_addresses")));
    }
    // With several sites there is no safe default: each would make itself a source.
    boolean singleSite = sites.isEmpty() && !table.hasKey("initial_source");
    String initialSource = singleSite ? localSite : table.getName("initial_source");
    if (!siteNames.contains(initialSource)) {
      throw table.createError("initial_source", "one of " + siteNames);
    }
    return new NodeConfig.Replication(
        initialSource,
        table.getSize("queue_max_bytes", NodeConfig.Replication.DEFAULT_QUEUE_MAX_BYTES, 1 << 10),
        table.getSize("tombstone_max_bytes", NodeConfig.Replication.DEFAULT_TOMBSTONE_MAX_BYTES, 0),
        table.getDuration("fullsync_interval", DEFAULT_FULLSYNC_INTERVAL, MIN_INTERVAL),
        parseCatchUp(table),
        table.getNonNegativeNumber("link_max_mbps", 0),
        parseRouting(table),
        parseFailover(table),
        new SynchronousKeys(
            table.getStrings("synchronous_key_prefixes"),
            table.getInteger("synchronous_sink_count", 1, 1, 1000)),
        List.copyOf(sites));
  }

  private static FailoverConfig parseFailover(ConfigTable table) {
    boolean automatic =
        table.hasKey("failover")
            && table.parseString(
                "failover",
                "one of [manual, automatic]",
                text ->
                    switch (text) {
                      case "manual" -> false;
                      case "automatic" -> true;
                      default -> throw new IllegalArgumentException(text);
                    });
    return new FailoverConfig(
        automatic,
        table.getDuration(
            "failover_timeout", FailoverConfig.DEFAULT.timeout(), FailoverConfig.MIN_TIMEOUT),
        table.getDuration(
            "failover_max_lag", FailoverConfig.DEFAULT.maxLag(), Duration.ofSeconds(1)));
  }

  private static Routing parseRouting(ConfigTable table) {
    boolean enabled = table.getBoolean("routing", Routing.DEFAULT.enabled());
    if (!enabled && table.hasKey("max_direct_sinks")) {
      throw table.createError("max_direct_sinks", "no value, because replication.routing is false");
    }
    return new Routing(
        enabled, table.getInteger("max_direct_sinks", Routing.DEFAULT.maxDirectSinks(), 1, 1000));
  }

  private static CatchUp parseCatchUp(ConfigTable table) {
    if (!table.hasKey("catch_up")) {
      return CatchUp.AUTO;
    }
    return table.parseString(
        "catch_up",
        "one of " + Arrays.toString(CatchUp.values()).toLowerCase(Locale.ROOT),
        text -> CatchUp.valueOf(text.toUpperCase(Locale.ROOT)));
  }

  private static NodeConfig.Storage parseStorage(ConfigTable root) {
    ConfigTable table =
        root.getTable(
            "storage",
            "min_free_bytes",
            "log_retention_max_bytes",
            "scrub_interval",
            "background_min_bytes_per_second",
            "background_max_bytes_per_second",
            "backup_directory");
    return new NodeConfig.Storage(
        table.getSize("min_free_bytes", DEFAULT_MIN_FREE_BYTES, 0),
        table.getSize("log_retention_max_bytes", DEFAULT_LOG_RETENTION_MAX_BYTES, 0),
        table.getDuration("scrub_interval", DEFAULT_SCRUB_INTERVAL, MIN_INTERVAL),
        table.getSize(
            "background_min_bytes_per_second", DEFAULT_BACKGROUND_MIN_BYTES_PER_SECOND, 64 << 10),
        table.getSize(
            "background_max_bytes_per_second", DEFAULT_BACKGROUND_BYTES_PER_SECOND, 64 << 10),
        table.hasKey("backup_directory")
            ? table.getPath("backup_directory", "a directory path")
            : null);
  }
}
