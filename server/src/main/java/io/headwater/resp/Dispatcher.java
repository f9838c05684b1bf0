package io.headwater.resp;

import io.headwater.keyspace.KeyValueService;
import io.headwater.keyspace.Topology;
import io.headwater.resp.ClientMetrics.Counter;
import io.netty.util.concurrent.EventExecutor;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/**
 * Batches the work of all connections of one event loop. A turn runs after the loop has read its
 * sockets: it takes all completions, makes one submission per partition and path, and flushes each
 * connection once.
 */
final class Dispatcher {
  /** How often held commands are routed again. */
  static final int RETRY_INTERVAL_MILLIS = 10;

  final AdmissionControl admissionControl = new AdmissionControl();
  final InputAllocator inputAllocator = new InputAllocator();

  private final EventExecutor eventLoop;
  private final ServerState server;
  private final StallDetector stallDetector;
  private final Recorder readLatencies;
  private final Recorder writeLatencies;
  private final Runnable turnTask = this::runTurn;

  private final AtomicReference<@Nullable RequestBatch> completedBatches = new AtomicReference<>();
  private final AtomicBoolean turnScheduled = new AtomicBoolean();
  private final ArrayDeque<SlotQueue> readyQueues = new ArrayDeque<>();
  private final ArrayDeque<Connection> changedConnections = new ArrayDeque<>();
  private final List<Connection> waitingSubscribers = new ArrayList<>();
  private final List<SlotQueue> heldQueues = new ArrayList<>();
  private final Int2ObjectOpenHashMap<List<RequestBatch>> writes = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectOpenHashMap<List<RequestBatch>> reads = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectOpenHashMap<List<RequestBatch>> followerReads =
      new Int2ObjectOpenHashMap<>();
  private boolean inTurn;
  private long turnNanos;

  Dispatcher(EventExecutor eventLoop, ServerState server) {
    this.eventLoop = eventLoop;
    this.server = server;
    stallDetector = new StallDetector(server.limits.holdTimeout());
    readLatencies = server.metrics.getReadLatencies().createRecorder();
    writeLatencies = server.metrics.getWriteLatencies().createRecorder();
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

  /** Lets {@code connection} write replies and resume parsing in this turn. */
  void markChanged(Connection connection) {
    if (!connection.changed) {
      connection.changed = true;
      changedConnections.add(connection);
      ensureTurn();
    }
  }

  /**
   * Lets {@code subscriber} write its messages after the loop has read its sockets. Netty runs
   * tasks for up to a second without that, and another thread can queue messages without a pause.
   */
  void scheduleMessages(Connection subscriber) {
    waitingSubscribers.add(subscriber);
    if (waitingSubscribers.size() == 1) {
      scheduleTask(
          () -> {
            waitingSubscribers.forEach(this::markChanged);
            waitingSubscribers.clear();
          },
          0);
    }
  }

  /** Stops {@code queue} from dispatching for up to {@link #RETRY_INTERVAL_MILLIS}. */
  void holdQueue(SlotQueue queue) {
    if (!queue.held) {
      queue.held = true;
      heldQueues.add(queue);
      if (heldQueues.size() == 1) {
        scheduleTask(this::releaseQueues, RETRY_INTERVAL_MILLIS);
      }
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The tasks are short-lived and return nothing.
  void scheduleTask(Runnable task, long delayMillis) {
    eventLoop.schedule(task, delayMillis, TimeUnit.MILLISECONDS);
  }

  boolean isStalled(int partition) {
    return stallDetector.isStalled(partition, turnNanos);
  }

  void addBatch(RequestBatch batch, boolean followerAllowed) {
    if (batch.ordered) {
      batch.awaited = true;
      stallDetector.recordSubmission(batch.partition, turnNanos);
    }
    Int2ObjectOpenHashMap<List<RequestBatch>> readPath = followerAllowed ? followerReads : reads;
    (batch.ordered ? writes : readPath)
        .computeIfAbsent(batch.partition, _ -> new ArrayList<>())
        .add(batch);
  }

  /** Records that the partition has completed or deferred {@code batch}. */
  void recordProgress(RequestBatch batch, long nowNanos) {
    if (batch.awaited) {
      batch.awaited = false;
      stallDetector.recordCompletion(batch.partition, nowNanos);
    }
  }

  /** Records a task that ran. Tasks without keys are scans, which would distort the read p99. */
  void recordExecution(Session session, RoutedTask routed) {
    if (!routed.task.getKeys().isEmpty()) {
      boolean write = routed.task.isWrite();
      server.metrics.addCount(write ? Counter.WRITES : Counter.READS, 1);
      (write ? writeLatencies : readLatencies)
          .recordValue(Math.max(0, turnNanos - routed.request.receivedNanos) / 1000);
      server.slowLog.recordRequest(session, routed.request, turnNanos);
      if (write) {
        server.keyWaiters.signalWrites(routed.task.getSignalledKeys());
      }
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
      executeTask(turnTask);
    }
  }

  /** Runs {@code task} on the event loop, unless the server is closed. Thread-safe. */
  void executeTask(Runnable task) {
    executeTask(eventLoop, task);
  }

  static void executeTask(EventExecutor eventLoop, Runnable task) {
    try {
      eventLoop.execute(task);
    } catch (RejectedExecutionException _) {
      // The server is closed, and so are the connections that awaited the task.
    }
  }

  private void runTurn() {
    turnScheduled.set(false);
    inTurn = true;
    try {
      finishCompletedBatches();
      while (!readyQueues.isEmpty() || !changedConnections.isEmpty()) {
        dispatchQueues();
        for (int count = changedConnections.size(); count > 0; count--) {
          Connection connection = changedConnections.removeFirst();
          connection.changed = false;
          connection.advanceConnection();
        }
      }
    } finally {
      inTurn = false;
    }
  }

  private void finishCompletedBatches() {
    RequestBatch batch = completedBatches.getAndSet(null);
    turnNanos = System.nanoTime();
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
    Topology topology = server.topology.get();
    while (!readyQueues.isEmpty()) {
      SlotQueue queue = readyQueues.removeFirst();
      queue.ready = false;
      queue.dispatchTasks(topology);
    }
    KeyValueService service = server.service;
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
