package io.headwater.replication.protocol;

import io.headwater.record.Version;
import io.headwater.replication.protocol.History.Branch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * Reduces the markers of a {@link History} to {@link #MAX_MARKER_COUNT}, the oldest first. No
 * lineage gains a position by that, so a rollback stays detectable for any time.
 *
 * <p>A marker without a child is dropped: a site with a position on it has its own copy. A marker
 * whose only child is a marker is merged into that child, which takes its fork. A position on the
 * merged marker then counts as diverged from that fork on.
 */
final class MarkerCompaction {
  static final int MAX_MARKER_COUNT = 64;

  private MarkerCompaction() {}

  /**
   * Returns {@code branches} without the excess markers that can be removed. The head stays.
   *
   * @param retainedBranchIds the markers that stay too
   * @param confirmedPosition a marker with writes is merged only if it ends before this position
   */
  static List<Branch> compactBranches(
      List<Branch> branches, Set<Integer> retainedBranchIds, Version confirmedPosition) {
    List<Branch> result = new ArrayList<>(branches);
    List<Branch> markers =
        branches.stream()
            .filter(Branch::isMarker)
            .sorted(Comparator.comparing(Branch::getStart))
            .toList();
    int minBranchCount = branches.size() - markers.size() + MAX_MARKER_COUNT;
    for (Branch marker : markers) {
      if (result.size() > minBranchCount
          && !retainedBranchIds.contains(marker.id())
          && !marker.equals(branches.getLast())) {
        removeMarker(result, marker.epoch(), marker.id(), confirmedPosition);
      }
    }
    return List.copyOf(result);
  }

  private static void removeMarker(
      List<Branch> branches, long epoch, int id, Version confirmedPosition) {
    Branch marker =
        branches.stream().filter(branch -> branch.hasIdentity(epoch, id)).findAny().orElseThrow();
    List<Branch> children =
        branches.stream()
            .filter(
                branch ->
                    branch
                        .forks()
                        .listValues()
                        .anyMatch(fork -> marker.hasIdentity(fork.getEpoch(), fork.branchId())))
            .toList();
    if (children.isEmpty()) {
      branches.remove(marker);
      return;
    }
    Branch child = children.getFirst();
    if (children.size() == 1
        && child.isMarker()
        && (child.getStart().equals(marker.getStart())
            || confirmedPosition.isAfter(child.getStart()))) {
      branches.set(
          branches.indexOf(child),
          new Branch(child.epoch(), child.id(), marker.forks(), child.completeThrough()));
      branches.remove(marker);
    }
  }
}
