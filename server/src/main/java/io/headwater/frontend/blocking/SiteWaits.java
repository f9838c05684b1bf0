package io.headwater.frontend.blocking;

import io.headwater.forwarding.Confirmation;
import io.headwater.forwarding.ConfirmationQuery;
import io.headwater.forwarding.CrossSiteService;
import io.headwater.forwarding.SiteConfirmationQuery;
import io.headwater.forwarding.SiteConfirmationQuery.Answer;
import io.headwater.record.Version;
import io.headwater.runtime.Clock;
import io.headwater.runtime.Futures;
import io.headwater.runtime.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;

/**
 * Waits until sinks hold every write that the site has acknowledged. Each wait queries all
 * partitions, so the calls of one {@link #START_INTERVAL} that have equal arguments share one.
 * Thread-safe.
 */
final class SiteWaits {
  /** Leaders flush their streams no more often. */
  private static final Duration START_INTERVAL = Duration.ofMillis(10);

  /**
   * The arguments of {@code WAIT}. A {@code timeoutMillis} of {@link Long#MAX_VALUE} is no limit.
   */
  record Condition(int requiredCount, long timeoutMillis) {}

  private final CrossSiteService crossSite;
  private final IntSupplier partitionCount;
  private final Scheduler scheduler;
  private final Clock clock;
  private final Map<Condition, SiteWait> unstartedWaits = new HashMap<>();
  private long nextStartNanos;

  SiteWaits(
      CrossSiteService crossSite, IntSupplier partitionCount, Scheduler scheduler, Clock clock) {
    this.crossSite = crossSite;
    this.partitionCount = partitionCount;
    this.scheduler = scheduler;
    this.clock = clock;
    nextStartNanos = clock.getNanoTime();
  }

  /**
   * Returns a wait that starts after this call. The caller must call {@link SiteWait#leaveWait}
   * once.
   */
  synchronized SiteWait joinWait(Condition condition) {
    if (unstartedWaits.isEmpty()) {
      scheduler.schedule(
          Duration.ofNanos(Math.max(0, nextStartNanos - clock.getNanoTime())), this::startWaits);
    }
    SiteWait wait = unstartedWaits.computeIfAbsent(condition, SiteWait::new);
    wait.memberCount.incrementAndGet();
    return wait;
  }

  private synchronized void startWaits() {
    nextStartNanos = clock.getNanoTime() + START_INTERVAL.toNanos();
    unstartedWaits.values().forEach(SiteWait::startWait);
    unstartedWaits.clear();
  }

  /** One wait. Its positions and sinks are confined to the scheduler. */
  final class SiteWait {
    private final Condition condition;
    private final AtomicInteger memberCount = new AtomicInteger();
    private final CompletableFuture<Confirmation> result = new CompletableFuture<>();

    /**
     * Each partition's first answer fixes its position, so that later writes cannot prolong the
     * wait.
     */
    private final Map<Integer, Version> positions = new HashMap<>();

    private final Map<Integer, Set<String>> sinksByPartition = new HashMap<>();
    private long startNanos;

    private SiteWait(Condition condition) {
      this.condition = condition;
    }

    /** Completes with the sinks that hold the writes, once there are enough, or at the timeout. */
    CompletableFuture<Confirmation> getResult() {
      return result;
    }

    /** The wait stops when its last member has left. */
    void leaveWait() {
      memberCount.decrementAndGet();
    }

    private void startWait() {
      startNanos = clock.getNanoTime();
      queryLeaders();
    }

    private void queryLeaders() {
      long queryMillis =
          Math.clamp(getRemainingMillis(), 0, ConfirmationQuery.MAX_TIMEOUT.toMillis());
      Futures.endChain(
          crossSite
              .awaitSiteConfirmations(
                  new SiteConfirmationQuery(
                      Map.copyOf(positions),
                      condition.requiredCount,
                      queryMillis,
                      getElapsedMillis()))
              .exceptionally(Futures.returnOnFailure(Map.of()))
              .thenAcceptAsync(this::receiveAnswers, scheduler));
    }

    private void receiveAnswers(Map<Integer, Answer> answers) {
      answers.forEach(
          (partition, answer) -> {
            positions.put(partition, answer.position());
            sinksByPartition
                .computeIfAbsent(partition, _ -> new HashSet<>())
                .addAll(answer.confirmation().sinkNames());
          });
      Set<String> sinkNames = new HashSet<>(crossSite.getSinkNames());
      for (int partition = 0; partition < partitionCount.getAsInt(); partition++) {
        sinkNames.retainAll(sinksByPartition.getOrDefault(partition, Set.of()));
      }
      if (answers.values().stream().anyMatch(answer -> answer.confirmation().lost())) {
        result.complete(Confirmation.LOST);
      } else if (sinkNames.size() >= condition.requiredCount
          || getRemainingMillis() <= 0
          || memberCount.get() == 0) {
        result.complete(new Confirmation(sinkNames, false));
      } else {
        scheduler.schedule(START_INTERVAL, this::queryLeaders);
      }
    }

    private long getRemainingMillis() {
      return condition.timeoutMillis - getElapsedMillis();
    }

    private long getElapsedMillis() {
      return TimeUnit.NANOSECONDS.toMillis(clock.getNanoTime() - startNanos);
    }
  }
}
