package io.headwater.bench;

import io.headwater.bench.load.RunClock;
import io.headwater.bench.recording.ResourceSample;
import io.headwater.bench.recording.StatusSample;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** Samples resources and {@code status} in the background while the load runs. */
final class RunMonitor implements AutoCloseable {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(500);

  private interface Task {
    void runOnce() throws IOException, InterruptedException;
  }

  private final List<ResourceSample> resources = Collections.synchronizedList(new ArrayList<>());
  private final List<StatusSample> statuses = Collections.synchronizedList(new ArrayList<>());
  private final List<Thread> threads = new ArrayList<>();
  private final Consumer<String> output;
  private volatile List<StatusSample> latestStatus = List.of();

  /** Each task has its own thread, because a status request can block while a node is down. */
  RunMonitor(
      Sites sites,
      SourceAdmin admin,
      RunClock clock,
      ProgressPrinter printer,
      Consumer<String> output) {
    this.output = output;
    sites.discardReadings();
    startTask(
        SAMPLE_INTERVAL,
        () ->
            resources.add(
                sites.sampleResources(
                    clock.getSeconds(), NodeMonitor.readCpuSeconds(ProcessHandle.current()))));
    if (admin.hasAddresses()) {
      startTask(
          SAMPLE_INTERVAL,
          () -> {
            latestStatus = admin.readStatus(clock);
            statuses.addAll(latestStatus);
          });
    }
    startTask(
        printer.getInterval(),
        () ->
            printer.printProgress(resources.isEmpty() ? null : resources.getLast(), latestStatus));
  }

  List<ResourceSample> copyResources() {
    return List.copyOf(resources);
  }

  List<StatusSample> copyStatuses() {
    return List.copyOf(statuses);
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }

  private void startTask(Duration interval, Task task) {
    threads.add(
        Thread.ofPlatform().daemon().name("monitor").start(() -> repeatTask(interval, task)));
  }

  private void repeatTask(Duration interval, Task task) {
    String lastError = "";
    while (!Thread.currentThread().isInterrupted()) {
      try {
        Thread.sleep(interval);
        task.runOnce();
      } catch (InterruptedException _) {
        return;
      } catch (IOException e) {
        String error = String.valueOf(e.getMessage());
        if (!error.equals(lastError) && !Thread.currentThread().isInterrupted()) {
          output.accept("  sample skipped: " + error);
        }
        lastError = error;
      }
    }
  }
}
