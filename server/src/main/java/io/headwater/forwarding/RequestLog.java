package io.headwater.forwarding;

import io.headwater.keyspace.Failure;
import io.headwater.link.Packet;
import io.headwater.runtime.HeapBudget;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * At the source's leader, the recent requests of one replication session. No other leader can run
 * them, so the log can tell a sink that a lost request never ran, or repeat a lost reply.
 */
final class RequestLog {
  /** A larger reply is not kept, because it may be slow rather than lost. */
  private static final int MAX_KEPT_REPLY_BYTES = 1 << 10;

  private static final class Entry {
    final long startNanos;
    boolean answered;
    @Nullable Packet reply;

    Entry(long startNanos) {
      this.startNanos = startNanos;
    }
  }

  private final ForwardingContext context;
  private final HeapBudget.Account memory;
  private final NavigableMap<Long, Entry> entriesByNumber = new TreeMap<>();
  private long lastCurrentNanos;
  private long highestNumber;
  private long evictedThroughNumber;

  /** Kept replies are charged to {@code memory}. */
  RequestLog(ForwardingContext context, HeapBudget.Account memory) {
    this.context = context;
    this.memory = memory;
    this.lastCurrentNanos = context.clock().getNanoTime();
  }

  /**
   * Returns whether the request {@code number} may run: not twice, and not after a later request or
   * query.
   */
  boolean tryAddRequest(long number) {
    if (number <= highestNumber) {
      return false;
    }
    highestNumber = number;
    entriesByNumber.put(number, new Entry(context.clock().getNanoTime()));
    return true;
  }

  /** Records that {@code reply} has left the {@link ReplyQueue}. */
  void recordReply(Packet reply) {
    Entry entry = entriesByNumber.get(reply.offset());
    if (entry != null) {
      entry.answered = true;
      if (reply.estimateBytes() <= MAX_KEPT_REPLY_BYTES) {
        if (memory.tryCharge(reply.estimateHeapBytes())) {
          entry.reply = reply;
        } else {
          evictFirstEntry();
        }
      }
    }
  }

  /**
   * Returns the reply to the request that {@code query} names, or null while that is running. A
   * request that has not arrived is refused for good.
   */
  @Nullable Packet findReply(Packet query) {
    highestNumber = Math.max(highestNumber, query.offset());
    Entry entry = entriesByNumber.get(query.offset());
    if (entry != null && (!entry.answered || entry.reply != null)) {
      return entry.reply;
    }
    boolean mayHaveRun = entry != null || query.offset() <= evictedThroughNumber;
    return new ForwardMessage.Failed(mayHaveRun ? Failure.UNANSWERED : Failure.SOURCE_UNAVAILABLE)
        .createReplyPacket(query);
  }

  /**
   * Forgets the requests for which the sink no longer waits, and returns whether that covers the
   * whole session.
   */
  boolean evictExpiredEntries(boolean sessionCurrent) {
    if (sessionCurrent) {
      lastCurrentNanos = context.clock().getNanoTime();
    }
    while (!entriesByNumber.isEmpty()
        && context.hasElapsed(
            context.timeout(), entriesByNumber.firstEntry().getValue().startNanos)) {
      evictFirstEntry();
    }
    return !sessionCurrent
        && entriesByNumber.isEmpty()
        && context.hasElapsed(context.timeout(), lastCurrentNanos);
  }

  private void evictFirstEntry() {
    Map.Entry<Long, Entry> first = entriesByNumber.pollFirstEntry();
    evictedThroughNumber = first.getKey();
    Packet reply = first.getValue().reply;
    memory.releaseBytes(reply == null ? 0 : reply.estimateHeapBytes());
  }
}
