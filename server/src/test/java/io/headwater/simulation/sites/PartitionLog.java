package io.headwater.simulation.sites;

import io.headwater.partition.Role;
import io.headwater.record.Epochs;
import io.headwater.record.Version;
import io.headwater.replication.StoredReplicationState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/** What the replicas of one partition at one site have applied. */
final class PartitionLog {
  final Site site;
  final int partition;

  /** A hash of each change of a key, in log order. */
  final IntArrayList changeHashes = new IntArrayList();

  /** The size of {@link #changeHashes} at each log index at which some replica ended a batch. */
  final Long2IntOpenHashMap changeCountsByIndex = new Long2IntOpenHashMap();

  long appliedIndex;
  Role role = Role.SINK;
  Version position = Version.ZERO;
  StoredReplicationState replication = new StoredReplicationState(Epochs.NONE, true, false, 0);

  /** The number of batches after which the partition was not a sink without a gap. */
  long gapBatchCount;

  long maxQueueRowBytes;

  /** Whether the partition has started a {@code sink reset} and not finished rejoining since. */
  boolean resetInProgress;

  PartitionLog(Site site, int partition) {
    this.site = site;
    this.partition = partition;
  }

  boolean isStreaming() {
    return role == Role.SINK && replication.gapFree();
  }

  @Override
  public String toString() {
    return "partition=" + partition + " of " + site;
  }
}
