package io.headwater.cli.backup;

import java.io.PrintWriter;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Prints at most one line of progress per second. Thread-safe. */
public final class ProgressReporter {
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final PrintWriter output;
  private final long startNanos = System.nanoTime();
  private long lastReportNanos = startNanos;

  public ProgressReporter(PrintWriter output) {
    this.output = output;
  }

  public synchronized void reportProgress(Supplier<String> line) {
    if (System.nanoTime() - lastReportNanos >= PERIOD_NANOS) {
      lastReportNanos = System.nanoTime();
      printLine(line.get());
    }
  }

  /** Prints {@code line} however recent the last one is. */
  synchronized void printLine(String line) {
    output.println(line);
    output.flush();
  }

  public double getElapsedSeconds() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos) / 1000.0;
  }
}
