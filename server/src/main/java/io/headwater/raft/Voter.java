package io.headwater.raft;

import io.headwater.raft.Message.VoteRequest;
import io.headwater.raft.Message.VoteResponse;
import io.headwater.wal.GroupLog;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers vote requests, and decides when its replica campaigns. */
final class Voter {
  private static final int MAX_TIMEOUT_MULTIPLIER = 8;

  /** The time between the campaigns of followers whose logs are longer than a candidate's. */
  private static final Duration EARLY_SUCCESSOR_INTERVAL = Duration.ofMillis(15);

  private record RefusedPreVote(int candidateNodeId, long term, VoteRequest request) {}

  private final GroupReplica replica;
  private int ticksUntilElection;
  private int ticksSinceLeaderContact;
  private boolean timerResetPending;
  private boolean lossAccepted;

  /** Whether this replica has granted a pre-vote since it last heard a leader. */
  private boolean preVoteGranted;

  /** A candidate may notice the leader's failure first. It is answered again if this one does. */
  private @Nullable RefusedPreVote refusedPreVote;

  private @Nullable ElectionFailure electionFailure;

  /** Elections that timed out since the last leader; slow disks need longer ones. */
  private int timedOutElectionCount;

  Voter(GroupReplica replica) {
    this.replica = replica;
  }

  void start() {
    resetElectionTimer();
    if (isPreferredLeader()) {
      startPreVote();
    }
  }

  void noteLeaderContact() {
    ticksSinceLeaderContact = 0;
    timerResetPending = true;
    preVoteGranted = false;
    refusedPreVote = null;
    noteLeaderElected();
  }

  /**
   * Skips the election timeout if {@code nodeId} is the leader, whose process has probably exited
   * or hangs. If it does not, the replicas that still hear it refuse the pre-vote.
   */
  void suspectLeader(int nodeId) {
    if (!(replica.getRole() instanceof Follower follower) || follower.leaderNodeId != nodeId) {
      return;
    }
    ticksSinceLeaderContact = Ticks.LEADER_STICKINESS;
    scheduleSuccession(nodeId, 1);
    RefusedPreVote refused = refusedPreVote;
    refusedPreVote = null;
    if (refused != null) {
      handleVoteRequest(refused.candidateNodeId, refused.term, refused.request);
    } else if (getSuccessionRank(nodeId) == 0) {
      campaignEarly(follower);
    }
  }

  /** The first successor campaigns after {@code firstTicks}. */
  private void scheduleSuccession(int leaderNodeId, int firstTicks) {
    int ticks = firstTicks + getSuccessionRank(leaderNodeId) * Ticks.SUCCESSOR_INTERVAL;
    setTimer(ticks, ticks);
  }

  /**
   * The other voters campaign one after another, in an order that varies with the group, which
   * avoids split votes and spreads the leaders.
   */
  private int getSuccessionRank(int leaderNodeId) {
    List<Integer> voters = replica.getMembership().voters();
    int index = voters.indexOf(replica.context.localNodeId);
    int leaderIndex = voters.indexOf(leaderNodeId);
    int successorIndex = leaderIndex >= 0 && leaderIndex < index ? index - 1 : index;
    int successorCount = Math.max(1, leaderIndex < 0 ? voters.size() : voters.size() - 1);
    return Math.floorMod(successorIndex - replica.groupId, successorCount);
  }

  /** Campaigns before this replica's turn, unless it has supported another candidate. */
  private void campaignEarly(Follower follower) {
    if (replica.hasRole(follower)
        && !replica.isStopped()
        && !hasLiveLeader()
        && !preVoteGranted
        && replica.canServe()) {
      startPreVote();
    }
  }

  /** Called when this replica, whose leader has failed, answers a pre-vote. */
  private void adjustSuccession(Follower follower, boolean granted, int logOrder) {
    if (granted && !preVoteGranted) {
      preVoteGranted = true;
      // The candidate syncs its term before it asks for votes.
      ticksUntilElection = Math.max(ticksUntilElection, Ticks.SUCCESSOR_INTERVAL + 1);
    } else if (logOrder < 0) {
      int predecessorCount = Math.max(0, getSuccessionRank(follower.leaderNodeId) - 1);
      replica.context.scheduler.schedule(
          EARLY_SUCCESSOR_INTERVAL.multipliedBy(predecessorCount), () -> campaignEarly(follower));
    }
  }

  void resetElectionTimer() {
    setTimer(Ticks.MIN_ELECTION_TIMEOUT, Ticks.MAX_ELECTION_TIMEOUT);
    ticksUntilElection *= Math.min(1 + timedOutElectionCount, MAX_TIMEOUT_MULTIPLIER);
  }

  void noteLeaderElected() {
    timedOutElectionCount = 0;
    lossAccepted = false;
    electionFailure = null;
    replica.log.saveMajorityLost(false);
  }

  void scheduleElectionRetry() {
    setTimer(Ticks.MIN_ELECTION_RETRY, Ticks.MAX_ELECTION_RETRY);
  }

  private void setTimer(int minTicks, int maxTicks) {
    timerResetPending = false;
    ticksUntilElection =
        replica.context.random.nextInt(minTicks, maxTicks + 1)
            + (replica.canServe() ? 0 : Ticks.INTERIM_ELECTION_DELAY);
  }

  void handleTick() {
    if (timerResetPending && replica.getRole() instanceof Follower follower) {
      scheduleSuccession(follower.leaderNodeId, Ticks.LEADER_TIMEOUT);
    } else if (timerResetPending) {
      resetElectionTimer();
    }
    ticksSinceLeaderContact = Math.min(ticksSinceLeaderContact + 1, Ticks.LEADER_STICKINESS);
    if (--ticksUntilElection <= 0) {
      if (replica.getRole() instanceof Candidate candidate && candidate.isAwaitingVotes()) {
        timedOutElectionCount++;
      }
      startPreVote();
    }
  }

  private void startPreVote() {
    scheduleElectionRetry();
    if (!mayCampaign()) {
      replica.setRole(new Role.Leaderless());
    } else if (replica.getRole() instanceof Candidate candidate && candidate.isPreVote()) {
      candidate.requestVotes();
    } else {
      Candidate.startPreVote(replica);
    }
  }

  void acceptHandover(@Nullable Membership targetMembership) {
    if (replica.getRole() instanceof Follower && replica.canServe() && !replica.isRecovering()) {
      Candidate.startHandoverElection(replica, targetMembership);
    }
  }

  /**
   * A replica that cannot serve still campaigns, late, because it may have the only log that can
   * win. That includes a voter whose removal is not known to be committed.
   */
  private boolean mayCampaign() {
    if (replica.stopTokens.isHolderAheadOf(replica.getLastPosition())) {
      return false;
    }
    if (replica.isVoter()) {
      return replica.machine.isValid() || replica.getMembership().voters().size() > 1;
    }
    return replica.getCommittedMembership().voters().contains(replica.context.localNodeId);
  }

  private boolean isPreferredLeader() {
    List<Integer> voters = replica.getMembership().voters();
    return replica.canServe()
        && voters.get(replica.groupId % voters.size()) == replica.context.localNodeId;
  }

  void handleVoteRequest(int candidateNodeId, long term, VoteRequest request) {
    GroupLog log = replica.log;
    int logOrder = LogPosition.compareLogs(request.lastPosition(), replica.getLastPosition());
    boolean granted =
        term >= replica.getTerm()
            && logOrder >= 0
            && !replica.stopTokens.isHolderAheadOf(request.lastPosition());
    if (request.preVote()) {
      granted &= !hasLiveLeader();
      // A new group would erase a state machine that has lost only its log.
      granted &=
          request.lastPosition().index() > 0
              || !replica.isRecovering()
              || !replica.machine.isAheadOfLog();
      // A recovering replica's vote matters only in a unanimous election, which it can win too.
      if (granted && logOrder == 0 && replica.isRecovering() && isPreferredLeader()) {
        granted = false;
        ticksUntilElection = Math.min(ticksUntilElection, 1);
      }
      if (hasLiveLeader()) {
        refusedPreVote = new RefusedPreVote(candidateNodeId, term, request);
      } else if (replica.getRole() instanceof Follower follower) {
        adjustSuccession(follower, granted, logOrder);
      }
    } else {
      granted &= log.getVotedFor() == GroupLog.NO_VOTE || log.getVotedFor() == candidateNodeId;
    }
    VoteResponse response = createResponse(request, granted);
    if (request.preVote() || !granted) {
      replica.sendMessage(candidateNodeId, response);
      return;
    }
    replica.noteVoteFor(request.lastPosition().index());
    log.saveState(term, candidateNodeId, log.getIntegrity());
    if (replica.getRole() instanceof Candidate) {
      replica.setRole(new Role.Leaderless());
    }
    resetElectionTimer();
    replica.markChanged();
    log.runWhenDurable(() -> replica.sendMessage(candidateNodeId, response));
  }

  VoteResponse createResponse(VoteRequest request, boolean granted) {
    return new VoteResponse(
        request.preVote(),
        request.electionId(),
        granted,
        replica.getRecoveryId(),
        replica.log.getIntegrity(),
        replica.log.isMajorityLost(),
        lossAccepted);
  }

  /**
   * Permits the next election even if the logs of a majority have lost records. Each election that
   * this replica then votes in has a term of a new generation.
   */
  void acceptLoss() {
    if (!lossAccepted) {
      lossAccepted = true;
      replica.enterTerm(
          Terms.getNextGenerationStart(replica.getTerm(), replica.context.getWallTimeMillis()),
          GroupLog.NO_VOTE);
    }
  }

  void noteFailedElection(ElectionFailure failure) {
    electionFailure = failure;
  }

  /** Returns the last failed election since the group had a leader. */
  @Nullable ElectionFailure getElectionFailure() {
    return electionFailure;
  }

  boolean hasLiveLeader() {
    return replica.getRole() instanceof Leader
        || (replica.getRole() instanceof Follower
            && ticksSinceLeaderContact < Ticks.LEADER_STICKINESS);
  }
}
