package io.headwater.replication.protocol;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.record.Epochs;
import io.headwater.record.Version;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tree of a partition's epochs. Each slot group has its own path through it, its
 * <i>lineage</i>, because a promotion may continue each group from another position. Versions
 * ascend along a lineage. Immutable.
 *
 * @param createdMillis when the first source started; no write is older
 * @param branches the last one is the <i>head</i>, which this partition writes or follows
 * @param periods in ascending order of their epochs
 */
public record History(long createdMillis, List<Branch> branches, List<SourcePeriod> periods) {
  public static final History EMPTY = new History(0, List.of(), List.of());

  /**
   * Consecutive writes of one source. The first branch of an epoch starts at its fork. A later one
   * is a <i>marker</i>: the source has continued after an outage without knowing whether its disks
   * are current.
   *
   * @param id random, so that two branches that start from copies of the same disks differ
   * @param forks the position that each slot group continues
   * @param completeThrough {@code forks} include every write of its epoch acknowledged before this
   *     time
   */
  public record Branch(
      long epoch, int id, SlotGroupMap<HistoryPosition> forks, SourceTime completeThrough) {
    private static Branch readFrom(ByteReader reader) {
      return new Branch(
          reader.readLong(),
          reader.readInt(),
          SlotGroupMap.readFrom(reader, HistoryPosition::readFrom),
          SourceTime.readFrom(reader));
    }

    private void writeTo(ByteWriter writer) {
      forks.writeTo(writer.writeLong(epoch).writeInt(id), HistoryPosition::writeTo);
      completeThrough.writeTo(writer);
    }

    public boolean isMarker() {
      return forks.getValue(0).getEpoch() == epoch;
    }

    /** Returns the position before the branch's first write. */
    public Version getStart() {
      return new Version(
          epoch, forks.listValues().mapToLong(HistoryPosition::getSequence).max().orElseThrow());
    }

    boolean hasIdentity(long otherEpoch, int otherId) {
      return epoch == otherEpoch && id == otherId;
    }
  }

  /** The part of {@code branch} through {@code end}. */
  public record Segment(Branch branch, Version end) {}

  public static History readFrom(ByteReader reader) {
    return new History(
        reader.readVarint(),
        reader.readList(Branch::readFrom),
        reader.readList(SourcePeriod::readFrom));
  }

  public void writeTo(ByteWriter writer) {
    writer
        .writeVarint(createdMillis)
        .writeList(branches, Branch::writeTo)
        .writeList(periods, SourcePeriod::writeTo);
  }

  public boolean isEmpty() {
    return branches.isEmpty();
  }

  /** Returns the first epoch, which identifies the deployment, or {@link Epochs#NONE}. */
  public long getRootEpoch() {
    return branches.stream().mapToLong(Branch::epoch).min().orElse(Epochs.NONE);
  }

  /** Returns the epoch of the head, or {@link Epochs#NONE}. */
  public long getLastEpoch() {
    return isEmpty() ? Epochs.NONE : branches.getLast().epoch;
  }

  /** Returns a position after all writes of the head, or {@link HistoryPosition#ZERO}. */
  public HistoryPosition getHead() {
    return isEmpty()
        ? HistoryPosition.ZERO
        : new HistoryPosition(new Version(getLastEpoch(), Long.MAX_VALUE), branches.getLast().id);
  }

  /** Returns this history with {@code head} as its head. */
  public History appendBranch(Branch head) {
    List<Branch> extended = new ArrayList<>(branches);
    extended.add(head);
    return new History(createdMillis, List.copyOf(extended), periods);
  }

  /** Returns this history with a marker at {@code position}, which is in the head. */
  public History appendMarker(Version position, int id) {
    var fork = new HistoryPosition(position, branches.getLast().id);
    return appendBranch(
        new Branch(getLastEpoch(), id, SlotGroupMap.createUniform(fork), SourceTime.UNKNOWN));
  }

  /**
   * Returns the union with {@code other}, which has the same root. It keeps this head, if there is
   * one.
   */
  public History mergeHistory(History other) {

    if (isEmpty()) {
      return other.mergePeriods(periods);
    }
    List<Branch> merged = new ArrayList<>(other.branches);
    Set<Map.Entry<Long, Integer>> identities =
        branches.stream().map(own -> Map.entry(own.epoch, own.id)).collect(Collectors.toSet());
    merged.removeIf(branch -> identities.contains(Map.entry(branch.epoch, branch.id)));
    merged.addAll(branches);
    return new History(createdMillis, List.copyOf(merged), periods).mergePeriods(other.periods);
  }

  /** Returns this history with the result of {@link MarkerCompaction#compactBranches}. */
  public History compactMarkers(Set<Integer> retainedBranchIds, Version confirmedPosition) {
    return new History(
        createdMillis,
        MarkerCompaction.compactBranches(branches, retainedBranchIds, confirmedPosition),
        periods);
  }

  public History mergePeriods(Collection<SourcePeriod> otherPeriods) {
    Map<SourcePeriod, SourcePeriod> merged = new TreeMap<>(SourcePeriod.ORDER);
    Stream.concat(periods.stream(), otherPeriods.stream())
        .forEach(period -> merged.merge(period, period, SourcePeriod::mergePeriod));
    return new History(createdMillis, branches, List.copyOf(merged.values()));
  }

  /** Returns this history with the result of {@code update} for each period. */
  public History updatePeriods(UnaryOperator<SourcePeriod> update) {
    return new History(createdMillis, branches, periods.stream().map(update).toList());
  }

  /** Returns the source of {@code epoch}, or null if it is unknown. */
  public @Nullable String findSourceSite(long epoch) {
    return periods.stream()
        .filter(period -> period.epoch() == epoch)
        .map(SourcePeriod::sourceSite)
        .findFirst()
        .orElse(null);
  }

  /** Returns the branch with which {@code epoch} began, in any lineage, or null. */
  public @Nullable Branch findFirstBranch(long epoch) {
    for (Branch branch : branches.reversed()) {
      if (branch.epoch == epoch && !branch.isMarker()) {
        return branch;
      }
    }
    return null;
  }

  /** Returns the head's lineage of {@code slotGroup}, the head first. */
  public List<Segment> listLineage(int slotGroup) {
    return listSegments(slotGroup, getHead(), Epochs.NONE);
  }

  /**
   * Returns one slot group of each run that no fork divides. The groups of a run share their
   * lineage.
   */
  public List<Integer> listLineageGroups() {
    return branches.stream()
        .flatMap(branch -> branch.forks.runs().keySet().stream())
        .distinct()
        .toList();
  }

  /**
   * Returns the position of {@code version} in the head's lineage of {@code slotGroup}, or null.
   */
  public @Nullable HistoryPosition findPosition(int slotGroup, Version version) {
    // The position at which a marker starts belongs to the earlier branch.
    for (Segment segment : listSegments(slotGroup, getHead(), version.epoch()).reversed()) {
      if (segment.branch.epoch == version.epoch() && !version.isAfter(segment.end)) {
        return new HistoryPosition(version, segment.branch.id);
      }
    }
    return null;
  }

  /**
   * Returns whether the head's lineage of {@code slotGroup} has a position with {@code version}.
   */
  public boolean containsVersion(int slotGroup, Version version) {
    return findPosition(slotGroup, version) != null;
  }

  /** Returns whether the head's lineage of every slot group has a position with {@code version}. */
  public boolean containsVersion(Version version) {
    return (!isEmpty() && version.epoch() == getLastEpoch())
        || (!isEmpty()
            && listLineageGroups().stream()
                .allMatch(slotGroup -> containsVersion(slotGroup, version)));
  }

  /**
   * Returns whether the state of {@code slotGroup} at {@code end} derives from that at {@code
   * position}.
   */
  public boolean containsPosition(int slotGroup, HistoryPosition end, HistoryPosition position) {
    return findCommonPosition(slotGroup, end, position).version().equals(position.version());
  }

  /**
   * Returns the last position of both lineages of {@code slotGroup}, or {@link
   * HistoryPosition#ZERO}.
   */
  public HistoryPosition findCommonPosition(
      int slotGroup, HistoryPosition first, HistoryPosition second) {
    // Usually one position derives from the other, and the earlier epochs need not be visited.
    long minEpoch = Math.min(first.getEpoch(), second.getEpoch());
    if (minEpoch == Epochs.NONE) {
      return HistoryPosition.ZERO;
    }
    HistoryPosition common = findCommonPosition(slotGroup, first, second, minEpoch);
    return common.equals(HistoryPosition.ZERO)
        ? findCommonPosition(slotGroup, first, second, Epochs.NONE)
        : common;
  }

  private HistoryPosition findCommonPosition(
      int slotGroup, HistoryPosition first, HistoryPosition second, long minEpoch) {
    List<Segment> secondSegments = listSegments(slotGroup, second, minEpoch);
    for (Segment segment : listSegments(slotGroup, first, minEpoch)) {
      for (Segment other : secondSegments) {
        if (segment.branch.hasIdentity(other.branch.epoch, other.branch.id)) {
          return new HistoryPosition(Version.min(segment.end, other.end), segment.branch.id);
        }
      }
    }
    return HistoryPosition.ZERO;
  }

  /**
   * Returns the start of the head's ancestor that continues all slot groups at {@code position}, or
   * null. A stream passes from one to the other without a gap.
   */
  public @Nullable Version findContinuation(Version position) {
    for (Segment segment : listLineage(0)) {
      Branch branch = segment.branch;
      if (!branch.isMarker()
          && branch.forks.isUniform()
          && branch.forks.getValue(0).version().equals(position)) {
        return branch.getStart();
      }
    }
    return null;
  }

  /**
   * Returns the lineage of {@code slotGroup} from {@code minEpoch} through {@code end}, the last
   * segment first.
   */
  private List<Segment> listSegments(int slotGroup, HistoryPosition end, long minEpoch) {
    List<Segment> segments = new ArrayList<>();
    HistoryPosition position = end;
    for (int index = findBranchIndex(position, 0);
        index >= 0 && position.getEpoch() >= minEpoch;
        index = findBranchIndex(position, index)) {
      Branch branch = branches.get(index);
      if (segments.size() == branches.size()) {
        throw new MalformedDataException("the lineage of position=" + end + " has a cycle");
      }
      segments.add(new Segment(branch, position.version()));
      position = branch.forks.getValue(slotGroup);
    }
    return segments;
  }

  /**
   * Returns the index of the branch of {@code position}, or -1. A position on an unknown branch
   * counts as one of its epoch's first branch, in which a lineage ends at its first marker.
   *
   * @param childIndex where the backward search starts, because a parent usually precedes its child
   */
  private int findBranchIndex(HistoryPosition position, int childIndex) {
    for (int distance = 1; distance <= branches.size(); distance++) {
      int index = Math.floorMod(childIndex - distance, branches.size());
      if (branches.get(index).hasIdentity(position.getEpoch(), position.branchId())) {
        return index;
      }
    }
    Branch first = findFirstBranch(position.getEpoch());
    return first == null ? -1 : branches.indexOf(first);
  }
}
