package io.headwater.forwarding;

import io.headwater.command.TaskBatch;
import io.headwater.command.TaskCodec;
import io.headwater.keyspace.Failure;
import io.headwater.record.Version;

/**
 * Tasks that a sink sends to the source. The batch belongs to the {@link CrossSiteService} until
 * one of its callbacks runs, on any thread. They must not block.
 */
public interface ForwardedBatch {
  /**
   * Returns the tasks, which must be {@link TaskCodec#isEncodable encodable}, and their reply
   * writers.
   */
  TaskBatch getTasks();

  /**
   * Returns the memory that is charged for all replies. The source stops at a task that exceeds it.
   */
  long getMaxReplyBytes();

  /** Returns whether the batch must fail instead of being sent, or sent again. Thread-safe. */
  boolean isCancelled();

  /**
   * The first {@code executedCount} tasks have taken effect at both sites, and their replies are
   * written. The others have not run.
   *
   * @param requiredReplyBytes the size of the next task's reply if that did not fit, and otherwise
   *     0
   * @param position includes the changes of the executed tasks
   */
  void onSuccess(int executedCount, int requiredReplyBytes, Version position);

  void onFailure(Failure failure);
}
