package io.headwater.frontend.dispatch;

import io.headwater.command.TaskBatch;
import io.headwater.command.TaskCodec;
import io.headwater.frontend.connection.ClientErrors;
import io.headwater.frontend.connection.ClientMetrics.Counter;
import io.headwater.frontend.connection.Connection;
import io.headwater.frontend.connection.Request;
import io.headwater.frontend.topology.Routing;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Topology;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The unfinished tasks of one connection on one slot, which take effect in order.
 *
 * <p>Batches on the write path are ordered by the partition, so any number may be in flight, and
 * reads behind them take that path too. A batch on the read path is ordered with nothing, so it is
 * alone in flight: even a second read could otherwise return an older value. Tasks that did not run
 * are submitted again once all batches have finished, unless that would put them behind a later
 * one. A {@link SlotRefusal} keeps that order when the client repeats them.
 *
 * <p>A batch that a sink forwards to the source is alone in flight too.
 */
final class SlotQueue {
  private static final int MAX_BATCH_TASK_COUNT = 256;

  /**
   * Bounds the tasks with several keys in a batch, so that it runs whole. Each run loads all keys
   * of the batch, and even a read deletes those that have expired.
   */
  private static final long MAX_MULTI_KEY_BYTES = TaskBatch.MAX_WRITE_BYTES / 2;

  final Connection connection;
  final Dispatcher dispatcher;
  final int slot;

  /** Whether the queue is in the dispatcher's list for this turn, or in that for its timer. */
  boolean ready;

  boolean held;

  private final TaskRouter router;
  private final NodeServices node;
  private final ArrayDeque<RoutedTask> waitingTasks = new ArrayDeque<>(1);
  private @Nullable List<RoutedTask> retryTasks;
  private @Nullable RequestBatch firstBatch;
  private @Nullable RequestBatch lastBatch;

  /** Since when the tasks lack an elected leader; null until one is refused for that reason. */
  private @Nullable Long leaderlessNanos;

  /** When a task was first refused memory since the last one ran, or null. */
  private @Nullable Long memoryRefusalNanos;

  SlotQueue(TaskRouter router, int slot) {
    this.router = router;
    connection = router.connection;
    dispatcher = router.dispatcher;
    node = dispatcher.node;
    this.slot = slot;
  }

  void addTask(RoutedTask routed) {
    waitingTasks.add(routed);
    dispatcher.markReady(this);
  }

  /** Submits or answers as many waiting tasks as the order allows. */
  void dispatchTasks(Topology topology) {
    boolean blocked = held || retryTasks != null || !connection.isOpen();
    while (!blocked && !waitingTasks.isEmpty() && (lastBatch == null || lastBatch.ordered)) {
      if (lastBatch != null && lastBatch.tasks.getFirst().isolationCause != null) {
        break;
      }
      if (waitingTasks.getFirst().cancelledByClose && connection.isEnding()) {
        failTask(waitingTasks.removeFirst(), ClientErrors.CLOSING_ERROR);
        continue;
      }
      String inheritedError = waitingTasks.getFirst().inheritedError;
      if (inheritedError != null) {
        failTask(waitingTasks.removeFirst(), inheritedError);
        continue;
      }
      if (topology.sink()
          && chooseRoute(topology, waitingTasks.getFirst()) == Routing.Route.FORWARD) {
        if (lastBatch == null) {
          forwardTasks(Routing.getPartition(topology, slot));
        }
        blocked = held || lastBatch != null;
        continue;
      }
      List<RoutedTask> tasks = takeLocalTasks(topology);
      if (!tasks.isEmpty()) {
        submitBatch(tasks, Routing.getPartition(topology, slot));
      }
      blocked = held;
    }
    removeIfEmpty();
  }

  /** Processes the finished batches at the front, in the order of submission. */
  void finishBatches() {
    while (firstBatch != null && firstBatch.finished) {
      RequestBatch batch = firstBatch;
      firstBatch = batch.successor;
      finishBatch(batch);
      connection.getSequencer().addSubmittedWork(-1);
    }
    if (firstBatch == null) {
      lastBatch = null;
      if (retryTasks != null) {
        retryTasks.reversed().forEach(waitingTasks::addFirst);
        retryTasks = null;
        if (waitingTasks.getFirst().failure != null) {
          holdTask(waitingTasks.getFirst());
        }
      }
      if (!removeIfEmpty()) {
        dispatcher.markReady(this);
      }
    }
  }

  private boolean removeIfEmpty() {
    boolean empty = waitingTasks.isEmpty() && firstBatch == null;
    if (empty) {
      router.removeQueue(this);
    }
    return empty;
  }

  private List<RoutedTask> takeLocalTasks(Topology topology) {
    List<RoutedTask> tasks = new ArrayList<>(Math.min(waitingTasks.size(), MAX_BATCH_TASK_COUNT));
    long multiKeyBytes = 0;
    while (!held && !waitingTasks.isEmpty() && tasks.size() < MAX_BATCH_TASK_COUNT) {
      RoutedTask routed = waitingTasks.getFirst();
      multiKeyBytes += estimateMultiKeyBytes(routed);
      if (routed.inheritedError != null
          || (multiKeyBytes > MAX_MULTI_KEY_BYTES && !tasks.isEmpty())) {
        break;
      }
      String error = null;
      switch (chooseRoute(topology, routed)) {
        case FORWARD -> {
          return tasks;
        }
        case LOCAL -> error = admitTask(routed, Routing.getPartition(topology, slot));
        case READ_ONLY -> error = formatFailure(Failure.READ_ONLY);
        case NO_LEADER -> {
          if (hasWaitedForLeader(routed, Routing.getPartition(topology, slot))) {
            error =
                formatFailure(node.service().isLoading() ? Failure.LOADING : Failure.UNAVAILABLE);
          } else {
            holdTask(routed);
          }
        }
        case REDIRECT -> {
          error = Routing.formatRedirect(topology, slot);
          node.metrics().addCount(Counter.REDIRECTS, 1);
        }
      }
      if (error != null) {
        failTask(waitingTasks.removeFirst(), error);
      } else if (!held) {
        tasks.add(waitingTasks.removeFirst());
        if (routed.isolationCause != null) {
          break;
        }
      }
    }
    return tasks;
  }

  private static long estimateMultiKeyBytes(RoutedTask routed) {
    int keyCount = routed.task.getKeys().size();
    return keyCount > 1
        ? routed.request.getArgumentBytes() + keyCount * TaskBatch.KEY_OVERHEAD_BYTES
        : 0;
  }

  private Routing.Route chooseRoute(Topology topology, RoutedTask routed) {
    routed.followerAllowed |=
        !routed.belongsToWrite() && router.listener.allowsFollowerReads(topology);
    return Routing.chooseRoute(node.limits(), topology, slot, routed.task, routed.followerAllowed);
  }

  private String formatFailure(Failure failure) {
    return node.formatFailure(failure, slot);
  }

  /** Forwards, holds or fails the first task, which is a write. */
  private void forwardTasks(int partition) {
    String error = admitTask(waitingTasks.getFirst(), partition);
    if (error != null) {
      failTask(waitingTasks.removeFirst(), error);
    } else if (!held) {
      RequestBatch batch = appendBatch(takeForwardedTasks(), partition, false);
      node.crossSite().forwardBatch(partition, new ForwardedRequestBatch(batch));
    }
  }

  /**
   * Takes the first task and further writes. Reads between them run at the source too, which saves
   * round trips.
   */
  private List<RoutedTask> takeForwardedTasks() {
    List<RoutedTask> tasks = new ArrayList<>(List.of(waitingTasks.removeFirst()));
    long argumentBytes = tasks.getFirst().request.getArgumentBytes();
    long multiKeyBytes = estimateMultiKeyBytes(tasks.getFirst());
    while (!waitingTasks.isEmpty() && tasks.size() < MAX_BATCH_TASK_COUNT) {
      RoutedTask next = waitingTasks.getFirst();
      argumentBytes += next.request.getArgumentBytes();
      multiKeyBytes += estimateMultiKeyBytes(next);
      if (argumentBytes > ForwardedRequestBatch.MAX_ARGUMENT_BYTES
          || multiKeyBytes > TaskBatch.MAX_WRITE_BYTES
          || tasks.getFirst().isolationCause != null
          || !TaskCodec.isEncodable(next.task)) {
        break;
      }
      tasks.add(waitingTasks.removeFirst());
    }
    while (!tasks.getLast().task.isWrite()) {
      waitingTasks.addFirst(tasks.removeLast());
    }
    return tasks;
  }

  /** Returns the error for a task, or null after admitting or holding it. */
  private @Nullable String admitTask(RoutedTask routed, int partition) {
    if (routed.request.hasTimedOut()) {
      return routed.request.getTimeoutError();
    }
    if (routed.failure == Failure.OVERLOADED && connection.hasInputEnded()) {
      return ClientErrors.CLOSING_ERROR;
    }
    Duration timeout = node.limits().holdTimeout();
    if (routed.failure != null) {
      RetryPolicy policy = RetryPolicy.selectPolicy(routed.failure, node.limits());
      timeout = policy.getTimeout(node.limits());
      if (routed.failure == Failure.NOT_LEADER
          ? hasWaitedForLeader(routed, partition)
          : hasWaitedFor(routed, timeout)) {
        return formatFailure(policy.getTimeoutFailure(routed.failure));
      }
    }
    // A task may have waited behind one that was held for a cause that does not apply to it.
    if (routed.isolationCause != null
        && routed.task.isWrite()
        && RetryPolicy.selectPolicy(routed.isolationCause, node.limits())
            != RetryPolicy.ISOLATE_AND_RETRY
        && hasWaitedFor(routed, timeout)) {
      return formatFailure(routed.isolationCause);
    }
    if (routed.task.isWrite() && dispatcher.isStalled(partition)) {
      return holdUntilTimeout(routed, timeout, ClientErrors.STALL_ERROR);
    }
    Request request = routed.request;
    boolean essential = connection.isAwaitingReply(request);
    if (request.tryChargeReply(
        connection.getMemory(), request.getRequiredReplyBytes(), essential)) {
      return null;
    }
    if (essential) {
      // A task learns the size of its reply only in a run, for which it may have queued long.
      long nowNanos = node.clock().getNanoTime();
      if (memoryRefusalNanos == null) {
        memoryRefusalNanos = nowNanos;
      }
      if (nowNanos - memoryRefusalNanos > timeout.toNanos()) {
        return holdUntilTimeout(routed, timeout, ClientErrors.MEMORY_ERROR);
      }
      holdTask(routed);
      return null;
    }
    if (routed.backpressureHandler != null) {
      routed.backpressureHandler.run();
    }
    holdTask(routed);
    return null;
  }

  private @Nullable String holdUntilTimeout(RoutedTask routed, Duration timeout, String error) {
    if (hasWaitedFor(routed, timeout)) {
      return error;
    }
    holdTask(routed);
    return null;
  }

  private boolean hasWaitedFor(RoutedTask routed, Duration duration) {
    return node.clock().getNanoTime() - routed.request.getReceivedNanos() > duration.toNanos();
  }

  /**
   * Returns whether the partition has had no Raft leader for {@code clients.hold_timeout} of the
   * task's wait. Neither time in a queue nor a handover between busy nodes counts toward that.
   */
  private boolean hasWaitedForLeader(RoutedTask routed, int partition) {
    long nowNanos = node.clock().getNanoTime();
    if (leaderlessNanos == null
        || (node.service().hasElectedLeader(partition) && !node.service().isLoading())) {
      leaderlessNanos = nowNanos;
    }
    Duration timeout = node.limits().holdTimeout();
    return (nowNanos - leaderlessNanos > timeout.toNanos() && hasWaitedFor(routed, timeout))
        || hasWaitedFor(routed, RetryPolicy.RETRY_LONGER.getTimeout(node.limits()));
  }

  private void holdTask(RoutedTask routed) {
    if (!routed.held) {
      routed.held = true;
      node.metrics().addCount(Counter.HELD_COMMANDS, 1);
    }
    dispatcher.holdQueue(this);
  }

  private void submitBatch(List<RoutedTask> tasks, int partition) {
    boolean ordered = lastBatch != null;
    boolean followerAllowed = true;
    for (int index = 0; index < tasks.size(); index++) {
      ordered |= tasks.get(index).task.isWrite();
      followerAllowed &= tasks.get(index).followerAllowed;
    }
    dispatcher.addBatch(appendBatch(tasks, partition, ordered), followerAllowed);
  }

  private RequestBatch appendBatch(List<RoutedTask> tasks, int partition, boolean ordered) {
    RequestBatch batch = new RequestBatch(this, partition, tasks, ordered, lastBatch);
    if (lastBatch == null) {
      firstBatch = batch;
    } else {
      lastBatch.successor = batch;
    }
    lastBatch = batch;
    connection.getSequencer().addSubmittedWork(1);
    return batch;
  }

  private void finishBatch(RequestBatch batch) {
    Failure failure = batch.failure;
    boolean unknown = failure != null && failure.isOutcomeUnknown();
    if (batch.position != null) {
      router.getWrittenPositions().recordWrite(batch.partition, batch.position);
    }
    if (retryTasks != null && (failure == null ? batch.executedCount > 0 : unknown)) {
      for (RoutedTask routed : retryTasks) {
        failTask(routed, selectOrderError(routed, batch.tasks));
      }
      retryTasks = null;
    }
    if (failure == null) {
      finishSuccessfulBatch(batch);
    } else {
      finishFailedBatch(batch.tasks, failure);
    }
  }

  private void finishSuccessfulBatch(RequestBatch batch) {
    leaderlessNanos = null;
    if (batch.executedCount > 0) {
      memoryRefusalNanos = null;
    }
    dispatcher.slotTraffic.recordExecution(slot, batch.executionNanos);
    for (int index = 0; index < batch.tasks.size(); index++) {
      RoutedTask routed = batch.tasks.get(index);
      if (index < batch.executedCount) {
        dispatcher.slotTraffic.recordRequest(slot, routed.request);
        dispatcher.recordExecution(router.listener, routed, batch.awaitingSinksNanos);
        routed.completionHandler.run();
      } else {
        scheduleRetry(routed, null);
      }
    }
  }

  private void finishFailedBatch(List<RoutedTask> tasks, Failure failure) {
    RetryPolicy policy = RetryPolicy.selectPolicy(failure, node.limits());
    if (policy.isolatesTasks(tasks)) {
      for (RoutedTask routed : tasks) {
        routed.isolationCause = failure;
        scheduleRetry(routed, null);
      }
      return;
    }
    // A read cannot be repeated once a later write of its batch may take effect.
    int lastUnknownIndex = -1;
    for (int index = 0; failure.isOutcomeUnknown() && index < tasks.size(); index++) {
      lastUnknownIndex = tasks.get(index).task.isWrite() ? index : lastUnknownIndex;
    }
    for (int index = 0; index < tasks.size(); index++) {
      RoutedTask routed = tasks.get(index);
      if (policy.failsTask(routed.task)) {
        node.metrics().addCount(Counter.UNKNOWN_OUTCOMES, failure.isOutcomeUnknown() ? 1 : 0);
        failTask(routed, formatFailure(failure));
      } else if (index < lastUnknownIndex) {
        failTask(routed, selectOrderError(routed, tasks.subList(index + 1, tasks.size())));
      } else if (policy.isolatesRead(routed.task, tasks)) {
        routed.isolationCause = failure;
        scheduleRetry(routed, null);
      } else {
        routed.followerAllowed &= routed.retriedAtFollower && policy != RetryPolicy.RETRY_AT_LEADER;
        scheduleRetry(routed, failure);
      }
    }
  }

  /** Returns the error of a task that did not run, although {@code laterTasks} may have. */
  private static String selectOrderError(RoutedTask routed, List<RoutedTask> laterTasks) {
    var refusal = new SlotRefusal();
    refusal.addCommand(routed.task.getKeys(), routed.task.isWrite(), ClientErrors.ORDER_ERROR);
    return routed.task.isWrite() || laterTasks.stream().anyMatch(refusal::affectsTask)
        ? ClientErrors.OVERTAKEN_ERROR
        : ClientErrors.ORDER_ERROR;
  }

  private void scheduleRetry(RoutedTask routed, @Nullable Failure failure) {
    routed.request.dropReply();
    routed.failure = failure;
    if (retryTasks == null) {
      retryTasks = new ArrayList<>();
    }
    retryTasks.add(routed);
  }

  private void failTask(RoutedTask routed, String error) {
    if (routed.inheritedError == null && SlotRefusal.isRepeatedError(error)) {
      SlotRefusal refusal = router.refusals.openRefusal(slot);
      refusal.addCommand(routed.task.getKeys(), routed.task.isWrite(), error);
      waitingTasks.forEach(refusal::applyTo);
    }
    boolean reachesClient = !routed.request.hasTimedOut() && routed.request.getArguments() != null;
    routed
        .request
        .getReply()
        .setError(
            reachesClient
                ? router.listener.replaceRoutingError(error, routed.belongsToWrite())
                : error);
    routed.completionHandler.run();
  }
}
