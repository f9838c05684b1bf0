package io.headwater.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.random.RandomGeneratorFactory;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class WorkerPoolTest {
  private static final Duration BATCH_INTERVAL = Duration.ofMillis(4);

  private final AtomicLong nowNanos = new AtomicLong();
  private final Clock clock =
      new Clock() {
        @Override
        public long getNanoTime() {
          return nowNanos.get();
        }

        @Override
        public long getOriginId() {
          return 0;
        }

        @Override
        public long getWallTimeMillis() {
          return 0;
        }
      };
  private final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
  private final ThreadScheduler timer = new ThreadScheduler("timer", fatalError::complete);
  private final WorkerPool pool = new WorkerPool("worker-", 3, clock, timer, fatalError::complete);
  private final CompletableFuture<Boolean> unblocked = new CompletableFuture<>();
  private final List<String> events = new CopyOnWriteArrayList<>();

  WorkerPoolTest() {
    pool.setBatchInterval(BATCH_INTERVAL);
  }

  @AfterEach
  void closePool() {
    unblocked.complete(true);
    pool.close();
    timer.close();
  }

  @Test
  void priorityTaskNeedsNoWorkerButNeverOverlapsATaskOfItsScheduler() throws Exception {
    List<Scheduler> blockedSchedulers = blockWorkers(3);
    Scheduler waiting = pool.createScheduler();
    waiting.execute(() -> events.add("queued"));
    var overlapped = new CompletableFuture<Boolean>();
    var eventCount = new CompletableFuture<Integer>();

    blockedSchedulers
        .getFirst()
        .getPriorityView()
        .execute(() -> overlapped.complete(!unblocked.isDone()));
    waiting.getPriorityView().schedule(Duration.ZERO, () -> eventCount.complete(events.size()));

    assertThat(eventCount.get(20, SECONDS)).isZero();
    unblocked.complete(true);
    assertThat(overlapped.get(20, SECONDS)).isFalse();
  }

  @Test
  void onlyASchedulerThatWaitsForAWorkerSharesTheProgressOfOthers() throws Exception {
    Scheduler blocked = blockWorkers(2).getFirst();
    Scheduler waiting = pool.createScheduler();
    long blockedToken = blocked.getProgressToken();
    long waitingToken = waiting.getProgressToken();

    blockWorkers(1);
    waiting.execute(() -> {});

    assertThat(blocked.getProgressToken()).isEqualTo(blockedToken);
    assertThat(waiting.getProgressToken()).isNotEqualTo(waitingToken);
  }

  @Test
  void blockingCallsHoldOnlyTheirOwnSchedulers() throws Exception {
    var started = new CountDownLatch(10);
    var finished = new CountDownLatch(10);
    for (int index = 0; index < 10; index++) {
      Scheduler blocked = pool.createScheduler();
      blocked.execute(
          () ->
              WorkerPool.runBlocking(
                  () -> {
                    started.countDown();
                    WorkerPool.runBlocking(unblocked::join);
                  }));
      blocked.execute(finished::countDown);
    }
    assertThat(started.await(20, SECONDS)).isTrue();

    var otherTask = new CompletableFuture<Long>();
    pool.createScheduler().execute(() -> otherTask.complete(finished.getCount()));

    assertThat(otherTask.get(20, SECONDS)).isEqualTo(10);
    unblocked.complete(true);
    assertThat(finished.await(20, SECONDS)).isTrue();
  }

  @Test
  void endOfABlockingCallIsProgressOfItsTask() throws Exception {
    Scheduler scheduler = pool.createScheduler();
    var advanced = new CompletableFuture<Boolean>();

    scheduler.execute(
        () ->
            WorkerPool.runBlocking(
                () -> {
                  long token = scheduler.getProgressToken();
                  WorkerPool.runBlocking(() -> {});
                  advanced.complete(scheduler.getProgressToken() != token);
                }));

    assertThat(advanced.get(20, SECONDS)).isTrue();
  }

  @Test
  void spareWorkersRunNothingWithoutABlockingCall() throws Exception {
    var returned = new CompletableFuture<Boolean>();
    pool.createScheduler().execute(() -> WorkerPool.runBlocking(() -> returned.complete(true)));
    assertThat(returned.get(20, SECONDS)).isTrue();
    blockWorkers(3);

    pool.createScheduler().execute(() -> {});
    nowNanos.addAndGet(BATCH_INTERVAL.toNanos());

    assertThat(pool.getQueueingDelay()).isEqualTo(BATCH_INTERVAL);
  }

  /** Returns schedulers that each occupy a worker until {@link #unblocked} completes. */
  private List<Scheduler> blockWorkers(int count) throws InterruptedException {
    var started = new CountDownLatch(count);
    List<Scheduler> schedulers =
        IntStream.range(0, count).mapToObj(_ -> pool.createScheduler()).toList();
    for (Scheduler scheduler : schedulers) {
      scheduler.execute(
          () -> {
            started.countDown();
            unblocked.join();
          });
    }
    assertThat(started.await(20, SECONDS)).isTrue();
    return schedulers;
  }

  @Test
  void runsTheTasksOfEachSchedulerInOrderWhilePollingStartsAndStops() throws Exception {
    int taskCount = 20_000;
    RandomGenerator random = RandomGeneratorFactory.getDefault().create(1);
    List<Scheduler> schedulers =
        IntStream.range(0, 6).mapToObj(_ -> pool.createScheduler()).toList();
    List<List<Integer>> results =
        schedulers.stream().<List<Integer>>map(_ -> new ArrayList<>()).toList();
    var finished = new CountDownLatch(taskCount);
    for (int index = 0; index < taskCount; index++) {
      int taskIndex = index;
      int schedulerIndex = random.nextInt(schedulers.size());
      Scheduler scheduler = schedulers.get(schedulerIndex);
      List<Executor> executors =
          List.of(scheduler, scheduler::executeInBatch, scheduler::executeAfterBatch);
      executors
          .get(random.nextInt(executors.size()))
          .execute(
              () -> {
                results.get(schedulerIndex).add(taskIndex);
                finished.countDown();
              });
      nowNanos.addAndGet(random.nextInt(300_000));
      if (random.nextInt(50) == 0) {
        pool.onPollingStopped();
      } else if (random.nextInt(5) == 0) {
        pool.onPoll(random.nextBoolean());
      }
    }
    pool.onPollingStopped();

    assertThat(finished.await(20, SECONDS)).isTrue();
    results.forEach(result -> assertThat(result).isSorted().doesNotHaveDuplicates());
  }

  @Test
  void holdsTasksUntilThePollThatPrecedesADueBatch() throws Exception {
    pool.onPoll(false);
    var held = submitEvent(pool.createScheduler()::executeInBatch, "held");
    pool.onPoll(true);
    nowNanos.addAndGet(BATCH_INTERVAL.toNanos());
    pool.onPoll(false);
    submitEvent(pool.createScheduler(), "urgent").get(20, SECONDS);

    pool.onPoll(true);

    held.get(20, SECONDS);
    assertThat(events).containsExactly("urgent", "held");
  }

  @Test
  void runsDeferredTasksAfterTheBatchOnItsThread() throws Exception {
    pool.onPoll(false);
    var deferred = submitEvent(pool.createScheduler()::executeAfterBatch, "deferred");
    var held = submitEvent(pool.createScheduler()::executeInBatch, "held");
    nowNanos.addAndGet(BATCH_INTERVAL.toNanos());

    pool.onPoll(true);

    assertThat(deferred.get(20, SECONDS)).isEqualTo(held.get(20, SECONDS));
    assertThat(events).containsExactly("held", "deferred");
  }

  @Test
  void runsDeferredTaskAlthoughOthersNeverRunEmpty() throws Exception {
    pool.onPoll(false);
    resubmitForever(pool.createScheduler());
    var deferred = submitEvent(pool.createScheduler()::executeAfterBatch, "deferred");
    nowNanos.addAndGet(Duration.ofMillis(20).toNanos());

    pool.onPoll(true);

    deferred.get(20, SECONDS);
  }

  @Test
  void urgentTaskReleasesTheEarlierTasksOfItsScheduler() throws Exception {
    pool.onPoll(false);
    Scheduler scheduler = pool.createScheduler();
    var _ = submitEvent(scheduler::executeAfterBatch, "deferred");

    submitEvent(scheduler, "urgent").get(20, SECONDS);

    assertThat(events).containsExactly("deferred", "urgent");
  }

  @Test
  void releasesHeldTasksWhenPollingStops() throws Exception {
    pool.onPoll(false);
    var held = submitEvent(pool.createScheduler()::executeInBatch, "held");

    pool.onPollingStopped();

    held.get(20, SECONDS);
  }

  @Test
  void blockedTasksDelayNoOtherSchedulerWithoutPolls() throws Exception {
    pool.createScheduler().execute(unblocked::join);
    pool.createScheduler().execute(unblocked::join);

    submitEvent(pool.createScheduler()::executeAfterBatch, "other").get(20, SECONDS);
  }

  @Test
  void pollAddsAWorkerOnceASchedulerHasWaitedBehindABlockedTask() throws Exception {
    pool.onPoll(false);
    var started = new CompletableFuture<Boolean>();
    pool.createScheduler()
        .execute(
            () -> {
              started.complete(true);
              unblocked.join();
            });
    started.get(20, SECONDS);
    var other = submitEvent(pool.createScheduler(), "other");

    nowNanos.addAndGet(BATCH_INTERVAL.toNanos() / 2);
    pool.onPoll(false);

    other.get(20, SECONDS);
  }

  @Test
  void schedulersThatNeverRunEmptyShareTheWorkers() throws Exception {
    IntStream.range(0, 3).forEach(_ -> resubmitForever(pool.createScheduler()));
    var timerRan = new CompletableFuture<Boolean>();

    pool.createScheduler().schedule(Duration.ofMillis(1), () -> timerRan.complete(true));

    timerRan.get(20, SECONDS);
  }

  @Test
  void runsNoTaskAfterFatalError() throws Exception {
    Scheduler scheduler = pool.createScheduler();
    scheduler.execute(
        () -> {
          scheduler.execute(() -> events.add("queued"));
          throw new IllegalStateException("injected");
        });
    assertThat(fatalError.get(20, SECONDS)).hasMessage("injected");
    pool.createScheduler().execute(() -> events.add("later"));
    pool.close();

    assertThat(events).isEmpty();
  }

  private CompletableFuture<Thread> submitEvent(Executor executor, String event) {
    return CompletableFuture.supplyAsync(
        () -> {
          events.add(event);
          return Thread.currentThread();
        },
        executor);
  }

  private void resubmitForever(Scheduler scheduler) {
    nowNanos.addAndGet(1000);
    scheduler.execute(() -> resubmitForever(scheduler));
  }
}
