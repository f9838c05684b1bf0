package io.headwater.resp;

import io.headwater.command.ReplyWriter;
import io.headwater.command.Task;
import io.headwater.runtime.LargeAllocations;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Runs the scripts that have no keys, and therefore no partition, on a thread of its own: they may
 * take too long for an event loop. Each connection has at most one in the queue. Thread-safe.
 */
final class KeylessScriptRunner implements AutoCloseable {
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("script").daemon().factory());

  /** Runs {@code task} and finishes {@code request}. Call this on the connection's event loop. */
  void submitTask(Connection connection, Request request, Task task) {
    connection.runAlone(request, () -> startTask(connection, request, task));
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void startTask(Connection connection, Request request, Task task) {
    connection.addSubmittedBatches(1);
    var _ =
        CompletableFuture.runAsync(() -> evaluateTask(connection, request, task), executor)
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure == null) {
                    connection.finishRequest(request);
                  } else {
                    connection.channel.pipeline().fireExceptionCaught(failure);
                  }
                  connection.addSubmittedBatches(-1);
                },
                connection.channel.eventLoop());
  }

  private static void evaluateTask(Connection connection, Request request, Task task) {
    if (!connection.channel.isOpen()) {
      return;
    }
    ReplyWriter reply = request.reply;
    LargeAllocations.runTask(() -> task.evaluateWithoutKeys(reply));
    if (!request.tryChargeReply(connection.memory, reply.getHeapBytes(), true)) {
      reply.setError(Routing.MEMORY_ERROR);
    }
  }
}
