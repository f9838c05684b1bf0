package io.headwater.frontend.commands;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.headwater.command.Arguments;
import io.headwater.command.GlobPattern;
import io.headwater.command.ReplyWriter;
import io.headwater.frontend.connection.ClientMetrics;
import io.headwater.frontend.connection.ClientMetrics.Counter;
import io.headwater.frontend.dispatch.NodeServices;
import io.headwater.frontend.session.ServerCommands;
import io.headwater.frontend.session.Session;
import io.headwater.frontend.topology.ClusterLayout;
import io.headwater.frontend.topology.Routing;
import io.headwater.keyspace.Topology;
import io.headwater.record.Records;
import io.headwater.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** {@code INFO}, {@code CONFIG GET}, {@code ROLE} and {@code TIME}. */
public final class InfoCommands {
  /** The Redis version whose protocol this server follows. Clients enable features by it. */
  static final String COMPATIBLE_VERSION = "7.2.4";

  private static final List<String> ALL_SECTIONS = List.of("all", "default", "everything");

  /** Samples the keyspace first, unless it is part of a transaction. */
  private final class InfoQuery implements ServerCommands.PreparedQueryHandler {
    @Override
    public CompletableFuture<?> prepareQuery(Session session, Arguments arguments) {

      return parseSections(arguments).test("keyspace")
          ? expirySampler.refreshSample(listLedPartitions(node.getTopology()))
          : CompletableFuture.completedFuture(true);
    }

    @Override
    public void runCommand(Session session, Arguments arguments, ReplyWriter reply) {
      getInfo(arguments, reply);
    }
  }

  private final NodeServices node;
  private final ExpirySampler expirySampler;
  private final long startNanos;

  public InfoCommands(NodeServices node, Scheduler scheduler) {
    this.node = node;
    expirySampler = new ExpirySampler(node.service(), scheduler, node.clock());
    startNanos = node.clock().getNanoTime();
  }

  public void addCommands(ServerCommands table) {
    table.addQuery("info", -1, new InfoQuery());
    table.addQuery("config|get", -3, (_, arguments, reply) -> getConfig(arguments, reply));
    table.addQuery("role", 1, (_, _, reply) -> writeRole(reply));
    table.addQuery("time", 1, (_, _, reply) -> reply.writeTime(node.clock().getWallTime()));
  }

  /** Returns whether the section with a lower-case name is requested. */
  private static Predicate<String> parseSections(Arguments arguments) {
    Set<String> requested = new HashSet<>();
    for (int index = 1; index < arguments.getCount(); index++) {
      requested.add(arguments.getKeyword(index));
    }
    boolean all = requested.isEmpty() || !Collections.disjoint(requested, ALL_SECTIONS);
    return name -> all || requested.contains(name);
  }

  private void getInfo(Arguments arguments, ReplyWriter reply) {
    Predicate<String> requestedSections = parseSections(arguments);
    StringJoiner text = new StringJoiner("\r\n");
    createSections()
        .forEach(
            (name, lines) -> {
              if (requestedSections.test(name.toLowerCase(Locale.ROOT))) {
                text.add(
                    "# "
                        + name
                        + "\r\n"
                        + String.join("\r\n", lines)
                        + (lines.isEmpty() ? "" : "\r\n"));
              }
            });
    reply.writeText(text.toString());
  }

  private Map<String, List<String>> createSections() {
    Topology topology = node.getTopology();
    ClientMetrics metrics = node.metrics();
    Map<String, List<String>> sections = new LinkedHashMap<>();
    sections.put(
        "Server",
        List.of(
            "redis_version:" + COMPATIBLE_VERSION,
            "server_name:headwater",
            "redis_mode:cluster",
            // Without it, Redisson assumes the integer sizes of Windows for struct.pack.
            "os:" + System.getProperty("os.name"),
            "process_id:" + ProcessHandle.current().pid(),
            "tcp_port:" + topology.localNode().clientPort(),
            "uptime_in_seconds:"
                + TimeUnit.NANOSECONDS.toSeconds(node.clock().getNanoTime() - startNanos),
            "node_name:" + topology.localNode().name()));
    sections.put(
        "Clients",
        List.of(
            "connected_clients:" + metrics.getConnectionCount(),
            "maxclients:" + node.limits().maxConnections()));
    sections.put(
        "Memory",
        List.of(
            "used_memory:"
                + (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()),
            "mem_clients_normal:" + metrics.getMemoryBytes(),
            "maxmemory_policy:noeviction"));
    sections.put("Persistence", List.of("loading:" + (node.service().isLoading() ? 1 : 0)));
    sections.put(
        "Stats",
        List.of(
            "total_connections_received:" + metrics.getCount(Counter.CONNECTIONS_ACCEPTED),
            "rejected_connections:" + metrics.getCount(Counter.CONNECTIONS_REJECTED),
            "total_commands_processed:" + metrics.getCount(Counter.COMMANDS),
            "total_error_replies:" + metrics.getCount(Counter.ERROR_REPLIES),
            "total_net_input_bytes:" + metrics.getCount(Counter.BYTES_RECEIVED),
            "total_net_output_bytes:" + metrics.getCount(Counter.BYTES_SENT),
            "total_key_reads:" + metrics.getCount(Counter.READS),
            "total_key_writes:" + metrics.getCount(Counter.WRITES),
            "total_redirects:" + metrics.getCount(Counter.REDIRECTS)));
    List<String> replication = new ArrayList<>();
    replication.add("role:master");
    replication.add("site_name:" + topology.siteName());
    replication.add("site_role:" + (topology.sink() ? "sink" : "source"));
    replication.add("forward_writes:" + (node.limits().forwardWrites() ? 1 : 0));
    replication.addAll(node.crossSite().getSourceInfo().formatFields(':'));
    sections.put("Replication", replication);
    sections.put("Cluster", List.of("cluster_enabled:1"));
    long keyCount =
        listLedPartitions(topology).stream().mapToLong(node.service()::getKeyCount).sum();
    ExpirySampler.Sample sample = expirySampler.getSample();
    sections.put(
        "Keyspace",
        keyCount == 0
            ? List.of()
            : List.of(
                "db0:keys=%d,expires=%d,avg_ttl=%d"
                    .formatted(
                        keyCount,
                        sample.estimateExpiringCount(keyCount),
                        sample.getMeanTtlMillis())));
    return sections;
  }

  private static List<Integer> listLedPartitions(Topology topology) {
    return new ClusterLayout(topology)
        .getRanges().stream()
            .filter(range -> range.served() && Routing.isLocal(topology, range.getOwner()))
            .map(ClusterLayout.SlotRange::partition)
            .toList();
  }

  /** Describes a primary without replicas, as {@code CLUSTER NODES} does. Its offset is 0. */
  private static void writeRole(ReplyWriter reply) {
    reply.writeArrayHeader(3);
    reply.writeBulk("master");
    reply.writeInteger(0);
    reply.writeArrayHeader(0);
  }

  private void getConfig(Arguments arguments, ReplyWriter reply) {
    Map<String, String> parameters = new TreeMap<>();
    parameters.put("save", "");
    parameters.put("appendonly", "yes");
    parameters.put("appendfsync", "always");
    parameters.put("cluster-enabled", "yes");
    parameters.put("cluster-require-full-coverage", "no");
    parameters.put("databases", "1");
    parameters.put("maxclients", Integer.toString(node.limits().maxConnections()));
    parameters.put("maxmemory", "0");
    parameters.put("maxmemory-policy", "noeviction");
    parameters.put("proto-max-bulk-len", Integer.toString(Records.MAX_PAYLOAD_BYTES));
    parameters.put("slowlog-log-slower-than", Long.toString(SlowLog.THRESHOLD_MICROS));
    parameters.put("slowlog-max-len", Integer.toString(SlowLog.MAX_ENTRY_COUNT));
    parameters.put("timeout", "0");
    List<GlobPattern> patterns =
        IntStream.range(2, arguments.getCount())
            .mapToObj(index -> new GlobPattern(arguments.getKeyword(index).getBytes(ISO_8859_1)))
            .toList();
    parameters
        .keySet()
        .removeIf(
            name ->
                patterns.stream().noneMatch(glob -> glob.matchesText(name.getBytes(ISO_8859_1))));
    reply.writeMapHeader(parameters.size());
    parameters.forEach(reply::writeEntry);
  }
}
