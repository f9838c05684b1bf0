package io.headwater.bench.load;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.headwater.client.ClusterClient;
import io.headwater.client.Reply;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Visits keys, or groups of keys, with a fixed number of visits in progress. */
final class KeyScan {
  private static final int PROGRESS_INTERVAL_SECONDS = 5;
  private static final long RETRY_DELAY_MILLIS = 200;
  private static final long RETRY_TIMEOUT_NANOS = 120_000_000_000L;

  /** Starts the work for one index, and calls {@code onCompletion} once, on the event loop. */
  interface Visitor {
    void visitIndex(KeyScan scan, long index, Runnable onCompletion);
  }

  private final EventLoop eventLoop;
  private final PrimitiveIterator.OfLong indexes;
  private final Visitor visitor;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private int visitsInProgress;

  KeyScan(EventLoop eventLoop, LongStream indexes, Visitor visitor) {
    this.eventLoop = eventLoop;
    this.indexes = indexes.iterator();
    this.visitor = visitor;
  }

  /** Waits for {@code scans}, and runs {@code onProgress} at intervals meanwhile. */
  static void awaitScans(List<CompletableFuture<Void>> scans, Runnable onProgress)
      throws IOException, InterruptedException {
    var completion = CompletableFuture.allOf(scans.toArray(CompletableFuture<?>[]::new));
    while (true) {
      try {
        completion.get(PROGRESS_INTERVAL_SECONDS, TimeUnit.SECONDS);
        return;
      } catch (TimeoutException _) {
        onProgress.run();
      } catch (ExecutionException e) {
        throw new IOException(e.getCause() == null ? e.toString() : e.getCause().getMessage(), e);
      }
    }
  }

  CompletableFuture<Void> startScan(int concurrency) {
    for (int index = 0; index < concurrency; index++) {
      visitNextIndex();
    }
    return completion;
  }

  /** Sends an idempotent command until it succeeds; after two minutes the scan fails instead. */
  void sendUntilSuccess(ClusterClient client, byte[][] command, Consumer<Reply> callback) {
    sendUntilDeadline(client, command, callback, System.nanoTime() + RETRY_TIMEOUT_NANOS);
  }

  private void sendUntilDeadline(
      ClusterClient client, byte[][] command, Consumer<Reply> callback, long deadlineNanos) {
    client.sendToLeader(
        command,
        reply -> {
          if (reply.isSuccess()) {
            callback.accept(reply);
          } else if (System.nanoTime() - deadlineNanos > 0) {
            String text = new String(command[0], US_ASCII) + " " + new String(command[1], US_ASCII);
            completion.completeExceptionally(new IOException(text + " failed: " + reply.error()));
          } else if (!completion.isDone()) {
            Runnable retry = () -> sendUntilDeadline(client, command, callback, deadlineNanos);
            var _ = eventLoop.schedule(retry, RETRY_DELAY_MILLIS, MILLISECONDS);
          }
        });
  }

  private void visitNextIndex() {
    if (!indexes.hasNext() || completion.isDone()) {
      if (visitsInProgress == 0) {
        completion.complete(null);
      }
      return;
    }
    visitsInProgress++;
    visitor.visitIndex(this, indexes.nextLong(), this::completeVisit);
  }

  private void completeVisit() {
    visitsInProgress--;
    visitNextIndex();
  }
}
