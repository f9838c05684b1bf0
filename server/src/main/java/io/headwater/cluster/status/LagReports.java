package io.headwater.cluster.status;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.cluster.metadata.MetadataGroup;
import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.LocalNode;
import io.headwater.cluster.model.SiteStatus;
import io.headwater.cluster.model.SiteStatus.Diagnosis;
import io.headwater.cluster.model.SiteStatus.LagCause;
import io.headwater.cluster.model.SiteStatus.Progress;
import io.headwater.cluster.rpc.Procedure;
import io.headwater.cluster.rpc.SiteMessageType;
import io.headwater.replication.state.ReplicationStatus.State;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells the other end of a lagging stream what only this site knows. A source reports that the sink
 * is paused or refused, or that live writes exceed the link. A sink reports a full disk or missing
 * leaders. The first node that answers sends the reports to the leader of partition 0. They never
 * change a lag figure.
 *
 * <p>After its header, a message holds the validity in seconds, the sender's source site and the
 * {@link Report}.
 */
public final class LagReports {
  /** One site's diagnosis; {@code lagCause} is null if it has none. */
  record Report(
      @Nullable LagCause lagCause,
      String cause,
      @Nullable Double requiredLinkMbps,
      @Nullable Double catchUpSeconds,
      @Nullable Double replayProgress,
      @Nullable Double fullsyncProgress) {
    static final Report NONE = new Report(null, "");

    Report(@Nullable LagCause lagCause, String cause) {
      this(lagCause, cause, null, null, null, null);
    }

    /** Returns the sink's {@code own} view with this diagnosis of its source. */
    Progress applyTo(Progress own) {
      Diagnosis measured = own.diagnosis();
      if (lagCause == null || measured.lagCause() == null || isLinkFailure(measured.lagCause())) {
        return own;
      }
      boolean stopped =
          lagCause == LagCause.PAUSED
              || isLinkFailure(lagCause)
              || lagCause == LagCause.PARTITION_UNAVAILABLE;
      if (stopped && own.state() != State.DISCONNECTED) {
        // Every partition receives its stream, and that observation is newer than this report.
        return own;
      }
      return replaceDiagnosis(own, stopped ? "the source reports: " + cause : own.cause());
    }

    /** Returns {@code own} with this fault of the sink, if the fault can explain the lag. */
    Progress applyFaultTo(Progress own) {
      LagCause measured = own.diagnosis().lagCause();
      boolean stalled =
          (measured == LagCause.SINK_SLOW
                  || measured == LagCause.CATCHING_UP
                  || measured == LagCause.FULLSYNC
                  || measured == LagCause.SINK_DISK_FULL)
              && own.diagnosis().catchUpSeconds() == null;
      boolean explainsLag =
          measured == LagCause.PARTITION_UNAVAILABLE
              || (stalled && lagCause == LagCause.SINK_DISK_FULL);
      return lagCause != null && explainsLag ? replaceDiagnosis(own, cause) : own;
    }

    private Progress replaceDiagnosis(Progress own, String newCause) {
      return new Progress(
          lagCause == LagCause.PAUSED ? State.PAUSED : own.state(),
          newCause,
          own.lagKnown(),
          own.lagSeconds(),
          own.completeThrough(),
          own.slowestPartition(),
          own.laggingPartitions(),
          // A sink alone counts only the ranges whose comparison has ended.
          own.state() == State.FULLSYNC && fullsyncProgress != null
              ? Math.max(own.fullsyncProgress(), fullsyncProgress)
              : own.fullsyncProgress(),
          replayProgress,
          new Diagnosis(
              lagCause,
              own.diagnosis().linkBytesPerWrite(),
              own.diagnosis().linkMbps(),
              requiredLinkMbps,
              catchUpSeconds));
    }
  }

  /** The valid reports, by the site that sent them. */
  public record Received(Map<String, Report> reports) {
    static final Received NONE = new Received(Map.of());

    Report getReport(String site) {
      return reports.getOrDefault(site, Report.NONE);
    }
  }

  /** A report, which is valid until {@code expiryNanos} while {@code sourceSite} is the source. */
  private record Receipt(Report report, String sourceSite, long expiryNanos) {}

  public static final Procedure<String, Received> GET_REPORT =
      new Procedure<>("get_lag_report", String.class, Received.class);

  /** A report outlives this many periods, because a full link delays its successor. */
  private static final int VALID_PERIOD_COUNT = 5;

  private final ControlContext context;
  private final MetadataGroup metadata;
  private final LocalNode node;
  private final Map<String, Report> previousReports = new HashMap<>();
  private final Map<String, Receipt> receipts = new HashMap<>();

  public LagReports(ControlContext context, MetadataGroup metadata, LocalNode node) {
    this.context = context;
    this.metadata = metadata;
    this.node = node;
  }

  /** Returns the report about those of {@code nodes} that cannot write, or {@link Report#NONE}. */
  static Report findDiskFault(List<SiteStatus.Node> nodes) {
    List<String> faults = new ArrayList<>();
    for (SiteStatus.Node node : nodes) {
      SiteStatus.NodeReport report = node.report();
      if (report != null && (report.diskFull() || report.writeFailure() != null)) {
        faults.add(
            node.name()
                + (report.writeFailure() == null
                    ? " has a full disk"
                    : " cannot write: " + report.writeFailure()));
      }
    }
    return faults.isEmpty()
        ? Report.NONE
        : new Report(LagCause.SINK_DISK_FULL, String.join("; ", faults));
  }

  /** Reports each lag or fault in {@code status}, and once more when it has ended. */
  void sendReports(SiteStatus status, Duration period) {
    if (status.nodes().stream()
        .filter(SiteStatus.Node::reachable)
        .limit(1)
        .noneMatch(first -> first.name().equals(status.node()))) {
      return;
    }
    for (SiteStatus.Sink sink : status.sinks()) {
      Progress progress = sink.progress();
      Diagnosis diagnosis = progress.diagnosis();
      sendReport(
          sink.name(),
          new Report(
              diagnosis.lagCause(),
              progress.cause(),
              diagnosis.requiredLinkMbps(),
              diagnosis.catchUpSeconds(),
              progress.replayProgress(),
              progress.state() == State.FULLSYNC ? progress.fullsyncProgress() : null),
          period);
    }
    if (metadata.getDirective().findRemoteSite(status.source()) != null) {
      sendReport(status.source(), findSinkFault(status), period);
    }
  }

  public void handleMessage(String remoteSite, ByteReader reader) {
    Duration validity = Duration.ofSeconds(reader.readVarintAsInt());
    String sourceSite = reader.readString();
    var report =
        new Report(
            reader.readNullable(input -> input.readEnum(LagCause.values())),
            reader.readString(),
            readFigure(reader),
            readFigure(reader),
            readFigure(reader),
            readFigure(reader));
    receipts.put(remoteSite, new Receipt(report, sourceSite, context.computeDeadline(validity)));
  }

  public Received getReports() {
    Map<String, Report> reports = new TreeMap<>();
    receipts.forEach(
        (site, receipt) -> {
          if (receipt.sourceSite().equals(metadata.getDirective().sourceSite())
              && !context.hasPassed(receipt.expiryNanos())) {
            reports.put(site, receipt.report());
          }
        });
    return new Received(reports);
  }

  private static boolean isLinkFailure(@Nullable LagCause cause) {
    return cause == LagCause.LINK_DOWN
        || cause == LagCause.CONNECTION_REFUSED
        || cause == LagCause.HANDSHAKE_REFUSED;
  }

  private static Report findSinkFault(SiteStatus status) {
    Report diskFault = findDiskFault(status.nodes());
    if (diskFault.lagCause() != null || status.unavailablePartitions().isEmpty()) {
      return diskFault;
    }
    List<String> silentNodes =
        status.nodes().stream()
            .filter(node -> !node.reachable())
            .map(SiteStatus.Node::name)
            .toList();
    String cause =
        "%d partitions of %s have no leader"
                .formatted(status.unavailablePartitions().size(), status.site())
            + (silentNodes.isEmpty() ? "" : "; no answer from " + String.join(", ", silentNodes));
    return new Report(LagCause.PARTITION_UNAVAILABLE, cause);
  }

  private void sendReport(String site, Report report, Duration period) {
    LagCause previousCause = previousReports.getOrDefault(site, Report.NONE).lagCause();
    previousReports.put(site, report);
    boolean repeated = report.lagCause() == previousCause;
    // An election or a handshake would have ended long before its report expires.
    boolean due =
        report.lagCause() == null
            ? !repeated
            : (repeated || report.lagCause() != LagCause.PARTITION_UNAVAILABLE);
    if (due) {
      node.sendSiteMessage(site, () -> encodeReport(report, period));
    }
  }

  private byte[] encodeReport(Report report, Duration period) {
    return SiteMessageType.LAG_REPORT
        .beginMessage()
        .writeVarint(period.multipliedBy(VALID_PERIOD_COUNT).toSeconds())
        .writeString(metadata.getDirective().sourceSite())
        .writeNullable(report.lagCause(), (cause, output) -> output.writeEnum(cause))
        .writeString(report.cause())
        .writeNullable(report.requiredLinkMbps(), LagReports::writeFigure)
        .writeNullable(report.catchUpSeconds(), LagReports::writeFigure)
        .writeNullable(report.replayProgress(), LagReports::writeFigure)
        .writeNullable(report.fullsyncProgress(), LagReports::writeFigure)
        .toByteArray();
  }

  private static void writeFigure(Double figure, ByteWriter writer) {
    writer.writeLong(Double.doubleToLongBits(figure));
  }

  private static @Nullable Double readFigure(ByteReader reader) {
    return reader.readNullable(input -> Double.longBitsToDouble(input.readLong()));
  }
}
