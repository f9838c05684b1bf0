package io.headwater.raft;

import io.headwater.raft.Message.Append;
import io.headwater.raft.Message.AppendResponse;
import io.headwater.raft.Message.DiskExhausted;
import io.headwater.raft.Message.SnapshotAck;
import io.headwater.raft.Message.SnapshotChunk;
import io.headwater.raft.Message.SnapshotGrant;
import io.headwater.raft.Message.SnapshotOffer;
import io.headwater.wal.GroupLog;
import io.headwater.wal.LogEntry;
import org.jspecify.annotations.Nullable;

/**
 * Stores the entries of one leader in one term. It commits only entries that it has itself matched
 * against that leader's log, so it does not depend on what the leader remembers about it.
 */
final class Follower implements Role {
  final int leaderNodeId;
  private final GroupReplica replica;
  private final GroupLog log;
  private long matchedIndex;
  private long durableIndex;
  private long leaderCommitIndex;
  private int acceptedAttempt;
  private boolean responseDue;
  private long tickCount;
  private @Nullable SnapshotReceiver receiver;

  Follower(GroupReplica replica, int leaderNodeId) {
    this.replica = replica;
    this.log = replica.log;
    this.leaderNodeId = leaderNodeId;
  }

  long getMatchedIndex() {
    return matchedIndex;
  }

  long getLeaderCommitIndex() {
    return leaderCommitIndex;
  }

  /** Returns whether an append has matched the log, and so has shown whether it missed entries. */
  boolean hasAcceptedAppend() {
    return acceptedAttempt != 0;
  }

  void handleAppend(Append append) {
    log.getRetainedLog().setReplicatedIndex(append.replicatedIndex());
    LogPosition previous = append.previous();
    if (contradictsCommittedEntries(previous.term(), previous.index())) {
      replica.discardDivergedLog();
      return;
    }
    boolean matches = previous.index() < log.getBaseIndex() || replica.containsPosition(previous);
    if (!matches || (isPaused() && hasPayload(append))) {
      long hintIndex =
          Math.max(log.getBaseIndex(), log.findLastIndex(previous.index(), previous.term()));
      sendResponse(append.attempt(), false, replica.getPositionAt(hintIndex));
      return;
    }
    // A learner's transfer is throttled, and must not keep its node from leading other groups.
    if (append.attempt() != acceptedAttempt
        && append.commitIndex() > log.getLastIndex()
        && replica.isVoter()) {
      replica.machine.noteMissedEntries();
    }
    for (LogEntry entry : append.entries()) {
      if (contradictsCommittedEntries(entry.term(), entry.index())) {
        replica.discardDivergedLog();
        return;
      }
      if (entry.index() > log.getBaseIndex() && log.getTermAt(entry.index()) != entry.term()) {
        replica.appendEntry(entry);
      }
    }

    acceptedAttempt = append.attempt();
    responseDue |= append.entries().isEmpty();
    advanceMatchedIndex(Math.max(log.getBaseIndex(), previous.index() + append.entries().size()));
    learnCommitIndex(append.commitIndex());
    if (replica.isRecovering() && append.recoveredId() == replica.getRecoveryId()) {
      // This replica may have forgotten a vote in this term, so it must not cast another.
      replica.finishRecovery(leaderNodeId);
    }
  }

  private boolean contradictsCommittedEntries(long term, long index) {
    if (index > replica.getCommitIndex()) {
      return false;
    }
    if (index >= log.getBaseIndex()) {
      return term != log.getTermAt(index);
    }
    // A leader of a later generation need not have the compacted entries.
    long baseTerm = log.getTermAt(log.getBaseIndex());
    return term > baseTerm
        || (matchedIndex == 0
            && Terms.getGeneration(replica.getTerm()) > Terms.getGeneration(baseTerm));
  }

  /** Raft's own entries pass a pause, because committing them may be what ends it. */
  private static boolean hasPayload(Append append) {
    return append.entries().stream()
        .anyMatch(entry -> !entry.configuration() && entry.payload().length > 0);
  }

  private boolean isPaused() {
    return hasBacklog(replica.context.getGroupBacklogBytes());
  }

  /**
   * In a catch-up, a pause is reported at half the limit, so that the entries in flight need not be
   * refused. Those are committed, so no write waits for them.
   */
  private boolean shouldReportPause() {
    return hasBacklog(
        replica.context.getGroupBacklogBytes() / (leaderCommitIndex > matchedIndex ? 2 : 1));
  }

  private boolean hasBacklog(long maxUnappliedBytes) {
    long maxBytes = replica.context.config.maxBacklogBytes();
    // Refusing entries cannot shrink a backlog that itself waits for later entries.
    boolean applying =
        !replica.machine.isAheadOfLog()
            && replica.getCommitIndex() > replica.machine.getDispatchedIndex();
    return replica.context.log.getUnsyncedBytes() > maxBytes
        || (applying && log.getUnappliedBytes() > maxUnappliedBytes);
  }

  private void advanceMatchedIndex(long index) {
    if (index > matchedIndex) {
      matchedIndex = index;
      log.runWhenDurable(
          () -> {
            durableIndex = Math.max(durableIndex, index);
            responseDue = true;
            replica.markChanged();
          });
    }
  }

  void learnCommitIndex(long commitIndex) {
    leaderCommitIndex = Math.max(leaderCommitIndex, commitIndex);
    replica.advanceCommitIndex(Math.min(leaderCommitIndex, matchedIndex));
  }

  void produceOutput() {
    if (responseDue) {
      responseDue = false;
      sendResponse(acceptedAttempt, true, new LogPosition(0, matchedIndex));
    }
  }

  private void sendResponse(int attempt, boolean accepted, LogPosition position) {
    long maxStateBytes = replica.machine.pollStateBytesAtExhaustion();
    if (maxStateBytes != StateMachine.UNKNOWN_BYTES) {
      replica.sendMessage(
          leaderNodeId, new DiskExhausted(maxStateBytes, replica.context.freeBytes));
    }
    replica.sendMessage(
        leaderNodeId,
        new AppendResponse(
            attempt,
            accepted,
            position,
            durableIndex,
            replica.isRecoveryUnsynced() ? 0 : replica.machine.getVerifiedIndex(),
            replica.getRecoveryId(),
            replica.machine.isValid(),
            shouldReportPause()));
  }

  void handleSnapshotRequest() {
    if (replica.context.incomingSnapshots.tryReserveTransfer(replica.groupId, leaderNodeId)) {
      replica.sendMessage(leaderNodeId, new SnapshotGrant());
    }
  }

  void handleSnapshotOffer(SnapshotOffer offer) {
    if (receiver != null && receiver.transferId == offer.transferId()) {
      receiver.handlePoll(offer.sentCount());
      return;
    }
    if (offer.sentCount() == 0 && needsSnapshot(offer)) {
      abortInstall();
      // Without a reply the sender repeats its offer. After a refusal it would flush for a new one.
      HostContext context = replica.context;
      long availableBytes = context.freeBytes - context.config.minFreeBytes();
      if (context.incomingSnapshots.tryAcquirePermit(offer.byteCount(), availableBytes)) {
        beginInstall(offer);
      }
      return;
    }
    replica.sendMessage(leaderNodeId, new SnapshotAck(offer.transferId(), true, false, 0, 0, null));
  }

  private boolean needsSnapshot(SnapshotOffer offer) {
    LogPosition position = offer.position();
    if (position.index() < log.getBaseIndex()) {
      return false;
    }
    return !replica.machine.isValid() || (offer.behindLog() && !replica.containsPosition(position));
  }

  /**
   * The log moves to the snapshot's position first, so that it receives later entries during the
   * transfer. After a crash at any step, the state machine is either usable with the log or behind
   * its base, and then the replica asks for another snapshot.
   */
  private void beginInstall(SnapshotOffer offer) {
    LogPosition position = offer.position();
    if (!replica.containsPosition(position)) {
      replica.resetLog(position, offer.configuration());
    }
    advanceMatchedIndex(position.index());
    learnCommitIndex(position.index());
    receiver = new SnapshotReceiver(replica, leaderNodeId, offer);
    receiver.beginInstall();
  }

  void handleSnapshotChunk(SnapshotChunk chunk) {
    if (receiver != null && receiver.transferId == chunk.transferId()) {
      receiver.handleChunk(chunk);
    }
  }

  /** Returns whether the leader can send snapshots; one that cannot steps down after a handover. */
  boolean hasServingLeader() {
    return receiver != null
        || (tickCount > Ticks.HANDOVER_TIMEOUT + Ticks.LEADER_STICKINESS
            && replica.voter.hasLiveLeader());
  }

  void handleTick() {
    tickCount++;
    if (receiver != null && receiver.advanceTimer() > Ticks.SNAPSHOT_TIMEOUT) {
      abortInstall();
    }
  }

  void abortInstall() {
    if (receiver != null) {
      receiver.close();
      receiver = null;
    }
  }
}
