package io.headwater.resp;

import io.headwater.command.BlockingHandler;
import io.headwater.command.CommandException;
import io.headwater.command.Invocation;
import io.headwater.command.ReplyWriter;
import io.headwater.command.Task;
import io.headwater.keyspace.Keyspace;
import io.headwater.record.Key;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

  /** Replies with a null if none of {@code keys} exists, and sets their {@code elementCounts}. */
  private record ExistenceTask(List<Key> keys, Map<Key, Integer> elementCounts) implements Task {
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
      elementCounts.clear();
      for (Key key : keys) {
        byte[] record = keyspace.getRecord(key);
        if (record != null) {
          elementCounts.put(key, BlockingHandler.countElements(record));
        }
      }
      if (elementCounts.isEmpty()) {
        reply.writeNull();
      } else {
        reply.writeOk();
      }
    }
  }

  private final Connection connection;
  private final Request request;
  private final Task attempt;
  private final List<Key> awaitedKeys;
  private final int slot;
  private final long timeoutMillis;
  private final AtomicBoolean signalled = new AtomicBoolean();

  private long startNanos;
  private boolean attempted;
  private long pollMillis = MIN_POLL_MILLIS;

  /** Null while a task is in progress, and after the reply. */
  private @Nullable Future<?> pollTimer;

  /** The key for which {@link KeyWaiters#tryStartAttempt} has counted the current attempt. */
  private @Nullable Key attemptedKey;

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
            if (pollTimer != null && pollTimer.cancel(false)) {
              checkKeys();
            }
          });
    }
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
            && awaitedKeys.stream().allMatch(server.keyWaiters::hasWaiter);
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
    attempted |= task.isWrite();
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
                finishWithoutElement();
              } else if (request.reply.isNull()) {
                scheduleCheck();
              } else {
                continuation.run();
              }
            });
    // An element that is popped for a disconnected client would be lost.
    routed.cancelledByClose = true;
    request.timeoutHandler = this::stopWaiting;
    connection.submitTask(slot, routed);
  }

  private void scheduleCheck() {
    request.releaseReplyReservation(connection.memory);
    finishAttempt();
    long delayMillis = signalled.get() ? 0 : Math.min(pollMillis, getRemainingMillis());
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
    var check = new ExistenceTask(awaitedKeys, new LinkedHashMap<>());
    submitUnlessEnded(check, () -> startAttempt(check.elementCounts, wasSignalled));
  }

  /** Every waiter's periodic read sees an element, so only one attempt per element follows them. */
  private void startAttempt(Map<Key, Integer> elementCounts, boolean wasSignalled) {
    if (!connection.isOpen()) {
      return;
    }
    for (Map.Entry<Key, Integer> entry : elementCounts.entrySet()) {
      int maxCount = wasSignalled ? Integer.MAX_VALUE : entry.getValue();
      if (connection.server.keyWaiters.tryStartAttempt(entry.getKey(), maxCount)) {
        attemptedKey = entry.getKey();
        submitUnlessEnded(attempt, this::finishCommand);
        return;
      }
    }
    scheduleCheck();
  }

  private void finishAttempt() {
    if (attemptedKey != null) {
      connection.server.keyWaiters.finishAttempt(attemptedKey);
      attemptedKey = null;
    }
  }

  private void submitUnlessEnded(Task task, Runnable continuation) {
    if (connection.session.authentication.isRevoked()) {
      connection.closeAfterReplies();
    }
    if (getRemainingMillis() <= 0 && !attempted) {
      // Only the source can tell that the keys are empty.
      submitTask(attempt, this::finishCommand);
    } else if (getRemainingMillis() <= 0) {
      request.dropReply();
      request.reply.writeNullArray();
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
    finishAttempt();
    connection.server.keyWaiters.removeWaiter(awaitedKeys, this);
  }
}
