package io.headwater.cluster.model;

import io.headwater.raft.Membership;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Which nodes hold each Raft group.
 *
 * @param replicas for each partition, its voters, with the preferred leader first
 * @param metadataVoters the voters of the metadata group; all other members are its learners
 */
public record Placement(List<List<Integer>> replicas, List<Integer> metadataVoters) {
  public static final int MAX_METADATA_VOTERS = 5;

  /**
   * Computes the placement of a new site whose node {@code i} is in {@code zones.get(i)}.
   *
   * <p>Preferred leaders depend only on the node count, so sites of equal size agree on them. Nodes
   * form disjoint copy sets of at least {@code replicationFactor} nodes, and a partition stays
   * within its leader's copy set unless zones forbid that. Few distinct replica sets make it
   * unlikely that independent failures hit a majority of one.
   */
  static Placement computeInitial(List<String> zones, int partitionCount, int replicationFactor) {
    List<Integer> ring = interleaveZones(zones);
    int copySetCount = ring.size() / replicationFactor;
    List<List<Integer>> replicasByLeader = new ArrayList<>(Collections.nCopies(ring.size(), ring));
    for (int copySet = 0; copySet < copySetCount; copySet++) {
      int start = copySet * ring.size() / copySetCount;
      int end = (copySet + 1) * ring.size() / copySetCount;
      for (int index = start; index < end; index++) {
        Set<Integer> candidates = new LinkedHashSet<>(ring.subList(index, end));
        candidates.addAll(ring.subList(start, ring.size()));
        candidates.addAll(ring);
        replicasByLeader.set(ring.get(index), selectNodes(candidates, zones, replicationFactor));
      }
    }
    return new Placement(
        IntStream.range(0, partitionCount)
            .mapToObj(partition -> replicasByLeader.get(partition * ring.size() / partitionCount))
            .toList(),
        selectNodes(new LinkedHashSet<>(ring), zones, Math.min(MAX_METADATA_VOTERS, ring.size())));
  }

  public int getPreferredLeader(int partition) {
    return replicas.get(partition).getFirst();
  }

  public Membership getMembership(int partition) {
    return new Membership(replicas.get(partition).stream().sorted().toList(), List.of());
  }

  /** Returns the partitions that have a replica on {@code nodeId}, in ascending order. */
  public List<Integer> getHostedPartitions(int nodeId) {
    return getPartitions().stream().filter(index -> replicas.get(index).contains(nodeId)).toList();
  }

  /** Returns how many of {@code replicaCount} replicas one of {@code zoneCount} zones may hold. */
  static int computeZoneLimit(int replicaCount, int zoneCount) {
    return Math.max(Math.ceilDiv(replicaCount, zoneCount), (replicaCount - 1) / 2);
  }

  public List<Integer> getPartitions() {
    return IntStream.range(0, replicas.size()).boxed().toList();
  }

  /** Orders the nodes so that each zone is spread evenly over the list. */
  private static List<Integer> interleaveZones(List<String> zones) {
    Comparator<Integer> byPositionInZone =
        Comparator.comparingDouble(
            nodeId ->
                (Collections.frequency(zones.subList(0, nodeId), zones.get(nodeId)) + 0.5)
                    / Collections.frequency(zones, zones.get(nodeId)));
    return IntStream.range(0, zones.size())
        .boxed()
        .sorted(byPositionInZone.thenComparing(zones::get))
        .toList();
  }

  /** Takes the first {@code count} candidates, keeping each zone a minority where possible. */
  private static List<Integer> selectNodes(Set<Integer> candidates, List<String> zones, int count) {
    int zoneCount = (int) zones.stream().distinct().count();
    Set<Integer> selected = new LinkedHashSet<>();
    int zoneLimit = computeZoneLimit(count, zoneCount);
    for (; selected.size() < count; zoneLimit++) {
      for (int nodeId : candidates) {
        String zone = zones.get(nodeId);
        if (selected.size() < count
            && selected.stream().map(zones::get).filter(zone::equals).count() < zoneLimit) {
          selected.add(nodeId);
        }
      }
    }
    return List.copyOf(selected);
  }
}
