package io.headwater.cluster.model;

import org.jspecify.annotations.Nullable;

/**
 * Whether this site counts toward majorities. Each partition also knows whether it is a learner.
 *
 * @param voter false from the site's creation or reset until its admission
 * @param resetId the last reset that the current source has ordered for this site, or 0
 * @param waitCause why the source has last refused to admit the site or one of its partitions
 */
public record VoterState(boolean voter, long resetId, @Nullable WaitCause waitCause) {
  public static VoterState create(boolean voter) {
    return new VoterState(voter, 0, null);
  }

  public VoterState markVoter() {
    return new VoterState(true, resetId, null);
  }

  public VoterState withWaitCause(@Nullable WaitCause value) {
    return new VoterState(voter, resetId, value);
  }
}
