package io.headwater.forwarding;

import io.headwater.link.Packet;
import io.headwater.link.SiteLink;
import io.headwater.replication.LeaderView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * At the source's leader, sends replies and the changes for which clients wait, ahead of the batch
 * intervals of the stream and the link (journal/decisions/forwarded-writes.md).
 */
final class ReplyQueue {
  /** Each flush costs a packet, and a log entry at the sink. */
  private static final Duration MIN_FLUSH_INTERVAL = Duration.ofMillis(10);

  /** A smaller reply does not wait for link capacity, so that refusals pass a backlog. */
  private static final int MIN_PACED_BYTES = 1 << 10;

  private record Reply(String site, Packet packet, Runnable onSent) {}

  private final ForwardingContext context;
  private final LeaderView view;
  private final List<Reply> replies = new ArrayList<>();
  private final Set<String> unflushedSites = new TreeSet<>();
  private long nextFlushNanos;
  private boolean closed;

  ReplyQueue(ForwardingContext context, LeaderView view) {
    this.context = context;
    this.view = view;
    this.nextFlushNanos = context.clock().getNanoTime();
  }

  /** Runs {@code onSent} once the link has {@code packet}. */
  void addReply(String site, Packet packet, Runnable onSent) {
    replies.add(new Reply(site, packet, onSent));
    scheduleFlush(site);
  }

  void scheduleFlush(String site) {
    if (unflushedSites.isEmpty()) {
      Duration delay =
          Duration.ofNanos(Math.max(0, nextFlushNanos - context.clock().getNanoTime()));
      view.getLeader().getReplica().getScheduler().schedule(delay, this::flushSites);
    }
    unflushedSites.add(site);
  }

  /** Stops waiting for link capacity, which only leaders get. */
  void closeQueue() {
    closed = true;
  }

  private void flushSites() {
    nextFlushNanos = context.clock().getNanoTime() + MIN_FLUSH_INTERVAL.toNanos();
    List<String> sites = List.copyOf(unflushedSites);
    unflushedSites.clear();
    view.getLeader().getScheduler().runTask(() -> sites.forEach(view::flushStream));
    replies.removeIf(this::trySendReply);
    sites.stream().map(context::findLink).filter(Objects::nonNull).forEach(SiteLink::flushPackets);
    replies.forEach(reply -> scheduleFlush(reply.site));
  }

  private boolean trySendReply(Reply reply) {
    SiteLink link = context.findLink(reply.site);
    if (link != null && link.isConnected()) {
      if (!closed
          && reply.packet.estimateBytes() >= MIN_PACED_BYTES
          && !link.hasCapacity(reply.packet.partition(), SiteLink.Traffic.STREAM)) {
        return false;
      }
      link.send(reply.packet, SiteLink.Traffic.STREAM);
    }
    reply.onSent.run();
    return true;
  }
}
