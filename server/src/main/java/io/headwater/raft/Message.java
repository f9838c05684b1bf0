package io.headwater.raft;

import io.headwater.wal.Integrity;
import io.headwater.wal.LogEntry;
import io.headwater.wal.StopToken;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A message between two replicas of a group. {@link MessageCodec} adds the group and the sender's
 * term. A recovery identifier is 0 unless the replica is recovering, and then random for each start
 * of the replica.
 */
sealed interface Message {
  /** Asks for a vote or, with {@code preVote}, whether a vote in the next term would be granted. */
  record VoteRequest(boolean preVote, long electionId, LogPosition lastPosition)
      implements Message {}

  /**
   * A vote.
   *
   * @param majorityLost whether the voter has seen a majority with lost records since its last
   *     leader
   * @param lossAccepted whether an operator has overridden the voter's recovery
   */
  record VoteResponse(
      boolean preVote,
      long electionId,
      boolean granted,
      long recoveryId,
      Integrity integrity,
      boolean majorityLost,
      boolean lossAccepted)
      implements Message {}

  /**
   * Entries, or without any a heartbeat.
   *
   * @param attempt raised after each rejection, so that older rejections are ignored
   * @param recoveredId the recovery identifier of the follower, once its recovery is complete
   * @param replicatedIndex the last index that a later leader need not be able to send
   */
  record Append(
      int attempt,
      LogPosition previous,
      long commitIndex,
      long recoveredId,
      long replicatedIndex,
      List<LogEntry> entries)
      implements Message {}

  /**
   * A follower's state.
   *
   * @param position if accepted, its index is the end of the prefix shared with the leader;
   *     otherwise it is the last entry that could be shared
   * @param durableIndex the end of the synced part of the shared prefix
   * @param appliedIndex see {@link MachineDriver#getVerifiedIndex}; 0 while the end of a recovery
   *     is unsynced, so that a learner does not become a voter yet
   * @param paused whether the follower refuses entries, or soon will, until it has worked off a
   *     backlog
   */
  record AppendResponse(
      int attempt,
      boolean accepted,
      LogPosition position,
      long durableIndex,
      long appliedIndex,
      long recoveryId,
      boolean stateValid,
      boolean paused)
      implements Message {}

  /** Precedes the responses of a follower whose disk is exhausted; see {@link GrowthLimit}. */
  record DiskExhausted(long maxStateBytes, long freeBytes) implements Message {}

  record Commit(long commitIndex) implements Message {}

  /** Tells a follower to start an election now, and to continue an unfinished membership change. */
  record TimeoutNow(@Nullable Membership targetMembership) implements Message {}

  record ReadProbe(long round) implements Message {}

  /**
   * Confirms the sender's term.
   *
   * @param commitIndex 0 unless the sender leads and has committed an entry of its term
   */
  record ReadReply(long round, boolean recovering, long commitIndex, long membershipIndex)
      implements Message {}

  /** Reserves one of the receiver's transfers; repeated until the {@link SnapshotOffer}. */
  record SnapshotRequest() implements Message {}

  /** Answers a {@link SnapshotRequest} that has its reservation. */
  record SnapshotGrant() implements Message {}

  /**
   * Starts a snapshot transfer; repeated to poll its progress.
   *
   * @param behindLog whether the follower lacks entries that the leader has compacted
   * @param byteCount see {@link StateMachine.SnapshotReader#getByteCount}
   * @param sentCount the number of chunks sent before this message
   */
  record SnapshotOffer(
      long transferId,
      LogPosition position,
      @Nullable LogEntry configuration,
      boolean behindLog,
      long byteCount,
      long sentCount)
      implements Message {}

  /** A chunk; {@code data} is null in the last one. */
  record SnapshotChunk(long transferId, long sequence, byte @Nullable [] data) implements Message {}

  /**
   * The receiver's progress. The last chunk counts as installed once the state is durable.
   *
   * @param resumeToken present while the receiver awaits the first chunk
   */
  record SnapshotAck(
      long transferId,
      boolean refused,
      boolean chunksLost,
      long receivedCount,
      long installedCount,
      byte @Nullable [] resumeToken)
      implements Message {}

  /** Asks a voter to hold the token of a replica that has stopped; see {@link StopTokens}. */
  record TokenDeposit(long value) implements Message {}

  record TokenReceipt(long value, boolean held) implements Message {}

  /** Uses up {@code token} for the start of a replica that {@code recoveryId} identifies. */
  record TokenRequest(long recoveryId, StopToken token) implements Message {}

  record TokenResponse(long recoveryId, boolean valid, LogPosition lastPosition)
      implements Message {}
}
