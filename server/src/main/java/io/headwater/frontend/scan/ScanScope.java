package io.headwater.frontend.scan;

import io.headwater.command.PartitionScan;
import io.headwater.frontend.topology.Routing;
import io.headwater.keyspace.Topology;
import io.headwater.keyspace.Topology.Node;
import io.headwater.keyspace.Topology.Partition;
import io.headwater.runtime.Futures;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The partitions that this node's {@code SCAN} covers. A client scans the nodes that owned slots
 * when it started, one after another, so a node keeps covering a partition after it has stopped
 * leading it. A new process does not know what its predecessor led, and starts with all of them. An
 * idle client's topology can have any age, so its connection keeps a partition for as long as the
 * client may not know the leader. Thread-safe.
 */
public final class ScanScope {
  public static final int POLL_INTERVAL_MILLIS = 50;

  /** The longest complete scan, plus a minute for the age of the client's topology. */
  static final Duration RETENTION = Duration.ofMinutes(11);

  private static final PartitionScan EMPTINESS_PROBE = new PartitionScan(0, 1, null, null);

  /** A leadership of this node that has ended. */
  private static final class EndedTerm {
    final long term;
    final long endNanos;
    boolean probed;
    boolean released;

    EndedTerm(long term, long endNanos) {
      this.term = term;
      this.endNanos = endNanos;
    }
  }

  private final OwnerHistory owners = new OwnerHistory();
  private final Supplier<Topology> topologies;
  private final PartitionScan.Forwarder forwarder;
  private final LongSupplier nanoClock;
  private final Map<Integer, EndedTerm> endedTerms = new HashMap<>();

  public ScanScope(
      Supplier<Topology> topologies, PartitionScan.Forwarder forwarder, LongSupplier nanoClock) {
    this.topologies = topologies;
    this.forwarder = forwarder;
    this.nanoClock = nanoClock;
  }

  /**
   * Returns the partitions for a client that may use {@code knownTopology}, or any topology since
   * its time {@code knownNanos}. Includes each one without a leader, because no other node may
   * answer for it.
   */
  synchronized BitSet getPartitions(Topology topology, Topology knownTopology, long knownNanos) {
    owners.recordTopology(topologies.get(), nanoClock.getAsLong());
    Set<Integer> knownOwnerIds =
        knownTopology.partitions().stream()
            .map(Partition::leader)
            .filter(leader -> leader != null && leader.reachable())
            .map(Node::nodeId)
            .collect(Collectors.toSet());
    Predicate<Node> mayBeUnknown =
        node -> !knownOwnerIds.contains(node.nodeId()) || owners.hasJoinedAfter(node, knownNanos);
    BitSet partitions = new BitSet();
    for (int index = 0; index < topology.partitions().size(); index++) {
      Partition partition = topology.partitions().get(index);
      EndedTerm ended = endedTerms.get(index);
      boolean released = ended != null && ended.released && ended.term == partition.lastLocalTerm();
      partitions.set(
          index,
          !released
              || !hasRemoteLeader(topology, partition)
              || (mayBeUnknown.test(Objects.requireNonNull(partition.leader()))
                  && mayHaveOwnedSince(knownTopology, index, partition)));
    }
    return partitions;
  }

  /** Returns whether a client with {@code known} or a later topology may expect it at this node. */
  private static boolean mayHaveOwnedSince(Topology known, int index, Partition current) {
    Partition earlier = index < known.partitions().size() ? known.partitions().get(index) : null;
    return earlier == null
        || !hasRemoteLeader(known, earlier)
        || earlier.lastLocalTerm() != current.lastLocalTerm();
  }

  /** Returns whether a client that connected at {@code connectNanos} may not know every leader. */
  synchronized boolean hasNewOwnerSince(long connectNanos) {
    long nowNanos = nanoClock.getAsLong();
    owners.recordTopology(topologies.get(), nowNanos);
    return owners.hasNewOwnerSince(connectNanos, nowNanos);
  }

  /** Stops covering the partitions that no running scan can need. Call it periodically. */
  public synchronized void releasePartitions() {
    Topology topology = topologies.get();
    long nowNanos = nanoClock.getAsLong();
    owners.recordTopology(topology, nowNanos);
    for (int index = 0; index < topology.partitions().size(); index++) {
      Partition partition = topology.partitions().get(index);
      if (!hasRemoteLeader(topology, partition)) {
        continue;
      }
      EndedTerm ended = endedTerms.get(index);
      if (ended == null || ended.term != partition.lastLocalTerm()) {
        ended = new EndedTerm(partition.lastLocalTerm(), nowNanos);
        endedTerms.put(index, ended);
      }
      ended.released |= nowNanos - ended.endNanos > RETENTION.toNanos();
      // A scan that starts later can omit a leader that its client does not know yet.
      if (!ended.released
          && !ended.probed
          && !owners.hasRecentlyJoined(Objects.requireNonNull(partition.leader()), nowNanos)) {
        releaseIfEmpty(index, ended);
      }
    }
  }

  /**
   * If the partition is empty after the leadership has ended, none of its keys exists throughout a
   * scan that started earlier. A new site therefore returns each key once.
   */
  private void releaseIfEmpty(int partition, EndedTerm ended) {
    ended.probed = true;
    Futures.endChain(
        forwarder
            .forwardScan(partition, EMPTINESS_PROBE)
            .whenComplete(
                (page, failure) -> {
                  synchronized (this) {
                    ended.probed = failure == null;
                    ended.released |=
                        failure == null && page.keys().isEmpty() && page.nextCursor() == 0;
                  }
                }));
  }

  private static boolean hasRemoteLeader(Topology topology, Partition partition) {
    Node leader = partition.leader();
    return leader != null && leader.reachable() && !Routing.isLocal(topology, leader);
  }
}
