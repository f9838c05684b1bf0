package io.headwater.cluster.model;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * To which site this site grants the lease for writes. A lease needs a majority, and a vote passes
 * to another site only after its last grant has ended, so no two sites hold one.
 *
 * @param holder empty if unknown, because this site may have voted on disks that it has lost
 * @param epoch the highest in which {@code holder} has got a grant; if the vote has expired, the
 *     promise whose source is silent
 * @param leaseMillis the longest lease that {@code holder} has got
 * @param suspensionRevision the revision of the metadata that has suspended the vote, or 0
 * @param failoverRefusal why the expired vote has led to no promotion of this site
 */
public record LeaseVote(
    State state,
    String holder,
    long epoch,
    long leaseMillis,
    long suspensionRevision,
    @Nullable String failoverRefusal) {

  /** Any request that proves contact in both directions can lead back to {@link #GRANTED}. */
  public enum State {
    /** The holder's requests are granted. */
    GRANTED,
    /** None is granted, but an earlier grant may still be valid. */
    SUSPENDED,
    /** All grants have ended, and the source has been silent for the failover timeout. */
    EXPIRED
  }

  public LeaseVote {
    Objects.requireNonNull(state, "state is required");
    Objects.requireNonNull(holder, "holder is required");
  }

  public static LeaseVote createGranted(String holder, long epoch, long leaseMillis) {
    return new LeaseVote(State.GRANTED, holder, epoch, leaseMillis, 0, null);
  }

  public LeaseVote markSuspended(long revision) {
    return new LeaseVote(State.SUSPENDED, holder, epoch, leaseMillis, revision, null);
  }

  public LeaseVote markExpired(long promise, @Nullable String refusal) {
    return new LeaseVote(State.EXPIRED, "", promise, 0, suspensionRevision, refusal);
  }
}
