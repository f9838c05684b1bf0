package io.headwater.replication.takeover;

import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.Version;
import io.headwater.replication.lostwrites.UnresolvedWriteTable;
import io.headwater.replication.protocol.History;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.UnresolvedWrite;
import org.jspecify.annotations.Nullable;

/**
 * Lists the changes that an adoption from one sink drops or splits. The caller commits the state.
 */
final class AdoptionConflicts {
  private final LeaderContext context;
  private final AdoptionRule rule;

  AdoptionConflicts(LeaderContext context, AdoptionRule rule) {
    this.context = context;
    this.rule = rule;
  }

  /** Lists {@code change} in the group of its slot's transactions. */
  void addToGroup(OfferedChange change, long groupId, boolean superseded) {
    addRow(
        context,
        rule.basis().history(),
        new UnresolvedWriteTable.Content(
            change.key(),
            change.getFirstVersion(),
            change.record(),
            true,
            groupId,
            superseded,
            null));
  }

  /** Lists {@code change} if the source drops it without having had it. */
  void addIfDropped(OfferedChange change, AdoptionRule.Decision decision) {
    // A former source lists its own lost writes, and an absence alone is no evidence of a delete.
    boolean dropped =
        !change.lost()
            && (decision.outcome() == AdoptionRule.Outcome.UNDECIDABLE
                || (decision.outcome() == AdoptionRule.Outcome.SUPERSEDED
                    && (change.origin().equals(Version.ZERO)
                        ? !decision.origin().equals(Version.ZERO)
                        : !AdoptedKeys.containsChange(context, change))));
    if (dropped && !isAbsentAtBothSites(change)) {
      addSupersededChange(change);
    }
  }

  void addSupersededChange(OfferedChange change) {
    addSingleKey(
        context, rule.basis().history(), change.key(), change.getFirstVersion(), change.record());
  }

  /** Lists the source's state of a key if the adopted {@code change} was made without it. */
  void addIfOverwritten(OfferedChange change, Version origin) {
    if (!isAbsentAtBothSites(change) && overwritesUnknownWrite(change, origin)) {
      KeyState replaced = context.leader().getKeyState(change.key());
      Version version =
          replaced == null || replaced.metadata().origin().equals(Version.ZERO)
              ? context.leader().getState().position()
              : replaced.metadata().origin();
      addSingleKey(
          context,
          rule.basis().history(),
          change.key(),
          version,
          replaced == null ? null : replaced.record());
    }
  }

  /**
   * Returns an upper bound for the bytes that {@link #addIfOverwritten} lists for {@code change}.
   */
  int estimateOverwrittenBytes(OfferedChange change) {
    return overwritesUnknownWrite(change, change.origin())
        ? context.leader().getRecordBytes(change.key())
        : 0;
  }

  private boolean overwritesUnknownWrite(OfferedChange change, Version origin) {
    KeyMetadata local = ReplayableWrites.findBaseMetadata(context, change);
    return (local != null && rule.isConcurrentChange(context, change.key(), local, origin))
        || ReplayableWrites.hasUnrepeatableWrite(context, change, origin)
        || rule.mayLackDiscardedWrite(context, change);
  }

  private boolean isAbsentAtBothSites(OfferedChange change) {
    KeyMetadata local = context.leader().getKeyMetadata(change.key());
    return change.record() == null && (local == null || local.isTombstone());
  }

  /** The row depends only on the change, so a repeated offer lists it once. */
  static void addSingleKey(
      LeaderContext context,
      History sinkHistory,
      Key key,
      Version version,
      byte @Nullable [] record) {
    addRow(
        context,
        sinkHistory,
        new UnresolvedWriteTable.Content(
            key, version, record, false, version.sequence(), true, null));
  }

  private static void addRow(
      LeaderContext context, History sinkHistory, UnresolvedWriteTable.Content content) {
    UnresolvedWriteTable.addRow(
        context,
        context
            .state()
            .incidents
            .getOrCreateIncident(UnresolvedWrite.Kind.CONFLICT, sinkHistory.getLastEpoch()),
        content);
  }
}
