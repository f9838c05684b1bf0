package io.headwater.node;

import io.headwater.config.ConfigException;
import io.headwater.config.NodeConfig;
import io.headwater.frontend.connection.ClientMetrics;
import io.headwater.frontend.connection.ClientMetrics.Counter;
import io.headwater.runtime.BatchController;
import io.headwater.runtime.CoreAffinity;
import io.headwater.runtime.CpuAssignment;
import io.headwater.runtime.EventExecutorScheduler;
import io.headwater.runtime.ProcessCpuMonitor;
import io.headwater.runtime.RequestBudget;
import io.headwater.runtime.ResourceMonitor;
import io.headwater.runtime.Scheduler;
import io.headwater.runtime.SystemClock;
import io.headwater.runtime.ThreadScheduler;
import io.headwater.runtime.ThrottledBackgroundExecutor;
import io.headwater.runtime.ThrottledBackgroundExecutor.Limits;
import io.headwater.runtime.TimeSlices;
import io.headwater.runtime.WorkerPool;
import io.headwater.security.NodeSecurity;
import io.headwater.transport.NettyNetwork;
import io.headwater.transport.Network;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates and stops a node's threads. {@code node.cores} sizes the pools. */
final class NodeThreads implements AutoCloseable {
  /** One thread reads old entries while the other prepares a log segment. */
  private static final int LOG_IO_THREAD_COUNT = 2;

  /** Slow commands hold more threads of the read pool than a small node's cores alone provide. */
  private static final int SLOW_COMMAND_THREAD_COUNT = 5;

  /** A write p99 of 20 ms slows background work as a read p99 of 4 ms does. */
  private static final int WRITE_LATENCY_DIVISOR = 5;

  private static final int SHUTDOWN_TIMEOUT_SECONDS = 5;
  private static final int MIN_CORES_FOR_CLIENT_LOOPS = 6;

  private static final Duration PARTITION_BATCH_INTERVAL = Duration.ofMillis(2);

  /** A write waits for four polls. Reads alone need only two per batch of Raft. */
  private static final Duration POLL_PERIOD_WITH_WRITES = Duration.ofNanos(500_000);

  private static final Duration POLL_PERIOD_WITHOUT_WRITES = Duration.ofMillis(1);

  /** Beyond this many partitions, several share a scheduler. */
  private static final int MAX_PARTITION_SCHEDULER_COUNT = 64;

  private final int cores;
  private final int partitionCount;
  private final @Nullable CpuAssignment cpus;
  private final Consumer<Throwable> fatalErrorHandler;
  private final NettyNetwork network;
  private final EventExecutorScheduler consensusLoop;
  private final ThrottledBackgroundExecutor backgroundExecutor;
  private final List<Runnable> stopSteps = new CopyOnWriteArrayList<>();
  private final ProcessCpuMonitor cpuMonitor = new ProcessCpuMonitor();
  private final ThreadScheduler logSyncThread;
  private final WorkerPool partitionWorkers;
  private int pinnedLoopCount;

  NodeThreads(
      NodeConfig config,
      ClientMetrics metrics,
      @Nullable NodeSecurity security,
      Consumer<Throwable> fatalErrorHandler) {
    this.cores = config.node().cores();
    this.partitionCount = config.cluster().partitionCount();
    this.cpus = config.node().cpus();
    this.fatalErrorHandler = fatalErrorHandler;
    network = new NettyNetwork(fatalErrorHandler, security);
    consensusLoop = network.createScheduler("consensus");
    prepareEventLoop(consensusLoop);
    logSyncThread = createScheduler("log-sync");
    logSyncThread.execute(TimeSlices::requestShortSlice);
    int workerCount = cpus == null ? cores * 3 / 4 : Math.min(cores, cpus.workerCpus().size());
    partitionWorkers =
        new WorkerPool(
            "partition-",
            Math.clamp(workerCount, 2, 16),
            new SystemClock(),
            consensusLoop,
            fatalErrorHandler);
    stopSteps.add(partitionWorkers::close);
    NettyNetwork.setPollListener(consensusLoop, partitionWorkers);
    startBatchControl(ResourceMonitor.createMonitor(config.node().dataDirectory()), metrics);
    if (security != null) {
      createScheduler("security-reload")
          .scheduleRepeatedly(NodeSecurity.RELOAD_PERIOD, security::reloadFiles);
    }
    long maxRate = config.storage().backgroundMaxBytesPerSecond();
    ResourceMonitor stallResources = ResourceMonitor.createMonitor(config.node().dataDirectory());
    backgroundExecutor =
        new ThrottledBackgroundExecutor(
            // They mostly wait for the disk or a CPU, and the rate limit bounds their work.
            Math.clamp(2L * (cores - 1), 1, 16),
            new Limits(
                Math.min(config.storage().backgroundMinBytesPerSecond(), maxRate),
                maxRate,
                Limits.TARGET_READ_LATENCY),
            () -> pollForegroundLatencyNanos(metrics, stallResources::sampleSaturation),
            ResourceMonitor.createMonitor(config.node().dataDirectory())::sampleSaturation,
            fatalErrorHandler);
  }

  /**
   * A period without replies is as slow as its stall, if the CPUs or the disk are {@code
   * saturated}. Otherwise the requests may be waiting for background work, such as a replica's
   * transfer.
   */
  static long pollForegroundLatencyNanos(ClientMetrics metrics, BooleanSupplier saturated) {
    long latencyMicros =
        Math.max(
            metrics.getReadLatencies().pollP99Micros(),
            metrics.getWriteLatencies().pollP99Micros() / WRITE_LATENCY_DIVISOR);
    if (latencyMicros > 0) {
      return TimeUnit.MICROSECONDS.toNanos(latencyMicros);
    }
    long stallNanos = metrics.getStallNanos();
    return stallNanos > 0 && saturated.getAsBoolean() ? stallNanos : 0;
  }

  /** Call this only in a process that runs nothing but one node. */
  static void confineProcess(NodeConfig.Node node) {
    CpuAssignment cpus = node.cpus();
    if (cpus != null
        && !(CoreAffinity.confineProcess(cpus.listAllCpus())
            && CoreAffinity.confineProcess(cpus.workerCpus()))) {
      throw new ConfigException(
          "node.request_cpus and node.worker_cpus name the CPUs %s; the system does not let this process use them all"
              .formatted(cpus.listAllCpus()));
    }
  }

  Network getNetwork() {
    return network;
  }

  ThrottledBackgroundExecutor getBackgroundExecutor() {
    return backgroundExecutor;
  }

  Scheduler getConsensusLoop() {
    return consensusLoop;
  }

  /**
   * Returns the consensus loop on a small node, where two event loops would spend much of their
   * time waking each other (journal/decisions/event-loop.md). Of several request CPUs, one is left
   * to that loop.
   */
  EventLoopGroup createClientEventLoops() {
    int loopCount =
        cpus != null
            ? cpus.requestCpus().size() - 1
            : cores < MIN_CORES_FOR_CLIENT_LOOPS ? 0 : Math.max(1, cores / 4);
    if (loopCount == 0) {
      return NettyNetwork.getEventLoop(consensusLoop);
    }
    EventLoopGroup eventLoops =
        NettyNetwork.createEventLoopGroup("client", Math.min(loopCount, 16));
    eventLoops.forEach(this::prepareEventLoop);
    NettyNetwork.sharePolling(consensusLoop, eventLoops);
    stopSteps.addFirst(
        () ->
            eventLoops
                .shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .awaitUninterruptibly());
    return eventLoops;
  }

  /** Returns a scheduler that can own connections of {@link #getNetwork}. */
  Scheduler createEventLoop(String threadName) {
    return network.createScheduler(threadName);
  }

  /** Returns a scheduler whose tasks may block. */
  ThreadScheduler createScheduler(String threadName) {
    var scheduler = new ThreadScheduler(threadName, fatalErrorHandler);
    stopSteps.add(scheduler::close);
    return scheduler;
  }

  Scheduler getLogSyncScheduler() {
    return logSyncThread;
  }

  /** The last one also runs the metadata group. */
  List<Scheduler> createPartitionSchedulers() {
    return Stream.generate(partitionWorkers::createScheduler)
        .limit(Math.min(partitionCount + 1, MAX_PARTITION_SCHEDULER_COUNT))
        .toList();
  }

  /**
   * Reads wait for the disk, so the thread count bounds their rate
   * (journal/decisions/read-path.md).
   */
  Executor createReadPool() {
    return createPool("read-", Math.clamp(4L * cores, 8, 64) + SLOW_COMMAND_THREAD_COUNT);
  }

  Executor createLogIoPool() {
    return createPool("log-io-", LOG_IO_THREAD_COUNT);
  }

  /** Returns once no task is running, so that the store can be closed. */
  @Override
  public void close() {
    network.close();
    backgroundExecutor.close();
    stopSteps.forEach(Runnable::run);
  }

  private void startBatchControl(ResourceMonitor machine, ClientMetrics metrics) {
    var controller = new BatchController();
    var lastWriteCount = new AtomicLong();
    createScheduler("batch-control")
        .scheduleRepeatedly(
            BatchController.SAMPLE_PERIOD,
            () -> {
              double factor =
                  controller.updateFactor(
                      cpuMonitor.sampleProcessCpuCount() / cores,
                      machine.sampleCpuLoad(),
                      cpuMonitor.sampleMaxThreadUtilization());
              metrics.setWorkerQueueingDelay(partitionWorkers.getQueueingDelay());
              long writeCount = metrics.getCount(Counter.WRITES);
              applyBatchFactor(factor, lastWriteCount.getAndSet(writeCount) != writeCount);
              long readP99Micros = metrics.getReadLatencies().getRecentP99Micros();
              NettyNetwork.setBatchIntervalFactor(
                  consensusLoop,
                  controller.updateRoundFactor(Duration.of(readP99Micros, ChronoUnit.MICROS)));
            });
  }

  private void applyBatchFactor(double factor, boolean hasWrites) {
    consensusLoop.setBatchFactor(factor);
    partitionWorkers.setBatchInterval(consensusLoop.scaleBatchInterval(PARTITION_BATCH_INTERVAL));
    // With spare CPUs, the next sync starts as soon as the last one has ended.
    logSyncThread.setBatchFactor(factor * Math.min(1, 2 * factor));
    NettyNetwork.setMaxPollPeriod(
        consensusLoop,
        hasWrites
            ? consensusLoop.scaleBatchInterval(POLL_PERIOD_WITH_WRITES)
            : POLL_PERIOD_WITHOUT_WRITES);
  }

  private void prepareEventLoop(Executor eventLoop) {
    eventLoop.execute(TimeSlices::requestShortSlice);
    eventLoop.execute(cpuMonitor::addCurrentThread);
    if (cpus != null) {
      List<Integer> cpu = List.of(cpus.requestCpus().get(pinnedLoopCount++));
      eventLoop.execute(() -> CoreAffinity.confineThread(CoreAffinity.CURRENT_THREAD, cpu));
    }
  }

  /** The pool's users bound what they queue. */
  private Executor createPool(String threadNamePrefix, int threadCount) {
    var pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform()
                .name(threadNamePrefix, 0)
                .daemon()
                .uncaughtExceptionHandler((_, failure) -> fatalErrorHandler.accept(failure))
                .factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    pool.prestartAllCoreThreads();
    stopSteps.add(pool::close);
    return task -> pool.execute(() -> RequestBudget.runTask(task));
  }
}
