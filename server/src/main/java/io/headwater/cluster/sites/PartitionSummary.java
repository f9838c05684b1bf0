package io.headwater.cluster.sites;

import io.headwater.cluster.rpc.CallResults;
import io.headwater.record.Epochs;
import io.headwater.replication.state.TakeoverStatus;
import java.util.Collection;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The state of a site's partitions. A partition that has not answered satisfies no condition.
 *
 * @param rootEpoch the first epoch in the history of any partition, or {@link Epochs#NONE}
 * @param dataEpoch the highest epoch of any partition's position; a backup's may exceed the promise
 * @param exactEpoch the epoch in which all partitions are exact copies, or {@link Epochs#NONE}
 * @param sourceEpoch the epoch that all partitions have forked, or {@link Epochs#NONE}
 * @param hasLearner whether any partition is a learner
 * @param hasQuarantinedKey whether any partition has one
 * @param acceptingWrites whether any partition does
 * @param unwritten whether no partition has ever had a change
 * @param streamingSource at a sink, the site from which any partition has an established stream
 */
public record PartitionSummary(
    long rootEpoch,
    long dataEpoch,
    long exactEpoch,
    long sourceEpoch,
    boolean hasLearner,
    boolean hasQuarantinedKey,
    boolean acceptingWrites,
    boolean unwritten,
    @Nullable String streamingSource) {
  static final PartitionSummary UNKNOWN =
      new PartitionSummary(
          Epochs.NONE, Epochs.NONE, Epochs.NONE, Epochs.NONE, false, false, false, false, null);

  static PartitionSummary summarizePartitions(CallResults<TakeoverStatus> results) {
    Collection<TakeoverStatus> statuses = results.values().values();
    return new PartitionSummary(
        statuses.stream().mapToLong(TakeoverStatus::rootEpoch).max().orElse(Epochs.NONE),
        statuses.stream()
            .mapToLong(status -> status.replication().position().epoch())
            .max()
            .orElse(Epochs.NONE),
        findCommonEpoch(results, TakeoverStatus::exact),
        findCommonEpoch(results, TakeoverStatus::source),
        statuses.stream().anyMatch(TakeoverStatus::learner),
        statuses.stream().anyMatch(status -> status.quarantinedKeyCount() > 0),
        statuses.stream().anyMatch(status -> status.replication().acceptingWrites()),
        results.errors().isEmpty()
            && statuses.stream()
                .allMatch(status -> status.replication().position().sequence() == 0),
        statuses.stream()
            .filter(status -> !status.source())
            .flatMap(status -> status.peers().stream())
            .filter(TakeoverStatus.Peer::established)
            .map(TakeoverStatus.Peer::site)
            .findFirst()
            .orElse(null));
  }

  private static long findCommonEpoch(
      CallResults<TakeoverStatus> results, Predicate<TakeoverStatus> condition) {
    long[] epochs =
        results.values().values().stream()
            .mapToLong(
                status -> condition.test(status) ? status.replication().epoch() : Epochs.NONE)
            .distinct()
            .toArray();
    return results.errors().isEmpty() && epochs.length == 1 ? epochs[0] : Epochs.NONE;
  }
}
