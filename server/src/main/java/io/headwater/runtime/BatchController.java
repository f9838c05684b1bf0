package io.headwater.runtime;

import java.time.Duration;

/**
 * Chooses the one factor by which a node scales all its batch intervals. Short intervals take a
 * third of the latency, and long ones save a third of the CPU time, so the factor follows the CPU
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

  private double meanUtilization = BUSY_UTILIZATION;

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
    return MIN_FACTOR * Math.pow(MAX_FACTOR / MIN_FACTOR, Math.clamp(exponent, 0, 1));
  }
}
