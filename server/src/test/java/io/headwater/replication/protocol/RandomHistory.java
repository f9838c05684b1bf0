package io.headwater.replication.protocol;

import io.headwater.record.Key;
import io.headwater.record.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * A random tree of branches with a model of it: the state of a slot group at a position is the list
 * of all steps that led to it.
 */
public final class RandomHistory {
  /** One state of each slot group, as some source had it. */
  public record Snapshot(HistoryPosition position, SlotGroupMap<List<HistoryPosition>> steps) {}

  private final RandomGenerator random;
  private final List<Snapshot> snapshots = new ArrayList<>();
  private History history = History.EMPTY;

  public RandomHistory(RandomGenerator random) {
    this.random = random;
    appendBranch(
        1,
        SlotGroupMap.createUniform(
            new Snapshot(HistoryPosition.ZERO, SlotGroupMap.createUniform(List.of()))));
    for (int count = random.nextInt(7); count > 0; count--) {
      if (random.nextInt(3) == 0) {
        Snapshot olderDisks = selectSnapshot();
        appendBranch(olderDisks.position.getEpoch(), SlotGroupMap.createUniform(olderDisks));
      } else {
        appendBranch(getHighestEpoch() + 1, selectSnapshots());
      }
    }
  }

  public History getHistory() {
    return history;
  }

  public long getHighestEpoch() {
    return history.branches().stream().mapToLong(History.Branch::epoch).max().orElseThrow();
  }

  /** Returns the last state of the head. */
  public Snapshot getLastSnapshot() {
    return snapshots.getLast();
  }

  public Snapshot selectSnapshot() {
    return snapshots.get(random.nextInt(snapshots.size()));
  }

  /** Returns the states of a partition that may be in the middle of a repair. */
  public SlotGroupMap<Snapshot> selectSnapshots() {
    Snapshot first = selectSnapshot();
    Snapshot second = random.nextBoolean() ? first : selectSnapshot();
    int boundary = random.nextInt(Key.SLOT_GROUP_COUNT);
    return SlotGroupMap.computeValues(slotGroup -> slotGroup < boundary ? first : second);
  }

  /** Returns the last step that both states share. */
  public static HistoryPosition findLastSharedStep(int slotGroup, Snapshot first, Snapshot second) {
    List<HistoryPosition> shared = new ArrayList<>(first.steps.getValue(slotGroup));
    shared.retainAll(second.steps.getValue(slotGroup));
    return shared.getLast();
  }

  private void appendBranch(long epoch, SlotGroupMap<Snapshot> origins) {
    var branch =
        new History.Branch(
            epoch,
            random.nextInt(),
            SlotGroupMap.computeValues(slotGroup -> origins.getValue(slotGroup).position),
            SourceTime.UNKNOWN);
    history =
        history
            .appendBranch(branch)
            .mergePeriods(
                List.of(SourcePeriod.createOpen(epoch, "site" + epoch % 3, 1000 * epoch)));
    SlotGroupMap<List<HistoryPosition>> steps =
        SlotGroupMap.computeValues(
            slotGroup -> origins.getValue(slotGroup).steps.getValue(slotGroup));
    // A marker's start is a position of the earlier branch.
    Version version = branch.isMarker() ? branch.getStart().getNext() : branch.getStart();
    for (int count = 1 + random.nextInt(5); count > 0; count--, version = version.getNext()) {
      var position = new HistoryPosition(version, branch.id());
      steps = appendStep(steps, position);
      snapshots.add(new Snapshot(position, steps));
    }
  }

  private static SlotGroupMap<List<HistoryPosition>> appendStep(
      SlotGroupMap<List<HistoryPosition>> steps, HistoryPosition position) {
    return SlotGroupMap.computeValues(
        slotGroup ->
            Stream.concat(steps.getValue(slotGroup).stream(), Stream.of(position)).toList());
  }
}
