package io.headwater.replication;

import io.headwater.keyspace.WriteSet;
import io.headwater.partition.leader.PendingState;
import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.record.Version;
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
   * Below the silence after which a sink accepts a successor. So a more recent change is either
   * lost, which fails {@code WAIT} too, or proves that no successor has written yet.
   */
  private static final Duration MIN_IDLE_TIME = Duration.ofMillis(500);

  /** No memory is reserved for the record, and it is encoded on the partition's thread. */
  private static final int MAX_RECORD_BYTES = 1 << 20;

  private final LeaderContext context;
  private final Collection<SinkTracker> sinks;
  private Version sampledPosition;
  private long sampleNanos;

  /** At most the time of the last change. */
  private long changeNanos;

  UnchangedWriteVersions(LeaderContext context, Collection<SinkTracker> sinks) {
    this.context = context;
    this.sinks = sinks;
    sampledPosition = context.getPendingState().getState().position();
    sampleNanos = context.getNanoTime();
    changeNanos = sampleNanos - MIN_IDLE_TIME.toNanos();
  }

  void samplePosition() {
    Version position = context.getPendingState().getState().position();
    if (!position.equals(sampledPosition)) {
      sampledPosition = position;
      changeNanos = sampleNanos;
    }
    sampleNanos = context.getNanoTime();
  }

  /** Call this once the leader's entry has {@code writes}, which confirm some key. */
  void rewriteKeyIfAtRisk(WriteSet writes) {
    samplePosition();
    Set<Key> confirmedKeys = writes.getConfirmedKeys();
    if (context.hasElapsed(MIN_IDLE_TIME, changeNanos)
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
    return !key.hasSuffix()
        && context.getPendingState().getRecordBytes(key) <= MAX_RECORD_BYTES
        && !context.getReplica().getContext().diskFull().getAsBoolean();
  }

  private void rewriteKey(Key key) {
    PendingState pending = context.getPendingState();
    KeyState state = pending.getKeyState(key);
    context
        .getEntryBuilder()
        .writeRecord(key, state == null ? null : state.record(), /* transactional= */ false);
  }
}
