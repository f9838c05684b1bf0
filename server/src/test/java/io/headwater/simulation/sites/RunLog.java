package io.headwater.simulation.sites;

import io.headwater.simulation.Simulator;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The first violation of a run, its counts of rare paths, and its optional trace. */
final class RunLog {

  final SortedMap<String, Long> counts = new TreeMap<>();
  final boolean traced;
  private final Simulator simulator;
  private Violation violation;

  RunLog(Simulator simulator, boolean traced) {
    this.simulator = simulator;
    this.traced = traced;
  }

  long getNanoTime() {
    return simulator.getNanoTime();
  }

  void countEvent(String name) {
    counts.merge(name, 1L, Long::sum);
  }

  long getCount(String name) {
    return counts.getOrDefault(name, 0L);
  }

  void traceEvent(Supplier<String> description) {
    if (traced) {
      System.err.printf("%9.4f %s%n", simulator.getNanoTime() / 1e9, description.get());
    }
  }

  /** Records the violation instead of throwing it, because futures swallow exceptions. */
  void reportViolation(Class<?> checker, String description) {
    reportViolation(checker.getSimpleName(), description, null);
  }

  void reportViolation(String checkerName, String description, Throwable cause) {
    if (violation == null) {
      violation = new Violation(checkerName, description + " (" + simulator + ")", cause);
      traceEvent(violation::getMessage);
    }
  }

  void throwIfViolated() {
    if (violation != null) {
      throw violation;
    }
  }
}
