package io.headwater.cluster;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.cluster.SiteStatus.Diagnosis;
import io.headwater.cluster.SiteStatus.LagCause;
import io.headwater.cluster.SiteStatus.Progress;
import io.headwater.replication.ReplicationStatus.State;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells a lagging sink what only its source knows: that it is paused or refused, or that live
 * writes exceed the link. The leaders of partition 0 exchange the reports. They never change the
 * state or a lag figure.
 *
 * <p>After its header, a message holds the validity in seconds and the {@link Report}.
 */
final class LagReports {
  /** The source's diagnosis of one sink; {@code lagCause} is null if the sink does not lag. */
  record Report(
      @Nullable LagCause lagCause,
      String cause,
      @Nullable Double requiredLinkMbps,
      @Nullable Double catchUpSeconds) {
    static final Report NONE = new Report(null, "", null, null);

    /** Returns the sink's {@code own} view with this diagnosis. */
    Progress applyTo(Progress own) {
      Diagnosis measured = own.diagnosis();
      if (lagCause == null
          || measured.lagCause() == null
          || measured.lagCause() == LagCause.LINK_DOWN) {
        return own;
      }
      boolean stopped =
          lagCause == LagCause.PAUSED
              || lagCause == LagCause.LINK_DOWN
              || lagCause == LagCause.PARTITION_UNAVAILABLE;
      if (stopped && own.state() != State.DISCONNECTED) {
        // Every partition receives its stream, and that observation is newer than this report.
        return own;
      }
      return new Progress(
          own.state(),
          stopped ? "the source reports: " + cause : own.cause(),
          own.lagSeconds(),
          own.completeThrough(),
          own.slowestPartition(),
          own.fullsyncProgress(),
          new Diagnosis(
              lagCause,
              measured.linkBytesPerWrite(),
              measured.linkMbps(),
              requiredLinkMbps,
              catchUpSeconds));
    }
  }

  static final Procedure<String, Report> GET_REPORT =
      new Procedure<>("get_lag_report", String.class, Report.class);

  /** A report outlives this many periods, because a full link delays its successor. */
  private static final int VALID_PERIOD_COUNT = 5;

  private final ControlContext context;
  private final MetadataGroup metadata;
  private final LocalNode node;
  private final Set<String> laggingSinks = new HashSet<>();
  private Report received = Report.NONE;
  private String senderSite = "";
  private long expiryNanos;

  LagReports(ControlContext context, MetadataGroup metadata, LocalNode node) {
    this.context = context;
    this.metadata = metadata;
    this.node = node;
  }

  /** Reports to each lagging sink of {@code status}, and once more when its lag has ended. */
  void sendReports(SiteStatus status, Duration period) {
    for (SiteStatus.Sink sink : status.sinks()) {
      boolean wasLagging = laggingSinks.remove(sink.name());
      if (sink.progress().diagnosis().lagCause() != null) {
        laggingSinks.add(sink.name());
      } else if (!wasLagging) {
        continue;
      }
      node.sendSiteMessage(sink.name(), () -> encodeReport(sink.progress(), period));
    }
  }

  void handleMessage(String remoteSite, ByteReader reader) {
    if (!remoteSite.equals(metadata.getDirective().sourceSite())) {
      return;
    }

    Duration validity = Duration.ofSeconds(reader.readVarintAsInt());
    received =
        new Report(
            reader.readNullable(input -> input.readEnum(LagCause.values())),
            reader.readString(),
            readFigure(reader),
            readFigure(reader));
    senderSite = remoteSite;
    expiryNanos = context.computeDeadline(validity);
  }

  /** Returns the current source's last report, or {@link Report#NONE} if it has expired. */
  Report getReport() {
    return senderSite.equals(metadata.getDirective().sourceSite())
            && !context.hasPassed(expiryNanos)
        ? received
        : Report.NONE;
  }

  private static byte[] encodeReport(Progress progress, Duration period) {
    Diagnosis diagnosis = progress.diagnosis();
    return SiteMessageType.LAG_REPORT
        .beginMessage()
        .writeVarint(period.multipliedBy(VALID_PERIOD_COUNT).toSeconds())
        .writeNullable(diagnosis.lagCause(), (cause, output) -> output.writeEnum(cause))
        .writeString(progress.cause())
        .writeNullable(diagnosis.requiredLinkMbps(), LagReports::writeFigure)
        .writeNullable(diagnosis.catchUpSeconds(), LagReports::writeFigure)
        .toByteArray();
  }

  private static void writeFigure(Double figure, ByteWriter writer) {
    writer.writeLong(Double.doubleToLongBits(figure));
  }

  private static @Nullable Double readFigure(ByteReader reader) {
    return reader.readNullable(input -> Double.longBitsToDouble(input.readLong()));
  }
}
