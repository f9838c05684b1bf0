package io.headwater.cluster.membership;

import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.SiteLayout;
import io.headwater.cluster.rpc.CallClient;
import io.headwater.runtime.Futures;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the targets of moves for how many replicas their limit on open files suffices. */
final class ReplicaCapacities {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaCapacities.class);
  private static final Duration QUERY_PERIOD = Duration.ofSeconds(2);

  private record Capacity(int maxReplicaCount, long expiryNanos) {}

  private final ControlContext context;
  private final CallClient calls;
  private final Map<Integer, Capacity> capacities = new HashMap<>();
  private final Map<Integer, Long> nextQueryNanos = new HashMap<>();
  private final Set<Integer> fullNodeIds = new HashSet<>();

  ReplicaCapacities(ControlContext context, CallClient calls) {
    this.context = context;
    this.calls = calls;
  }

  /** Returns false without a recent answer of {@code nodeId}, whose limit a restart can change. */
  boolean canAddReplica(SiteLayout layout, int nodeId) {
    queryNode(nodeId);
    Capacity capacity = capacities.get(nodeId);
    if (capacity == null || context.hasPassed(capacity.expiryNanos())) {
      return false;
    }
    if (layout.getHostedPartitions(nodeId).size() < capacity.maxReplicaCount()) {
      fullNodeIds.remove(nodeId);
      return true;
    }
    if (fullNodeIds.add(nodeId)) {
      LOGGER.warn(
          "{} gets no further replica, because its limit on open files (ulimit -n) suffices for {}; restart it with a higher limit, or add a node",
          layout.getNode(nodeId).name(),
          capacity.maxReplicaCount());
    }
    return false;
  }

  private void queryNode(int nodeId) {
    Long deadlineNanos = nextQueryNanos.get(nodeId);
    if (deadlineNanos != null && !context.hasPassed(deadlineNanos)) {
      return;
    }
    nextQueryNanos.put(nodeId, context.computeDeadline(QUERY_PERIOD));
    long expiryNanos = context.computeDeadline(QUERY_PERIOD.multipliedBy(2));
    Futures.endChain(
        calls
            .callNodes(
                MembershipOperations.GET_MAX_REPLICA_COUNT, "", List.of(nodeId), QUERY_PERIOD)
            .thenAccept(
                results ->
                    results
                        .values()
                        .values()
                        .forEach(
                            count -> capacities.put(nodeId, new Capacity(count, expiryNanos)))));
  }
}
