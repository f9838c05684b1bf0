package io.headwater.raft;

import io.headwater.raft.Message.Append;
import io.headwater.raft.Message.AppendResponse;
import io.headwater.raft.Message.Commit;
import io.headwater.raft.Message.DiskExhausted;
import io.headwater.raft.Message.ReadProbe;
import io.headwater.raft.Message.ReadReply;
import io.headwater.raft.Message.SnapshotAck;
import io.headwater.raft.Message.SnapshotChunk;
import io.headwater.raft.Message.SnapshotGrant;
import io.headwater.raft.Message.SnapshotOffer;
import io.headwater.raft.Message.SnapshotRequest;
import io.headwater.raft.Message.TimeoutNow;
import io.headwater.raft.Message.TokenDeposit;
import io.headwater.raft.Message.TokenReceipt;
import io.headwater.raft.Message.TokenRequest;
import io.headwater.raft.Message.TokenResponse;
import io.headwater.raft.Message.VoteRequest;
import io.headwater.raft.Message.VoteResponse;
import io.headwater.runtime.HeapBudget;
import io.headwater.runtime.Scheduler;
import io.headwater.wal.GroupLog;
import io.headwater.wal.Integrity;
import io.headwater.wal.LogEntry;
import io.headwater.wal.StopToken;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The state that all roles of one group's replica share, and the transitions between them. */
final class GroupReplica {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupReplica.class);

  /** The arguments of {@link Consensus#startGroup}. */
  record Definition(
      int groupId,
      Membership initialMembership,
      LogPosition appliedPosition,
      StateMachine machine,
      Scheduler machineScheduler) {}

  final HostContext context;
  final int groupId;
  final GroupLog log;
  final MachineDriver machine;
  final ReadIndexTracker reads;
  final Voter voter;
  final StopTokens stopTokens;
  private final Definition definition;
  private final Consumer<RaftGroup.Status> statusListener;
  private Role role = new Role.Leaderless();
  private GroupConfiguration configuration;
  private long membershipIndex;
  private long commitIndex;
  private long recoveryId;

  /** The last term in which this process followed a leader, which knew all earlier recoveries. */
  private long followedTerm;

  private boolean recoveryUnsynced;
  private boolean incarnationConflictReported;
  private boolean changed;
  private boolean stopped;

  GroupReplica(
      HostContext context, Definition definition, Consumer<RaftGroup.Status> statusListener) {
    this.context = context;
    this.groupId = definition.groupId();
    this.definition = definition;
    this.statusListener = statusListener;
    this.log = context.log.openGroup(groupId);
    this.configuration = getConfigurationAt(0);
    this.machine = new MachineDriver(this, definition);
    this.reads = new ReadIndexTracker(this);
    this.voter = new Voter(this);
    this.stopTokens = new StopTokens(this);
  }

  void start() {
    LogPosition applied = definition.appliedPosition();
    log.resolveMissingEntries(applied.term(), applied.index());
    if (applied.term() > getTerm()) {
      log.saveState(applied.term(), GroupLog.NO_VOTE, log.getIntegrity());
    }
    if (log.getIntegrity() == Integrity.RECREATED
        && log.getLastIndex() == 0
        && applied.index() > 0) {
      // The state machine proves that this replica had a log.
      saveIntegrity(Integrity.DAMAGED);
    }
    recoveryId =
        log.getIntegrity() == Integrity.CURRENT && log.getStopToken() == null
            ? 0
            : context.createId();
    commitIndex = log.getBaseIndex();
    reloadMembership();
    log.setUnreadableEntryListener(this::handleUnreadableEntry);
    machine.start();
    voter.start();
    publishStatus();
    markChanged();
  }

  void stop() {
    setRole(new Role.Leaderless());
    stopped = true;
    machine.stop();
    reads.failAllReads();
  }

  void handleMessage(
      int senderNodeId, int incarnation, long term, LogPosition recoveryPosition, Message message) {
    if (!checkIncarnation(senderNodeId, incarnation)) {
      return;
    }
    checkRecoveryPosition(senderNodeId, recoveryPosition);
    if (stopTokens.handleMessage(senderNodeId, term, message) || stopped) {
      return;
    }
    // A pre-vote must not depose a leader, so its term is not adopted.
    if (term > getTerm() && !(message instanceof VoteRequest request && request.preVote())) {
      enterTerm(term, GroupLog.NO_VOTE);
    }
    if (message instanceof VoteRequest request) {
      voter.handleVoteRequest(senderNodeId, term, request);
    } else if (message instanceof VoteResponse response) {
      if (role instanceof Candidate candidate) {
        candidate.handleVoteResponse(senderNodeId, response);
      }
    } else if (message instanceof ReadProbe probe) {
      reads.handleProbe(senderNodeId, probe);
    } else if (term == getTerm()) {
      if (message instanceof Append || message instanceof SnapshotOffer) {
        log.initializeIncarnation(incarnation);
      }
      handleMessageOfCurrentTerm(senderNodeId, message);
    } else if (message instanceof Append append && append.entries().isEmpty()) {
      // Only the term of this response matters: it deposes the sender.
      sendMessage(
          senderNodeId,
          new AppendResponse(0, false, LogPosition.START, 0, 0, recoveryId, true, true));
    }
  }

  /**
   * Empty replicas form a group again if all of its disks are missing. A disk that returns must
   * then neither be erased by that group nor mix its log with it
   * (journal/decisions/disk-rollback.md).
   */
  private boolean checkIncarnation(int senderNodeId, int incarnation) {
    int localIncarnation = log.getIncarnation();
    if (incarnation == localIncarnation
        || incarnation == GroupLog.NO_INCARNATION
        || localIncarnation == GroupLog.NO_INCARNATION) {
      return true;
    }
    if (!incarnationConflictReported) {
      incarnationConflictReported = true;
      LOGGER.error(
          "{} ignores node {}: the group was formed again while all its disks were missing; at a source, start all its replicas with their former disks; at a sink, empty those disks",
          this,
          senderNodeId);
    }
    return false;
  }

  /**
   * Starts a recovery if the sender knows of one that this log has missed. An override accepts the
   * loss of everything before its generation.
   */
  private void checkRecoveryPosition(int senderNodeId, LogPosition position) {
    if (position.term() > followedTerm
        && !stopped
        && log.getIntegrity() == Integrity.CURRENT
        && Terms.getGeneration(position.term()) >= Terms.getGeneration(getTerm())
        && LogPosition.compareLogs(getLastPosition(), position) < 0) {
      LOGGER.warn(
          "{} counts toward no quorum until it has caught up: its log ends at {}, but node {} has recorded its recovery at {}",
          this,
          getLastPosition(),
          senderNodeId,
          position);
      saveIntegrity(Integrity.UNPROVEN);
      if (!isRecovering()) {
        recoveryId = context.createId();
      }
      setRole(new Role.Leaderless());
    }
  }

  private void handleMessageOfCurrentTerm(int senderNodeId, Message message) {
    markChanged();
    switch (message) {
      case Append append -> followLeader(senderNodeId).handleAppend(append);
      case Commit commit -> followLeader(senderNodeId).learnCommitIndex(commit.commitIndex());
      case SnapshotRequest _ -> followLeader(senderNodeId).handleSnapshotRequest();
      case SnapshotOffer offer -> followLeader(senderNodeId).handleSnapshotOffer(offer);
      case SnapshotChunk chunk -> followLeader(senderNodeId).handleSnapshotChunk(chunk);
      case TimeoutNow timeout -> voter.acceptHandover(timeout.targetMembership());
      case ReadReply reply -> reads.handleReply(senderNodeId, reply);
      case AppendResponse response when role instanceof Leader leader ->
          leader.handleAppendResponse(senderNodeId, response);
      case DiskExhausted report when role instanceof Leader leader ->
          leader.handleExhaustedDisk(senderNodeId, report);
      case SnapshotAck ack when role instanceof Leader leader -> leader.handleSnapshotAck(ack);
      case SnapshotGrant _ when role instanceof Leader leader ->
          leader.handleSnapshotGrant(senderNodeId);
      case AppendResponse _,
          DiskExhausted _,
          SnapshotAck _,
          SnapshotGrant _,
          VoteRequest _,
          VoteResponse _,
          ReadProbe _ -> {}
      case TokenDeposit _, TokenReceipt _, TokenRequest _, TokenResponse _ -> {}
    }
  }

  private Follower followLeader(int leaderNodeId) {
    if (role instanceof Leader) {
      throw new IllegalStateException(
          "%s and node %d both lead in term %d".formatted(this, leaderNodeId, getTerm()));
    }
    voter.noteLeaderContact();
    followedTerm = getTerm();
    if (role instanceof Follower follower) {
      return follower;
    }
    var follower = new Follower(this, leaderNodeId);
    setRole(follower);
    return follower;
  }

  void handleTick(boolean heartbeatDue) {
    if (role instanceof Leader leader) {
      leader.handleTick(heartbeatDue);
    } else {
      if (role instanceof Follower follower) {
        follower.handleTick();
      }
      voter.handleTick();
    }
    stopTokens.handleTick();
    reads.handleTick();
    machine.handleTick();
    publishStatus();
    markChanged();
  }

  /** Schedules {@link #produceOutput} for the end of this scheduler turn. */
  void markChanged() {
    if (!changed) {
      changed = true;
      context.addChangedReplica(this);
    }
  }

  void produceOutput() {
    changed = false;
    if (stopped) {
      return;
    }
    long neededIndex = Long.MAX_VALUE;
    if (role instanceof Leader leader) {
      leader.produceOutput();
      neededIndex = leader.getReplicatedIndex();
    } else if (role instanceof Follower follower) {
      follower.produceOutput();
    }
    machine.applyCommittedEntries();
    reads.produceOutput();
    log.releaseEntries(
        context.log.isCacheFull()
            ? Long.MAX_VALUE
            : Math.min(neededIndex, machine.getDispatchedIndex()));
  }

  /**
   * Returns whether a batch of entries may be loaded now. If not, this replica runs again once it
   * may.
   */
  boolean tryReserveBatch(HeapBudget.Account memory, long batchBytes) {
    return memory.tryReserve(
        context.getExcessBytes(batchBytes), () -> context.scheduler.execute(this::markChanged));
  }

  void enterTerm(long term, int votedFor) {
    log.saveState(term, votedFor, log.getIntegrity());
    setRole(new Role.Leaderless());
  }

  void setRole(Role newRole) {
    Role oldRole = role;
    role = newRole;
    publishStatus();
    if (oldRole instanceof Leader leader) {
      leader.close();
      voter.resetElectionTimer();
      // A replica that is being removed could never confirm them as a follower.
      reads.failAllReads();
    } else if (oldRole instanceof Follower follower) {
      follower.abortInstall();
    }
    reads.forgetReplies();
    markChanged();
  }

  Role getRole() {
    return role;
  }

  @SuppressWarnings("ReferenceEquality") // Roles are compared to detect their replacement.
  boolean hasRole(Role expectedRole) {
    return role == expectedRole;
  }

  /** Marks the state machine as unusable until a snapshot replaces it. */
  void invalidateState(String cause) {
    LOGGER.warn("{} needs a snapshot: {}", this, cause);
    if (role instanceof Follower follower) {
      follower.abortInstall();
    } else if (role instanceof Leader leader) {
      leader.startHandover(RaftGroup.NO_LEADER);
    }
    machine.invalidate();
    markChanged();
  }

  /**
   * A snapshot takes the state machine past an unapplied entry that the log cannot read. While no
   * other replica can supply one, the state stays valid and the read is repeated.
   */
  private void handleUnreadableEntry() {
    if (role instanceof Leader leader) {
      leader.startHandover(RaftGroup.NO_LEADER);
    } else if (voter.hasLiveLeader() && machine.isValid()) {
      invalidateState("its log cannot read an entry that it has not applied");
    }
  }

  /** Empties a replica whose committed entries the group lost, which an override can cause. */
  void discardDivergedLog() {
    invalidateState("its committed entries differ from the leader's log");
    resetLog(LogPosition.START, null);
    saveIntegrity(Integrity.RECREATED);
    recoveryId = context.createId();
    setRole(new Role.Leaderless());
  }

  /** Replaces the log by an empty one that continues after the committed position {@code base}. */
  void resetLog(LogPosition base, @Nullable LogEntry configuration) {
    log.resetTo(base.term(), base.index(), configuration);
    commitIndex = base.index();
    reloadMembership();
  }

  void appendEntry(LogEntry entry) {
    log.appendEntry(entry);
    if (entry.configuration() || entry.index() <= membershipIndex) {
      reloadMembership();
    }
  }

  private void reloadMembership() {
    LogEntry entry = log.getConfigurationAt(log.getLastIndex());
    membershipIndex = entry == null ? 0 : entry.index();
    configuration = getConfigurationAt(log.getLastIndex());
  }

  private GroupConfiguration getConfigurationAt(long index) {
    LogEntry entry = log.getConfigurationAt(index);
    return entry == null
        ? new GroupConfiguration(definition.initialMembership(), Map.of())
        : GroupConfiguration.decodePayload(entry.payload());
  }

  /** Returns the last configuration in the log, committed or not. */
  GroupConfiguration getConfiguration() {
    return configuration;
  }

  /** Returns the last membership in the log, committed or not. */
  Membership getMembership() {
    return configuration.membership();
  }

  /**
   * Returns the last membership that is known to be committed. A leader commits each change before
   * it appends the next.
   */
  Membership getCommittedMembership() {
    LogEntry entry = log.getConfigurationAt(log.getLastIndex());
    while (entry != null && entry.index() > commitIndex) {
      Membership previous = getConfigurationAt(entry.index() - 1).membership();
      if (!previous.equals(getMembership())) {
        return previous;
      }
      entry = log.getConfigurationAt(entry.index() - 1);
    }
    return getMembership();
  }

  long getMembershipIndex() {
    return membershipIndex;
  }

  boolean isVoter() {
    return getMembership().voters().contains(context.localNodeId);
  }

  /** Returns whether this replica could serve as leader, not merely hand leadership over. */
  boolean canServe() {
    return machine.isValid() && isVoter();
  }

  long getCommitIndex() {
    return commitIndex;
  }

  void advanceCommitIndex(long index) {
    commitIndex = Math.max(commitIndex, index);
  }

  long getTerm() {
    return log.getTerm();
  }

  LogPosition getPositionAt(long index) {
    return new LogPosition(log.getTermAt(index), index);
  }

  LogPosition getLastPosition() {
    return getPositionAt(log.getLastIndex());
  }

  boolean containsPosition(LogPosition position) {
    return log.getTermAt(position.index()) == position.term();
  }

  /** Returns whether the unapplied or unsynced bytes exceed {@code maxBytes}. */
  boolean hasBacklog(long maxBytes) {
    return context.log.getUnsyncedBytes() > maxBytes || log.getUnappliedBytes() > maxBytes;
  }

  long getRecoveryId() {
    return recoveryId;
  }

  boolean isRecovering() {
    return recoveryId != 0;
  }

  /** Returns whether a recovery has ended, but a crash could undo that. */
  boolean isRecoveryUnsynced() {
    return recoveryUnsynced;
  }

  void finishRecovery(int votedFor) {
    finishRecovery(votedFor, null);
  }

  void finishRecovery(int votedFor, @Nullable StopToken retainedToken) {
    recoveryId = 0;
    recoveryUnsynced = true;
    log.saveState(getTerm(), votedFor, Integrity.CURRENT);
    log.saveStopToken(retainedToken);
    log.runWhenDurable(
        () -> {
          recoveryUnsynced = false;
          publishStatus();
        });
    markChanged();
  }

  /** See {@link RaftHost#overrideRecovery}; returns whether it applies to this replica. */
  boolean overrideRecovery() {
    // Empty replicas that count toward a majority could outvote and erase the remaining copy.
    boolean recreated = log.getIntegrity() == Integrity.RECREATED;
    if (recreated && log.getLastIndex() == 0) {
      // If all other replicas are empty too, they may now form the group again.
      context.existingGroupIds.remove(groupId);
      return false;
    }
    // A leader has the committed entries, and ends this replica's recovery without a loss.
    if (voter.hasLiveLeader()) {
      return false;
    }
    voter.acceptLoss();
    if ((isRecovering() || log.getStopToken() != null) && !recreated) {
      finishRecovery(log.getVotedFor());
      return true;
    }
    return voter.getElectionFailure() != null;
  }

  /**
   * Called before this replica stores a vote. A candidate with an empty log passes its pre-vote
   * only in a new group, so this replica's empty log is then no evidence of a loss.
   */
  void noteVoteFor(long candidateLastIndex) {
    if (candidateLastIndex == 0 && log.getIntegrity() == Integrity.RECREATED) {
      saveIntegrity(Integrity.UNPROVEN);
    }
  }

  private void saveIntegrity(Integrity integrity) {
    log.saveState(getTerm(), log.getVotedFor(), integrity);
  }

  boolean isStopped() {
    return stopped;
  }

  void sendMessage(int nodeId, Message message) {
    if (!stopped) {
      context.sendMessage(nodeId, this, message);
    }
  }

  private void publishStatus() {
    int leaderNodeId =
        switch (role) {
          case Leader _ -> context.localNodeId;
          case Follower follower -> follower.leaderNodeId;
          case Candidate _, Role.Leaderless _ -> RaftGroup.NO_LEADER;
        };
    List<Integer> currentNodeIds =
        role instanceof Leader leader ? leader.getCurrentNodeIds() : List.of();
    boolean recovering = isRecovering() || recoveryUnsynced || !machine.isValid();
    boolean logMatched =
        role instanceof Leader
            || (role instanceof Follower follower && follower.hasAcceptedAppend());
    statusListener.accept(
        new RaftGroup.Status(
            log.getIncarnation(),
            getTerm(),
            leaderNodeId,
            getMembership(),
            membershipIndex <= commitIndex,
            currentNodeIds,
            recovering,
            machine.isReplaying(),
            logMatched && !recovering && !machine.isAheadOfLog() && !machine.isReplaying(),
            voter.getElectionFailure()));
  }

  @Override
  public String toString() {
    return "Group " + groupId + " on node " + context.localNodeId;
  }
}
