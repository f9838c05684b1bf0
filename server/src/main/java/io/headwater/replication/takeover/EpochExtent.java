package io.headwater.replication.takeover;

import io.headwater.record.Version;
import io.headwater.replication.protocol.History;
import io.headwater.replication.protocol.SourceTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;

/**
 * How much of one epoch the lineages of a history's head include.
 *
 * @param lowestSequence of the positions at which lineages leave the epoch
 * @param completeThrough the lineages that pass through the epoch have its writes until this time,
 *     which may be unknown
 */
record EpochExtent(
    boolean inAllLineages, long lowestSequence, long highestSequence, SourceTime completeThrough) {
  /** Returns the extents by epoch. An epoch that no lineage passes through has none. */
  static Map<Long, EpochExtent> computeExtents(History history) {
    List<Map<Long, EpochExtent>> lineages =
        history.listLineageGroups().stream()
            .map(slotGroup -> computeExtents(history.listLineage(slotGroup)))
            .toList();
    Map<Long, EpochExtent> extents = new HashMap<>();
    for (Map<Long, EpochExtent> lineage : lineages) {
      lineage.forEach((epoch, extent) -> extents.merge(epoch, extent, EpochExtent::mergeExtent));
    }
    extents.replaceAll(
        (epoch, extent) ->
            new EpochExtent(
                lineages.stream().allMatch(lineage -> lineage.containsKey(epoch)),
                extent.lowestSequence,
                extent.highestSequence,
                extent.completeThrough));
    return extents;
  }

  private static Map<Long, EpochExtent> computeExtents(List<History.Segment> lineage) {
    Map<Long, EpochExtent> extents = new HashMap<>();
    SourceTime childTime = SourceTime.UNKNOWN;
    for (History.Segment segment : lineage) {
      Version end = segment.end();
      SourceTime time = childTime.epoch() == end.epoch() ? childTime : SourceTime.UNKNOWN;
      // The last of an epoch's segments comes first.
      extents.putIfAbsent(
          end.epoch(),
          new EpochExtent(/* inAllLineages= */ true, end.sequence(), end.sequence(), time));
      childTime = segment.branch().completeThrough();
    }
    return extents;
  }

  private EpochExtent mergeExtent(EpochExtent other) {
    return new EpochExtent(
        inAllLineages,
        Math.min(lowestSequence, other.lowestSequence),
        Math.max(highestSequence, other.highestSequence),
        BinaryOperator.minBy(SourceTime.ORDER).apply(completeThrough, other.completeThrough));
  }
}
