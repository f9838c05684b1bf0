package io.headwater.cluster.model;

import io.headwater.raft.ElectionFailure;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.stream.Collectors;

/**
 * Partitions that answer no client for the same reason.
 *
 * @param cause what they wait for
 */
public record Outage(String cause, List<Integer> partitions) {
  public static List<Outage> groupByCause(SortedMap<Integer, String> causesByPartition) {
    Map<String, List<Integer>> partitionsByCause = new LinkedHashMap<>();
    causesByPartition.forEach(
        (partition, cause) ->
            partitionsByCause.computeIfAbsent(cause, _ -> new ArrayList<>()).add(partition));
    return partitionsByCause.entrySet().stream()
        .map(entry -> new Outage(entry.getKey(), entry.getValue()))
        .toList();
  }

  public static String describeFailure(ElectionFailure failure, SiteLayout layout) {
    if (failure.majorityLost()) {
      return "most replicas have lost their data; bring their disks back, or promote a sink; to refill this site as a sink, stop all its nodes before you start any with an empty directory"
          + (failure.silentNodeIds().isEmpty()
              ? ""
              : "; no answer from " + formatNodes(failure.silentNodeIds(), layout));
    }
    if (failure.silentNodeIds().isEmpty()) {
      return "electing a leader";
    }
    return "waiting for "
        + formatNodes(failure.silentNodeIds(), layout)
        + (failure.recoveringNodeIds().isEmpty()
            ? ""
            : ", because the data on %s is not proven current"
                .formatted(formatNodes(failure.recoveringNodeIds(), layout)));
  }

  /** A Raft log can name a node that this node's {@code layout} does not list yet. */
  private static String formatNodes(List<Integer> nodeIds, SiteLayout layout) {
    return nodeIds.stream()
        .map(
            nodeId ->
                layout
                    .findNode(member -> member.nodeId() == nodeId)
                    .map(Member::name)
                    .orElse("node " + nodeId))
        .collect(Collectors.joining(", "));
  }
}
