package io.headwater.raft;

/** What a replica does in its current term. A change of term or leader replaces the object. */
sealed interface Role permits Leader, Follower, Candidate, Role.Leaderless {
  /** Knows no leader and does not campaign. */
  record Leaderless() implements Role {}
}
