package io.headwater.node;

import io.headwater.cluster.operations.SiteOperations;
import io.headwater.config.NodeConfig;
import io.headwater.frontend.connection.ClientMetrics;
import io.headwater.frontend.connection.ClientMetrics.Counter;
import io.headwater.runtime.DescriptorBudget;
import io.headwater.security.NodeSecurity;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the JVM compile the paths of reads, writes, replication and repair before clients need
 * them, by running a load on scratch sites inside this process. They share no data with the real
 * node, which runs meanwhile, and their failure only ends the warm-up
 * (journal/decisions/cold-start.md).
 */
final class WarmUp {
  /** The commands that the scratch sites executed, and the bytes of their link. */
  record Result(long readCount, long writeCount, long linkBytes) {}

  static final String DIRECTORY_NAME = "warm-up";

  private static final Result NO_LOAD = new Result(0, 0, 0);
  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);
  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration POLL_PERIOD = Duration.ofMillis(50);

  /** The scratch nodes write about a quarter of this, and open about 300 files and sockets. */
  private static final long REQUIRED_FREE_BYTES = 1L << 30;

  private static final int REQUIRED_DESCRIPTOR_LIMIT = 4096;

  /** The sink is paused during every other phase, so that it has backlogs to catch up on. */
  private static final int PHASE_COUNT = 5;

  /**
   * Beside this many reads and writes of real clients, the warm-up would only compete with them.
   */
  static final int MAX_REAL_COMMANDS_PER_SECOND = 5000;

  private final NodeConfig config;
  private final @Nullable NodeSecurity security;
  private final ClientMetrics realMetrics;
  private final Path directory;
  private final Deque<Runnable> stopSteps = new ArrayDeque<>();

  /** Fails with the first error of a scratch node, and is cancelled to end the warm-up early. */
  private final CompletableFuture<Result> failure = new CompletableFuture<>();

  /**
   * Threads inherit their group, which keeps the failures and the log of the scratch nodes apart.
   */
  private final ThreadGroup threadGroup =
      new ThreadGroup("warm-up") {
        @Override
        public void uncaughtException(Thread thread, Throwable cause) {
          failure.completeExceptionally(cause);
        }
      };

  private final CompletableFuture<Result> result;
  private long sampleNanos = System.nanoTime();
  private long sampledCommandCount;

  /**
   * Deletes the files of an interrupted warm-up, and runs one in the background unless {@code
   * node.warm_up} is zero. The caller holds the lock on the data directory.
   */
  WarmUp(NodeConfig config, @Nullable NodeSecurity security, ClientMetrics realMetrics) {
    this.realMetrics = realMetrics;
    this.config = config;
    this.security = security;
    directory = config.node().dataDirectory().resolve(DIRECTORY_NAME);
    result =
        config.node().warmUp().isZero() && !Files.exists(directory)
            ? CompletableFuture.completedFuture(NO_LOAD)
            : CompletableFuture.supplyAsync(
                    this::runQuietly, Thread.ofPlatform().name("warm-up").daemon()::start)
                .whenComplete(this::logResult);
  }

  /** Completes, also with a failure, once the scratch nodes and their files are gone. */
  CompletableFuture<Result> getResult() {
    return result;
  }

  CompletableFuture<?> stopWarmUp() {
    failure.cancel(/* mayInterruptIfRunning= */ false);
    return result.exceptionally(_ -> NO_LOAD);
  }

  private void logResult(@Nullable Result counts, @Nullable Throwable cause) {
    if (cause == null) {
      LOGGER.info("the warm-up has finished: {}", counts);
    } else if (failure.isCancelled()) {
      LOGGER.info("the warm-up has ended early, because the node has load or is stopping");
    } else {
      LOGGER.warn("the warm-up failed, so the first requests may be slow: {}", cause.getMessage());
    }
  }

  private Result runQuietly() {
    PrintStream log = System.err;
    System.setErr(ThreadGroupFilter.createStream(log, threadGroup));
    try {
      return CompletableFuture.supplyAsync(
              this::runInDirectory, Thread.ofPlatform().group(threadGroup).name("warm-up")::start)
          .join();
    } finally {
      System.setErr(log);
    }
  }

  private Result runInDirectory() {
    try {
      deleteFiles();
      if (config.node().warmUp().isZero()) {
        return NO_LOAD;
      }
      requireResources();
      try {
        return runLoad(ScratchNode.startNodes(config, security, directory, failure, stopSteps));
      } finally {
        Node.runSteps(stopSteps);
        deleteFiles();
      }
    } catch (IOException e) {
      throw new CompletionException(e);
    }
  }

  private void deleteFiles() throws IOException {
    if (Files.exists(directory)) {
      try (Stream<Path> paths = Files.walk(directory)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.deleteIfExists(path);
        }
      }
    }
  }

  private void requireResources() throws IOException {
    long freeBytes = Files.getFileStore(config.node().dataDirectory()).getUsableSpace();
    long requiredBytes = config.storage().minFreeBytes() + REQUIRED_FREE_BYTES;
    int descriptorLimit = DescriptorBudget.readProcessLimit().limit();
    if (freeBytes < requiredBytes || descriptorLimit < REQUIRED_DESCRIPTOR_LIMIT) {
      throw new IOException(
          "the disk has %d free bytes and the limit on open files is %d; expected at least %d and %d"
              .formatted(freeBytes, descriptorLimit, requiredBytes, REQUIRED_DESCRIPTOR_LIMIT));
    }
  }

  private Result runLoad(List<ScratchNode> nodes) {
    SiteOperations source = nodes.getFirst().core().getOperations();
    String sinkName = nodes.getLast().core().getTopology().siteName();
    waitUntil("the creation of the source", () -> tryCreateSite(source));
    waitUntil("the leaders", () -> nodes.stream().allMatch(node -> node.core().isReady()));
    List<Thread> clientThreads = new ArrayList<>();
    long endNanos = System.nanoTime() + config.node().warmUp().toNanos();
    BooleanSupplier running = () -> !failure.isDone() && System.nanoTime() - endNanos < 0;
    for (ScratchNode node : nodes) {
      for (WarmUpClient client : node.clients()) {
        clientThreads.add(
            Thread.ofPlatform()
                .name("warm-up-client")
                .start(() -> client.sendRequests(node.core()::getTopology, running)));
      }
    }
    for (int phase = 0; phase < PHASE_COUNT && running.getAsBoolean(); phase++) {
      var _ = awaitResult(source.setSinkPaused(sinkName, phase % 2 == 1));
      var _ = awaitResult(source.getStatus());
      Duration remaining =
          config.node().warmUp().dividedBy(PHASE_COUNT).multipliedBy(PHASE_COUNT - 1L - phase);
      while (!failure.isDone() && endNanos - System.nanoTime() > remaining.toNanos()) {
        sleepAndCheckRealLoad();
      }
    }
    waitUntil("the last replies", () -> clientThreads.stream().noneMatch(Thread::isAlive));
    return new Result(
        nodes.stream().mapToLong(node -> node.metrics().getCount(Counter.READS)).sum(),
        nodes.stream().mapToLong(node -> node.metrics().getCount(Counter.WRITES)).sum(),
        awaitResult(source.getStatus()).listLinks(sinkName).stream()
            .mapToLong(link -> link.bytesSent())
            .sum());
  }

  /** A new site refuses {@code create} until it has leaders and has heard from its sink. */
  private boolean tryCreateSite(SiteOperations source) {
    return awaitResult(
        source.getCreation().createSite(/* force= */ false).handle((_, cause) -> cause == null));
  }

  private <T> T awaitResult(CompletableFuture<T> operation) {
    CompletableFuture.anyOf(operation, failure)
        .orTimeout(STEP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
    return operation.join();
  }

  private void waitUntil(String subject, BooleanSupplier condition) {
    long endNanos = System.nanoTime() + STEP_TIMEOUT.toNanos();
    while (!failure.isDone() && !condition.getAsBoolean()) {
      if (System.nanoTime() - endNanos > 0) {
        throw new IllegalStateException(
            "timed out after %d s waiting for %s".formatted(STEP_TIMEOUT.toSeconds(), subject));
      }
      sleepAndCheckRealLoad();
    }
    var _ = failure.getNow(NO_LOAD); // Throws the failure, if there is one.
  }

  private void sleepAndCheckRealLoad() {
    LockSupport.parkNanos(POLL_PERIOD.toNanos());
    long commandCount = realMetrics.getCount(Counter.READS) + realMetrics.getCount(Counter.WRITES);
    if (commandCount - sampledCommandCount >= MAX_REAL_COMMANDS_PER_SECOND) {
      failure.cancel(/* mayInterruptIfRunning= */ false);
    } else if (System.nanoTime() - sampleNanos >= TimeUnit.SECONDS.toNanos(1)) {
      sampleNanos = System.nanoTime();
      sampledCommandCount = commandCount;
    }
  }
}
