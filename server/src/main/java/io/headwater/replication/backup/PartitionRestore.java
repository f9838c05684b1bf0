package io.headwater.replication.backup;

import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.hashtree.TreeSummary;
import io.headwater.partition.log.PartitionRole;
import io.headwater.partition.log.PartitionState;
import io.headwater.record.Epochs;
import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import io.headwater.replication.protocol.HistoryPosition;
import io.headwater.replication.protocol.SlotGroupMap;
import io.headwater.replication.protocol.SourcePeriod;
import io.headwater.replication.protocol.SourceTime;
import io.headwater.replication.state.GroupState;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.RequestRefusedException;
import io.headwater.replication.state.Watermark;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;

/**
 * Loads a backup into an empty partition through its log, so all replicas get it at the same index.
 * While it loads, the partition has no history, serves nothing, and ignores other sites and the
 * site's epoch. Afterwards it is a learner at the backup's position. journal/decisions/backup.md
 * has the reasons.
 */
public final class PartitionRestore {
  private final LeaderContext context;
  private final ReplicationState state;
  private ByteWriter receivedParts = new ByteWriter();

  public PartitionRestore(LeaderContext context) {
    this.context = context;
    this.state = context.state();
  }

  public boolean isLoading() {
    return state.restoreId != 0 && state.history.isEmpty();
  }

  public boolean hasFinished(long restoreId) {
    return state.restoreId == restoreId && !state.history.isEmpty();
  }

  public void requireEmpty(long restoreId) {
    if (isLoading() && state.restoreId != restoreId) {
      throw new RequestRefusedException(
          "an unfinished restore of another backup or role has loaded data; repeat that restore, or empty the site's data directories");
    }
    if (context.getPendingState().getState().position().sequence() != 0) {
      throw new RequestRefusedException(
          "it has held data, and a restore never overwrites any; restore into a new site, and `sink pause` a new sink before it starts");
    }
  }

  /** Changes the evaluated state; the caller commits it. */
  public void beginLoading(long restoreId) {
    state.restoreId = restoreId;
    state.discardPositions();
    setPosition(Version.ZERO);
  }

  /** Changes the evaluated state; the caller commits it. */
  public void installFiles(RestoreStep.Install install) {
    requireLoading(install.restoreId());
    if (!context.getStore().getRestoreArea().containsCopy(install.backupId())) {
      throw new RequestRefusedException(
          "it has not received the files of backup_id=" + install.backupId());
    }
    context.getEntryBuilder().installRestoredCopy(install.backupId());
  }

  /** Returns whether {@code part} completed a chunk, whose keys the caller must then commit. */
  public boolean loadPart(RestoreStep.Load part) {
    requireLoading(part.restoreId());
    if (context.getReplica().getContext().diskFull().getAsBoolean()) {
      throw new RequestRefusedException("its disk is full");
    }
    if (part.offset() == 0) {
      receivedParts = new ByteWriter();
    } else if (part.offset() != receivedParts.getLength()) {
      throw new RequestRefusedException(
          "offset=%d does not follow the %d bytes that it has received"
              .formatted(part.offset(), receivedParts.getLength()));
    }
    if (receivedParts.writeBytes(part.bytes()).getLength() < part.chunkBytes()) {
      return false;
    }
    byte[] chunk = receivedParts.toByteArray();
    receivedParts = new ByteWriter();
    SortedMap<Key, KeyState> states;
    try {
      states = BackupChunks.decodeChunk(chunk);
    } catch (MalformedDataException e) {
      throw new RequestRefusedException(String.valueOf(e.getMessage()));
    }
    context.getPendingState().prefetchKeys(List.copyOf(states.keySet()));
    states.forEach((key, keyState) -> context.getEntryBuilder().changeKey(key, keyState, null));
    return true;
  }

  /** Changes the evaluated state; the caller commits it. */
  public void finishLoading(RestoreStep.Finish finish) {
    requireLoading(finish.restoreId());
    BackupDescriptor backup = finish.descriptor();
    TreeSummary tree = context.getStore().summarizeLeaves(LeafRange.ALL);
    if (!tree.hash().equals(backup.rootHash()) || tree.keyCount() != backup.keyCount()) {
      throw new RequestRefusedException(
          "it has loaded %d keys with %s; expected %d with %s"
              .formatted(tree.keyCount(), tree.hash(), backup.keyCount(), backup.rootHash()));
    }
    long epoch = backup.position().epoch();
    List<SourcePeriod> periods = new ArrayList<>();
    if (backup.history().periods().isEmpty()) {
      periods.add(SourcePeriod.createOpen(epoch, backup.sourceSite(), 0));
    }
    backup
        .unfencedSinceMillis()
        .forEach(
            (site, startMillis) ->
                periods.add(SourcePeriod.createOpen(Epochs.NONE, site, startMillis)));
    state.history = backup.history().mergePeriods(periods);
    state.groups =
        SlotGroupMap.createUniform(
            GroupState.createExact(HistoryPosition.ZERO, backup.tombstoneHorizon()));
    state.sink.sourceTime =
        new SourceTime(epoch, discardFutureTime(backup.completeThroughMillis()), 0, 0);
    // The gap keeps a sink from serving reads until a fullsync has compared it with its source.
    state.coverage.closeGap(LeafRange.ALL);
    state.coverage.openGap(LeafRange.ALL, backup.position());
    setPosition(backup.position());
  }

  /** A backup's times are from another clock, which may be ahead of this one. */
  private long discardFutureTime(long wallMillis) {
    return Watermark.isInFuture(wallMillis, context.getClock()) ? 0 : wallMillis;
  }

  private void requireLoading(long restoreId) {
    if (!isLoading() || state.restoreId != restoreId) {
      throw new RequestRefusedException(
          "it is not loading the backup with restore_id=" + restoreId);
    }
  }

  private void setPosition(Version position) {
    PartitionState partition =
        context.getPendingState().getState().withRole(PartitionRole.REJOINING, position);
    context
        .getEntryBuilder()
        .setState(partition.withRetention(partition.queueStart(), Version.ZERO));
  }
}
