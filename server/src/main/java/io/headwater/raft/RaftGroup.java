package io.headwater.raft;

import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The local replica of one Raft group. All methods are thread-safe and return at once. */
public interface RaftGroup {
  int NO_LEADER = -1;

  /** The result of {@link #requestReadIndex} when no leader confirmed an index in time. */
  long READ_FAILED = -1;

  /**
   * What this replica last knew about its group.
   *
   * @param incarnation see {@link io.headwater.wal.GroupLog#getIncarnation}
   * @param membershipCommitted whether this replica knows that {@code membership} is committed
   * @param currentNodeIds on the leader, the replicas that respond and have nearly all entries
   * @param recovering whether this replica must catch up before it counts toward a quorum, or needs
   *     a snapshot before it holds any data
   * @param replaying whether the state machine is far behind the group, as after a restart
   * @param current whether this replica leads, or has caught up with its leader
   * @param electionFailure null while the group has a leader
   */
  record Status(
      int incarnation,
      long term,
      int leaderNodeId,
      Membership membership,
      boolean membershipCommitted,
      List<Integer> currentNodeIds,
      boolean recovering,
      boolean replaying,
      boolean current,
      @Nullable ElectionFailure electionFailure) {
    /** Returns, on the leader, by how many the current voters exceed a majority, or 0. */
    public int countSpareVoters() {
      return Math.max(0, Memberships.countSpareVoters(membership, currentNodeIds::contains));
    }

    /** Returns, on the leader, whether the current voters form a quorum. */
    public boolean hasCurrentQuorum() {
      return Memberships.hasQuorum(membership, currentNodeIds::contains);
    }

    /** Returns {@link #electionFailure} if the logs of a majority have lost records. */
    public @Nullable ElectionFailure findMajorityLoss() {
      return electionFailure != null && electionFailure.majorityLost() ? electionFailure : null;
    }
  }

  /**
   * Appends the non-empty {@code payload} if this replica leads in {@code term}. Proposals of one
   * thread keep their order. If one is dropped, so are all later ones of that term, and {@link
   * StateMachine#onLeadershipLost} is called. They are delayed while a quorum cannot apply the
   * entries at their rate, so the caller must limit the number of its uncommitted proposals.
   */
  default void propose(long term, byte[] payload) {
    propose(term, payload, _ -> {}, () -> {});
  }

  /**
   * Also calls back on the consensus scheduler.
   *
   * @param onAppended gets the entry's index, before the entry can commit
   * @param onCommitted runs if the entry commits while this replica leads. Tasks that are then
   *     submitted to the machine's scheduler run after the entry is applied.
   */
  void propose(long term, byte[] payload, LongConsumer onAppended, Runnable onCommitted);

  /**
   * Passes {@code callback} an index at or above every entry committed before this call, or {@link
   * #READ_FAILED}. Works on leaders and followers. The callback runs on the consensus scheduler.
   */
  void requestReadIndex(LongConsumer callback);

  /** Like {@link #requestReadIndex}, but fails as soon as this replica does not lead. */
  void requestLeaderReadIndex(LongConsumer callback);

  /** Hands leadership to {@code nodeId}. This replica stops leading even if the transfer fails. */
  void transferLeadership(int nodeId);

  /** Asks the leader to move the group to {@code target}; {@link #getStatus} shows the progress. */
  default void changeMembership(Membership target) {
    changeMembership(target, false);
  }

  /**
   * Also says who starts the handover of a leader that is being removed.
   *
   * @param awaitsTransfer whether a leader that {@code target} omits waits for {@link
   *     #transferLeadership}. Otherwise it hands over by itself, without finishing its proposals.
   */
  void changeMembership(Membership target, boolean awaitsTransfer);

  /**
   * Reports that the state machine is damaged and ignores further entries. The replica stops
   * leading, keeps its log and vote, and gets a snapshot from the next leader.
   */
  void requestSnapshot();

  /**
   * Inside a {@link #requestReadIndex} callback, the term is the one in which the index was
   * confirmed.
   */
  Status getStatus();
}
