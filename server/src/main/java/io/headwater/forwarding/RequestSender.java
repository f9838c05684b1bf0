package io.headwater.forwarding;

import io.headwater.command.TaskBatch;
import io.headwater.keyspace.Failure;
import io.headwater.link.Packet;
import io.headwater.link.SiteLink;
import io.headwater.partition.leader.ReplicaView;
import io.headwater.partition.log.PartitionState;
import io.headwater.partition.repair.Quarantine;
import io.headwater.record.Key;
import io.headwater.record.Version;
import io.headwater.replication.LeaderView;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * At a sink's leader, the forwarded batches from their encoding until the sink has applied them.
 */
final class RequestSender {
  /** How long a batch may still finish after the connection that carried it was lost. */
  private static final Duration LINK_LOSS_TIMEOUT = Duration.ofSeconds(1);

  /** How often the source is asked about a request that has had no reply for this long. */
  private static final Duration QUERY_INTERVAL = Duration.ofMillis(400);

  private record UnsentRequest(
      ForwardedBatch batch, ForwardMessage.Request request, long startNanos) {}

  private record SentRequest(
      ForwardedBatch batch,
      LeaderView.Session session,
      SiteLink link,
      long connectionNumber,
      long sendNanos) {}

  /**
   * A batch that the source has committed; the fields are those of {@link ForwardMessage.Executed}.
   */
  private record UnappliedRequest(
      SentRequest sent, Version position, int executedCount, int requiredReplyBytes) {}

  private final ForwardingContext context;
  private final LeaderView view;
  private final ReplicaView replica;
  private final Deque<UnsentRequest> unsentRequests = new ArrayDeque<>();
  private final Map<Long, SentRequest> sentRequestsByNumber = new LinkedHashMap<>();
  private final Deque<UnappliedRequest> unappliedRequests = new ArrayDeque<>();
  private long lastRequestNumber;
  private long lastQueryNanos;

  RequestSender(ForwardingContext context, LeaderView view) {
    this.context = context;
    this.view = view;
    this.lastQueryNanos = context.clock().getNanoTime();
    this.replica = view.getLeader().getReplica();
  }

  void submitRequest(ForwardedBatch batch, ForwardMessage.Request request) {
    unsentRequests.add(new UnsentRequest(batch, request, context.clock().getNanoTime()));
    sendRequests();
  }

  void receiveReply(String site, Packet packet, ForwardMessage reply) {
    SentRequest sent = sentRequestsByNumber.get(packet.offset());
    if (sent == null || !sent.session.equals(new LeaderView.Session(site, packet.sessionId()))) {
      return;
    }
    sentRequestsByNumber.remove(packet.offset());
    TaskBatch tasks = sent.batch.getTasks();
    switch (reply) {
      case ForwardMessage.Executed executed
          when executed.replies().size() <= tasks.getTaskCount() -> {
        for (int index = 0; index < executed.replies().size(); index++) {
          tasks.getReply(index).writeEncodedReply(executed.replies().get(index));
        }
        unappliedRequests.add(
            new UnappliedRequest(
                sent,
                executed.position(),
                executed.replies().size(),
                executed.requiredReplyBytes()));
        if (tryFinishRequest(unappliedRequests.getLast())) {
          unappliedRequests.removeLast();
        }
      }
      case ForwardMessage.BaseChanged _ ->
          submitRequest(sent.batch, RequestEncoder.encodeRequest(sent.batch, null));
      case ForwardMessage.Failed(Failure failure)
          when failure == Failure.SINK_BEHIND
              && view.getLagMillis() > context.timeout().toMillis() ->
          sent.batch.onFailure(Failure.SINK_FAR_BEHIND);
      case ForwardMessage.Failed failed -> sent.batch.onFailure(failed.failure());
      default -> sent.batch.onFailure(Failure.UNANSWERED);
    }
  }

  /** Sends, completes and fails the batches whose condition or timeout has been reached. */
  void advanceRequests() {
    sendRequests();
    // A batch is removed as soon as it finishes, because the check of the next one may throw.
    for (var iterator = unappliedRequests.iterator(); iterator.hasNext(); ) {
      if (tryFinishRequest(iterator.next())) {
        iterator.remove();
      }
    }
    for (var iterator = sentRequestsByNumber.values().iterator(); iterator.hasNext(); ) {
      SentRequest sent = iterator.next();
      if (!hasTimedOut(sent, sent.link.getConnectionNumber() != sent.connectionNumber)) {
        break;
      }
      iterator.remove();
      sent.batch.onFailure(Failure.UNANSWERED);
    }
    if (context.hasElapsed(QUERY_INTERVAL, lastQueryNanos)) {
      sendQueries();
    }
  }

  boolean isIdle() {
    return unsentRequests.isEmpty()
        && sentRequestsByNumber.isEmpty()
        && unappliedRequests.isEmpty();
  }

  /** Fails all batches, because the leadership has ended. No method may be called afterwards. */
  void abortRequests() {
    unsentRequests.forEach(unsent -> unsent.batch.onFailure(Failure.NOT_LEADER));
    sentRequestsByNumber.values().forEach(sent -> sent.batch.onFailure(Failure.UNKNOWN_OUTCOME));
    unappliedRequests.forEach(unapplied -> unapplied.sent.batch.onFailure(Failure.UNKNOWN_OUTCOME));
  }

  private void sendRequests() {
    while (!unsentRequests.isEmpty()) {
      LeaderView.Session session = view.findLiveSession();
      SiteLink link = session == null ? null : context.findLink(session.remoteSite());
      if (unsentRequests.element().batch.isCancelled()) {
        unsentRequests.remove().batch.onFailure(Failure.UNAVAILABLE);
      } else if (!replica.isServing()) {
        unsentRequests.remove().batch.onFailure(Failure.LOADING);
      } else if (isQuarantined(unsentRequests.element().batch)) {
        unsentRequests.remove().batch.onFailure(Failure.DIVERGED);
      } else if (session == null || link == null) {
        unsentRequests
            .remove()
            .batch
            .onFailure(
                view.isSourceSilent() ? Failure.SOURCE_UNREACHABLE : Failure.SOURCE_UNAVAILABLE);
      } else if (link.hasCapacity(replica.getPartition(), SiteLink.Traffic.STREAM)) {
        sendRequest(unsentRequests.remove(), session, link);
      } else if (context.hasElapsed(context.timeout(), unsentRequests.element().startNanos)) {
        unsentRequests.remove().batch.onFailure(Failure.OVERLOADED);
      } else {
        return;
      }
    }
  }

  private void sendRequest(UnsentRequest unsent, LeaderView.Session session, SiteLink link) {
    sentRequestsByNumber.put(
        ++lastRequestNumber,
        new SentRequest(
            unsent.batch,
            session,
            link,
            link.getConnectionNumber(),
            context.clock().getNanoTime()));
    link.send(
        unsent.request.createPacket(replica.getPartition(), session.sessionId(), lastRequestNumber),
        SiteLink.Traffic.STREAM);
    link.flushPackets();
  }

  private void sendQueries() {
    for (Map.Entry<Long, SentRequest> entry : sentRequestsByNumber.entrySet()) {
      SentRequest sent = entry.getValue();
      if (!context.hasElapsed(QUERY_INTERVAL, sent.sendNanos)) {
        return;
      }
      lastQueryNanos = context.clock().getNanoTime();
      sent.link.send(
          new ForwardMessage.OutcomeQuery()
              .createPacket(replica.getPartition(), sent.session.sessionId(), entry.getKey()),
          SiteLink.Traffic.STREAM);
    }
  }

  private boolean tryFinishRequest(UnappliedRequest request) {
    ForwardedBatch batch = request.sent.batch;
    Key key = batch.getTasks().getKeys().getFirst();
    if (request.executedCount == 0 || view.isComplete(key, request.position)) {
      // A repair that was published since the request left may have quarantined its key.
      if (request.executedCount > 0 && isQuarantined(batch)) {
        batch.onFailure(Failure.UNREPLICATED);
      } else {
        // The reply does not tell whether the batch has changed anything.
        view.getLeader().recordUnchangedWrite();
        batch.onSuccess(request.executedCount, request.requiredReplyBytes, request.position);
      }
      return true;
    }
    boolean failed =
        view.isLost(request.position)
            || hasTimedOut(request.sent, !request.sent.link.isConnected());
    if (failed) {
      batch.onFailure(Failure.UNREPLICATED);
    }
    return failed;
  }

  /** Returns whether a reply of the source to {@code batch} could reveal a quarantined key. */
  private boolean isQuarantined(ForwardedBatch batch) {
    TaskBatch tasks = batch.getTasks();
    PartitionState state = replica.getAppliedState();
    return tasks.containsScript()
        ? Quarantine.containsSlot(replica.getStore(), state, tasks.getKeys().getFirst())
        : tasks.getKeys().stream()
            .anyMatch(key -> Quarantine.containsKey(replica.getStore(), state, key));
  }

  private boolean hasTimedOut(SentRequest sent, boolean linkLost) {
    return context.hasElapsed(context.timeout(), sent.sendNanos)
        || (linkLost && context.hasElapsed(LINK_LOSS_TIMEOUT, sent.sendNanos));
  }
}
