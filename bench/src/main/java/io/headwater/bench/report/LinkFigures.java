package io.headwater.bench.report;

import static io.headwater.bench.report.Statistics.roundFigure;

import io.headwater.bench.recording.Interval;
import io.headwater.bench.recording.ResourceSample;
import io.headwater.bench.recording.RunRecording;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The use of the source's link. Bytes are all TCP payload, control messages included.
 *
 * @param lastTenthUtilization the fraction of the cap in use during the last tenth of the catch-up
 */
public record LinkFigures(
    Traffic steady,
    @Nullable Traffic catchUp,
    @Nullable Double lastTenthUtilization,
    @Nullable Repair repair,
    Roofline roofline) {
  /**
   * The traffic of one phase. Utilizations are fractions of the cap.
   *
   * @param writeCount the writes that the phase delivered: in catch-up, those of the cut too
   */
  public record Traffic(
      long writeCount,
      double bytesPerWritePerSink,
      double reverseBytesPerWritePerSink,
      double utilization,
      double reverseUtilization) {}

  /**
   * The cost of the writes of the outage, including what was sent before its last heal.
   *
   * @param netBytesPerMissedWritePerSink after subtracting the new writes at their steady cost; a
   *     lower bound, because fullsync withholds many of them
   * @param grossBytesPerMissedWritePerSink with all bytes of the catch-up, an upper bound
   */
  public record Repair(
      long missedWriteCount,
      double netBytesPerMissedWritePerSink,
      double grossBytesPerMissedWritePerSink) {}

  /**
   * What the link alone allows. These figures are computed, not measured.
   *
   * @param budgetBytesPerWritePerSink the cost at which the offered load fills the link
   * @param replayCatchUpRatio replaying every write at the steady cost over a full link; null if
   *     the steady load fills the link
   * @param catchUpTransferSeconds the time that the bytes of this catch-up need on a full link
   */
  public record Roofline(
      double budgetBytesPerWritePerSink,
      long maxWritesPerSecond,
      @Nullable Double replayCatchUpRatio,
      @Nullable Double catchUpTransferSeconds) {}

  /** Returns null without a sink, or if the link's counters were not available. */
  static @Nullable LinkFigures computeFigures(RunRecording run, Phases phases) {
    if (listLinkSamples(run).isEmpty() || run.load().listSinks().isEmpty()) {
      return null;
    }
    int sinkCount = run.load().listSinks().size();
    Traffic steady = computeTraffic(run, phases.steady(), countWrites(run, phases.steady()));
    Traffic catchUp = null;
    Repair repair = null;
    Double lastTenthUtilization = null;
    Double transferSeconds = null;
    if (phases.cut() != null && phases.catchUp() != null) {
      long missedCount = countWrites(run, phases.cut());
      long newCount = countWrites(run, phases.catchUp());
      double bytesPerSink = countBytes(run, phases.catchUp(), true) / sinkCount;
      catchUp = computeTraffic(run, phases.catchUp(), missedCount + newCount);
      double endSeconds = phases.catchUp().endSeconds();
      double tenthSeconds = phases.catchUp().computeDurationSeconds() / 10;
      lastTenthUtilization =
          computeUtilization(run, new Interval(endSeconds - tenthSeconds, endSeconds), true);
      double repairBytes = bytesPerSink + countOutageBytes(run) / sinkCount;
      repair =
          new Repair(
              missedCount,
              roundFigure((repairBytes - newCount * steady.bytesPerWritePerSink) / missedCount),
              roundFigure(repairBytes / missedCount));
      transferSeconds =
          roundFigure(bytesPerSink * sinkCount / run.plan().cluster().computeLinkBytesPerSecond());
    }
    double sinkBytesPerSecond = run.plan().cluster().computeLinkBytesPerSecond() / sinkCount;
    double budget = sinkBytesPerSecond / run.plan().load().writesPerSecond();
    double cost = steady.bytesPerWritePerSink;
    return new LinkFigures(
        steady,
        catchUp,
        lastTenthUtilization,
        repair,
        new Roofline(
            roundFigure(budget),
            Math.round(sinkBytesPerSecond / cost),
            cost < budget ? roundFigure(cost / (budget - cost)) : null,
            transferSeconds));
  }

  static List<ResourceSample> listLinkSamples(RunRecording run) {
    return run.resources().stream().filter(sample -> sample.link() != null).toList();
  }

  /** Returns the source's sent or received bytes within {@code interval} as a share of the cap. */
  static double computeUtilization(RunRecording run, Interval interval, boolean sent) {
    double capacity =
        run.plan().cluster().computeLinkBytesPerSecond() * interval.computeDurationSeconds();
    return capacity > 0 ? roundFigure(countBytes(run, interval, sent) / capacity) : 0;
  }

  private static Traffic computeTraffic(RunRecording run, Interval interval, long writeCount) {
    double deliveryCount = (double) Math.max(1, writeCount) * run.load().listSinks().size();
    return new Traffic(
        writeCount,
        roundFigure(countBytes(run, interval, true) / deliveryCount),
        roundFigure(countBytes(run, interval, false) / deliveryCount),
        computeUtilization(run, interval, true),
        computeUtilization(run, interval, false));
  }

  private static double countOutageBytes(RunRecording run) {
    Interval linkUp = run.timeline().linkUp();
    return linkUp == null ? 0 : countBytes(run, linkUp, true);
  }

  private static long countWrites(RunRecording run, Interval interval) {
    return run.load().acknowledgedWrites().computeSum(interval);
  }

  private static double countBytes(RunRecording run, Interval interval, boolean sent) {
    return Statistics.computeIncrease(
        listLinkSamples(run),
        interval,
        sample -> {
          ResourceSample.LinkCounters link = sample.link();
          return link == null ? 0 : (double) (sent ? link.sentBytes() : link.receivedBytes());
        });
  }
}
