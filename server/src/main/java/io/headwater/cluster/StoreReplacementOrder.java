package io.headwater.cluster;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Selects the one node that may replace its corrupt store now. That removes a replica of each of
 * its groups, so all their other voters must be up. An unreachable node that shares no group with
 * it, such as a dead one whose replicas were re-created, does not delay it.
 */
final class StoreReplacementOrder {
  private StoreReplacementOrder() {}

  /** Returns that node's identifier, or {@link Member#NO_NODE}. */
  static int findNextNode(SiteLayout layout, SiteStatus status) {
    Map<String, SiteStatus.NodeReport> reports = new HashMap<>();
    for (SiteStatus.Node node : status.nodes()) {
      if (node.report() != null) {
        reports.put(node.name(), node.report());
      }
    }
    if (!status.unavailablePartitions().isEmpty()
        || reports.values().stream()
            .anyMatch(
                report -> report.recoveringReplicaCount() > 0 || report.pendingScrubCount() > 0)) {
      return Member.NO_NODE;
    }
    for (Member member : layout.members()) {
      SiteStatus.NodeReport report = reports.get(member.name());
      if (report != null
          && report.corruptFile()
          && listGroupVoters(layout.placement(), member.nodeId())
              .allMatch(nodeId -> runsAllReplicas(layout, nodeId, reports))) {
        return member.nodeId();
      }
    }
    return Member.NO_NODE;
  }

  /** A node that has just replaced its store answers before it starts its replicas. */
  private static boolean runsAllReplicas(
      SiteLayout layout, int nodeId, Map<String, SiteStatus.NodeReport> reports) {
    SiteStatus.NodeReport report = reports.get(layout.getNode(nodeId).name());
    return report != null
        && report.replicaCount() >= layout.placement().getHostedPartitions(nodeId).size();
  }

  /** Returns the voters of all groups in which {@code nodeId} votes. */
  private static Stream<Integer> listGroupVoters(Placement placement, int nodeId) {
    return Stream.concat(placement.replicas().stream(), Stream.of(placement.metadataVoters()))
        .filter(voters -> voters.contains(nodeId))
        .flatMap(List::stream)
        .distinct();
  }
}
