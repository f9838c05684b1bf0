package io.headwater.raft;

import io.headwater.raft.Message.AppendResponse;
import io.headwater.raft.Message.DiskExhausted;
import io.headwater.raft.Message.SnapshotAck;
import io.headwater.raft.Message.SnapshotRequest;
import io.headwater.raft.Message.TimeoutNow;
import io.headwater.wal.GroupLog;
import io.headwater.wal.LogEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SortedSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leads a group in one term. It sends entries while its own log syncs them.
 *
 * <p>A leader that is handing over accepts no proposals, and its state machine does not regard it
 * as leader. A replica that wins an election but cannot serve starts in that state.
 */
final class Leader implements Role {
  private static final Logger LOGGER = LoggerFactory.getLogger(Leader.class);
  private static final byte[] NO_PAYLOAD = new byte[0];

  /** A replica is current if it has the entries that were committed 0.5 to 1 s ago. */
  private static final int CURRENT_INDEX_INTERVAL_TICKS = 10;

  /** An incarnation takes three bytes of each message. */
  private static final int INCARNATION_BOUND = 1 << 21;

  private record Proposal(long index, Runnable onCommitted) {}

  private final GroupReplica replica;
  private final GroupLog log;
  private final int localNodeId;
  private final long term;
  private final long firstIndexOfTerm;
  private final List<FollowerProgress> followers = new ArrayList<>();
  private final Queue<Proposal> proposals = new ArrayDeque<>();
  private final ProposalThrottle throttle = new ProposalThrottle();
  private long durableIndex;
  private long awaitedDurableIndex;
  private long currentThroughIndex;
  private long nextCurrentThroughIndex;
  private long tickCount;
  private long ticksWithoutCommit;
  private boolean commitNoticeQueued;
  private boolean commitNoticeDue;
  private boolean serving;
  private boolean handingOver;
  private int handoverNodeId;
  private int handoverTicks;
  private @Nullable Membership targetMembership;

  /** See {@link RaftGroup#changeMembership(Membership, boolean)}. */
  private boolean awaitsTransfer;

  private @Nullable SnapshotSender snapshotSender;
  private long nextSnapshotTick;

  private Leader(GroupReplica replica, @Nullable Membership targetMembership) {
    this.replica = replica;
    this.log = replica.log;
    this.localNodeId = replica.context.localNodeId;
    this.term = replica.getTerm();
    this.firstIndexOfTerm = log.getLastIndex() + 1;
    this.currentThroughIndex = firstIndexOfTerm;
    this.nextCurrentThroughIndex = firstIndexOfTerm;
    this.targetMembership = targetMembership;
  }

  /**
   * Makes {@code replica} the leader.
   *
   * @param confirmedRecoveryIds the recovering voters, if the election needed their votes
   */
  static void startLeading(
      GroupReplica replica,
      Map<Integer, Long> confirmedRecoveryIds,
      @Nullable Membership targetMembership) {
    LOGGER.info("{} leads in term {}", replica, replica.getTerm());
    replica.voter.noteLeaderElected();
    replica.log.initializeIncarnation(replica.context.random.nextInt(1, INCARNATION_BOUND));
    replica.machine.reconcileWithLeaderLog();
    var leader = new Leader(replica, targetMembership);
    leader.updateFollowers();
    for (FollowerProgress follower : leader.followers) {
      follower.confirmRecovery(
          confirmedRecoveryIds.getOrDefault(follower.nodeId, 0L), leader.firstIndexOfTerm);
    }
    replica.setRole(leader);
    // No copy of a log precedes the first entry of a group.
    if (confirmedRecoveryIds.isEmpty() || leader.firstIndexOfTerm == 1) {
      leader.appendEntry(false, NO_PAYLOAD);
    } else {
      leader.appendRecoveryEntry(confirmedRecoveryIds.keySet());
    }
    // In this order, a crash cannot erase the evidence of a loss without leaving its marker.
    if (replica.isRecovering()) {
      replica.finishRecovery(replica.context.localNodeId);
    }
    if (!replica.canServe()) {
      leader.startHandover(RaftGroup.NO_LEADER);
    }
  }

  void propose(long proposalTerm, byte[] payload, LongConsumer onAppended, Runnable onCommitted) {
    if (proposalTerm == term && serving) {
      throttle.submitProposal(() -> appendProposal(payload, onAppended, onCommitted));
    }
  }

  private void appendProposal(byte[] payload, LongConsumer onAppended, Runnable onCommitted) {
    if (replica.hasBacklog(2 * replica.context.config.maxBacklogBytes())) {
      LOGGER.warn("{} gives up leadership: its log or state machine is too far behind", replica);
      startHandover(RaftGroup.NO_LEADER);
    } else {
      onAppended.accept(log.getLastIndex() + 1);
      appendEntry(false, payload);
      proposals.add(new Proposal(log.getLastIndex(), onCommitted));
    }
  }

  /** Appends the entry that begins the recovery of {@code nodeIds}, and returns its index. */
  long appendRecoveryEntry(Collection<Integer> nodeIds) {
    var position = new LogPosition(term, log.getLastIndex() + 1);
    appendEntry(true, replica.getConfiguration().withRecoveries(nodeIds, position).encodePayload());
    return position.index();
  }

  private void appendEntry(boolean configuration, byte[] payload) {
    replica.appendEntry(new LogEntry(term, log.getLastIndex() + 1, configuration, payload));
  }

  void handleAppendResponse(int nodeId, AppendResponse response) {
    FollowerProgress follower = findFollower(nodeId);
    if (follower != null) {
      follower.handleResponse(response);
    }
  }

  void handleExhaustedDisk(int nodeId, DiskExhausted report) {
    FollowerProgress follower = findFollower(nodeId);
    if (follower != null) {
      follower.growthLimit.handleReport(report);
    }
  }

  /** A follower with a hung disk still responds, so the commits must also advance. */
  boolean canCommitWithoutExhaustedDisks() {
    return ticksWithoutCommit < Ticks.COMMIT_STALL_TIMEOUT
        && Memberships.hasQuorum(
            replica.getMembership(),
            nodeId -> {
              FollowerProgress follower = findFollower(nodeId);
              return follower == null
                  || (supportsQuorum(nodeId) && !follower.growthLimit.isActive());
            });
  }

  void produceOutput() {
    awaitLocalSync();
    advanceCommitIndex();
    for (FollowerProgress follower : followers) {
      follower.sendEntries();
      if (commitNoticeDue) {
        follower.sendCommitIndex();
      }
    }
    commitNoticeDue = false;
    if (handingOver) {
      tryFinishHandover();
    }
  }

  /** Called after each hand-off of entries up to {@code dispatchedIndex} to the state machine. */
  void noteEntriesDispatched(long dispatchedIndex) {
    if (!serving && !handingOver && dispatchedIndex >= firstIndexOfTerm) {
      serving = true;
      replica.machine.reportLeadershipGained(term);
    }
    while (!proposals.isEmpty() && proposals.element().index() <= dispatchedIndex) {
      proposals.remove().onCommitted().run();
    }
  }

  private void awaitLocalSync() {
    long lastIndex = log.getLastIndex();
    if (lastIndex > awaitedDurableIndex) {
      awaitedDurableIndex = lastIndex;
      log.runWhenDurable(
          () -> {
            durableIndex = Math.max(durableIndex, lastIndex);
            replica.markChanged();
          });
    }
  }

  private void advanceCommitIndex() {
    if (replica.getCommitIndex() == log.getLastIndex()) {
      return;
    }
    long quorumIndex =
        Memberships.computeQuorumIndex(replica.getMembership(), this::getCountedMatchIndex);
    if (quorumIndex >= firstIndexOfTerm && quorumIndex > replica.getCommitIndex()) {
      replica.advanceCommitIndex(quorumIndex);
      ticksWithoutCommit = 0;
      queueCommitNotice();
    }
  }

  private long getCountedMatchIndex(int nodeId) {
    FollowerProgress follower = findFollower(nodeId);
    if (follower == null) {
      return durableIndex;
    }
    return follower.countsTowardQuorum() ? follower.getMatchIndex() : 0;
  }

  /**
   * Sends the commit index with the next requests, whose messages it then shares. Under load, the
   * next append, read reply or tick carries it instead.
   */
  private void queueCommitNotice() {
    if (!commitNoticeQueued && !followers.isEmpty() && !replica.context.requests.isBatching()) {
      commitNoticeQueued = true;
      replica.context.requests.submit(
          () -> {
            commitNoticeQueued = false;
            commitNoticeDue = true;
            replica.markChanged();
          });
    }
  }

  boolean hasCommittedInTerm() {
    return replica.getCommitIndex() >= firstIndexOfTerm;
  }

  /** Returns the last index that no responsive follower needs to be sent. */
  long getReplicatedIndex() {
    long index = Long.MAX_VALUE;
    for (FollowerProgress follower : followers) {
      if (follower.isResponsive() && !follower.isWithheld()) {
        index = Math.min(index, follower.getMatchIndex());
      }
    }
    return index;
  }

  void handleTick(boolean heartbeatDue) {
    ticksWithoutCommit += replica.getCommitIndex() < log.getLastIndex() ? 1 : 0;
    if (++tickCount % CURRENT_INDEX_INTERVAL_TICKS == 0) {
      currentThroughIndex = nextCurrentThroughIndex;
      nextCurrentThroughIndex = Math.max(firstIndexOfTerm, replica.getCommitIndex());
    }
    log.getRetainedLog()
        .setReplicatedIndex(
            followers.stream()
                .mapToLong(FollowerProgress::getReleasableIndex)
                .reduce(Math.min(durableIndex, replica.getCommitIndex()), Math::min));
    for (FollowerProgress follower : followers) {
      follower.handleTick();
      if (heartbeatDue) {
        follower.sendHeartbeat();
      }
    }
    commitNoticeDue = true;
    if (!Memberships.hasQuorum(replica.getMembership(), this::supportsQuorum)) {
      stepDown("no majority responds");
    } else if (handingOver) {
      if (++handoverTicks > Ticks.HANDOVER_TIMEOUT) {
        stepDown("no follower can take over");
      }
    } else {
      advanceSnapshots();
      advanceMembership();
      throttle.handleTick(computeQuorumAppliedIndex(), replica.machine.getOverdueIndex());
      handOverIfLagging();
    }
  }

  /**
   * Returns the last index that enough followers for a quorum have applied or, if fewer report
   * their progress, all of those.
   */
  private long computeQuorumAppliedIndex() {
    List<Integer> voters = replica.getMembership().voters();
    long[] indexes = new long[followers.size()];
    int reportCount = 0;
    for (FollowerProgress follower : followers) {
      if (follower.getAppliedIndex() > 0 && voters.contains(follower.nodeId)) {
        indexes[reportCount++] = follower.getAppliedIndex();
      }
    }
    Arrays.sort(indexes, 0, reportCount);
    int requiredCount = Math.min(reportCount, Memberships.getQuorumSize(voters) - 1);
    return requiredCount == 0 ? ProposalThrottle.NO_INDEX : indexes[reportCount - requiredCount];
  }

  /** The longest log wins an election, even if its replica has a backlog that others have not. */
  private void handOverIfLagging() {
    long overdueIndex = replica.machine.getOverdueIndex();
    if (handingOver
        || replica.machine.getAppliedIndex() >= Math.min(overdueIndex, firstIndexOfTerm - 1)) {
      return;
    }
    for (FollowerProgress follower : followers) {
      if (follower.getAppliedIndex() >= overdueIndex
          && follower.isCurrentThrough(log.getLastIndex())
          && replica.getMembership().voters().contains(follower.nodeId)) {
        LOGGER.info(
            "{} hands over to node {}, which has no apply backlog", replica, follower.nodeId);
        startHandover(follower.nodeId);
        return;
      }
    }
  }

  private boolean supportsQuorum(int nodeId) {
    FollowerProgress follower = findFollower(nodeId);
    return follower == null || (follower.isResponsive() && follower.countsTowardQuorum());
  }

  /** Returns whether a quorum remains without the followers whose recovery is unconfirmed. */
  boolean hasCountedQuorum() {
    return Memberships.hasQuorum(
        replica.getMembership(),
        nodeId -> {
          FollowerProgress follower = findFollower(nodeId);
          return follower == null || follower.countsTowardQuorum();
        });
  }

  private void stepDown(String cause) {
    LOGGER.warn("{} stops leading in term {}: {}", replica, term, cause);
    replica.setRole(new Role.Leaderless());
  }

  /** Stops serving, and hands over to {@code nodeId}, or with NO_LEADER to any current voter. */
  void startHandover(int nodeId) {
    handingOver = true;
    handoverNodeId = nodeId;
    stopServing();
  }

  private void tryFinishHandover() {
    long lastIndex = log.getLastIndex();
    boolean anyFollower =
        findFollower(handoverNodeId) == null || handoverTicks >= Ticks.HANDOVER_TARGET_TIMEOUT;
    for (FollowerProgress follower : followers) {
      if ((anyFollower || follower.nodeId == handoverNodeId)
          && replica.getCommitIndex() == lastIndex
          && follower.isCurrentThrough(lastIndex)
          && replica.getMembership().voters().contains(follower.nodeId)) {
        follower.sendCommitIndex();
        replica.sendMessage(follower.nodeId, new TimeoutNow(targetMembership));
        replica.setRole(new Role.Leaderless());
        return;
      }
    }
  }

  void close() {
    followers.forEach(FollowerProgress::releaseMemory);
    stopServing();
  }

  /** Ends the state machine's leadership and any snapshot transfer. Entries are still sent. */
  private void stopServing() {
    throttle.discardProposals();
    if (serving) {
      serving = false;
      replica.machine.reportLeadershipLost();
    }
    if (snapshotSender != null) {
      snapshotSender.close();
    }
  }

  void setTargetMembership(Membership target, boolean awaitsTransfer) {
    targetMembership = target;
    this.awaitsTransfer = awaitsTransfer;
  }

  private void advanceMembership() {
    Membership target = targetMembership;
    // A change before the first commit of the term could conflict with an earlier leader's change.
    if (target == null
        || !hasCommittedInTerm()
        || replica.getMembershipIndex() > replica.getCommitIndex()) {
      return;
    }
    Membership current = replica.getMembership();
    Membership next =
        Memberships.planStep(
            current, target, localNodeId, replica.context.release05Formats, this::isCurrent);
    if (!next.equals(current)) {
      LOGGER.info("{} changes to {}", replica, next);
      appendEntry(true, replica.getConfiguration().withMembership(next).encodePayload());
      updateFollowers();
    } else if (current.equals(target)) {
      targetMembership = null;
    } else if (!awaitsTransfer
        && !target.voters().contains(localNodeId)
        && current.voters().containsAll(target.voters())) {
      target.voters().stream().filter(this::isCurrent).findFirst().ifPresent(this::startHandover);
    }
  }

  private void updateFollowers() {
    SortedSet<Integer> members = Memberships.getMembers(replica.getMembership());
    List<FollowerProgress> removed =
        followers.stream().filter(follower -> !members.contains(follower.nodeId)).toList();
    removed.forEach(FollowerProgress::releaseMemory);
    followers.removeAll(removed);
    for (int nodeId : members) {
      if (nodeId != localNodeId && findFollower(nodeId) == null) {
        followers.add(new FollowerProgress(replica, this, nodeId, log.getLastIndex() + 1));
      }
    }
  }

  private boolean isCurrent(int nodeId) {
    FollowerProgress follower = findFollower(nodeId);
    return follower == null
        ? nodeId == localNodeId
        : follower.isCurrentThrough(currentThroughIndex);
  }

  List<Integer> getCurrentNodeIds() {
    return Memberships.getMembers(replica.getMembership()).stream()
        .filter(this::isCurrent)
        .toList();
  }

  /** A receiver discards its state, so a group sends one snapshot at a time. */
  private void advanceSnapshots() {
    if (snapshotSender != null) {
      FollowerProgress receiver = findFollower(snapshotSender.followerNodeId);
      snapshotSender.handleTick();
      if (receiver == null
          || snapshotSender.isClosed()
          || (snapshotSender.isStalled() && !findUnstalledReceivers().isEmpty())) {
        snapshotSender.close();
        snapshotSender = null;
        nextSnapshotTick = tickCount + Ticks.SNAPSHOT_RETRY;
      }
      return;
    }
    List<FollowerProgress> receivers = findUnstalledReceivers();
    if (receivers.isEmpty()) {
      receivers = followers.stream().filter(FollowerProgress::needsSnapshot).toList();
    }
    if (receivers.isEmpty() || tickCount < nextSnapshotTick) {
      return;
    }
    // A random follower keeps one that refuses snapshots from starving the others.
    FollowerProgress receiver = receivers.get(replica.context.random.nextInt(receivers.size()));
    if (replica.context.outgoingSnapshots.preparePermit(receiver.nodeId)) {
      replica.sendMessage(receiver.nodeId, new SnapshotRequest());
    }
  }

  void handleSnapshotGrant(int nodeId) {
    FollowerProgress receiver = findFollower(nodeId);
    if (snapshotSender == null
        && !handingOver
        && tickCount >= nextSnapshotTick
        && receiver != null
        && receiver.needsSnapshot()
        && replica.context.outgoingSnapshots.tryAcquirePermit(nodeId)) {
      snapshotSender =
          new SnapshotSender(
              replica,
              nodeId,
              receiver.isBehindLog() || receiver.isWithheld(),
              receiver.isWithheld());
      snapshotSender.start();
    }
  }

  private List<FollowerProgress> findUnstalledReceivers() {
    return followers.stream()
        .filter(FollowerProgress::needsSnapshot)
        .filter(follower -> !replica.context.outgoingSnapshots.isNodeStalled(follower.nodeId))
        .toList();
  }

  void handleSnapshotAck(SnapshotAck ack) {
    if (snapshotSender != null) {
      snapshotSender.handleAck(ack);
    }
  }

  private @Nullable FollowerProgress findFollower(int nodeId) {
    for (FollowerProgress follower : followers) {
      if (follower.nodeId == nodeId) {
        return follower;
      }
    }
    return null;
  }
}
