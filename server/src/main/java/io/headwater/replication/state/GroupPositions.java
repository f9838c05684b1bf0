package io.headwater.replication.state;

import io.headwater.partition.log.PartitionRole;
import io.headwater.partition.log.PartitionState;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import io.headwater.replication.protocol.Coverage;
import io.headwater.replication.protocol.History;
import io.headwater.replication.protocol.HistoryPosition;
import io.headwater.replication.protocol.SlotGroupMap;
import io.headwater.replication.protocol.SourceTime;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The positions of the slot groups of {@code state}, whose partition is in {@code partition}. The
 * {@link Coverage} holds how far each group is complete <i>in the lineage that it follows</i>; that
 * is the group's position too, unless the group has diverged.
 */
public record GroupPositions(ReplicationState state, PartitionState partition) {
  /**
   * Returns the position of the state that {@code slotGroup} holds, or {@link
   * HistoryPosition#ZERO}.
   */
  public HistoryPosition getPosition(int slotGroup) {
    HistoryPosition stored = state.groups.getValue(slotGroup).position();
    return stored != null ? stored : getCompletePosition(slotGroup);
  }

  /**
   * Like {@link #getPosition}, but for an inexact group the position through which it has every
   * change.
   */
  public HistoryPosition getExactPosition(int slotGroup) {
    return state.groups.getValue(slotGroup).inexact()
        ? getCompletePosition(slotGroup)
        : getPosition(slotGroup);
  }

  /**
   * Returns the position at which {@code slotGroup} last served as a sink, or {@link
   * HistoryPosition#ZERO}.
   */
  public HistoryPosition getShownPosition(int slotGroup) {
    if (state.learner) {
      return HistoryPosition.ZERO;
    }
    return isShowingPositions()
        ? getPosition(slotGroup)
        : state.groups.getValue(slotGroup).shownPosition();
  }

  /** Returns whether all groups are at the stream position, and that is in the promised epoch. */
  public boolean isExactInPromisedEpoch() {
    return !state.coverage.hasGap() && partition.position().epoch() == state.epoch;
  }

  /**
   * Returns the coverage of the groups if each follows its lineage to {@code targets}.
   *
   * @param tree contains the history of {@code state} and {@code targets}
   */
  public Coverage computeCoverage(History tree, IntFunction<HistoryPosition> targets) {
    Coverage coverage = state.coverage.createCopy();
    SlotGroupMap.listSlotGroups()
        .forEach(
            slotGroup -> {
              Version common =
                  tree.findCommonPosition(
                          slotGroup, getExactPosition(slotGroup), targets.apply(slotGroup))
                      .version();
              if (!common.equals(
                  state.coverage.getGroupPosition(slotGroup, partition.position()))) {
                coverage.setGap(slotGroup, common);
              }
            });
    return coverage;
  }

  /**
   * Makes {@code tree} the history, and prepares each group for a repair from its lineage to {@code
   * targets}. No position changes. The caller commits the state.
   */
  public void followLineages(History tree, IntFunction<HistoryPosition> targets) {
    Coverage coverage = computeCoverage(tree, targets);
    state.groups =
        SlotGroupMap.computeValues(
            slotGroup -> {
              GroupState group = state.groups.getValue(slotGroup);
              HistoryPosition position = getPosition(slotGroup);
              Version complete = coverage.getGroupPosition(slotGroup, partition.position());
              boolean implied =
                  !group.inexact()
                      && position.version().equals(complete)
                      && tree.containsPosition(slotGroup, tree.getHead(), position);
              return new GroupState(
                  implied ? null : position,
                  findDivergence(tree, slotGroup, targets.apply(slotGroup)),
                  group.inexact(),
                  group.shownPosition(),
                  group.tombstoneHorizon());
            });
    state.coverage = coverage;
    state.history = tree;
  }

  /**
   * Moves the changes of the epoch of {@code fork} that follow it to a new marker {@code branchId},
   * which no source continues. The caller commits the state.
   */
  public void separateChanges(Version fork, int branchId) {
    HistoryPosition forkPosition =
        Objects.requireNonNullElse(state.history.findPosition(0, fork), HistoryPosition.ZERO);
    var marker =
        new History.Branch(
            fork.epoch(), branchId, SlotGroupMap.createUniform(forkPosition), SourceTime.UNKNOWN);
    Predicate<HistoryPosition> followsFork =
        position -> position.getEpoch() == fork.epoch() && position.version().isAfter(fork);
    state.groups =
        SlotGroupMap.computeValues(
            slotGroup -> {
              GroupState group = state.groups.getValue(slotGroup);
              HistoryPosition position = getPosition(slotGroup);
              // A joining sink has stored its shown position, which decides on the quarantine.
              HistoryPosition shown = group.shownPosition();
              return new GroupState(
                  followsFork.test(position)
                      ? new HistoryPosition(position.version(), branchId)
                      : group.position(),
                  group.divergence(),
                  group.inexact(),
                  followsFork.test(shown) ? new HistoryPosition(shown.version(), branchId) : shown,
                  group.tombstoneHorizon());
            });
    state.history =
        state.history.mergeHistory(
            new History(state.history.createdMillis(), List.of(marker), List.of()));
  }

  /** Returns the head, and the branches of the positions that the coverage does not imply. */
  public Set<Integer> listReferencedBranchIds() {
    return Stream.concat(
            Stream.of(state.history.getHead()),
            state
                .groups
                .listValues()
                .flatMap(group -> Stream.of(group.position(), group.shownPosition())))
        .filter(Objects::nonNull)
        .map(HistoryPosition::branchId)
        .collect(Collectors.toSet());
  }

  /**
   * Records that {@code range} has been found equal to its source at the stream position. The
   * caller commits the state.
   */
  public void closeGap(LeafRange range) {
    if (!state.coverage.hasGap()) {
      return;
    }
    state.coverage.closeGap(range);
    // Hashes do not cover tombstones, so a repair may omit any of them.
    Version horizon = partition.position();
    state.groups =
        SlotGroupMap.computeValues(
            slotGroup -> {
              GroupState group = state.groups.getValue(slotGroup);
              if (state.coverage.hasGap(LeafRange.getSlotGroupLeaves(slotGroup).start())) {
                return group;
              }
              // The quarantine now covers what was shown after the common position.
              GroupState.Divergence divergence = group.divergence();
              boolean shownPositionLost =
                  divergence != null && divergence.shownPositionLost() && !isShowingPositions();
              return GroupState.createExact(
                  shownPositionLost
                      ? Objects.requireNonNull(divergence).commonPosition()
                      : group.shownPosition(),
                  horizon);
            });
  }

  /** Stores what the groups have shown, and hides their later states. The caller commits that. */
  public void beginJoining() {
    state.groups =
        SlotGroupMap.computeValues(
            slotGroup -> {
              GroupState group = state.groups.getValue(slotGroup);
              return new GroupState(
                  group.position(),
                  group.divergence(),
                  group.inexact(),
                  getShownPosition(slotGroup),
                  group.tombstoneHorizon());
            });
    state.sink.joining = true;
  }

  private boolean isShowingPositions() {
    return partition.role() == PartitionRole.SINK && !state.sink.joining;
  }

  private GroupState.@Nullable Divergence findDivergence(
      History tree, int slotGroup, HistoryPosition target) {
    GroupState group = state.groups.getValue(slotGroup);
    HistoryPosition position = getPosition(slotGroup);
    HistoryPosition common = tree.findCommonPosition(slotGroup, position, target);
    GroupState.Divergence earlier = group.inexact() ? group.divergence() : null;
    if (earlier != null && !earlier.commonPosition().version().isAfter(common.version())) {
      // It also holds records of a lineage that an earlier release has not stored.
      common = earlier.commonPosition();
    } else if (common.version().equals(position.version())) {
      return null;
    }
    return new GroupState.Divergence(
        common, !tree.containsPosition(slotGroup, target, getShownPosition(slotGroup)));
  }

  private HistoryPosition getCompletePosition(int slotGroup) {
    Version version = state.coverage.getGroupPosition(slotGroup, partition.position());
    return Objects.requireNonNullElse(
        state.history.findPosition(slotGroup, version), HistoryPosition.ZERO);
  }
}
