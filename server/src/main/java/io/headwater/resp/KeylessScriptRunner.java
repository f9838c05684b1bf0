package io.headwater.resp;

import io.headwater.command.ReplyWriter;
import io.headwater.command.Task;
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
final class KeylessScriptRunner implements AutoCloseable {
  /**
   * About a millisecond, and several times the cost of {@code COMMAND} or {@code CLUSTER SLOTS}.
   */
  private static final long MAX_INLINE_QUERY_UNITS = 4 << 20;

  final ThreadPoolExecutor executor =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("script").daemon().factory());

  /** Runs {@code task} and finishes {@code request}. Call this on the connection's event loop. */
  void submitTask(Connection connection, Request request, Task task) {
    submitWork(
        connection,
        request,
        () -> {
          ReplyWriter reply = request.reply;
          task.evaluateWithoutKeys(reply);
          request.chargeReplyOrFail(connection.memory);
        },
        () -> connection.finishRequest(request));
  }

  /**
   * Runs {@code query} at once, and again on the thread if it is costly. It must not throw {@link
   * io.headwater.command.CommandException}. Then runs {@code continuation} on the event loop.
   */
  void runQuery(Connection connection, Request request, Runnable query, Runnable continuation) {
    try {
      WorkMeter.runWithLimit(MAX_INLINE_QUERY_UNITS, query);
    } catch (TimeSliceException _) {
      request.dropReply();
      submitWork(connection, request, query, continuation);
      return;
    }
    continuation.run();
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void submitWork(
      Connection connection, Request request, Runnable work, Runnable continuation) {
    connection.runAlone(request, () -> startWork(connection, request, work, continuation));
  }

  private void startWork(
      Connection connection, Request request, Runnable work, Runnable continuation) {
    connection.addSubmittedBatches(1);
    // Work that has started is not abandoned, because it may use the session.
    Executor cancellingExecutor =
        job -> {
          request.timeoutHandler =
              () -> {
                if (executor.remove(job)) {
                  request.reply.setError(Routing.READ_TIMEOUT_ERROR);
                  continuation.run();
                  connection.addSubmittedBatches(-1);
                }
              };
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
                connection.channel.eventLoop())
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure != null) {
                    connection.channel.pipeline().fireExceptionCaught(failure);
                  }
                  connection.addSubmittedBatches(-1);
                },
                connection.channel.eventLoop());
  }

  private static boolean tryRunWork(Connection connection, Runnable work) {
    if (!connection.channel.isOpen()) {
      return false;
    }
    RequestBudget.runTask(
        () -> new RequestBudget(RequestBudget.Kind.LARGE_REQUEST).runWithin(work));
    return true;
  }
}
