package io.headwater.replication.lostwrites;

import io.headwater.partition.log.DivergenceHook;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.Version;
import io.headwater.replication.state.ExportProgress;
import io.headwater.replication.state.ExportProgress.DivergedGroup;
import io.headwater.replication.state.GroupState;
import io.headwater.replication.state.Incident;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.UnresolvedWrite;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of the keys that a repair replaces are lost writes, and lists them. A former
 * source, a sink that was ahead, a rival and a re-added site all take this path
 * (journal/decisions/divergence.md).
 */
public record DivergedKeys(LeaderContext context) implements DivergenceHook {
  @Override
  public Verdict classifyChange(Key key, @Nullable KeyState published, KeyState next) {
    ReplicationState state = context.state();
    int slotGroup = key.getSlotGroup();
    GroupState.Divergence divergence = state.groups.getValue(slotGroup).divergence();
    DivergedGroup group = findGroup(slotGroup);
    // A paged collection is listed by its header, which every change of a page has written.
    if (divergence == null || group == null || key.hasSuffix()) {
      return Verdict.NONE;
    }
    byte[] record = published == null ? null : published.record();
    // A reader cannot tell an equal record, or another absence, from the one that it has seen.
    boolean regresses = divergence.shownPositionLost() && !Arrays.equals(record, next.record());
    if (published != null && state.isDivergent(slotGroup, published.metadata().version())) {
      // The expiry of a record that both histories contain has lost no write of a client.
      Version expiredVersion = published.metadata().expiredVersion();
      boolean written = expiredVersion == null || state.isDivergent(slotGroup, expiredVersion);
      if (regresses) {
        return Verdict.QUARANTINE;
      }
      return written ? Verdict.LIST : Verdict.NONE;
    }
    if (record != null
        || next.record() == null
        || group.grouping() != Incident.Grouping.INCOMPLETE_SLOTS) {
      return Verdict.NONE;
    }
    // The key is absent, and a lost write may have deleted it without leaving a tombstone.
    return regresses ? Verdict.QUARANTINE : Verdict.LIST;
  }

  /** Returns whether any change of {@code key} lists its {@code published} record. */
  boolean isLost(Key key, KeyState published) {
    return classifyChange(key, published, published) != Verdict.NONE;
  }

  @Override
  public void listKey(
      Key key, @Nullable KeyState replaced, @Nullable KeyState current, Verdict verdict) {
    DivergedGroup group =
        Objects.requireNonNull(findGroup(key.getSlotGroup()), "a diverged key has no export");
    KeyMetadata lost =
        replaced != null && replaced.metadata().version().isAfter(group.fork())
            ? replaced.metadata()
            : null;
    Version version = lost == null ? group.position() : lost.version();
    boolean marked = lost != null && lost.lastTransaction().isAfter(group.fork());
    Incident incident =
        context
            .state()
            .incidents
            .getOrCreateIncident(UnresolvedWrite.Kind.LOST, group.position().epoch());
    incident.coarsenGrouping(group.grouping());
    incident.checked = false;
    UnresolvedWriteTable.addRow(
        context,
        incident,
        new UnresolvedWriteTable.Content(
            key,
            version,
            replaced == null ? null : replaced.record(),
            marked,
            lost != null && marked ? findTransactionGroup(incident, lost) : version.sequence(),
            /* superseded= */ current != null && current.metadata().version().isAfter(group.fork()),
            current == null || current.record() == null ? null : current.metadata().version(),
            /* quarantined= */ verdict == Verdict.QUARANTINE,
            /* uncertain= */ lost == null && !existedAtFork(group, current),
            group.fork()));
  }

  /** If so, and the key is absent here, a lost write has deleted it. */
  private static boolean existedAtFork(DivergedGroup group, @Nullable KeyState replacement) {
    return replacement != null
        && replacement.record() != null
        && !replacement.metadata().version().isAfter(group.fork());
  }

  /** A transaction that is not known may share keys with any other of its slot. */
  private long findTransactionGroup(Incident incident, KeyMetadata lost) {
    ExportProgress progress = Objects.requireNonNull(context.state().incidents.export);
    if (progress.groupIds == null) {
      progress.groupIds = LostTransactions.loadGroups(context);
    }
    long sequence = lost.lastTransaction().sequence();
    if (progress.groupIds.containsKey(sequence)) {
      return progress.groupIds.get(sequence);
    }
    incident.coarsenGrouping(Incident.Grouping.MARKED_KEYS);
    return lost.version().sequence();
  }

  private @Nullable DivergedGroup findGroup(int slotGroup) {
    ExportProgress progress = context.state().incidents.export;
    return progress == null ? null : progress.findGroup(slotGroup);
  }
}
