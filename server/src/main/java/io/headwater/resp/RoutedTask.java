package io.headwater.resp;

import io.headwater.command.Task;
import io.headwater.keyspace.Failure;
import org.jspecify.annotations.Nullable;

/** A task on its way to a partition, and the request that receives its reply. */
final class RoutedTask {
  final Request request;
  final Task task;

  /** Runs on the event loop once the reply is complete. */
  final Runnable completionHandler;

  boolean followerAllowed;
  boolean held;

  /** Whether a failed attempt is repeated at a follower, because no client can be redirected. */
  boolean retriedAtFollower;

  /** Whether the task must not start once its connection is ending. */
  boolean cancelledByClose;

  /** Whether a full disk refused a batch with this task and other writes, so it runs alone. */
  boolean isolated;

  /** Runs whenever the task is held until its client has read earlier replies. */
  @Nullable Runnable backpressureHandler;

  /** Why the last attempt failed, or null. */
  @Nullable Failure failure;

  RoutedTask(Request request, Task task, boolean followerAllowed, Runnable completionHandler) {
    this.request = request;
    this.task = task;
    this.followerAllowed = followerAllowed && !task.isWrite();
    this.completionHandler = completionHandler;
  }

  /** Returns whether the task is a write, or the poll of a blocking pop. */
  boolean belongsToWrite() {
    return task.isWrite() || cancelledByClose;
  }
}
