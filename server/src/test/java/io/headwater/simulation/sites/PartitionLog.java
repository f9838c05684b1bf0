package io.headwater.simulation.sites;

import io.headwater.partition.Role;
import io.headwater.record.Epochs;
import io.headwater.record.Key;
import io.headwater.record.Version;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.StoredReplicationState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What the replicas of one partition at one site have applied. */
final class PartitionLog {
  final Site site;
  final int partition;

  /** A hash of each change of a key that is no purge, in the order in which reads see them. */
  final IntArrayList changeHashes = new IntArrayList();

  /** The size of {@link #changeHashes} at each log index at which some replica ended a batch. */
  final Long2IntOpenHashMap changeCountsByIndex = new Long2IntOpenHashMap();

  /**
   * The same for purges, which can occur while reads already see changes that are not moved yet.
   */
  final IntArrayList purgeHashes = new IntArrayList();

  final Long2IntOpenHashMap purgeCountsByIndex = new Long2IntOpenHashMap();

  long appliedIndex;
  Role role;
  Version position;
  StoredReplicationState replication;
  ReplicationState storedState;

  /**
   * Whether the partition was created here, or has equalled a source since its disks were empty.
   */
  boolean hasData;

  final UnappliedWrites unappliedWrites = new UnappliedWrites();

  /** The epoch of {@link #position} when the site last lost its data. */
  long lostEpoch;

  /** How often the partition has become the source while it had no unreplicated writes. */
  int sourcePeriod;

  /** The values of {@link #sourcePeriod} at which an operator has run {@code lost-writes apply}. */
  final BitSet appliedPeriods = new BitSet();

  /** The position through which this former source has offered its writes to a restored one. */
  Version offeredThrough = Version.ZERO;

  long maxQueueRowBytes;

  /** Whether the partition has purged a tombstone as a source without any sink. */
  boolean purgedWithoutSinks;

  /** Whether a site has purged a tombstone while this one was not a sink of its source. */
  boolean omittedFromPurge;

  /** The keys that the batch which is being recorded lists as adopted. */
  Set<Key> adoptedKeys = Set.of();

  /** Whether the partition is a source that serves nothing while it adopts a large slot. */
  boolean adoptingExclusively;

  /** The origins of the changes that the current batch, or exclusive adoption, has adopted. */
  final List<SourceWrite> adoptedWrites = new ArrayList<>();

  /** By bank, the writes that the site held before {@link #adoptedWrites}. */
  final Map<Bank, List<SourceWrite>> writesBeforeAdoption = new HashMap<>();

  /** Whether the partition has started a {@code sink reset} and not finished rejoining since. */
  boolean resetInProgress;

  PartitionLog(Site site, int partition) {
    this.site = site;
    this.partition = partition;
    clearState();
    hasData = site.index == 0;
  }

  /** Starts an empty log, whose changes are appended to {@link #changeHashes}. */
  void clearState() {
    changeCountsByIndex.clear();
    changeCountsByIndex.put(0, changeHashes.size());
    purgeCountsByIndex.clear();
    purgeCountsByIndex.put(0, purgeHashes.size());
    unappliedWrites.discardWrites();
    appliedIndex = 0;
    role = Role.SINK;
    position = Version.ZERO;
    replication = new StoredReplicationState(Epochs.NONE, true, false, 0, "", false);
    storedState = new ReplicationState();
    hasData = false;
    adoptingExclusively = false;
  }

  /** Returns whether the partition may hold states that no client is allowed to see. */
  boolean isHidden() {
    return role == Role.REJOINING || !hasData;
  }

  /** Returns whether this source holds its writes back and has not adopted from {@code sink}. */
  boolean isAwaitingOffer(Site sink) {
    return false;
  }

  /** Returns whether this source was restored from a backup and waits for no sink any more. */
  boolean isRestoredSource() {
    return role == Role.SOURCE && storedState.restoreId != 0;
  }

  /** Returns the epoch of the last stream, which a position from a backup does not imply. */
  long getStreamEpoch() {
    return storedState.sink.runId == 0 ? Epochs.NONE : position.epoch();
  }

  boolean isStreaming() {
    return role == Role.SINK && replication.gapFree();
  }

  @Override
  public String toString() {
    return "partition=" + partition + " of " + site;
  }
}
