package io.headwater.replication.session;

import java.util.ArrayList;
import java.util.List;

/**
 * The batches of packets that a sink's session has evaluated. A batch is at most one log entry, and
 * its actions run once that is applied, in the order of the batches.
 */
public final class InboundBatches {
  private final SessionScope scope;
  private List<Runnable> actions = new ArrayList<>();
  private boolean entryRequired;
  private int unappliedCount;

  public InboundBatches(SessionScope scope) {
    this.scope = scope;
  }

  /** Notes that the current batch has changed state that must be committed. */
  public void requireEntry() {
    entryRequired = true;
  }

  public boolean isEntryRequired() {
    return entryRequired;
  }

  /** Returns the number of batches that are proposed but not applied. */
  public int getUnappliedCount() {
    return unappliedCount;
  }

  /** Adds {@code action} to the current batch. */
  public void runAfterCommit(Runnable action) {
    actions.add(action);
  }

  /** Ends the current batch. If it waits for no entry, its actions run now. */
  public void commitBatch() {
    List<Runnable> batchActions = actions;
    actions = new ArrayList<>();
    if (!entryRequired && unappliedCount == 0) {
      batchActions.forEach(Runnable::run);
      return;
    }
    entryRequired = false;
    unappliedCount++;
    scope.commitState(
        () -> {
          unappliedCount--;
          batchActions.forEach(Runnable::run);
        });
  }
}
