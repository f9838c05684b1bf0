package io.headwater.replication.state;

import io.headwater.partition.Role;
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
  REPLICAS_LOST("most replicas have lost their data; waiting to catch up with the source"),
  FORMER_DISKS(
      "these are former disks, whose replacement has served newer data; waiting to catch up with the source. To use them as they are, stop the nodes, delete their marker files SITE.NODE.served, and start them"),
  REJOINING("waiting for a fullsync to replace the data that the source lacks"),
  RESTORING("a restore is loading a backup");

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
    if (context.getReplica().isWithheld()) {
      return FORMER_DISKS;
    }

    if (durable.hasData()) {
      return context.getAppliedState().role() == Role.REJOINING ? REJOINING : null;
    }
    if (durable.source.isBehindSink()) {
      return BEHIND_SINK;
    }
    if (durable.restorePending && !durable.seeded) {
      return RESTORING;
    }
    if (directive.sourceSite().equals(context.getConfig().siteName())
        && directive.epoch() >= durable.epoch) {
      return directive.epoch() == Epochs.NONE ? NOT_CREATED : DATA_LOST;
    }
    return durable.seeded ? REPLICAS_LOST : FIRST_FULLSYNC;
  }
}
