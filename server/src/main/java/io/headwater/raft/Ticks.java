package io.headwater.raft;

import java.time.Duration;

/** All timeouts, in ticks of {@link #PERIOD}. */
final class Ticks {
  static final Duration PERIOD = Duration.ofMillis(50);

  static final int HEARTBEAT_INTERVAL = 2;

  /** A follower that heard its leader this recently refuses pre-votes. */
  static final int LEADER_STICKINESS = 12;

  /** As long as a stall of 1 s allows, because busy machines delay heartbeats. */
  static final int LEADER_TIMEOUT = 16;

  /** The same for a node without recent delays; see {@link FailureDetector}. */
  static final int MIN_LEADER_TIMEOUT = 10;

  static final int DELAY_HISTORY = 400;

  /** The wait of a replica that knows no leader, or has voted. */
  static final int MIN_ELECTION_TIMEOUT = 16;

  static final int MAX_ELECTION_TIMEOUT = 20;

  /** The time between the campaigns of two followers whose leader has failed. */
  static final int SUCCESSOR_INTERVAL = 2;

  /** The wait after a refused pre-vote or a split vote. */
  static final int MIN_ELECTION_RETRY = 2;

  static final int MAX_ELECTION_RETRY = 5;

  /** The additional election timeout of a replica that could only hand leadership over. */
  static final int INTERIM_ELECTION_DELAY = 40;

  /** A follower that is silent for this long no longer supports its leader's quorum. */
  static final int FOLLOWER_TIMEOUT = 40;

  /** After this time without a commit, a leader also sends its entries to exhausted disks. */
  static final int COMMIT_STALL_TIMEOUT = 20;

  /** After this, a handover accepts any follower instead of the requested one. */
  static final int HANDOVER_TARGET_TIMEOUT = 10;

  static final int HANDOVER_TIMEOUT = 30;

  /** Long enough for a read to outlast one election. */
  static final int READ_TIMEOUT = 40;

  /** A state machine lags if it has not applied the entries that were committed this long ago. */
  static final int MAX_APPLY_LAG = 20;

  /** See {@link ProposalThrottle}. */
  static final int MAX_PROPOSAL_DELAY = 10;

  static final int THROTTLE_RECOVERY = 200;

  static final int SNAPSHOT_POLL_INTERVAL = 6;
  static final int SNAPSHOT_RETRY = 4;
  static final int SNAPSHOT_TIMEOUT = 100;

  /** A transfer whose receiver has installed nothing for this long yields to other receivers. */
  static final int SNAPSHOT_STALL_TIMEOUT = 200;

  /** An invalid state machine is reopened after this time without a leader that can refill it. */
  static final int REOPEN_INTERVAL = 100;

  static final int FREE_SPACE_INTERVAL = 10;

  /** Two clean stops within this time are taken for a stop of the whole site. */
  static final int SITE_STOP_INTERVAL = 600;

  private Ticks() {}
}
