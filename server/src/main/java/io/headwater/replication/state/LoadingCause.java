package io.headwater.replication.state;

import io.headwater.partition.log.PartitionRole;
import io.headwater.partition.log.PartitionState;
import io.headwater.record.Epochs;
import org.jspecify.annotations.Nullable;

/** Why a partition that has a leader answers {@code LOADING}. */
public enum LoadingCause {
  NOT_CREATED(
      "the site is empty; if the deployment is new, run `create`; if the site has lost its data, promote a sink or restore a backup"),
  DATA_LOST(
      "the source has lost this data; promote a sink or restore a backup. If `create` was interrupted, repeat it"),
  BEHIND_SINK("a sink holds writes that this source has lost; promote that sink"),
  FIRST_FULLSYNC("waiting for the first fullsync from the source"),
  REPLICAS_LOST("this site has lost data; waiting to catch up with the source"),
  FORMER_DISKS(
      "these are former disks or older copies, and this node has served newer data; waiting to catch up with the source. If this site is the source, promote a sink. To use them as they are, run `promote --force` here, or stop the nodes, delete their marker files SITE.NODE.served, start them, and run `node override-recovery` for each"),
  REJOINING("waiting for a fullsync to replace the data that the source lacks"),
  RESTORING("a restore is loading a backup"),
  RESTORED(
      "a backup is loaded; run `sink resume` at the source, or, if this site is to be the source, repeat an interrupted `restore --as source` or run `promote --force`"),
  AWAITING_ADMISSION("the data is complete, and the site waits for its admission"),
  JOINING(
      "this site was added to its source, and waits until it is an exact copy and a majority of the other members has stored that"),
  AWAITING_FORK(
      "this site is the candidate of a promotion that has not finished; repeat `promote` if it was interrupted");

  private final String description;

  LoadingCause(String description) {
    this.description = description;
  }

  public String getDescription() {
    return description;
  }

  /** Returns null if the partition, whose applied state is {@code durable}, answers clients. */
  public static @Nullable LoadingCause findCause(LeaderContext context, ReplicationState durable) {
    SiteDirective directive = context.getDirective();
    PartitionState applied = context.getAppliedState();
    boolean localEpoch =
        directive.sourceSite().equals(context.getConfig().siteName())
            && directive.epoch() >= durable.epoch;
    if (context.getReplica().isWithheld()) {
      return FORMER_DISKS;
    }
    if (durable.hasData()) {
      if (applied.role() != PartitionRole.REJOINING && !durable.sink.joining) {
        return null;
      }
      return localEpoch ? AWAITING_FORK : durable.sink.joining ? JOINING : REJOINING;
    }
    if (durable.source.isBehindSink()) {
      return BEHIND_SINK;
    }
    if (durable.restoreId != 0 && durable.history.isEmpty()) {
      return RESTORING;
    }
    if (durable.restoreId != 0 && durable.sink.runId == 0 && durable.takeover.ownEpochs.isEmpty()) {
      return RESTORED;
    }
    if (localEpoch) {
      return directive.epoch() == Epochs.NONE ? NOT_CREATED : DATA_LOST;
    }
    if (new GroupPositions(durable, applied).isExactInPromisedEpoch()) {
      return AWAITING_ADMISSION;
    }
    return durable.takeover.ownEpochs.isEmpty() ? FIRST_FULLSYNC : REPLICAS_LOST;
  }
}
