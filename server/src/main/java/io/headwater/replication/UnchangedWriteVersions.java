package io.headwater.replication;

import io.headwater.keyspace.WriteSet;
import io.headwater.partition.leader.PendingState;
import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.replication.state.LeaderContext;
import java.time.Duration;
import java.util.Collection;
import java.util.Set;

/**
 * Gives a new version to the key of a write that changed no byte, if a successor may already have
 * replaced this source. The rejoin then lists that write, so {@code WAIT} fails as it does for any
 * lost write (journal/bugs/852-unchanged-write-after-heal.md).
 */
final class UnchangedWriteVersions {
  /**
   * Below the silence after which a sink accepts a successor. So a more recent rewrite is either
   * lost, which fails {@code WAIT} too, or proves that no successor has written yet.
   */
  private static final Duration MIN_REWRITE_INTERVAL = Duration.ofMillis(500);

  /** No memory is reserved for the record, and it is encoded on the partition's thread. */
  private static final int MAX_RECORD_BYTES = 1 << 20;

  private static final int MAX_RECORD_BYTES_ON_FULL_DISK = 64 << 10;

  private final LeaderContext context;
  private final Collection<SinkTracker> sinks;
  private long lastRewriteNanos;

  UnchangedWriteVersions(LeaderContext context, Collection<SinkTracker> sinks) {
    this.context = context;
    this.sinks = sinks;
    lastRewriteNanos = context.getNanoTime() - MIN_REWRITE_INTERVAL.toNanos();
  }

  /** Call this once the leader's entry has {@code writes}, which confirm some key. */
  void rewriteKeyIfAtRisk(WriteSet writes) {
    Set<Key> confirmedKeys = writes.getConfirmedKeys();
    if (context.hasElapsed(MIN_REWRITE_INTERVAL, lastRewriteNanos)
        && writes.getRecords().entrySet().stream()
            .allMatch(write -> write.getValue() == null && confirmedKeys.contains(write.getKey()))
        && sinks.stream().anyMatch(this::mayFollowSuccessor)) {
      confirmedKeys.stream().filter(this::isRewritable).findFirst().ifPresent(this::rewriteKey);
    }
  }

  /** After a pause, {@link RestartBarrier} replaces the sessions, whose packets may be old. */
  private boolean mayFollowSuccessor(SinkTracker sink) {
    OutboundSession session = sink.findSession();
    return context.getDirective().isMember(sink.getName())
        && (session == null || !session.getLiveness().hasRecentPacket());
  }

  private boolean isRewritable(Key key) {
    int maxBytes =
        context.getReplica().getContext().diskFull().getAsBoolean()
            ? MAX_RECORD_BYTES_ON_FULL_DISK
            : MAX_RECORD_BYTES;
    return !key.hasSuffix() && context.getPendingState().getRecordBytes(key) <= maxBytes;
  }

  private void rewriteKey(Key key) {
    lastRewriteNanos = context.getNanoTime();
    PendingState pending = context.getPendingState();
    KeyState state = pending.getKeyState(key);
    context
        .getEntryBuilder()
        .writeRecord(key, state == null ? null : state.record(), /* transactional= */ false);
  }
}
