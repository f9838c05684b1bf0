package io.headwater.replication;

import io.headwater.link.SiteLink;
import io.headwater.replication.protocol.EvidenceCursor;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.session.SessionOwner;
import io.headwater.replication.state.BarrierCause;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.SinkRecord;
import java.time.Duration;

/**
 * Decides whether a new source partition still waits for the offer of one sink. A write or expiry
 * in the new epoch wins against every offered record, so none happens until no sink is awaited.
 */
final class AdoptionBarrier {
  /**
   * A promotion waits for a silent sink for this long. That covers the replacement of a hung
   * gateway or leader there.
   */
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(6);

  /** The timeout is this many times longer while answers may wait behind other partitions' data. */
  private static final int BACKLOG_FACTOR = 10;

  private final LeaderContext context;
  private final String sinkName;
  private final SinkRecord record;
  private final SiteLink link;
  private boolean answering;

  private long offeredHash;
  private EvidenceCursor offeredCursor = EvidenceCursor.ZERO;
  private long observedPageCount;

  AdoptionBarrier(LeaderContext context, String sinkName, SinkRecord record, SiteLink link) {
    this.context = context;
    this.sinkName = sinkName;
    this.record = record;
    this.link = link;
    this.observedPageCount = context.site().offerPages().getPageCount(sinkName);
  }

  void runTick(boolean sinkAnswers) {
    answering = sinkAnswers;
    long pageCount = context.site().offerPages().getPageCount(sinkName);
    if (pageCount != observedPageCount && link.isBacklogged() && isPending()) {
      // This partition's page may be queued behind those of any number of other partitions.
      record.adoptionSilence = Duration.ZERO;
    }
    observedPageCount = pageCount;
    if (!answering && isPending()) {
      Duration tick = PartitionReplicator.TICK_INTERVAL;
      record.adoptionSilence =
          record.adoptionSilence.plus(
              link.isConnected() && link.isBacklogged() ? tick.dividedBy(BACKLOG_FACTOR) : tick);
    }
  }

  void recordOffer(SinkMessage.Offer offer) {
    long lastHash = offer.nextHash() - 1;
    if (Long.compareUnsigned(lastHash, offeredHash) > 0) {
      offeredHash = lastHash;
      recordProgress();
    }
  }

  void recordEvidenceOffer(SinkMessage.EvidenceOffer offer) {
    EvidenceCursor cursor = offer.nextCursor();
    if (cursor != null && cursor.isAfter(offeredCursor)) {
      offeredCursor = cursor;
      recordProgress();
    }
  }

  private void recordProgress() {
    record.adoptionSilence = Duration.ZERO;
    context.site().offerPages().countPage(sinkName);
  }

  /** Returns whether the partition waits for the sink, which is not paused. */
  boolean isAwaitingSink(boolean refused) {
    ReplicationState state = context.state();
    if (!isPending() || state.source.barrier == BarrierCause.RESTORE) {
      return isPending();
    }
    return !refused
        && (answering || !state.isFollowedPredecessor(sinkName))
        && record.adoptionSilence.compareTo(SILENCE_TIMEOUT) < 0
        && link.getDowntime().compareTo(SILENCE_TIMEOUT) < 0;
  }

  /** A promotion must ask a silent sink several times before it stops waiting. */
  Duration getMaxOpenTimeout() {
    return context.state().source.barrier == BarrierCause.PROMOTION && !link.isBacklogged()
        ? SILENCE_TIMEOUT.dividedBy(3)
        : SessionOwner.MAX_OPEN_TIMEOUT;
  }

  String describeWait() {
    return ("writes wait for the newer records of %1$s, of which %2$d%% have arrived; `sink pause"
            + " %1$s` ends the wait, and keys that then expire or are written override those records")
        .formatted(sinkName, Long.divideUnsigned(offeredHash, Long.divideUnsigned(-1, 100)));
  }

  private boolean isPending() {
    return record.awaitingAdoption && context.state().source.barrier != BarrierCause.NONE;
  }
}
