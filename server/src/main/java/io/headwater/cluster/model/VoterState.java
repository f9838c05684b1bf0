package io.headwater.cluster.model;

import org.jspecify.annotations.Nullable;

/**
 * Whether this site counts toward majorities. Each partition also knows whether it is a learner.
 *
 * @param voter false from the site's creation or reset until its admission
 * @param resetAccepted whether it is a learner because of a reset, so that an operator has accepted
 *     the loss of what it has served. That holds for a later source too.
 * @param resetId the last reset that the current source has ordered for this site, or 0
 * @param waitCause why the source has last refused to admit the site or one of its partitions
 * @param leaseVote null until a lease is needed
 * @param currentSinks the list of the last lease request that this site has sent or granted, or
 *     null
 */
public record VoterState(
    boolean voter,
    boolean resetAccepted,
    long resetId,
    @Nullable WaitCause waitCause,
    @Nullable LeaseVote leaseVote,
    @Nullable CurrentSinks currentSinks) {
  public static VoterState create(boolean voter) {
    return new VoterState(voter, /* resetAccepted= */ false, 0, null, null, null);
  }

  /**
   * Returns the state of a site that starts to follow anew; {@code resetId} is 0 without a reset.
   */
  public static VoterState createLearner(long resetId) {
    return new VoterState(
        /* voter= */ false, /* resetAccepted= */ resetId != 0, resetId, null, null, null);
  }

  public VoterState markVoter() {
    return new VoterState(
        /* voter= */ true, /* resetAccepted= */ false, resetId, null, leaseVote, currentSinks);
  }

  public VoterState withWaitCause(@Nullable WaitCause value) {
    return new VoterState(voter, resetAccepted, resetId, value, leaseVote, currentSinks);
  }

  VoterState withLeaseVote(LeaseVote value) {
    return new VoterState(voter, resetAccepted, resetId, waitCause, value, currentSinks);
  }

  public VoterState withCurrentSinks(CurrentSinks value) {
    return new VoterState(voter, resetAccepted, resetId, waitCause, leaseVote, value);
  }

  VoterState changeSource() {
    return new VoterState(voter, resetAccepted, 0, null, leaseVote, currentSinks);
  }
}
