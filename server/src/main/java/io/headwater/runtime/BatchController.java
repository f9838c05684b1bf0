package io.headwater.runtime;

import java.time.Duration;

/**
 * Chooses the factor by which a node scales its batch intervals. Short intervals take a third of
 * the latency, and long ones save a third of the CPU time, so the factor follows the CPU
 * utilization (journal/decisions/batching-by-load.md). One thread at a time may call it.
 */
public final class BatchController {
  public static final Duration SAMPLE_PERIOD = Duration.ofMillis(200);
  static final double MIN_FACTOR = 0.25;
  static final double MAX_FACTOR = 2;

  /** The factor grows geometrically between these utilizations. */
  private static final double SPARE_UTILIZATION = 0.5;

  private static final double BUSY_UTILIZATION = 0.7;

  /** Two CPUs usually share a core, so a machine is that much busier than its utilization shows. */
  private static final double MACHINE_SURCHARGE = 0.1;

  /** A single thread may be this much busier than the CPUs, because it has no competitor. */
  private static final double EVENT_LOOP_ALLOWANCE = 0.15;

  /** The weights of a sample. A burst of load needs the CPU time at once. */
  private static final double RISE_WEIGHT = 0.5;

  private static final double FALL_WEIGHT = 0.2;

  /**
   * A factor above 1 adds 4 ms to a write and saves under a tenth of the CPU time, which pays only
   * under a sustained load. It is allowed after this many samples, or 20 s, that ask for it.
   */
  static final int SUSTAINED_SAMPLE_COUNT = 100;

  /** The further samples during which the limit rises to {@link #MAX_FACTOR}. */
  static final int RAMP_SAMPLE_COUNT = 50;

  /** Up to this read p99, rounds keep their length. Beyond it, they grow in proportion. */
  private static final Duration SLOW_READ_LATENCY = Duration.ofMillis(10);

  /** Limits a latency sample to this multiple of it, so that one stall has little effect. */
  private static final double MAX_LATENCY_MULTIPLE = 3;

  private static final double LATENCY_WEIGHT = 0.04;

  private double meanUtilization = BUSY_UTILIZATION;
  private double meanLatencyMultiple;
  private int busySampleCount;
  private double factor = 1;

  /**
   * Returns the factor for the next {@link #SAMPLE_PERIOD}. The arguments are shares of the last.
   *
   * @param nodeUtilization of {@code node.cores} by this node
   * @param machineUtilization of its CPUs by all processes
   * @param eventLoopUtilization of one CPU by the busiest event loop
   */
  public double updateFactor(
      double nodeUtilization, double machineUtilization, double eventLoopUtilization) {
    double cpuUtilization = Math.max(nodeUtilization, machineUtilization + MACHINE_SURCHARGE);
    double utilization =
        Math.min(1, Math.max(cpuUtilization, eventLoopUtilization - EVENT_LOOP_ALLOWANCE));
    meanUtilization +=
        (utilization - meanUtilization)
            * (utilization > meanUtilization ? RISE_WEIGHT : FALL_WEIGHT);
    double exponent =
        (meanUtilization - SPARE_UTILIZATION) / (BUSY_UTILIZATION - SPARE_UTILIZATION);
    double requestedFactor =
        MIN_FACTOR * Math.pow(MAX_FACTOR / MIN_FACTOR, Math.clamp(exponent, 0, 1));
    busySampleCount =
        Math.clamp(
            busySampleCount + (requestedFactor > 1 ? 1L : -1L),
            0,
            SUSTAINED_SAMPLE_COUNT + RAMP_SAMPLE_COUNT);
    double rampShare =
        (double) Math.max(0, busySampleCount - SUSTAINED_SAMPLE_COUNT) / RAMP_SAMPLE_COUNT;
    factor = Math.min(requestedFactor, Math.pow(MAX_FACTOR, rampShare));
    return factor;
  }

  /**
   * Returns the factor of the interval between two rounds of Raft messages, which is at least 1.
   * Twice the interval halves the packets between nodes and adds 3 ms to {@code readP99}, so it
   * grows only while reads already wait for busy CPUs. Call it after {@link #updateFactor}.
   */
  public double updateRoundFactor(Duration readP99) {
    double multiple =
        Math.min(MAX_LATENCY_MULTIPLE, (double) readP99.toNanos() / SLOW_READ_LATENCY.toNanos());
    meanLatencyMultiple += (multiple - meanLatencyMultiple) * LATENCY_WEIGHT;
    return Math.max(1, Math.min(meanLatencyMultiple, factor));
  }
}
