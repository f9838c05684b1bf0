package io.headwater.resp;

import io.headwater.command.BlockingHandler;
import io.headwater.command.CommandException;
import io.headwater.command.Invocation;
import io.headwater.command.ReplyWriter;
import io.headwater.command.Task;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Keyspace;
import io.headwater.record.Key;
import io.headwater.resp.KeyWaiters.AttemptScope;
import io.headwater.resp.KeyWaiters.RecordSize;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * A blocking pop on its connection's event loop. After a null reply it waits, reads whether one of
 * its keys exists, and then runs again. A write through this node starts that read at once.
 * Periodic reads find replicated or forwarded writes, and leader changes
 * (journal/client-commands.md).
 */
final class BlockedCommand {
  private static final long MIN_POLL_MILLIS = 10;
  private static final long MAX_POLL_MILLIS = 500;

  /** Each attempt rewrites its record. This bounds the sum for one key's attempts in progress. */
  private static final int MAX_ATTEMPTED_BYTES = 32 << 20;

  /** Finds the sizes of the awaited keys that exist. Its reply is unused. */
  private static final class SizeTask implements Task {
    final Map<Key, RecordSize> sizesByKey = new HashMap<>();

    private final List<Key> keys = new ArrayList<>();
    private final KeyWaiters waiters;
    private final boolean usesSharedSizes;

    SizeTask(List<Key> awaitedKeys, KeyWaiters waiters, boolean usesSharedSizes) {
      this.waiters = waiters;
      this.usesSharedSizes = usesSharedSizes;
      // The read path copies the cached record of a declared key before the task runs.
      for (Key key : awaitedKeys) {
        if (!tryUseSharedSize(key)) {
          keys.add(key);
        }
      }
    }

    @Override
    public List<Key> getKeys() {
      return keys;
    }

    @Override
    public boolean isWrite() {
      return false;
    }

    @Override
    public void runTask(Keyspace keyspace, ReplyWriter reply) {
      for (Key key : keys) {
        if (!tryUseSharedSize(key)) {
          byte[] record = keyspace.getRecord(key);
          if (record == null) {
            sizesByKey.remove(key);
          } else {
            sizesByKey.put(
                key, new RecordSize(BlockingHandler.countElements(record), record.length));
          }
          waiters.shareSize(key, sizesByKey.get(key));
        }
      }
      reply.writeOk();
    }

    private boolean tryUseSharedSize(Key key) {
      RecordSize size = usesSharedSizes ? waiters.findSharedSize(key) : null;
      if (size != null) {
        sizesByKey.put(key, size);
      }
      return size != null;
    }
  }

  private final Connection connection;
  private final Request request;
  private final Invocation attempt;
  private final List<Key> awaitedKeys;
  private final int slot;
  private final long timeoutMillis;
  private final AtomicBoolean signalled = new AtomicBoolean();

  private long startNanos;
  private long pollMillis = MIN_POLL_MILLIS;

  /** Whether an attempt since {@link #startNanos} has found all awaited keys empty. */
  private volatile boolean foundEmpty;

  /** Null while a task is in progress, and after the reply. */
  private volatile @Nullable Future<?> pollTimer;

  /** The scope in which {@link KeyWaiters#tryStartAttempt} has counted the current attempt. */
  private @Nullable AttemptScope attemptScope;

  /** The scope for whose attempts this command is queued in {@link KeyWaiters}. */
  private @Nullable AttemptScope queuedScope;

  private BlockedCommand(
      Connection connection, Request request, BlockingHandler handler, Invocation attempt) {
    this.connection = connection;
    this.request = request;
    this.attempt = attempt;
    awaitedKeys = handler.selectAwaitedKeys(attempt.getKeys());
    slot = Invocation.computeCommonSlot(attempt.getKeys(), Invocation.NO_SLOT);
    timeoutMillis = handler.parseTimeoutMillis(attempt.getArguments());
  }

  static void submitCommand(
      Connection connection, Request request, BlockingHandler handler, Invocation attempt) {
    if (attempt.getKeys().isEmpty()) {
      // The attempt reports the invalid key count.
      connection.session.submitTask(request, attempt);
      return;
    }
    var command = new BlockedCommand(connection, request, handler, attempt);
    long waiterBytes = (long) KeyWaiters.BYTES_PER_KEY * command.awaitedKeys.size();
    if (!connection.memory.tryCharge(waiterBytes, true)) {
      throw new CommandException(Routing.MEMORY_ERROR);
    }
    request.argumentBytes += waiterBytes;
    connection.runBlocking(request, ReadAheadBuffer.Blocker.POP, command::startCommand);
  }

  /** One of the keys may have been created. Thread-safe. */
  void signalWrite() {
    if (!signalled.getAndSet(true)) {
      connection.dispatcher.executeTask(
          () -> {
            Future<?> timer = pollTimer;
            if (timer != null && timer.cancel(false)) {
              checkKeys();
            }
          });
    }
  }

  /** Thread-safe. */
  boolean isWaitingForCheck() {
    return pollTimer != null;
  }

  private void startCommand() {
    startNanos = System.nanoTime();
    connection.releaseAdmission(request);
    connection.session.blockedCommand = this;
    ServerState server = connection.server;
    // Attempts without an element would overload the source, until a successful one times out.
    boolean queuedAtSink =
        server.limits.forwardWrites()
            && server.topology.get().sink()
            && awaitedKeys.stream().anyMatch(server.keyWaiters::hasWaiter)
            && BlockingHandler.hasValidArguments(attempt);
    server.keyWaiters.addWaiter(awaitedKeys, this);
    if (queuedAtSink) {
      checkKeys();
    } else {
      submitTask(attempt, this::finishCommand);
    }
  }

  /** Waits again if {@code task} replies with a null, and otherwise runs {@code continuation}. */
  private void submitTask(Task task, Runnable continuation) {
    request.dropReply();
    request.receivedNanos = System.nanoTime();
    var routed =
        new RoutedTask(
            request,
            task,
            false,
            () -> {
              // The wait between two tasks has only the command's own timeout.
              request.timeoutError = null;
              request.timeoutHandler = null;
              if (request.abandoned) {
                connection.finishRequest(request);
              } else if (request.reply.isError()) {
                connection.server.keyWaiters.removeSharedSizes(awaitedKeys);
                finishWithoutElement();
              } else if (request.reply.isNull()) {
                recordEmptyKeys();
                scheduleCheck();
              } else {
                continuation.run();
              }
            });
    // An element that is popped for a disconnected client would be lost.
    routed.cancelledByClose = true;
    routed.backpressureHandler =
        () -> {
          leaveQueue();
          finishAttempt();
        };
    request.timeoutHandler = this::stopWaiting;
    connection.submitTask(slot, routed);
  }

  /** An overdue attempt also answers the waiters that started before it, and await no other key. */
  private void recordEmptyKeys() {
    KeyWaiters waiters = connection.server.keyWaiters;
    waiters.removeSharedSizes(awaitedKeys);
    if (isAttemptOverdue()) {
      Set<Key> emptyKeys = Set.copyOf(awaitedKeys);
      for (BlockedCommand waiter : waiters.getWaiters(awaitedKeys.getFirst())) {
        if (request.receivedNanos - waiter.startNanos > 0
            && emptyKeys.containsAll(waiter.awaitedKeys)) {
          waiter.foundEmpty = true;
          if (waiter.getRemainingMillis() <= 0) {
            waiter.signalWrite();
          }
        }
      }
    }
    foundEmpty = true;
  }

  private void scheduleCheck() {
    request.releaseReplyReservation(connection.memory);
    finishAttempt();
    long maxDelayMillis = isAttemptOverdue() ? MAX_POLL_MILLIS : getRemainingMillis();
    long delayMillis = signalled.get() ? 0 : Math.min(pollMillis, maxDelayMillis);
    pollMillis = Math.min(2 * pollMillis, MAX_POLL_MILLIS);
    pollTimer =
        connection
            .channel
            .eventLoop()
            .schedule(this::checkKeys, delayMillis, TimeUnit.MILLISECONDS);
  }

  private void checkKeys() {
    pollTimer = null;
    boolean wasSignalled = signalled.getAndSet(false);
    var check = new SizeTask(awaitedKeys, connection.server.keyWaiters, !wasSignalled);
    submitUnlessEnded(check, () -> startAttempt(check.sizesByKey, wasSignalled));
  }

  /** Every waiter's periodic read sees an element, so only one attempt per element follows them. */
  private void startAttempt(Map<Key, RecordSize> sizesByKey, boolean wasSignalled) {
    if (!connection.isOpen()) {
      return;
    }
    boolean overdue = isAttemptOverdue();
    if (tryStartAttemptOnPresentKey(sizesByKey, wasSignalled || overdue)) {
      return;
    }
    // The source may hold a record of any size that has not arrived.
    if (overdue
        && sizesByKey.isEmpty()
        && tryStartAttempt(new AttemptScope(Set.copyOf(awaitedKeys), false), 1)) {
      return;
    }
    if (overdue && -getRemainingMillis() > connection.server.limits.holdTimeout().toMillis()) {
      request.reply.setError(Routing.formatFailure(connection.server, Failure.OVERLOADED, slot));
      finishWithoutElement();
    } else {
      scheduleCheck();
    }
  }

  private boolean tryStartAttemptOnPresentKey(
      Map<Key, RecordSize> sizesByKey, boolean ignoresElementCount) {
    for (Key key : awaitedKeys) {
      RecordSize size = sizesByKey.get(key);
      if (size == null) {
        continue;
      }
      var scope = new AttemptScope(Set.of(key), true);
      int maxCount = MAX_ATTEMPTED_BYTES / size.byteCount();
      if (ignoresElementCount || size.elementCount() > maxCount) {
        // An attempt would rewrite this record, so later keys must not admit one.
        return tryStartQueuedAttempt(scope, maxCount);
      }
      if (tryStartAttempt(scope, size.elementCount())) {
        return true;
      }
    }
    leaveQueue();
    return false;
  }

  private boolean tryStartQueuedAttempt(AttemptScope scope, int maxCount) {
    if (!scope.equals(queuedScope)) {
      leaveQueue();
      queuedScope = scope;
    }
    boolean started = connection.server.keyWaiters.tryStartQueuedAttempt(scope, maxCount, this);
    if (started) {
      queuedScope = null;
      submitAttempt(scope);
    }
    return started;
  }

  private boolean tryStartAttempt(AttemptScope scope, int maxCount) {
    boolean started = connection.server.keyWaiters.tryStartAttempt(scope, maxCount);
    if (started) {
      leaveQueue();
      submitAttempt(scope);
    }
    return started;
  }

  private void submitAttempt(AttemptScope scope) {
    attemptScope = scope;
    submitUnlessEnded(attempt, this::finishCommand);
  }

  private void leaveQueue() {
    if (queuedScope != null) {
      connection.server.keyWaiters.leaveQueue(queuedScope, this);
      queuedScope = null;
    }
  }

  /**
   * A pop that has timed out needs one attempt: only the source can tell that its keys are empty.
   */
  private boolean isAttemptOverdue() {
    return !foundEmpty && getRemainingMillis() <= 0;
  }

  private void finishAttempt() {
    if (attemptScope != null) {
      connection.server.keyWaiters.finishAttempt(attemptScope);
      attemptScope = null;
    }
  }

  private void submitUnlessEnded(Task task, Runnable continuation) {
    if (connection.session.authentication.isRevoked()) {
      connection.closeAfterReplies();
    }
    if (foundEmpty && getRemainingMillis() <= 0) {
      request.dropReply();
      request.reply.writeNullArray();
      finishWithoutElement();
    } else if (connection.server.topology.get().sink()
        && !connection.server.limits.forwardWrites()) {
      request.reply.setError(Routing.formatFailure(connection.server, Failure.READ_ONLY, slot));
      finishWithoutElement();
    } else if (connection.isReadAheadFull()) {
      request.reply.setError(Routing.MEMORY_ERROR);
      finishWithoutElement();
    } else {
      submitTask(task, continuation);
    }
  }

  private void finishWithoutElement() {
    stopWaiting();
    connection.finishRequest(request);
  }

  /** Discards the commands that waited behind this one if the connection is ending. */
  private void stopWaiting() {
    if (connection.isEnding()) {
      connection.closeAfterReplies();
    }
    removeWaiter();
  }

  private long getRemainingMillis() {
    return timeoutMillis - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  private void finishCommand() {
    removeWaiter();
    connection.finishRequest(request);
  }

  /** Also called when the connection closes, because its queued tasks then never complete. */
  void removeWaiter() {
    connection.session.blockedCommand = null;
    leaveQueue();
    finishAttempt();
    connection.server.keyWaiters.removeWaiter(awaitedKeys, this);
  }
}
