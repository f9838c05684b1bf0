package io.headwater.raft;

import io.headwater.raft.Message.VoteRequest;
import io.headwater.raft.Message.VoteResponse;
import io.headwater.wal.Integrity;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One pre-vote or election. A candidate wins with a majority of replicas that are not recovering,
 * or unanimously.
 *
 * <p>A unanimous election is safe because every earlier majority contains a replica that forgot
 * nothing. That holds only for votes cast after the recovering replicas restarted, so each of those
 * must show the same recovery identifier in the pre-vote and in the election.
 *
 * <p>If a majority is known to have lost records, the winner may lack committed entries. It then
 * needs an operator's override. That holds at a sink too, because the survivor may have missed a
 * promotion. The candidate stores that finding, because a voter's own evidence disappears if it
 * reboots with an older copy of its disk. If all logs are older copies, the group continues in a
 * {@link Terms#getRollbackGeneration rollback generation}, from which each state machine learns
 * that it may lack what it has served.
 */
final class Candidate implements Role {
  private static final Logger LOGGER = LoggerFactory.getLogger(Candidate.class);

  private final GroupReplica replica;
  private final long electionId;
  private final boolean preVote;
  private final Map<Integer, VoteResponse> preVotes;
  private final @Nullable Membership targetMembership;
  private final Map<Integer, VoteResponse> responses = new TreeMap<>();
  private boolean refused;
  private boolean damageReported;

  private Candidate(
      GroupReplica replica,
      boolean preVote,
      Map<Integer, VoteResponse> preVotes,
      @Nullable Membership targetMembership) {
    this.replica = replica;
    this.electionId = replica.context.createId();
    this.preVote = preVote;
    this.preVotes = preVotes;
    this.targetMembership = targetMembership;
  }

  static void startPreVote(GroupReplica replica) {
    var candidate = new Candidate(replica, true, Map.of(), null);
    replica.setRole(candidate);
    candidate.requestVotes();
  }

  static void startHandoverElection(GroupReplica replica, @Nullable Membership targetMembership) {
    new Candidate(replica, false, Map.of(), targetMembership).startElection(replica.getTerm() + 1);
  }

  private void startElection(long term) {
    replica.noteVoteFor(replica.log.getLastIndex());
    replica.enterTerm(term, replica.context.localNodeId);
    replica.setRole(this);
    replica.voter.resetElectionTimer();
    replica.log.runWhenDurable(
        () -> {
          if (replica.hasRole(this)) {
            replica.voter.resetElectionTimer();
            requestVotes();
          }
        });
  }

  boolean isPreVote() {
    return preVote;
  }

  boolean isAwaitingVotes() {
    return !preVote && !refused;
  }

  void requestVotes() {
    if (!responses.isEmpty()) {
      replica.voter.noteFailedElection(describeFailure());
    }
    responses.clear();
    int localNodeId = replica.context.localNodeId;
    var request = new VoteRequest(preVote, electionId, replica.getLastPosition());
    for (int nodeId : replica.getMembership().voters()) {
      if (nodeId != localNodeId) {
        replica.sendMessage(nodeId, request);
      }
    }
    handleVoteResponse(localNodeId, replica.voter.createResponse(request, true));
  }

  void handleVoteResponse(int voterNodeId, VoteResponse response) {
    if (response.electionId() != electionId) {
      return;
    }
    responses.put(voterNodeId, response);
    if (hasMajorityWith(Integrity::hasLostRecords) && mayLackCommittedEntries()) {
      replica.log.saveMajorityLost(true);
      replica.markChanged();
    }
    if (!response.granted()) {
      if (isAwaitingVotes()) {
        refused = true;
        replica.voter.scheduleElectionRetry();
      }
      return;
    }
    boolean wonMajority = hasWonMajority();
    if (!wonMajority && !hasWonUnanimously()) {
      return;
    }
    if (preVote) {
      LOGGER.info("{} starts an election, because it has no leader", replica);
      long term =
          isRestoredGroup()
              ? Terms.getRollbackGenerationStart(
                  replica.getTerm(), replica.context.getWallTimeMillis())
              : replica.getTerm() + 1;
      new Candidate(replica, false, responses, null).startElection(term);
      return;
    }
    Map<Integer, Long> confirmedRecoveryIds = new TreeMap<>();
    if (!wonMajority) {
      responses.forEach((nodeId, vote) -> confirmedRecoveryIds.put(nodeId, vote.recoveryId()));
      confirmedRecoveryIds.values().removeIf(recoveryId -> recoveryId == 0);
    }
    Leader.startLeading(replica, confirmedRecoveryIds, targetMembership);
  }

  private boolean hasWonMajority() {
    // A recovering candidate could have led in this term before, and been voted for then.
    return !replica.isRecovering()
        && Memberships.hasQuorum(
            replica.getMembership(),
            nodeId -> {
              VoteResponse vote = responses.get(nodeId);
              return vote != null && vote.granted() && vote.recoveryId() == 0;
            });
  }

  private boolean hasWonUnanimously() {
    List<Integer> voters = replica.getMembership().voters();

    for (int nodeId : voters) {
      VoteResponse vote = responses.get(nodeId);
      if (vote == null || !vote.granted() || !hasStableRecoveryId(nodeId, vote)) {
        return false;
      }
    }
    if (!mayLackCommittedEntries()) {
      return true;
    }
    if (!damageReported) {
      damageReported = true;
      LOGGER.error(
          "{} elects no leader: most of its voters have an empty, older or damaged log, so acknowledged writes may be lost",
          replica);
    }
    return false;
  }

  private boolean mayLackCommittedEntries() {
    // Every voter of a candidate with an empty log has an empty log too.
    boolean newGroup =
        replica.log.getLastIndex() == 0
            && !replica.machine.isAheadOfLog()
            && !replica.context.existingGroupIds.contains(replica.groupId)
            && !hasMajorityWith(Integrity.DAMAGED::equals);
    return hasLostMajority()
        && !newGroup
        && !isRestoredGroup()
        && responses.values().stream().noneMatch(VoteResponse::lossAccepted);
  }

  private boolean isRestoredGroup() {
    return responses.values().stream().allMatch(vote -> vote.integrity() == Integrity.REPLACED);
  }

  private boolean hasLostMajority() {
    return hasMajorityWith(Integrity::hasLostRecords)
        || responses.values().stream().anyMatch(VoteResponse::majorityLost);
  }

  private boolean hasMajorityWith(Predicate<Integrity> condition) {
    return Memberships.hasAnyMajority(
        replica.getMembership(),
        nodeId -> {
          VoteResponse vote = responses.get(nodeId);
          return vote != null && condition.test(vote.integrity());
        });
  }

  private ElectionFailure describeFailure() {
    return new ElectionFailure(
        replica.getMembership().voters().stream()
            .filter(nodeId -> !responses.containsKey(nodeId))
            .toList(),
        responses.entrySet().stream()
            .filter(vote -> vote.getValue().recoveryId() != 0)
            .map(Map.Entry::getKey)
            .toList(),
        hasLostMajority());
  }

  private boolean hasStableRecoveryId(int nodeId, VoteResponse vote) {
    VoteResponse earlierVote = preVotes.get(nodeId);
    return preVote
        || vote.recoveryId() == 0
        || (earlierVote != null && earlierVote.recoveryId() == vote.recoveryId());
  }
}
