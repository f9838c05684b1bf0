package io.headwater.bench.load;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.headwater.client.ClusterClient;
import io.headwater.client.Reply;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Visits every key of one stream with a fixed number of visits in progress. */
final class KeyScan {
  private static final long RETRY_DELAY_MILLIS = 200;
  private static final long RETRY_TIMEOUT_NANOS = 120_000_000_000L;

  /** Starts the work for one key, and calls {@code onCompletion} once, on the event loop. */
  interface Visitor {
    void visitKey(KeyScan scan, KeyKind kind, long id, Runnable onCompletion);
  }

  /** The ids {@code first, first + step, ...} below {@code playerEnd} and {@code matchEnd}. */
  record IdRange(int first, int step, long playerEnd, long matchEnd) {}

  private final EventLoop eventLoop;
  private final IdRange range;
  private final Visitor visitor;
  private final LongAdder visitedKeyCount;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private KeyKind nextKind = KeyKind.PROFILE;
  private long nextId;
  private int visitsInProgress;

  KeyScan(EventLoop eventLoop, IdRange range, LongAdder visitedKeyCount, Visitor visitor) {
    this.eventLoop = eventLoop;
    this.range = range;
    this.visitor = visitor;
    this.visitedKeyCount = visitedKeyCount;
    nextId = range.first();
  }

  CompletableFuture<Void> startScan(int concurrency) {
    for (int index = 0; index < concurrency; index++) {
      visitNextKey();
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

  private void visitNextKey() {
    if (nextId >= range.matchEnd() || completion.isDone()) {
      if (visitsInProgress == 0) {
        completion.complete(null);
      }
      return;
    }
    KeyKind kind = nextId < range.playerEnd() ? nextKind : KeyKind.MATCH;
    long id = nextId;
    nextKind =
        switch (kind) {
          case PROFILE -> KeyKind.INVENTORY;
          case INVENTORY -> KeyKind.MATCH;
          case MATCH -> KeyKind.PROFILE;
        };
    nextId += kind == KeyKind.MATCH ? range.step() : 0;
    visitsInProgress++;
    visitor.visitKey(this, kind, id, this::completeVisit);
  }

  private void completeVisit() {
    visitsInProgress--;
    visitedKeyCount.increment();
    visitNextKey();
  }
}
