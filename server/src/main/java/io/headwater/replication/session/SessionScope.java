package io.headwater.replication.session;

import io.headwater.partition.scheduling.LeaderScheduler;
import io.headwater.replication.state.LeaderContext;
import io.headwater.runtime.BackgroundExecutor;
import io.headwater.runtime.HeapBudget;
import io.headwater.storage.PartitionView;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** The lifetime of one end of a session. Continuations do not run once it is closed. */
public final class SessionScope {
  private final LeaderContext context;
  private final long heapShareBytes;
  private final List<HeapBudget.Account> accounts = new ArrayList<>();
  private boolean closed;
  private double readPriority;

  public SessionScope(LeaderContext context) {
    this.context = context;
    this.heapShareBytes = context.getConfig().heapShareBytes();
  }

  /** Returns the partition's share of the heap when the session began. Both ends rely on it. */
  public long getHeapShareBytes() {
    return heapShareBytes;
  }

  public boolean isClosed() {
    return closed;
  }

  public void closeScope() {
    closed = true;
    accounts.forEach(HeapBudget.Account::closeAccount);
  }

  /** Returns an account of {@code budget} that is closed with this scope. */
  public HeapBudget.Account openAccount(HeapBudget budget) {
    accounts.add(budget.openAccount());
    return accounts.getLast();
  }

  /** See {@link LeaderContext#commitState}. */
  public void commitState(Runnable onApplied) {
    context.commitState(() -> runIfOpen(onApplied));
  }

  /** See {@link LeaderScheduler#execute}. */
  public void executeTask(Runnable task) {
    context.getScheduler().execute(() -> runIfOpen(task));
  }

  /** See {@link ReadAdmission#requestAdmission}. */
  public void setReadPriority(double priority) {
    readPriority = priority;
  }

  /** See {@link ReadAdmission#requestAdmission}. */
  public void requestReadAdmission(Runnable task) {
    context
        .site()
        .readAdmission()
        .requestAdmission(context.leader(), readPriority, () -> runIfOpen(task));
  }

  /** See {@link LeaderScheduler#readInBackground}. */
  public <T> void readInBackground(
      long estimatedBytes, Function<PartitionView, T> work, Consumer<T> continuation) {
    context
        .getScheduler()
        .readInBackground(
            estimatedBytes, work, result -> runIfOpen(() -> continuation.accept(result)));
  }

  /** See {@link BackgroundExecutor#isThrottling}. */
  public boolean isThrottled() {
    return getExecutor().isThrottling();
  }

  /** Charges {@code byteCount} to the background rate limit, and runs {@code task} in its turn. */
  public void awaitRateLimit(long byteCount, Runnable task) {
    getExecutor()
        .submit(
            () -> {
              executeTask(task);
              return byteCount;
            });
  }

  private BackgroundExecutor getExecutor() {
    return context.getReplica().getContext().backgroundExecutor();
  }

  private void runIfOpen(Runnable task) {
    if (!closed) {
      task.run();
    }
  }
}
