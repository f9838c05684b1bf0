package io.headwater.cluster.sites;

import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.OperationException;
import io.headwater.runtime.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats an asynchronous step, one run at a time. */
public final class BackgroundStep {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackgroundStep.class);

  private final ControlContext context;
  private final String name;

  private boolean running;
  private boolean hasRun;
  private long endNanos;
  private String lastFailure = "";

  public BackgroundStep(ControlContext context, String name) {
    this.context = context;
    this.name = name;
  }

  /** Starts {@code step} unless a run is in progress or has ended within {@code interval}. */
  public void startIfDue(Duration interval, Supplier<CompletableFuture<?>> step) {
    if (running || (hasRun && !context.hasPassed(endNanos + interval.toNanos()))) {
      return;
    }
    running = true;
    Futures.endChain(
        CompletableFuture.completedFuture(step)
            .thenCompose(supplier -> supplier.get().thenApply(_ -> ""))
            .exceptionally(BackgroundStep::describeFailure)
            .thenAccept(this::finishRun));
  }

  private static String describeFailure(Throwable failure) {
    Throwable cause = OperationException.unwrapFailure(failure);
    return cause instanceof OperationException
        ? String.valueOf(cause.getMessage())
        : cause.toString();
  }

  private void finishRun(String failure) {
    if (!failure.isEmpty() && !failure.equals(lastFailure)) {
      LOGGER.warn("{} failed and will be retried: {}", name, failure);
    }
    lastFailure = failure;
    running = false;
    hasRun = true;
    endNanos = context.clock().getNanoTime();
  }
}
