package io.headwater.forwarding;

import io.headwater.command.Arguments;
import io.headwater.command.Task;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.Operation;
import io.headwater.link.Packet;
import io.headwater.partition.leader.ReplicaView;
import io.headwater.record.Key;
import io.headwater.record.Version;
import io.headwater.replication.LeaderView;
import io.headwater.runtime.HeapBudget;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** At the source's leader, admits the requests of sinks and runs them as write operations. */
final class RequestReceiver {

  private final ForwardingContext context;
  private final LeaderView view;
  private final ReplicaView replica;
  private final ReplyQueue replies;
  private final HeapBudget.Account logMemory;
  private final Map<LeaderView.Session, RequestLog> logs = new HashMap<>();
  private final Deque<ForwardedOperation> committedOperations = new ArrayDeque<>();
  private boolean closed;

  RequestReceiver(ForwardingContext context, LeaderView view, ReplyQueue replies) {
    this.context = context;
    this.view = view;
    this.replica = view.getLeader().getReplica();
    this.replies = replies;
    this.logMemory = context.replyBudget().openAccount();
  }

  /**
   * Runs {@code releaseMemory} once it holds neither {@code request} nor its reply.
   *
   * @param receivedNanos when the node received {@code request}, before any wait for the
   *     partition's thread
   */
  void receiveRequest(
      String site,
      Packet packet,
      ForwardMessage.Request request,
      long receivedNanos,
      Function<Arguments, Task> taskFactory,
      Runnable releaseMemory) {
    RequestLog log = findLog(site, packet);
    if (log == null
        || !view.isStreamingTo(site, packet.sessionId())
        || !log.tryAddRequest(packet.offset())) {
      releaseMemory.run();
      sendLoggedReply(site, packet, Failure.SOURCE_UNAVAILABLE);
      return;
    }
    Consumer<ForwardMessage> replySender =
        message -> {
          Packet reply = message.createReplyPacket(packet);
          replies.addReply(
              site,
              reply,
              () -> {
                releaseMemory.run();
                log.recordReply(reply);
              });
        };
    // A refusal is better than the unknown outcome of a write that the sink does not show in time.
    Key firstKey = request.keys().getFirst();
    if (view.getStreamDelayMillis(site) > context.timeout().toMillis() / 2) {
      replySender.accept(new ForwardMessage.Failed(Failure.SINK_BEHIND));
    } else if (view.hasGap(site, firstKey)) {
      boolean imminent = view.prioritizeRepair(site, firstKey);
      replySender.accept(
          new ForwardMessage.Failed(imminent ? Failure.SLOT_REPAIRING : Failure.SINK_BEHIND));
    } else {
      context
          .service()
          .submitWrites(
              packet.partition(),
              List.of(new ForwardedOperation(request, receivedNanos, taskFactory, replySender)));
    }
  }

  /** Answers a {@link ForwardMessage.OutcomeQuery}. */
  void receiveQuery(String site, Packet packet) {
    sendLoggedReply(site, packet, Failure.UNANSWERED);
  }

  void evictExpiredRequests() {
    logs.entrySet()
        .removeIf(
            entry -> {
              LeaderView.Session session = entry.getKey();
              boolean current = view.isStreamingTo(session.remoteSite(), session.sessionId());
              return entry.getValue().evictExpiredEntries(current);
            });
  }

  /** Replies to the operations whose changes are applied, and so are in the stream's queue. */
  void replyToAppliedOperations() {
    Version applied = replica.getAppliedState().position();
    while (!committedOperations.isEmpty()
        && !committedOperations.element().position.isAfter(applied)) {
      committedOperations.remove().sendResult(applied);
    }
  }

  /** Replies without waiting for changes to be applied, because the leadership has ended. */
  void closeReceiver() {
    closed = true;
    logMemory.closeAccount();
    committedOperations.forEach(operation -> operation.sendResult(operation.position));
  }

  /** Returns null unless the session of {@code packet} is current or has had recent requests. */
  private @Nullable RequestLog findLog(String site, Packet packet) {
    return logs.computeIfAbsent(
        new LeaderView.Session(site, packet.sessionId()),
        _ ->
            view.isStreamingTo(site, packet.sessionId())
                ? new RequestLog(context, logMemory)
                : null);
  }

  private void sendLoggedReply(String site, Packet packet, Failure failureWithoutLog) {
    RequestLog log = findLog(site, packet);
    Packet reply =
        log == null
            ? new ForwardMessage.Failed(failureWithoutLog).createReplyPacket(packet)
            : log.findReply(packet);
    if (reply != null) {
      replies.addReply(site, reply, () -> {});
    }
  }

  private void finishOperation(ForwardedOperation operation) {
    if (closed) {
      operation.sendResult(operation.position);
    } else {
      committedOperations.add(operation);
      view.getLeader().getScheduler().runTask(this::replyToAppliedOperations);
    }
  }

  private final class ForwardedOperation implements Operation {
    private final ForwardMessage.Request request;
    private final Function<Arguments, Task> taskFactory;
    private final Consumer<ForwardMessage> replySender;
    private final long receivedNanos;

    /**
     * Whether the last run started too late for its reply and changes to reach the sink in time.
     */
    private boolean expired;

    /** Null if the request has {@link #expired}, or the base of a delta has changed. */
    private @Nullable List<byte[]> encodedReplies;

    private int requiredReplyBytes;

    /** After a success, a position that includes the changes. */
    private Version position = Version.ZERO;

    ForwardedOperation(
        ForwardMessage.Request request,
        long receivedNanos,
        Function<Arguments, Task> taskFactory,
        Consumer<ForwardMessage> replySender) {
      this.request = request;
      this.receivedNanos = receivedNanos;
      this.taskFactory = taskFactory;
      this.replySender = replySender;
    }

    @Override
    public List<Key> getKeys() {
      return request.keys();
    }

    @Override
    public boolean containsScript() {
      return request.containsScript();
    }

    @Override
    public boolean isForwarded() {
      return true;
    }

    @Override
    public void execute(Keyspace keyspace) {
      encodedReplies = null;
      expired = context.hasElapsed(context.timeout().dividedBy(2), receivedNanos);
      if (expired) {
        return;
      }
      DecodedBatch batch = DecodedBatch.decodeRequest(request, keyspace, taskFactory);
      if (batch != null) {
        encodedReplies =
            IntStream.range(0, batch.executeTasks(keyspace))
                .mapToObj(index -> batch.getReply(index).encodeReply())
                .toList();
        requiredReplyBytes = batch.getRequiredReplyBytes();
      }
    }

    @Override
    public void setPosition(Version evaluatedPosition) {
      position = evaluatedPosition;
    }

    @Override
    public void onSuccess() {
      replica.getScheduler().execute(() -> finishOperation(this));
    }

    @Override
    public void onFailure(Failure failure) {
      var failed =
          new ForwardMessage.Failed(
              switch (failure) {
                case NOT_LEADER, UNAVAILABLE, NO_LEASE, LOADING, READ_ONLY ->
                    Failure.SOURCE_UNAVAILABLE;
                default -> failure;
              });
      replica.getScheduler().execute(() -> replySender.accept(failed));
    }

    private void sendResult(Version replyPosition) {
      if (expired) {
        replySender.accept(new ForwardMessage.Failed(Failure.OVERLOADED));
        return;
      }
      replySender.accept(
          encodedReplies == null
              ? new ForwardMessage.BaseChanged()
              : new ForwardMessage.Executed(replyPosition, requiredReplyBytes, encodedReplies));
    }
  }
}
