package io.headwater.forwarding;

import io.headwater.replication.LeaderView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The {@link ConfirmationQuery}s that wait at a partition's leader. */
final class ConfirmationWaiters {
  private record Waiter(
      ConfirmationQuery query, long startNanos, CompletableFuture<Integer> result) {}

  private final ForwardingContext context;
  private final LeaderView view;
  private final ReplyQueue replies;
  private final List<Waiter> waiters = new ArrayList<>();

  ConfirmationWaiters(ForwardingContext context, LeaderView view, ReplyQueue replies) {
    this.context = context;
    this.view = view;
    this.replies = replies;
  }

  void addWaiter(ConfirmationQuery query, CompletableFuture<Integer> result) {
    var waiter = new Waiter(query, context.clock().getNanoTime(), result);
    if (!tryAnswerWaiter(waiter)) {
      waiters.add(waiter);
      view.getSinkNames().forEach(replies::scheduleFlush);
    }
  }

  void answerWaiters() {
    waiters.removeIf(this::tryAnswerWaiter);
  }

  void failWaiters(RuntimeException cause) {
    waiters.forEach(waiter -> waiter.result.completeExceptionally(cause));
  }

  private boolean tryAnswerWaiter(Waiter waiter) {
    ConfirmationQuery query = waiter.query;
    int sinkCount = view.countConfirmedSinks(query.position());
    if (view.isLost(query.position())) {
      waiter.result.complete(ConfirmationQuery.LOST);
    } else if (sinkCount >= query.requiredCount()
        || context.hasElapsed(Duration.ofMillis(query.timeoutMillis()), waiter.startNanos)) {
      waiter.result.complete(sinkCount);
    }
    return waiter.result.isDone();
  }
}
