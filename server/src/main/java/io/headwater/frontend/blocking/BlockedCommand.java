package io.headwater.frontend.blocking;

import io.headwater.command.BlockingHandler;
import io.headwater.command.CommandException;
import io.headwater.command.Invocation;
import io.headwater.command.ReplyWriter;
import io.headwater.command.Task;
import io.headwater.frontend.blocking.KeyWaiters.AttemptScope;
import io.headwater.frontend.blocking.KeyWaiters.RecordSize;
import io.headwater.frontend.connection.ClientErrors;
import io.headwater.frontend.connection.Connection;
import io.headwater.frontend.connection.ReadAheadBuffer;
import io.headwater.frontend.connection.Request;
import io.headwater.frontend.dispatch.NodeServices;
import io.headwater.frontend.dispatch.RoutedTask;
import io.headwater.frontend.session.Session;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.KeyValueService;
import io.headwater.keyspace.Keyspace;
import io.headwater.record.Key;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * A blocking pop on its connection's event loop. After a null reply it waits, reads whether one of
 * its keys exists, and then runs again. A write through this node starts that read at once.
 * Periodic reads find replicated or forwarded writes, and leader changes
 * (journal/decisions/client-commands.md).
 */
public final class BlockedCommand implements Connection.CloseListener {
  private static final long MIN_POLL_MILLIS = 10;
  private static final long MAX_POLL_MILLIS = 500;

  /** The event loop registers each awaited key. A million would block it for over a second. */
  private static final int MAX_KEY_COUNT = KeyValueService.MAX_OPERATION_KEYS;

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
                key,
                new RecordSize(
                    BlockingHandler.countElements(record),
                    BlockingHandler.estimateWrittenBytes(record)));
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

  /**
   * What the command waits for.
   *
   * <pre>
   * Running -> Sleeping -> Running -> Attempting -> Sleeping -> ... -> Ended
   * </pre>
   */
  private sealed interface Phase {}

  /** A read, or an attempt that {@link KeyWaiters} does not count. */
  private record Running() implements Phase {}

  /** An attempt that {@link KeyWaiters#tryStartAttempt} has counted in {@code scope}. */
  private record Attempting(AttemptScope scope) implements Phase {}

  /** A signal, or the timer that was set for {@code checkNumber}. */
  private record Sleeping(long checkNumber) implements Phase {}

  /** Nothing: the request is answered or has timed out, or its connection is closed. */
  private record Ended() implements Phase {}

  private final Session session;
  private final Connection connection;
  private final NodeServices node;
  private final KeyWaiters waiters;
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

  private volatile Phase phase = new Running();
  private long checkCount;

  /** The scope for whose attempts this command is queued in {@link KeyWaiters}. */
  private @Nullable AttemptScope queuedScope;

  private BlockedCommand(
      Session session,
      NodeServices node,
      KeyWaiters waiters,
      Request request,
      BlockingHandler handler,
      Invocation attempt) {
    this.session = session;
    this.node = node;
    this.waiters = waiters;
    connection = session.getConnection();
    this.request = request;
    this.attempt = attempt;
    awaitedKeys = handler.selectAwaitedKeys(attempt.getKeys());
    slot = Invocation.computeCommonSlot(attempt.getKeys(), Invocation.NO_SLOT);
    timeoutMillis = handler.parseTimeoutMillis(attempt.getArguments());
  }

  public static void submitCommand(
      Session session,
      NodeServices node,
      KeyWaiters waiters,
      Request request,
      BlockingHandler handler,
      Invocation attempt) {
    if (attempt.getKeys().isEmpty()) {
      // The attempt reports the invalid key count.
      session.submitTask(request, attempt);
      return;
    }
    if (attempt.getKeys().size() > MAX_KEY_COUNT) {
      throw new CommandException(
          "ERR blocking command of %d keys exceeds the limit of %d keys"
              .formatted(attempt.getKeys().size(), MAX_KEY_COUNT));
    }
    Connection connection = session.getConnection();
    var command = new BlockedCommand(session, node, waiters, request, handler, attempt);
    long waiterBytes = (long) KeyWaiters.BYTES_PER_KEY * command.awaitedKeys.size();
    if (!connection.getMemory().tryCharge(waiterBytes, true)) {
      throw new CommandException(ClientErrors.MEMORY_ERROR);
    }
    request.addArgumentBytes(waiterBytes);
    connection.runBlocking(request, ReadAheadBuffer.Blocker.POP, command::startCommand);
  }

  /** One of the keys may have been created. Thread-safe. */
  void signalWrite() {
    if (!signalled.getAndSet(true)) {
      connection
          .getScheduler()
          .execute(
              () -> {
                if (isWaitingForCheck()) {
                  checkKeys();
                }
              });
    }
  }

  /** Thread-safe. */
  public boolean isWaitingForCheck() {
    return phase instanceof Sleeping;
  }

  @Override
  public void onEnding() {
    signalWrite();
  }

  /** The queued tasks of a closed connection never complete. */
  @Override
  public void onClosed() {
    endWait();
  }

  private void startCommand() {
    startNanos = node.clock().getNanoTime();
    connection.getSequencer().releaseAdmission(request);
    connection.setCloseListener(this);
    // Attempts without an element would overload the source, until a successful one times out.
    boolean queuedAtSink =
        node.limits().forwardWrites()
            && node.getTopology().sink()
            && awaitedKeys.stream().anyMatch(waiters::hasWaiter)
            && BlockingHandler.hasValidArguments(attempt);
    waiters.addWaiter(awaitedKeys, this);
    if (queuedAtSink) {
      checkKeys();
    } else {
      submitTask(attempt, this::finishCommand);
    }
  }

  /** Waits again if {@code task} replies with a null, and otherwise runs {@code continuation}. */
  private void submitTask(Task task, Runnable continuation) {
    request.restartRequest(node.clock().getNanoTime());
    var routed = new RoutedTask(request, task, false, () -> finishTask(continuation));
    // An element that is popped for a disconnected client would be lost.
    routed.cancelOnClose(
        () -> {
          leaveQueue();
          finishAttempt();
        });
    request.setTimeoutHandler(this::stopWaiting);
    session.getRouter().submitTask(slot, routed);
  }

  private void finishTask(Runnable continuation) {
    // The wait between two tasks has only the command's own timeout.
    request.setTimeoutError(null);
    request.setTimeoutHandler(null);
    if (request.getReply().isError() || request.getReply().isNull()) {
      waiters.removeSharedSizes(awaitedKeys);
    }
    if (phase instanceof Ended) {
      session.finishRequest(request);
    } else if (request.getReply().isError()) {
      finishWithoutElement();
    } else if (request.getReply().isNull()) {
      recordEmptyKeys();
      scheduleCheck();
    } else {
      continuation.run();
    }
  }

  /** An overdue attempt also answers the waiters that started before it, and await no other key. */
  private void recordEmptyKeys() {

    if (isAttemptOverdue()) {
      Set<Key> emptyKeys = Set.copyOf(awaitedKeys);
      for (BlockedCommand waiter : waiters.getWaiters(awaitedKeys.getFirst())) {
        if (request.getReceivedNanos() - waiter.startNanos > 0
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
    request.releaseReplyReservation(connection.getMemory());
    finishAttempt();
    long maxDelayMillis = isAttemptOverdue() ? MAX_POLL_MILLIS : getRemainingMillis();
    long delayMillis = signalled.get() ? 0 : Math.min(pollMillis, maxDelayMillis);
    pollMillis = Math.min(2 * pollMillis, MAX_POLL_MILLIS);
    var sleeping = new Sleeping(++checkCount);
    phase = sleeping;
    connection
        .getScheduler()
        .schedule(
            Duration.ofMillis(Math.max(0, delayMillis)),
            () -> {
              if (phase.equals(sleeping)) {
                checkKeys();
              }
            });
  }

  private void checkKeys() {
    phase = new Running();
    boolean wasSignalled = signalled.getAndSet(false);
    var check = new SizeTask(awaitedKeys, waiters, !wasSignalled);
    submitUnlessEnded(check, () -> startAttempt(check.sizesByKey, wasSignalled));
  }

  /** Every waiter's periodic read sees an element, so only one attempt per element follows them. */
  private void startAttempt(Map<Key, RecordSize> sizesByKey, boolean wasSignalled) {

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
    if (overdue && -getRemainingMillis() > node.limits().holdTimeout().toMillis()) {
      request.getReply().setError(node.formatFailure(Failure.OVERLOADED, slot));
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
    boolean started = waiters.tryStartQueuedAttempt(scope, maxCount, this);
    if (started) {
      queuedScope = null;
      submitAttempt(scope);
    }
    return started;
  }

  private boolean tryStartAttempt(AttemptScope scope, int maxCount) {
    boolean started = waiters.tryStartAttempt(scope, maxCount);
    if (started) {
      leaveQueue();
      submitAttempt(scope);
    }
    return started;
  }

  private void submitAttempt(AttemptScope scope) {
    phase = new Attempting(scope);
    submitUnlessEnded(attempt, this::finishCommand);
  }

  private void leaveQueue() {
    if (queuedScope != null) {
      waiters.leaveQueue(queuedScope, this);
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
    if (phase instanceof Attempting(AttemptScope scope)) {
      waiters.finishAttempt(scope);
      phase = new Running();
    }
  }

  private void submitUnlessEnded(Task task, Runnable continuation) {
    if (session.getAuthentication().isRevoked()) {
      connection.closeAfterReplies();
    }
    if (foundEmpty && getRemainingMillis() <= 0) {
      request.dropReply();
      request.getReply().writeNullArray();
      finishWithoutElement();
    } else if (node.getTopology().sink() && !node.limits().forwardWrites()) {
      request.getReply().setError(node.formatFailure(Failure.READ_ONLY, slot));
      finishWithoutElement();
    } else if (connection.isReadAheadFull()) {
      request.getReply().setError(ClientErrors.MEMORY_ERROR);
      finishWithoutElement();
    } else {
      submitTask(task, continuation);
    }
  }

  private void finishWithoutElement() {
    stopWaiting();
    session.finishRequest(request);
  }

  /** Discards the commands that waited behind this one if the connection is ending. */
  private void stopWaiting() {
    if (connection.isEnding()) {
      connection.closeAfterReplies();
    }
    endWait();
  }

  private long getRemainingMillis() {
    return timeoutMillis - TimeUnit.NANOSECONDS.toMillis(node.clock().getNanoTime() - startNanos);
  }

  private void finishCommand() {
    endWait();
    session.finishRequest(request);
  }

  private void endWait() {
    connection.setCloseListener(null);
    leaveQueue();
    finishAttempt();
    phase = new Ended();
    waiters.removeWaiter(awaitedKeys, this);
  }
}
