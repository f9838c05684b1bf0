package io.headwater.partition.repair;

import io.headwater.partition.PartitionHarness;
import io.headwater.partition.PartitionHarness.Node;
import java.util.List;

/** The events that a repair's state must outlast. Each ends with a new leader. */
enum Fault {
  LEADER_CRASH,
  SITE_CRASH,
  /** A follower receives the leader's files, and then leads. */
  REPLICA_TRANSFER;

  void injectInto(RepairedPartition partition) {
    PartitionHarness harness = partition.harness;
    switch (this) {
      case LEADER_CRASH -> harness.restartNode(harness.waitForLeader());
      case SITE_CRASH -> List.copyOf(harness.nodes).forEach(harness::restartNode);
      case REPLICA_TRANSFER -> {
        Node follower = harness.listFollowers().getFirst();
        follower.replica.reportDamage("a test replaces it");
        harness.waitUntil(() -> !follower.replica.isServing());
        partition.waitUntilRecovered();
        harness.waitForLeader().replica.transferLeadership(harness.nodes.indexOf(follower));
        harness.waitUntil(() -> follower.leader != null);
      }
    }
    partition.waitUntilRecovered();
  }
}
