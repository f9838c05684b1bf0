package io.headwater.frontend.dispatch;

import io.headwater.command.Task;
import io.headwater.frontend.connection.Request;
import io.headwater.keyspace.Failure;
import org.jspecify.annotations.Nullable;

/** A task on its way to a partition, and the request that receives its reply. */
public final class RoutedTask {
  final Request request;
  final Task task;

  /** Runs on the event loop once the reply is complete. */
  final Runnable completionHandler;

  boolean followerAllowed;
  boolean held;

  boolean retriedAtFollower;

  boolean cancelledByClose;

  /** The failure of a batch whose tasks now run alone, or null. */
  @Nullable Failure isolationCause;

  @Nullable Runnable backpressureHandler;

  /** Why the last attempt failed, or null. */
  @Nullable Failure failure;

  /** The error of an earlier write of the slot that the client may repeat, or null. */
  @Nullable String inheritedError;

  public RoutedTask(
      Request request, Task task, boolean followerAllowed, Runnable completionHandler) {
    this.request = request;
    this.task = task;
    this.followerAllowed = followerAllowed && !task.isWrite();
    this.completionHandler = completionHandler;
  }

  /** Repeats a failed attempt at a follower too. Use it if no client can be redirected. */
  public void allowRetryAtFollower() {
    retriedAtFollower = true;
  }

  /**
   * Keeps the task from starting once its connection is ending.
   *
   * @param onBackpressure runs whenever the task is held until its client has read earlier replies
   */
  public void cancelOnClose(Runnable onBackpressure) {
    cancelledByClose = true;
    backpressureHandler = onBackpressure;
  }

  /** Returns whether the task is a write, or the poll of a blocking pop. */
  boolean belongsToWrite() {
    return task.isWrite() || cancelledByClose;
  }
}
