package io.headwater.frontend.dispatch;

import io.headwater.command.CommandException;
import io.headwater.command.TaskBatch;
import io.headwater.forwarding.CrossSiteService;
import io.headwater.forwarding.ForwardedBatch;
import io.headwater.frontend.connection.ClientMetrics;
import io.headwater.keyspace.Failure;
import io.headwater.record.Version;

/** Presents a {@link RequestBatch} to the {@link CrossSiteService}. */
record ForwardedRequestBatch(RequestBatch batch) implements ForwardedBatch {
  /** Tasks that the source leaves for a later batch cross the link again, so batches stay small. */
  static final int MAX_ARGUMENT_BYTES = TaskBatch.MAX_WRITE_BYTES / 2;

  @Override
  public TaskBatch getTasks() {
    return batch;
  }

  @Override
  public long getMaxReplyBytes() {
    return Math.min(
        CrossSiteService.MAX_FORWARDED_BYTES,
        batch.tasks.stream().mapToLong(routed -> routed.request.getChargedReplyBytes()).sum());
  }

  @Override
  public boolean isCancelled() {
    return batch.isCancelled();
  }

  @Override
  public void onSuccess(int executedCount, int requiredReplyBytes, Version position) {
    batch.executedCount = executedCount;
    for (int index = 0; index < executedCount; index++) {
      if (addMissingInput(index)) {
        batch.executedCount = Math.min(batch.executedCount, index);
      }
    }
    if (requiredReplyBytes > CrossSiteService.MAX_FORWARDED_BYTES) {
      batch
          .getReply(batch.executedCount++)
          .setError(
              CommandException.createSizeError(
                      "forwarded reply", requiredReplyBytes, CrossSiteService.MAX_FORWARDED_BYTES)
                  .getMessage());
    } else if (requiredReplyBytes > 0) {
      // The reply may grow before the task runs again.
      batch
          .tasks
          .get(executedCount)
          .request
          .setRequiredReplyBytes(requiredReplyBytes + requiredReplyBytes / 8L);
    }
    batch
        .queue
        .dispatcher
        .node
        .metrics()
        .addCount(ClientMetrics.Counter.FORWARDED_COMMANDS, executedCount);
    batch.completeBatch(position);
  }

  private boolean addMissingInput(int index) {
    return batch.getReply(index).isError()
        && batch
            .getTask(index)
            .addMissingInput(batch.getReply(index).getErrorMessage(), index > batch.executedCount);
  }

  @Override
  public void onFailure(Failure failure) {
    batch.onFailure(failure);
  }
}
