package io.headwater.frontend.dispatch;

import io.headwater.command.ReplyWriter;
import io.headwater.command.Task;
import io.headwater.frontend.connection.ClientErrors;
import io.headwater.frontend.connection.Connection;
import io.headwater.frontend.connection.Request;
import io.headwater.keyspace.TimeSliceException;
import io.headwater.keyspace.WorkMeter;
import io.headwater.runtime.RequestBudget;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Runs the scripts that have no keys, and therefore no partition, on a thread of its own: they may
 * take too long for an event loop. So may a query. Each connection has at most one in the queue.
 * Thread-safe.
 */
public final class KeylessScriptRunner implements AutoCloseable {
  /**
   * About a millisecond, and several times the cost of {@code COMMAND} or {@code CLUSTER SLOTS}.
   */
  private static final long MAX_INLINE_QUERY_UNITS = 4 << 20;

  private final ThreadPoolExecutor executor =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("script").daemon().factory());

  /** Runs {@code task} and finishes {@code request}. Call this on the connection's event loop. */
  public void submitTask(Connection connection, Request request, Task task) {
    submitWork(
        connection,
        request,
        () -> {
          ReplyWriter reply = request.getReply();
          task.evaluateWithoutKeys(reply);
          request.chargeReplyOrFail(connection.getMemory());
        },
        () -> connection.getSequencer().finishRequest(request));
  }

  /**
   * Runs {@code query} at once, and again on the thread if it is costly. It must not throw {@link
   * io.headwater.command.CommandException}. Then runs {@code continuation} on the event loop.
   */
  public void runQuery(
      Connection connection, Request request, Runnable query, Runnable continuation) {
    try {
      WorkMeter.runWithLimit(MAX_INLINE_QUERY_UNITS, query);
    } catch (TimeSliceException _) {
      request.dropReply();
      submitWork(connection, request, query, continuation);
      return;
    }
    continuation.run();
  }

  /** Returns the executor of the thread, which tests occupy. */
  public Executor getExecutor() {
    return executor;
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void submitWork(
      Connection connection, Request request, Runnable work, Runnable continuation) {
    connection
        .getSequencer()
        .runAlone(request, () -> startWork(connection, request, work, continuation));
  }

  private void startWork(
      Connection connection, Request request, Runnable work, Runnable continuation) {
    connection.getSequencer().addSubmittedWork(1);
    // Work that has started is not abandoned, because it may use the session.
    Executor cancellingExecutor =
        job -> {
          request.setTimeoutHandler(
              () -> {
                if (executor.remove(job)) {
                  request.getReply().setError(ClientErrors.READ_TIMEOUT_ERROR);
                  continuation.run();
                  connection.getSequencer().addSubmittedWork(-1);
                }
              });
          executor.execute(job);
        };
    var _ =
        CompletableFuture.supplyAsync(() -> tryRunWork(connection, work), cancellingExecutor)
            .thenAcceptAsync(
                finished -> {
                  if (finished) {
                    continuation.run();
                  }
                },
                connection.getScheduler())
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure != null) {
                    connection.closeAfterFailure(failure);
                  }
                  connection.getSequencer().addSubmittedWork(-1);
                },
                connection.getScheduler());
  }

  private static boolean tryRunWork(Connection connection, Runnable work) {
    if (!connection.isOpen()) {
      return false;
    }
    RequestBudget.runTask(
        () -> new RequestBudget(RequestBudget.Kind.LARGE_REQUEST).runWithin(work));
    return true;
  }
}
