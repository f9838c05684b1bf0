package io.headwater.config;

import io.headwater.runtime.CpuAssignment;
import io.headwater.runtime.RequestBudget;
import io.headwater.security.SecurityFiles;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of one node. docs/reference/configuration.md describes each key.
 *
 * @param security null if the ports use neither TLS nor authentication
 */
public record NodeConfig(
    Node node,
    Cluster cluster,
    Replication replication,
    Storage storage,
    ClientLimits clients,
    @Nullable SecurityFiles security) {
  /**
   * The largest write may be in transit from and to each peer that shares a partition with the
   * node, and to each other site.
   */
  private static final long HEAP_BYTES_PER_PEER = 64L << 20;

  private static final long HEAP_BYTES_PER_SITE = 32L << 20;

  /** The JVM's code, metadata, compiler arenas and thread stacks, and the link's models. */
  private static final long RUNTIME_BYTES = 320L << 20;

  private static final long MIN_STORAGE_BYTES = 32L << 20;

  /** Storage yields only what it has beyond this size to the heap for the largest writes. */
  private static final long RETAINED_STORAGE_BYTES = 300L << 20;

  /** Returns the limit of the Java heap, which also holds the largest writes. */
  public long computeHeapLimitBytes() {
    // A copy set has fewer than twice replicationFactor nodes, whatever the size of the site.
    int peerCount = Math.min(cluster.nodes().size(), 2 * cluster.replicationFactor()) - 1;
    return Math.max(
        node.getHeapBytes(),
        RequestBudget.MIN_HEAP_BYTES
            + HEAP_BYTES_PER_PEER * peerCount
            + HEAP_BYTES_PER_SITE * replication.sites().size());
  }

  /** Returns what remains of node.memory after the JVM and a sixteenth for network buffers. */
  public long computeStorageBytes() {
    long totalBytes = node.memoryBytes();
    long sharedBytes = totalBytes - totalBytes / 16 - RUNTIME_BYTES;
    return Math.max(
        sharedBytes - computeHeapLimitBytes(),
        Math.clamp(sharedBytes - totalBytes / 3, MIN_STORAGE_BYTES, RETAINED_STORAGE_BYTES));
  }

  /**
   * The {@code [node]} table.
   *
   * @param id set for a node that joins an existing site and never creates one
   * @param warmUp the duration of the load on scratch data after a start; zero for none
   * @param cpus null unless the threads are pinned
   * @param listenAddresses the addresses to bind, which default to the advertised ones
   */
  public record Node(
      String name,
      OptionalInt id,
      Path dataDirectory,
      long memoryBytes,
      int cores,
      Duration warmUp,
      @Nullable CpuAssignment cpus,
      Addresses listenAddresses) {
    /**
     * Returns the limit of the Java heap. It has a minimum, because every node must apply every
     * write.
     */
    public long getHeapBytes() {
      return Math.max(memoryBytes / 3, RequestBudget.MIN_HEAP_BYTES);
    }
  }

  /**
   * The {@code [cluster]} table. In a new site, a node's identifier is its index in {@code nodes}.
   */
  public record Cluster(
      String site,
      int partitionCount,
      int replicationFactor,
      List<ClusterNode> nodes,
      Rebalancing rebalancing) {
    /** Five replicas keep every partition available with any two nodes down. */
    public static int computeDefaultReplicationFactor(int nodeCount) {
      return nodeCount >= 5 ? 5 : Math.min(3, nodeCount);
    }
  }

  /**
   * The keys of {@code [cluster]} that govern replica moves.
   *
   * @param deadNodeTimeout zero if dead nodes keep their replicas
   */
  public record Rebalancing(
      Duration deadNodeTimeout, int movesPerNode, long snapshotMaxBytesPerSecond) {
    /**
     * The timeout outlasts a reboot. Four moves fill a node from four peers. The rate is 42% of a
     * 10 Gbit/s interface; below it, request latency steers a transfer.
     */
    public static final Rebalancing DEFAULT = new Rebalancing(Duration.ofMinutes(30), 4, 500 << 20);
  }

  /** One {@code [[cluster.nodes]]} table; {@code zone} is empty if the file names none. */
  public record ClusterNode(String name, Addresses addresses, String zone) {}

  /**
   * The {@code [replication]} table. Byte bounds are for the whole node.
   *
   * @param linkMaxMbps the cap on what the whole site sends to other sites, or 0 for none
   */
  public record Replication(
      String initialSource,
      long queueMaxBytes,
      long tombstoneMaxBytes,
      Duration fullsyncInterval,
      CatchUp catchUp,
      double linkMaxMbps,
      Routing routing,
      FailoverConfig failover,
      SynchronousKeys synchronousKeys,
      List<RemoteSite> sites) {
    /**
     * A 20-minute outage at 7,500 writes/s per node with five replicas takes about 10 GiB for the
     * changes and 9 GiB for the records that they replaced, both before compression.
     */
    public static final long DEFAULT_QUEUE_MAX_BYTES = 32L << 30;

    /** Holds about a day of deletes at 375 deletes/s per node with five replicas. */
    public static final long DEFAULT_TOMBSTONE_MAX_BYTES = 8L << 30;
  }

  /** One {@code [[replication.sites]]} table. */
  public record RemoteSite(String name, List<Address> linkAddresses) {}

  /**
   * The {@code [storage]} table.
   *
   * @param backupDirectory the only directory in which the node reads and writes backups, or null
   */
  public record Storage(
      long minFreeBytes,
      long logRetentionMaxBytes,
      Duration scrubInterval,
      long backgroundMinBytesPerSecond,
      long backgroundMaxBytesPerSecond,
      @Nullable Path backupDirectory) {}

  /**
   * Reads {@code file}. A relative {@code node.data_directory} is resolved against its directory.
   *
   * @throws ConfigException if the file is unreadable or invalid
   */
  public static NodeConfig load(Path file) {
    try {
      return parse(Files.readString(file), file);
    } catch (NoSuchFileException e) {
      throw new ConfigException(file + ": the configuration file does not exist");
    } catch (CharacterCodingException e) {
      throw new ConfigException(file + ": expected UTF-8 text; save the file in that encoding");
    } catch (IOException e) {
      throw new ConfigException(file + ": cannot read the configuration file: " + e);
    }
  }

  /** Parses {@code text} as if it were the content of {@code file}. */
  public static NodeConfig parse(String text, Path file) {
    return ConfigParser.parseConfig(text, file);
  }

  /** Returns whether {@code name} may name a node, a zone or a site. */
  public static boolean isValidName(String name) {
    return ConfigTable.NAME.matcher(name).matches();
  }

  /** Returns {@code node.id}, or else the index of this node in {@code cluster.nodes}. */
  public int getNodeId() {
    return node.id().orElse(cluster.nodes().indexOf(getLocalNode()));
  }

  /** Returns this node's element of {@code cluster.nodes}. */
  public ClusterNode getLocalNode() {
    return cluster.nodes().stream()
        .filter(member -> member.name().equals(node.name()))
        .findFirst()
        .orElseThrow();
  }
}
