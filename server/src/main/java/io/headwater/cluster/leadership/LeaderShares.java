package io.headwater.cluster.leadership;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What each node would lead if every partition were divided among its replicas. Leaders stay within
 * their replica set, so these shares, and not the site's mean, are what a node is compared with.
 */
final class LeaderShares {
  /** Four nodes can then take the leaders of a fifth. */
  private static final double MAX_SHARE_OF_ALL_REPLICAS = 1.25;

  /** The survivors of an outage already carry more, and need only room for balancing. */
  private static final double MAX_SHARE_OF_LIVE_REPLICAS = 1.125;

  private static final class Share {
    double loadAmongAllReplicas;
    double leaderCountAmongAllReplicas;
    double load;
    double leaderCount;
    double weightedLoad;
  }

  private final Map<Integer, Share> shares = new HashMap<>();

  /** The parameters are those of {@link LeaderPlanner}. */
  LeaderShares(List<List<Integer>> replicas, double[] loads, Map<Integer, NodeCapacity> nodes) {
    for (int partition = 0; partition < loads.length; partition++) {
      int liveCount = 0;
      double totalWeight = 0;
      for (int nodeId : replicas.get(partition)) {
        NodeCapacity node = nodes.get(nodeId);
        if (node != null) {
          liveCount++;
          totalWeight += node.getWeight();
        }
      }
      for (int nodeId : replicas.get(partition)) {
        if (nodes.containsKey(nodeId)) {
          Share share = getShare(nodeId);
          share.loadAmongAllReplicas += loads[partition] / replicas.get(partition).size();
          share.leaderCountAmongAllReplicas += 1.0 / replicas.get(partition).size();
          share.load += loads[partition] / liveCount;
          share.leaderCount += 1.0 / liveCount;
          share.weightedLoad += totalWeight == 0 ? 0 : loads[partition] / totalWeight;
        }
      }
    }
  }

  /** Returns the node's load if all live replicas had the same weight. */
  double getEvenLoad(int nodeId) {
    return getShare(nodeId).load;
  }

  double getEvenLeaderCount(int nodeId) {
    return getShare(nodeId).leaderCount;
  }

  /** Returns the load divided by the weight, if that were equal among the node and its peers. */
  double getEvenWeightedLoad(int nodeId) {
    return getShare(nodeId).weightedLoad;
  }

  /** Returns the load up to which the node takes leaders of slower nodes, whatever the weights. */
  double getMaxLoad(int nodeId) {
    Share share = getShare(nodeId);
    return computeBound(share.loadAmongAllReplicas, share.load);
  }

  /** Like {@link #getMaxLoad}, in partitions. */
  long getMaxLeaderCount(int nodeId) {
    Share share = getShare(nodeId);
    return Math.round(computeBound(share.leaderCountAmongAllReplicas, share.leaderCount));
  }

  private static double computeBound(double shareOfAllReplicas, double shareOfLiveReplicas) {
    return Math.max(
        MAX_SHARE_OF_ALL_REPLICAS * shareOfAllReplicas,
        MAX_SHARE_OF_LIVE_REPLICAS * shareOfLiveReplicas);
  }

  private Share getShare(int nodeId) {
    return shares.computeIfAbsent(nodeId, _ -> new Share());
  }
}
