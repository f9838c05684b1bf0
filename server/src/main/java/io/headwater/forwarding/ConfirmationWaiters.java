package io.headwater.forwarding;

import io.headwater.replication.LeaderView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The {@link ConfirmationQuery}s that wait at a partition's leader. */
final class ConfirmationWaiters {
  private record Waiter(
      ConfirmationQuery query, long startNanos, CompletableFuture<Confirmation> result) {}

  private final ForwardingContext context;
  private final LeaderView view;
  private final ReplyQueue replies;
  private final List<Waiter> waiters = new ArrayList<>();

  ConfirmationWaiters(ForwardingContext context, LeaderView view, ReplyQueue replies) {
    this.context = context;
    this.view = view;
    this.replies = replies;
  }

  void addWaiter(ConfirmationQuery query, CompletableFuture<Confirmation> result) {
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
    Set<String> sinkNames = view.listConfirmedSinks(query.position());
    if (view.isLost(query.position())) {
      waiter.result.complete(Confirmation.LOST);
    } else if (sinkNames.size() >= query.requiredCount()
        || context.hasElapsed(Duration.ofMillis(query.timeoutMillis()), waiter.startNanos)) {
      waiter.result.complete(new Confirmation(sinkNames, false));
    }
    return waiter.result.isDone();
  }
}
