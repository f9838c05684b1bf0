package io.headwater.raft;

import io.headwater.raft.Message.ReadProbe;
import io.headwater.raft.Message.ReadReply;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Finds read indexes in one round trip, on leaders and followers alike, without a clock or a sync.
 *
 * <p>The replica probes the voters itself. A round is confirmed once the leader has reported its
 * commit index and a majority of the leader's membership has shown, after the round began, that it
 * is still in the leader's term. Among three voters, a follower and the leader are that majority.
 * Under a load with few entries, a leader probes only a majority, and the other voters one batch
 * later if the round is still open (journal/decisions/read-rounds.md).
 */
final class ReadIndexTracker {
  private static final ReadReply NO_REPLY = new ReadReply(0, false, 0, 0);

  /** From this rate on, most batches carry an entry of one of the node's groups to every voter. */
  private static final int MIN_BUSY_ENTRIES_PER_TICK = 8;

  private record Round(long id, long startTick, List<LongConsumer> callbacks) {}

  private final GroupReplica replica;
  private final int localNodeId;
  private final ArrayDeque<Round> rounds = new ArrayDeque<>();

  /** The last round that each node has answered in the current term. */
  private final Int2LongOpenHashMap answeredRounds = new Int2LongOpenHashMap();

  /** The last round that each node was sent. */
  private final Int2LongOpenHashMap probedRounds = new Int2LongOpenHashMap();

  /** Random, so that replies to an earlier process do not match. */
  private final long firstRoundId;

  private List<LongConsumer> newCallbacks = new ArrayList<>();
  private long lastRoundId;
  private long tickCount;
  private long lastReadTick;
  private long commitIndexAtTick;
  private boolean busyInLastTick;
  private boolean probeDue;

  /** The commit index at which a new leader answered before its first commit, if one did. */
  private long earlyReplyCommitIndex = Long.MAX_VALUE;

  private ReadReply leaderReply = NO_REPLY;

  ReadIndexTracker(GroupReplica replica) {
    this.replica = replica;
    this.localNodeId = replica.context.localNodeId;
    this.firstRoundId = replica.context.createId();
    this.lastRoundId = firstRoundId;
  }

  void addRead(LongConsumer callback) {
    newCallbacks.add(callback);
    replica.markChanged();
  }

  /**
   * Returns whether a read awaits its index, or got it so recently that it may await its entries.
   */
  boolean hasRecentReads() {
    return !rounds.isEmpty() || tickCount - lastReadTick < 2;
  }

  void handleProbe(int senderNodeId, ReadProbe probe) {
    boolean leading = replica.getRole() instanceof Leader leader && leader.hasCommittedInTerm();
    replica.sendMessage(
        senderNodeId,
        new ReadReply(
            probe.round(),
            replica.isRecovering(),
            leading ? replica.getCommitIndex() : 0,
            replica.getMembershipIndex()));
  }

  /** Handles a reply of the current term. */
  void handleReply(int senderNodeId, ReadReply reply) {
    if (reply.recovering() || reply.round() <= firstRoundId || reply.round() > lastRoundId) {
      return;
    }
    answeredRounds.put(senderNodeId, Math.max(reply.round(), answeredRounds.get(senderNodeId)));
    if (reply.commitIndex() > 0 && replica.getRole() instanceof Follower follower) {
      follower.learnCommitIndex(reply.commitIndex());
      if (reply.round() >= leaderReply.round()) {
        leaderReply = reply;
      }
    } else if (replica.getRole() instanceof Follower follower
        && follower.leaderNodeId == senderNodeId) {
      earlyReplyCommitIndex = replica.getCommitIndex();
    }
  }

  /** Called when the term or the leader changes. */
  void forgetReplies() {
    answeredRounds.clear();
    probedRounds.clear();
    leaderReply = NO_REPLY;
    probeDue = !rounds.isEmpty();
  }

  void produceOutput() {
    if (!newCallbacks.isEmpty()) {
      rounds.add(new Round(++lastRoundId, tickCount, newCallbacks));
      newCallbacks = new ArrayList<>();
      probeDue = probeDue || !tryProbeMajority();
    }
    if (probeDue || replica.getCommitIndex() > earlyReplyCommitIndex) {
      probeDue = false;
      earlyReplyCommitIndex = Long.MAX_VALUE;
      sendProbes();
    }
    long readIndex;
    while (!rounds.isEmpty() && (readIndex = findReadIndex(rounds.getFirst().id())) > 0) {
      completeFirstRound(readIndex);
    }
  }

  private void sendProbes() {
    List<Integer> voters = replica.getMembership().voters();

    int leaderNodeId = localNodeId;
    if (replica.getRole() instanceof Follower follower) {
      leaderNodeId = follower.leaderNodeId;
      sendProbe(leaderNodeId);
      if (!replica.isRecovering()
          && Memberships.hasQuorum(
              replica.getMembership(),
              nodeId -> nodeId == localNodeId || nodeId == follower.leaderNodeId)) {
        return;
      }
    } else if (!(replica.getRole() instanceof Leader)) {
      return;
    }
    for (int nodeId : voters) {
      if (nodeId != localNodeId && nodeId != leaderNodeId) {
        sendProbe(nodeId);
      }
    }
  }

  /**
   * Probes the nearest voters on both sides of this one, skipping those that owe a reply, until
   * they form a majority. They probe this node for their own groups, so probes and replies share
   * messages.
   */
  private boolean tryProbeMajority() {
    List<Integer> voters = replica.getMembership().voters();
    int localIndex = voters.indexOf(localNodeId);
    long roundId = lastRoundId;
    // While entries go to every voter anyway, the fastest reply costs little.
    if (localIndex < 0
        || busyInLastTick
        || replica.getMembership().joint() != null
        || !(replica.getRole() instanceof Leader)
        || !replica.context.requests.tryAddToNextBatch(() -> probeAllIfOpen(roundId))) {
      return false;
    }
    int missingCount = Memberships.getQuorumSize(voters) - 1;
    for (int rank = 1; rank < voters.size() && missingCount > 0; rank++) {
      int offset = rank % 2 == 1 ? (rank + 1) / 2 : -rank / 2;
      int nodeId = voters.get(Math.floorMod(localIndex + offset, voters.size()));
      if (answeredRounds.get(nodeId) >= probedRounds.get(nodeId)) {
        sendProbe(nodeId);
        missingCount--;
      }
    }
    return missingCount == 0;
  }

  private void probeAllIfOpen(long roundId) {
    if (!rounds.isEmpty() && rounds.getFirst().id() <= roundId) {
      probeDue = true;
      replica.markChanged();
    }
  }

  private void sendProbe(int nodeId) {
    probedRounds.put(nodeId, lastRoundId);
    replica.sendMessage(nodeId, new ReadProbe(lastRoundId));
  }

  /** Returns the read index of the round {@code roundId}, or 0 if it is not confirmed. */
  private long findReadIndex(long roundId) {
    long commitIndex =
        switch (replica.getRole()) {
          case Leader leader when leader.hasCommittedInTerm() -> replica.getCommitIndex();
          case Follower follower when hasUsableLeaderReply(follower, roundId) ->
              leaderReply.commitIndex();
          default -> 0;
        };
    boolean confirmed =
        commitIndex > 0
            && Memberships.hasQuorum(
                replica.getMembership(),
                nodeId ->
                    nodeId == localNodeId
                        ? !replica.isRecovering()
                        : answeredRounds.get(nodeId) >= roundId);
    return confirmed ? commitIndex : 0;
  }

  private boolean hasUsableLeaderReply(Follower follower, long roundId) {
    return leaderReply.round() >= roundId
        && leaderReply.membershipIndex() == replica.getMembershipIndex()
        && follower.getMatchedIndex() >= replica.getMembershipIndex()
        && replica.machine.hasOnlyEntriesThrough(follower.getMatchedIndex());
  }

  void handleTick() {
    tickCount++;
    busyInLastTick = replica.getCommitIndex() - commitIndexAtTick >= MIN_BUSY_ENTRIES_PER_TICK;
    commitIndexAtTick = replica.getCommitIndex();
    while (!rounds.isEmpty() && tickCount - rounds.getFirst().startTick() >= Ticks.READ_TIMEOUT) {
      completeFirstRound(RaftGroup.READ_FAILED);
    }
    // A round that has been open for a whole tick has lost a message, or came too early.
    probeDue |= !rounds.isEmpty() && tickCount - rounds.getFirst().startTick() > 1;
  }

  void failAllReads() {
    rounds.add(new Round(++lastRoundId, 0, newCallbacks));
    newCallbacks = new ArrayList<>();
    while (!rounds.isEmpty()) {
      completeFirstRound(RaftGroup.READ_FAILED);
    }
  }

  private void completeFirstRound(long readIndex) {
    lastReadTick = tickCount;
    for (LongConsumer callback : rounds.removeFirst().callbacks()) {
      callback.accept(readIndex);
    }
  }
}
