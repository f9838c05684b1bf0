package io.headwater.script;

import io.headwater.command.CommandException;
import io.headwater.keyspace.Operation;
import io.headwater.keyspace.TimeSliceException;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Aborts the script of one interpreter at its time limit. It counts CPU time and its own checks, so
 * neither a busy machine nor a paused process aborts a short script. Thread-safe.
 */
final class Watchdog {
  static final int CHECK_INTERVAL_MILLIS = (int) Operation.SCRIPT_TIME_SLICE.toMillis();

  private static final int MAX_CPU_MILLIS = 1000;
  private static final int MAX_ELAPSED_MILLIS = 5000;

  private final Interpreter interpreter;
  private @Nullable Thread scriptThread;
  private boolean timeSliced;
  private int elapsedMillis;
  private long initialCpuMillis;

  Watchdog(Interpreter interpreter) {
    this.interpreter = interpreter;
  }

  synchronized void startTimer(boolean timeSliced) {
    this.timeSliced = timeSliced;
    scriptThread = Thread.currentThread();
    elapsedMillis = 0;
  }

  /** After this call, the watchdog does not access the interpreter. */
  synchronized void stopTimer() {
    scriptThread = null;
  }

  synchronized void checkTimeout() {
    if (scriptThread == null) {
      return;
    }
    long cpuMillis =
        TimeUnit.NANOSECONDS.toMillis(
            ManagementFactory.getThreadMXBean().getThreadCpuTime(scriptThread.threadId()));
    if (elapsedMillis == 0) {
      initialCpuMillis = cpuMillis;
    }
    if (timeSliced && elapsedMillis > 0) {
      interpreter.abortScript(new TimeSliceException());
    } else if (cpuMillis - initialCpuMillis >= MAX_CPU_MILLIS
        || elapsedMillis >= MAX_ELAPSED_MILLIS) {
      interpreter.abortScript(
          CommandException.createLimitError(
              "ERR script exceeds the time limit of %d ms of CPU time or %d ms in total"
                  .formatted(MAX_CPU_MILLIS, MAX_ELAPSED_MILLIS)));
    }
    elapsedMillis += CHECK_INTERVAL_MILLIS;
  }
}
