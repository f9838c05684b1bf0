package io.headwater.frontend.dispatch;

import io.headwater.frontend.connection.ClientMetrics.Counter;
import io.headwater.frontend.connection.ConnectionLoop;
import io.headwater.frontend.connection.SlotTraffic;
import io.headwater.keyspace.KeyValueService;
import io.headwater.keyspace.Topology;
import io.headwater.runtime.Scheduler;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import org.HdrHistogram.SingleWriterRecorder;
import org.jspecify.annotations.Nullable;

/**
 * Batches the work of all connections of one event loop. A turn runs after the loop has read its
 * sockets: it takes all completions, makes one submission per partition and path, and flushes each
 * connection once. A long turn leaves the rest to the next one, because the thread may also run
 * consensus.
 */
public final class Dispatcher implements ConnectionLoop {
  private static final Duration MAX_TURN_DURATION = Duration.ofMillis(20);

  /** A submission runs its cached reads, each of which may take 0.1 ms. */
  private static final int MAX_QUEUES_PER_SUBMISSION = 512;

  final NodeServices node;
  private final Scheduler scheduler;
  private final StallDetector stallDetector;
  private final SingleWriterRecorder readLatencies;
  private final SingleWriterRecorder writeLatencies;
  final SlotTraffic.Recorder slotTraffic;
  private final Runnable turnTask = this::runTurn;

  private final AtomicReference<@Nullable RequestBatch> completedBatches = new AtomicReference<>();
  private final AtomicBoolean turnScheduled = new AtomicBoolean();
  private final ArrayDeque<SlotQueue> readyQueues = new ArrayDeque<>();
  private final ArrayDeque<Runnable> turnSteps = new ArrayDeque<>();
  private final List<Runnable> stepsAfterInput = new ArrayList<>();
  private final List<SlotQueue> heldQueues = new ArrayList<>();
  private final Int2ObjectOpenHashMap<List<RequestBatch>> writes = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectOpenHashMap<List<RequestBatch>> reads = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectOpenHashMap<List<RequestBatch>> followerReads =
      new Int2ObjectOpenHashMap<>();
  private boolean inTurn;
  private long turnNanos;

  public Dispatcher(Scheduler scheduler, NodeServices node) {
    this.scheduler = scheduler;
    this.node = node;
    stallDetector = new StallDetector(node.limits().holdTimeout());
    node.metrics()
        .addStallMeter(() -> stallDetector.getTotalStallNanos(node.clock().getNanoTime()));
    slotTraffic = node.metrics().getSlotTraffic().createRecorder();
    readLatencies = node.metrics().getReadLatencies().createRecorder();
    writeLatencies = node.metrics().getWriteLatencies().createRecorder();
  }

  /** Hands a batch back to the event loop. Thread-safe; only the first of a turn wakes the loop. */
  void addCompletion(RequestBatch batch) {
    do {
      batch.nextCompleted = completedBatches.get();
    } while (!completedBatches.compareAndSet(batch.nextCompleted, batch));
    scheduleTurn();
  }

  /** Lets {@code queue} dispatch its tasks in this turn. */
  void markReady(SlotQueue queue) {
    if (!queue.ready) {
      queue.ready = true;
      readyQueues.add(queue);
      ensureTurn();
    }
  }

  @Override
  public void execute(Runnable task) {
    scheduler.execute(task);
  }

  @Override
  public void schedule(Duration delay, Runnable task) {
    scheduler.schedule(delay, task);
  }

  @Override
  public void runInTurn(Runnable step) {
    turnSteps.add(step);
    ensureTurn();
  }

  @Override
  public void runAfterInput(Runnable step) {
    stepsAfterInput.add(step);
    if (stepsAfterInput.size() == 1) {
      schedule(
          Duration.ZERO,
          () -> {
            stepsAfterInput.forEach(this::runInTurn);
            stepsAfterInput.clear();
          });
    }
  }

  /** Stops {@code queue} from dispatching for up to {@link #RETRY_INTERVAL}. */
  void holdQueue(SlotQueue queue) {
    if (!queue.held) {
      queue.held = true;
      heldQueues.add(queue);
      if (heldQueues.size() == 1) {
        schedule(RETRY_INTERVAL, this::releaseQueues);
      }
    }
  }

  boolean isStalled(int partition) {
    return stallDetector.isStalled(partition, turnNanos);
  }

  void addBatch(RequestBatch batch, boolean followerAllowed) {
    batch.awaited = true;
    stallDetector.recordSubmission(batch, turnNanos);
    Int2ObjectOpenHashMap<List<RequestBatch>> readPath = followerAllowed ? followerReads : reads;
    (batch.ordered ? writes : readPath)
        .computeIfAbsent(batch.partition, _ -> new ArrayList<>())
        .add(batch);
  }

  /** Records that the partition has completed or deferred {@code batch}. */
  void recordProgress(RequestBatch batch, long nowNanos) {
    if (batch.awaited) {
      batch.awaited = false;
      stallDetector.recordCompletion(batch, nowNanos);
    }
  }

  /** Records a task that ran. Tasks without keys are scans, which would distort the read p99. */
  void recordExecution(
      TaskRouter.Listener listener, RoutedTask routed, @Nullable Long awaitingSinksNanos) {
    if (!routed.task.getKeys().isEmpty()) {
      boolean write = routed.task.isWrite();
      long endNanos = awaitingSinksNanos == null ? turnNanos : awaitingSinksNanos;
      node.metrics().addCount(write ? Counter.WRITES : Counter.READS, 1);
      (write ? writeLatencies : readLatencies)
          .recordValue(Math.max(0, endNanos - routed.request.getReceivedNanos()) / 1000);
      listener.onTaskExecuted(routed.request, routed.task, turnNanos);
    }
  }

  private void releaseQueues() {
    for (SlotQueue queue : heldQueues) {
      queue.held = false;
      markReady(queue);
    }
    heldQueues.clear();
  }

  private void ensureTurn() {
    if (!inTurn) {
      scheduleTurn();
    }
  }

  private void scheduleTurn() {
    if (!turnScheduled.get() && turnScheduled.compareAndSet(false, true)) {
      execute(turnTask);
    }
  }

  private void runTurn() {
    turnScheduled.set(false);
    inTurn = true;
    try {
      finishCompletedBatches();
      while (!readyQueues.isEmpty() || !turnSteps.isEmpty()) {
        dispatchQueues();
        if (!tryRunSteps()) {
          // Unlike an executed task, a timer lets the loop read its sockets first.
          turnScheduled.set(true);
          schedule(Duration.ZERO, turnTask);
          break;
        }
      }
    } finally {
      inTurn = false;
    }
  }

  /** Runs the current steps, but at least one. Returns false if the turn must end. */
  private boolean tryRunSteps() {
    int count = turnSteps.size();
    do {
      if (count > 0) {
        turnSteps.removeFirst().run();
      }
      if (node.clock().getNanoTime() - turnNanos > MAX_TURN_DURATION.toNanos()) {
        return false;
      }
    } while (--count > 0);
    return true;
  }

  private void finishCompletedBatches() {
    RequestBatch batch = completedBatches.getAndSet(null);
    turnNanos = node.clock().getNanoTime();
    while (batch != null) {
      RequestBatch next = batch.nextCompleted;
      batch.nextCompleted = null;
      batch.finished = true;
      recordProgress(batch, turnNanos);
      batch.queue.finishBatches();
      batch = next;
    }
  }

  private void dispatchQueues() {
    if (readyQueues.isEmpty()) {
      return;
    }
    Topology topology = node.getTopology();
    for (int count = 0; count < MAX_QUEUES_PER_SUBMISSION && !readyQueues.isEmpty(); count++) {
      SlotQueue queue = readyQueues.removeFirst();
      queue.ready = false;
      queue.dispatchTasks(topology);
    }
    KeyValueService service = node.service();
    submitBatches(reads, (partition, batches) -> service.submitReads(partition, false, batches));
    submitBatches(
        followerReads, (partition, batches) -> service.submitReads(partition, true, batches));
    submitBatches(writes, service::submitWrites);
  }

  private static void submitBatches(
      Int2ObjectOpenHashMap<List<RequestBatch>> batchesByPartition,
      BiConsumer<Integer, List<RequestBatch>> submitter) {
    if (!batchesByPartition.isEmpty()) {
      // Each list is removed first, so that an exception cannot cause a second submission.
      for (int partition : batchesByPartition.keySet().toIntArray()) {
        submitter.accept(partition, batchesByPartition.remove(partition));
      }
    }
  }
}
