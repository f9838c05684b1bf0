package io.headwater.cluster.status;

import io.headwater.cluster.model.Member;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.model.SiteStatus;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Decides whether a sink's disks would let it accept writes as the source. */
public final class WriteFaults {
  private WriteFaults() {}

  /** Describes a partition of which no majority of the replicas can write, or returns null. */
  public static @Nullable String findFault(SiteMetadata document, SiteStatus status) {
    Set<String> faultyNames =
        status.nodes().stream()
            .filter(node -> LagReports.findDiskFault(List.of(node)).lagCause() != null)
            .map(SiteStatus.Node::name)
            .collect(Collectors.toSet());
    Set<Integer> faultyNodeIds =
        document.members().stream()
            .filter(member -> faultyNames.contains(member.name()))
            .map(Member::nodeId)
            .collect(Collectors.toSet());
    for (int partition : document.placement().getPartitions()) {
      List<Integer> replicas = document.placement().replicas().get(partition);
      if (2 * replicas.stream().filter(faultyNodeIds::contains).count() >= replicas.size()) {
        return "partition %d could accept no writes there: %s"
            .formatted(partition, LagReports.findDiskFault(status.nodes()).cause());
      }
    }
    return null;
  }
}
