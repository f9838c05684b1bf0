package io.headwater.runtime;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;

/**
 * Measures the CPUs that this process and some of its threads have used between two samples. One
 * thread at a time may take samples.
 */
public final class ProcessCpuMonitor {
  private static final class CpuTimer {
    private final LongSupplier cpuNanos;
    private long lastCpuNanos;
    private long lastSampleNanos = System.nanoTime();

    CpuTimer(LongSupplier cpuNanos) {
      this.cpuNanos = cpuNanos;
      lastCpuNanos = cpuNanos.getAsLong();
    }

    double sampleCpuCount() {
      long usedNanos = cpuNanos.getAsLong() - lastCpuNanos;
      long elapsedNanos = System.nanoTime() - lastSampleNanos;
      lastCpuNanos += usedNanos;
      lastSampleNanos += elapsedNanos;
      return (double) Math.max(0, usedNanos) / Math.max(1, elapsedNanos);
    }
  }

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final CpuTimer processTimer =
      new CpuTimer(
          ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)::getProcessCpuTime);
  private final List<CpuTimer> threadTimers = new CopyOnWriteArrayList<>();

  /** Thread-safe. */
  public void addCurrentThread() {
    long threadId = Thread.currentThread().threadId();
    threadTimers.add(new CpuTimer(() -> threads.getThreadCpuTime(threadId)));
  }

  public double sampleProcessCpuCount() {
    return processTimer.sampleCpuCount();
  }

  /** Returns the highest share of one CPU that an added thread has used. */
  public double sampleMaxThreadUtilization() {
    return threadTimers.stream().mapToDouble(CpuTimer::sampleCpuCount).max().orElse(0);
  }
}
