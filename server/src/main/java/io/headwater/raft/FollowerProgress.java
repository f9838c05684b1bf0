package io.headwater.raft;

import io.headwater.raft.Message.Append;
import io.headwater.raft.Message.AppendResponse;
import io.headwater.raft.Message.Commit;
import io.headwater.runtime.HeapBudget;
import io.headwater.wal.GroupLog;
import io.headwater.wal.LogEntry;
import io.headwater.wal.RetainedLog;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Replicates the leader's log to one follower or learner. Appends are pipelined within a byte
 * window. After a rejection, only empty appends probe for the shared prefix.
 */
final class FollowerProgress {
  private static final long MAX_APPEND_BYTES = 1 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 20;

  private static final long NO_BARRIER = Long.MAX_VALUE;

  private record SentAppend(long lastIndex, long byteCount, long excessBytes) {}

  final int nodeId;
  final GrowthLimit growthLimit;
  private final GroupReplica replica;
  private final Leader leader;
  private final GroupLog log;
  private final RetainedLog retainedLog;
  private final HeapBudget.Account memory;
  private final ArrayDeque<SentAppend> sentAppends = new ArrayDeque<>();

  /** A learner gets the entries before this index at the snapshot rate, and later ones at once. */
  private final long initialNextIndex;

  private long sentBytes;
  private long nextIndex;
  private long matchIndex;
  private long appliedIndex;

  /**
   * Where the follower's log is believed to end. Unlike a match, an earlier leader's view counts.
   */
  private long storedIndex;

  private long sentCommitIndex;
  private int attempt = 1;
  private int silentTicks;
  private boolean responded;
  private boolean probing;
  private boolean reading;
  private boolean throttled;
  private boolean paused;
  private boolean stateValid = true;

  /** The follower's recovery identifier, or 0. */
  private long recoveryId;

  /** The entry that a recovering follower must have before its recovery ends. */
  private long barrierIndex;

  /** Whether this leader is known to have led after the recovering follower restarted. */
  private boolean leadershipConfirmed;

  FollowerProgress(GroupReplica replica, Leader leader, int nodeId, long nextIndex) {
    this.replica = replica;
    this.leader = leader;
    this.log = replica.log;
    this.memory = replica.context.getAppendBudget(nodeId).openAccount();
    this.nodeId = nodeId;
    this.growthLimit = new GrowthLimit(replica);
    this.nextIndex = nextIndex;
    this.initialNextIndex = nextIndex;
    this.retainedLog = log.getRetainedLog();
    this.storedIndex = Math.max(retainedLog.getReplicatedIndex(), retainedLog.getBaseIndex());
  }

  /** Records that the follower, recovering as {@code id}, voted in a unanimous election. */
  void confirmRecovery(long id, long firstIndexOfTerm) {
    recoveryId = id;
    barrierIndex = firstIndexOfTerm;
    leadershipConfirmed = true;
  }

  void handleResponse(AppendResponse response) {
    silentTicks = 0;
    responded = true;
    growthLimit.handleResponse();
    stateValid = response.stateValid();
    paused = response.paused();
    appliedIndex = response.appliedIndex();
    if (response.recoveryId() != recoveryId && response.recoveryId() != 0) {
      matchIndex = 0;
      leadershipConfirmed = false;
      barrierIndex = NO_BARRIER;
    }
    recoveryId = response.recoveryId();
    // Committing a new entry without the follower confirms this leadership, and also defeats any
    // candidate that still holds a vote which the follower has forgotten. The entry outdates the
    // follower's former log, so it is appended only if the other voters can commit it.
    if (recoveryId != 0 && barrierIndex == NO_BARRIER && leader.hasCountedQuorum()) {
      barrierIndex = leader.appendRecoveryEntry(List.of(nodeId));
    }
    LogPosition position = response.position();
    if (response.accepted() && position.index() <= log.getLastIndex()) {
      acknowledgeEntries(response.durableIndex());
      if (probing && response.attempt() == attempt && !response.paused()) {
        probing = false;
        nextIndex = position.index() + 1;
      }
      nextIndex = Math.max(nextIndex, position.index() + 1);
    } else if (!response.accepted() && response.attempt() == attempt) {
      attempt++;
      probing = true;
      sentAppends.forEach(sent -> memory.releaseBytes(sent.excessBytes()));
      sentAppends.clear();
      sentBytes = 0;
      storedIndex = retainedLog.findLastIndex(position.index(), position.term());
      nextIndex = storedIndex + 1;
      if (!isBehindLog() && !response.paused()) {
        sendHeartbeat();
      }
    }
  }

  private void acknowledgeEntries(long durableIndex) {
    matchIndex = Math.max(matchIndex, durableIndex);
    storedIndex = Math.max(storedIndex, durableIndex);
    while (!sentAppends.isEmpty() && sentAppends.getFirst().lastIndex() <= matchIndex) {
      memory.releaseBytes(sentAppends.getFirst().excessBytes());
      sentBytes -= sentAppends.removeFirst().byteCount();
    }
  }

  /**
   * A recovering follower gets no entry and no snapshot before it counts toward a quorum. They
   * would replace its suspended log and its state, which the group needs if this leader has no
   * quorum.
   */
  void sendEntries() {
    long windowBytes = replica.context.getGroupWindowBytes();
    long maxBytes = Math.min(windowBytes, MAX_APPEND_BYTES);
    while (!probing
        && !isWithheld()
        && countsTowardQuorum()
        && !reading
        && !throttled
        && !(paused && nextIndex <= replica.getCommitIndex())
        && sentBytes < windowBytes
        && nextIndex > retainedLog.getBaseIndex()
        && nextIndex <= log.getLastIndex()) {
      if (!replica.tryReserveBatch(memory, retainedLog.getBatchBytes(nextIndex, maxBytes))) {
        return;
      }
      List<LogEntry> entries =
          nextIndex > log.getBaseIndex()
              ? log.getCachedEntries(nextIndex, log.getLastIndex(), maxBytes)
              : null;
      if (entries != null) {
        sendAppend(entries);
      } else {
        reading = true;
        retainedLog.readEntries(nextIndex, maxBytes, this::sendEntriesFromDisk);
      }
    }
    if (!reading) {
      memory.cancelReservation();
    }
  }

  /** Called when the leadership or the follower's membership ends. */
  void releaseMemory() {
    memory.closeAccount();
  }

  private void sendEntriesFromDisk(List<LogEntry> entries) {
    reading = false;
    if (replica.hasRole(leader)
        && !probing
        && countsTowardQuorum()
        && nextIndex > retainedLog.getBaseIndex()
        && !entries.isEmpty()
        && entries.getFirst().index() == nextIndex) {
      sendAppend(entries);
    }
    replica.markChanged();
  }

  void sendHeartbeat() {
    sendAppend(List.of());
  }

  private void sendAppend(List<LogEntry> entries) {
    sentCommitIndex = replica.getCommitIndex();
    boolean recovered = countsTowardQuorum() && matchIndex >= barrierIndex;
    long previousIndex = Math.max(nextIndex - 1, retainedLog.getBaseIndex());
    var previous = new LogPosition(retainedLog.getTermAt(previousIndex), previousIndex);
    replica.sendMessage(
        nodeId,
        new Append(
            attempt,
            previous,
            sentCommitIndex,
            recovered ? recoveryId : 0,
            retainedLog.getReplicatedIndex(),
            entries));
    if (!entries.isEmpty()) {

      long byteCount = 0;
      for (LogEntry entry : entries) {
        byteCount += ENTRY_OVERHEAD_BYTES + entry.payload().length;
      }
      var sent =
          new SentAppend(
              entries.getLast().index(), byteCount, replica.context.getExcessBytes(byteCount));
      memory.chargeBytes(sent.excessBytes());
      memory.cancelReservation();
      sentAppends.add(sent);
      sentBytes += sent.byteCount();
      nextIndex = sent.lastIndex() + 1;
      if (nextIndex < initialNextIndex && !replica.getMembership().voters().contains(nodeId)) {
        throttleEntries(sent.byteCount());
      }
    }
  }

  private void throttleEntries(long byteCount) {
    throttled = true;
    replica.context.scheduler.schedule(
        replica.context.chargeSnapshotBytes(byteCount),
        () -> {
          throttled = false;
          if (replica.hasRole(leader)) {
            replica.markChanged();
          }
        });
  }

  void sendCommitIndex() {
    if (sentCommitIndex < replica.getCommitIndex() && !probing && isResponsive()) {
      sentCommitIndex = replica.getCommitIndex();
      replica.sendMessage(nodeId, new Commit(sentCommitIndex));
    }
  }

  void handleTick() {
    silentTicks = Math.min(silentTicks + 1, Ticks.FOLLOWER_TIMEOUT);
    growthLimit.handleTick();
  }

  /** Returns whether the {@link GrowthLimit} stops the entries. */
  boolean isWithheld() {
    return growthLimit.isActive()
        && stateValid
        && growthLimit.isExceededFrom(nextIndex)
        && leader.canCommitWithoutExhaustedDisks();
  }

  boolean countsTowardQuorum() {
    return recoveryId == 0 || leadershipConfirmed || replica.getCommitIndex() >= barrierIndex;
  }

  boolean isResponsive() {
    return silentTicks < Ticks.FOLLOWER_TIMEOUT;
  }

  /**
   * Returns whether the follower could lead, and has synced the entries up to {@code index}. A
   * learner must have applied them too, because an entry may need files that it lacks.
   */
  boolean isCurrentThrough(long index) {
    return hasRespondedRecently()
        && recoveryId == 0
        && stateValid
        && matchIndex >= index
        && (appliedIndex >= index || replica.getMembership().voters().contains(nodeId));
  }

  boolean needsSnapshot() {
    return hasRespondedRecently()
        && countsTowardQuorum()
        && (isWithheld() ? growthLimit.permitsSnapshot() : !stateValid || isBehindLog());
  }

  private boolean hasRespondedRecently() {
    return responded && silentTicks < Ticks.LEADER_STICKINESS;
  }

  boolean isBehindLog() {
    return probing && nextIndex <= retainedLog.getBaseIndex();
  }

  /** Returns the last index that need not be retained. A follower behind the log needs no entry. */
  long getReleasableIndex() {
    return storedIndex < retainedLog.getBaseIndex() ? Long.MAX_VALUE : storedIndex;
  }

  /** Returns the last index that the follower has applied, or 0 without a recent report. */
  long getAppliedIndex() {
    return hasRespondedRecently() && stateValid ? appliedIndex : 0;
  }

  long getMatchIndex() {
    return matchIndex;
  }
}
