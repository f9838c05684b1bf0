package io.headwater.admin;

import io.headwater.cluster.model.NodeHealth;
import io.headwater.cluster.model.Resource;
import io.headwater.cluster.model.SiteStatus;
import io.headwater.frontend.connection.ClientMetrics;
import io.headwater.replication.state.ReplicationStatus.State;
import io.headwater.security.NodeSecurity;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Renders a {@link SiteStatus} and the JVM's metrics in the Prometheus text format. Every node
 * exports the figures of the whole site; those named {@code node_}, {@code client_}, {@code
 * partition_} and {@code link_} are its own.
 */
final class MetricsExporter {
  private final String nodeName;
  private final ClientMetrics clientMetrics;
  private final LongSupplier backgroundBytesPerSecond;
  private final @Nullable NodeSecurity security;
  private final PrometheusRegistry processRegistry = new PrometheusRegistry();

  MetricsExporter(
      String nodeName,
      ClientMetrics clientMetrics,
      LongSupplier backgroundBytesPerSecond,
      @Nullable NodeSecurity security) {
    this.security = security;
    this.clientMetrics = clientMetrics;
    this.backgroundBytesPerSecond = backgroundBytesPerSecond;
    this.nodeName = nodeName;
    ProcessMetrics.builder().register(processRegistry);
    JvmMemoryMetrics.builder().register(processRegistry);
    JvmGarbageCollectorMetrics.builder().register(processRegistry);
  }

  AdminResponse exportMetrics(SiteStatus status) {
    var samples = new Samples();
    Labels site = Labels.of("site", status.site());
    addSite(samples, site, status);
    if (status.upstream() != null) {
      addProgress(samples, site.add("sink", status.site()), status.upstream());
    }
    status.sinks().forEach(sink -> addSink(samples, site.add("sink", sink.name()), sink));
    for (SiteStatus.Node node : status.nodes()) {
      if (node.name().equals(nodeName) && node.report() != null) {
        addNode(samples, site.add("node", nodeName), node.report());
        addLaggingPartitions(samples, site.add("node", nodeName), status, node.report());
      }
      if (node.name().equals(nodeName) && node.health() != null) {
        addHealth(samples, site.add("node", nodeName), node.health());
      }
    }
    addClients(samples, site.add("node", nodeName));
    samples.addGauge(
        "node_background_limit_bytes_per_second",
        "Current rate limit of background work",
        site.add("node", nodeName),
        (double) backgroundBytesPerSecond.getAsLong());
    if (security != null) {
      addSecurity(samples, site.add("node", nodeName), security);
    }
    List<MetricSnapshot> snapshots = samples.buildSnapshots();
    processRegistry.scrape().forEach(snapshots::add);
    var writer = PrometheusTextFormatWriter.create();
    var output = new ByteArrayOutputStream();
    try {
      writer.write(output, new MetricSnapshots(snapshots));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new AdminResponse(HttpResponseStatus.OK, writer.getContentType(), output.toByteArray());
  }

  private void addClients(Samples samples, Labels labels) {
    for (ClientMetrics.Counter counter : ClientMetrics.Counter.values()) {
      String name = counter.name().toLowerCase(Locale.ROOT);
      samples.addCounter(
          "client_" + name,
          "Client port: " + name.replace('_', ' '),
          labels,
          clientMetrics.getCount(counter));
    }
    samples.addGauge(
        "client_connections", "Open connections", labels, clientMetrics.getConnectionCount());
    samples.addGauge(
        "client_read_p99_seconds",
        "Recent 99th percentile of read latency",
        labels,
        clientMetrics.getReadLatencies().getRecentP99Micros() / 1e6);
    samples.addGauge(
        "client_write_p99_seconds",
        "Recent 99th percentile of write latency",
        labels,
        clientMetrics.getWriteLatencies().getRecentP99Micros() / 1e6);
  }

  private static void addSecurity(Samples samples, Labels labels, NodeSecurity security) {
    samples.addGauge(
        "node_certificate_expiry_timestamp_seconds",
        "Expiry of the certificate in use",
        labels,
        (double) security.getCertificateExpiryTime().getEpochSecond());
    samples.addFlag(
        "node_security_reload_failed",
        "A changed certificate, key or users file is invalid",
        labels,
        security.hasReloadFailed());
    samples.addCounter(
        "node_authentication_failures",
        "Wrong passwords on the client and admin ports",
        labels,
        security.getAuthenticationFailureCount());
    samples.addCounter(
        "node_tls_failures",
        "Connections ended by a TLS error",
        labels,
        security.getTlsFailureCount());
  }

  private static void addSite(Samples samples, Labels labels, SiteStatus status) {
    long downCount = status.nodes().stream().filter(node -> !node.reachable()).count();
    samples.addFlag("source", "The site is the source", labels, status.upstream() == null);
    samples.addFlag(
        "accepting_writes", "All partitions accept writes", labels, status.acceptingWrites());
    samples.addGauge("epoch", "Number of the current epoch", labels, status.epoch());
    samples.addGauge("keys", "Keys in the site", labels, (double) status.keyCount());
    samples.addGauge(
        "tombstone_bytes", "One copy of all tombstones", labels, (double) status.tombstoneBytes());
    samples.addGauge(
        "lost_writes",
        "Keys of unresolved lost writes; a source includes its sinks",
        labels,
        (double) status.unresolvedWrites().lostWriteCount());
    samples.addGauge(
        "conflicts",
        "Keys of unresolved conflicts; a source includes its sinks",
        labels,
        (double) status.unresolvedWrites().conflictCount());
    samples.addGauge(
        "quarantined_keys",
        "Keys whose reads get DIVERGED; a source includes its sinks",
        labels,
        (double) status.unresolvedWrites().quarantinedKeyCount());
    samples.addGauge(
        "unavailable_partitions",
        "Partitions whose leader did not answer",
        labels,
        status.unavailablePartitions().size());
    samples.addGauge(
        "refusing_nodes",
        "Nodes that refuse the connections of this node",
        labels,
        (double) status.nodes().stream().filter(node -> node.refusal() != null).count());
    samples.addGauge(
        "loading_partitions",
        "Partitions that lack their data",
        labels,
        status.loadingPartitions().size());
    samples.addGauge(
        "failure_tolerance",
        "Further replicas that the worst partition can lose",
        labels,
        status.failureTolerance().failureTolerance());
    samples.addGauge(
        "max_failure_tolerance",
        "Replicas that a complete partition can lose",
        labels,
        status.failureTolerance().maxFailureTolerance());
    samples.addGauge("unreachable_nodes", "Nodes that did not answer", labels, (double) downCount);
  }

  private static void addProgress(Samples samples, Labels labels, SiteStatus.Progress progress) {
    samples.addGauge(
        "sink_lag_seconds",
        "Lag of the worst partition; +Inf if it is unknown",
        labels,
        progress.lagKnown() ? progress.lagSeconds() : Double.POSITIVE_INFINITY);
    samples.addGauge(
        "sink_fullsync_progress_ratio",
        "Share of the key space without a gap",
        labels,
        progress.fullsyncProgress());
    for (State state : State.values()) {
      Labels stateLabels = labels.add("state", state.name().toLowerCase(Locale.ROOT));
      samples.addFlag("sink_state", "State of the sink", stateLabels, state == progress.state());
    }
    addDiagnosis(samples, labels, progress.diagnosis());
  }

  private static void addLaggingPartitions(
      Samples samples, Labels labels, SiteStatus status, SiteStatus.NodeReport report) {
    Map<String, SiteStatus.Progress> progressBySink = new LinkedHashMap<>();
    status.sinks().forEach(sink -> progressBySink.put(sink.name(), sink.progress()));
    if (status.upstream() != null) {
      progressBySink.put(status.site(), status.upstream());
    }
    progressBySink.forEach(
        (sink, progress) ->
            samples.addGauge(
                "node_lagging_partitions",
                "Led partitions whose lag exceeds 2 s",
                labels.add("sink", sink),
                (double)
                    report.ledPartitions().stream()
                        .filter(led -> progress.laggingPartitions().contains(led.partition()))
                        .count()));
  }

  private static void addDiagnosis(Samples samples, Labels labels, SiteStatus.Diagnosis diagnosis) {
    for (SiteStatus.LagCause cause : SiteStatus.LagCause.values()) {
      Labels causeLabels = labels.add("cause", cause.name().toLowerCase(Locale.ROOT));
      samples.addFlag(
          "sink_lag_cause", "Cause of a lag above 2 s", causeLabels, cause == diagnosis.lagCause());
    }
    samples.addKnownGauge(
        "sink_link_bytes_per_write",
        "Link bytes per streamed write",
        labels,
        diagnosis.linkBytesPerWrite());
    samples.addKnownGauge(
        "sink_link_mbps", "Mbit/s that the link delivers", labels, diagnosis.linkMbps());
    samples.addKnownGauge(
        "sink_required_link_mbps",
        "Mbit/s that live writes need, if the link delivers less",
        labels,
        diagnosis.requiredLinkMbps());
    samples.addKnownGauge(
        "sink_catch_up_seconds",
        "Estimated time until the sink is current",
        labels,
        diagnosis.catchUpSeconds());
  }

  /** The counts are gauges: they are not monotonic across role changes and node restarts. */
  private static void addSink(Samples samples, Labels labels, SiteStatus.Sink sink) {
    addProgress(samples, labels, sink.progress());
    Long pendingWrites = sink.pendingWrites();
    samples.addKnownGauge(
        "sink_pending_writes",
        "Unconfirmed writes",
        labels,
        pendingWrites == null ? null : pendingWrites.doubleValue());
    samples.addGauge(
        "sink_queue_bytes", "Queue that the sink needs", labels, (double) sink.queueBytes());
    samples.addGauge(
        "sink_queue_overflows", "Queue overflows", labels, (double) sink.queueOverflowCount());
    samples.addGauge(
        "sink_fullsyncs", "Completed fullsyncs", labels, (double) sink.fullsyncCount());
  }

  private static void addHealth(Samples samples, Labels labels, NodeHealth health) {
    samples.addGauge(
        "node_leader_weight", "Below 1 while the node is degraded", labels, health.leaderWeight());
    for (Resource resource : EnumSet.complementOf(EnumSet.of(Resource.COMPACTION))) {
      samples.addGauge(
          "node_delay_seconds",
          "Mean delay of a probe in the last 10 s",
          labels.add("resource", resource.getLabel()),
          health.getDelay(resource));
    }
  }

  private static void addNode(Samples samples, Labels labels, SiteStatus.NodeReport report) {
    samples.addFlag(
        "node_version", "The node's release", labels.add("version", report.version()), true);
    samples.addGauge(
        "node_leaders", "Partitions that the node leads", labels, report.leaderCount());
    samples.addGauge("node_replicas", "Replicas on the node", labels, report.replicaCount());
    samples.addGauge(
        "node_recovering_replicas",
        "Replicas that count toward no quorum",
        labels,
        report.recoveringReplicaCount());
    samples.addGauge(
        "node_queue_bytes", "Queues and retained records", labels, (double) report.queueBytes());
    samples.addFlag(
        "node_disk_full", "The disk is full or a quota is exceeded", labels, report.diskFull());
    samples.addFlag(
        "node_write_failure",
        "The node cannot apply writes",
        labels,
        report.writeFailure() != null);
    samples.addFlag(
        "node_corrupt_file", "A replica awaits its replacement", labels, report.corruptFile());
    samples.addGauge(
        "node_store_bytes", "Size of the data files", labels, (double) report.storeBytes());
    samples.addGauge(
        "node_compaction_debt_bytes",
        "Bytes that overdue compactions must rewrite",
        labels,
        (double) report.compactionDebtBytes());
    samples.addGauge(
        "node_compaction_pressure",
        "Highest ratio of a replica's sorted runs to the number that throttles its writes",
        labels,
        report.compactionPressure());
    samples.addCounter(
        "node_write_stall_seconds",
        "Time that writers have waited for the store",
        labels,
        report.writeStallSeconds());
    for (SiteStatus.LedPartition led : report.ledPartitions()) {
      Labels partition = labels.add("partition", Integer.toString(led.partition()));
      samples.addCounter(
          "partition_requests", "Requests run as the leader", partition, led.requestCount());
      samples.addGauge("partition_keys", "Keys", partition, (double) led.keyCount());
      samples.addGauge(
          "partition_record_bytes", "Uncompressed records", partition, (double) led.recordBytes());
      samples.addGauge(
          "partition_failure_tolerance",
          "Further replicas that can fail",
          partition,
          led.failureTolerance());
    }
    for (SiteStatus.Link link : report.links()) {
      Labels linkLabels = labels.add("remote_site", link.site());
      samples.addFlag("link_connected", "The other site answers", linkLabels, link.connected());
      samples.addGauge(
          "link_round_trip_seconds", "Round-trip time", linkLabels, link.roundTripSeconds());
      samples.addFlag("link_relayed", "Another site relays", linkLabels, link.relay() != null);
      samples.addFlag(
          "link_direct_connected", "The direct path works", linkLabels, link.directConnected());
      samples.addCounter("link_sent_bytes", "Bytes sent", linkLabels, link.bytesSent());
      samples.addCounter("link_received_bytes", "Bytes received", linkLabels, link.bytesReceived());
    }
  }

  private static final class Samples {
    private static final String PREFIX = "headwater_";

    private final Map<String, GaugeSnapshot.Builder> gauges = new LinkedHashMap<>();
    private final Map<String, CounterSnapshot.Builder> counters = new LinkedHashMap<>();

    void addFlag(String name, String help, Labels labels, boolean value) {
      addGauge(name, help, labels, value ? 1 : 0);
    }

    void addKnownGauge(String name, String help, Labels labels, @Nullable Double value) {
      if (value != null) {
        addGauge(name, help, labels, value);
      }
    }

    void addGauge(String name, String help, Labels labels, double value) {
      gauges
          .computeIfAbsent(name, _ -> GaugeSnapshot.builder().name(PREFIX + name).help(help))
          .dataPoint(
              GaugeSnapshot.GaugeDataPointSnapshot.builder().labels(labels).value(value).build());
    }

    void addCounter(String name, String help, Labels labels, Number value) {
      counters
          .computeIfAbsent(name, _ -> CounterSnapshot.builder().name(PREFIX + name).help(help))
          .dataPoint(
              CounterSnapshot.CounterDataPointSnapshot.builder()
                  .labels(labels)
                  .value(value.doubleValue())
                  .build());
    }

    List<MetricSnapshot> buildSnapshots() {
      List<MetricSnapshot> snapshots = new ArrayList<>();
      gauges.values().forEach(builder -> snapshots.add(builder.build()));
      counters.values().forEach(builder -> snapshots.add(builder.build()));
      return snapshots;
    }
  }
}
