package io.headwater.forwarding;

import io.headwater.keyspace.Failure;
import io.headwater.partition.leader.PartitionLeader;
import io.headwater.replication.LeaderView;
import io.headwater.replication.ReplicationControl;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The forwarding state of one partition's leader, from its first use until the term ends. */
final class PartitionForwarder implements LeaderView.Listener {
  final RequestSender sender;
  final RequestReceiver receiver;
  final ConfirmationWaiters waiters;

  private final PartitionLeader leader;
  private final ReplyQueue replies;
  private final Runnable onStopped;
  private boolean draining;
  private @Nullable Runnable onDrained;

  PartitionForwarder(ForwardingContext context, LeaderView view, Runnable onStopped) {
    this.leader = view.getLeader();
    this.onStopped = onStopped;
    replies = new ReplyQueue(context, view);
    sender = new RequestSender(context, view);
    receiver = new RequestReceiver(context, view, replies);
    waiters = new ConfirmationWaiters(context, view, replies);
    leader.getScheduler().scheduleRepeatedly(Duration.ofSeconds(1), receiver::evictExpiredRequests);
  }

  void submitRequest(ForwardedBatch batch, ForwardMessage.Request request) {
    if (draining) {
      batch.onFailure(Failure.UNAVAILABLE);
    } else {
      sender.submitRequest(batch, request);
    }
  }

  /** Refuses further batches, and runs {@code callback} once the accepted ones have finished. */
  void drainRequests(Runnable callback) {
    draining = true;
    onDrained = callback;
    onProgress();
  }

  @Override
  public void onProgress() {
    sender.advanceRequests();
    receiver.replyToAppliedOperations();
    waiters.answerWaiters();
    if (onDrained != null && sender.isIdle()) {
      onDrained.run();
      onDrained = null;
    }
  }

  @Override
  public void onLeadershipLost() {
    onStopped.run();
    replies.closeQueue();
    sender.abortRequests();
    receiver.closeReceiver();
    waiters.failWaiters(
        new ReplicationControl.NotLeaderException(leader.getReplica().getPartition()));
  }
}
