package io.headwater.replication.takeover;

import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.Version;
import io.headwater.replication.protocol.History;
import io.headwater.replication.state.AdoptionProgress;
import io.headwater.replication.state.LeaderContext;
import org.jspecify.annotations.Nullable;

/**
 * Compares one sink's offered changes with the source's evaluated state. For each key, the change
 * with the higher origin wins, so a write of the new epoch always does.
 *
 * @param history the sink's history
 * @param tombstoneHorizon the sink may lack the tombstones through this position
 * @param deletesUnknown whether the sink has purged tombstones that the source lacks
 */
record AdoptionRule(History history, Version tombstoneHorizon, boolean deletesUnknown) {
  enum Outcome {
    /** The source has the change, or a later one that was based on it. */
    KNOWN,
    /** The source keeps a change that may have been made without this one. */
    SUPERSEDED,
    /** The source takes the tombstone of a key that it lacks already, which no reader notices. */
    ADOPTED_TOMBSTONE,
    ADOPTED,
    /** Purged tombstones make it impossible to tell which site has the newer state. */
    UNDECIDABLE
  }

  /**
   * What happens to one change.
   *
   * @param origin the origin with which it is adopted
   * @param concurrent whether both sites may have changed the key, each without the other's change
   */
  record Decision(Outcome outcome, Version origin, boolean concurrent) {
    private static final Decision KNOWN = new Decision(Outcome.KNOWN, Version.ZERO, false);
    private static final Decision SUPERSEDED = new Decision(Outcome.SUPERSEDED, Version.ZERO, true);
    private static final Decision UNDECIDABLE =
        new Decision(Outcome.UNDECIDABLE, Version.ZERO, false);

    boolean isAdopted() {
      return outcome == Outcome.ADOPTED || outcome == Outcome.ADOPTED_TOMBSTONE;
    }
  }

  AdoptionRule(AdoptionProgress progress) {
    this(progress.history, progress.tombstoneHorizon, progress.deletesUnknown);
  }

  AdoptionProgress createProgress(String sinkName) {
    return new AdoptionProgress(sinkName, history, tombstoneHorizon, deletesUnknown);
  }

  Decision decideChange(LeaderContext context, OfferedChange change) {
    KeyState state = context.leader().getKeyState(change.key());
    KeyMetadata local = state == null ? null : state.metadata();
    Version origin = change.origin();
    // A lost write can have a higher epoch than a change that the source's sinks have followed.
    if (change.lost() && local != null && !history.containsVersion(getFirstVersion(local))) {
      return Decision.SUPERSEDED;
    }
    if (origin.equals(Version.ZERO)) {
      return decideAbsence(context, local, change.version());
    }
    boolean delete = change.record() == null;
    boolean localLive = local != null && !local.isTombstone();
    if (local != null && !isOlder(context, local, origin, delete)) {
      // An adopted delete may stand for a purged one, which is newer than its origin says.
      boolean undecidable =
          localLive
              && delete
              && !origin.equals(change.version())
              && tombstoneHorizon.isAfter(local.origin());
      return undecidable ? Decision.UNDECIDABLE : keepLocalChange(local, origin);
    }
    if (!delete
        && !localLive
        && (context.getTombstoneHorizon().isAfter(origin)
            || (change.lost() && hasPurgedUnknownDelete(context)))) {
      return Decision.UNDECIDABLE;
    }
    return new Decision(
        delete && !localLive ? Outcome.ADOPTED_TOMBSTONE : Outcome.ADOPTED,
        origin,
        local == null
            ? hasPurgedUnknownDelete(context)
            : replacesTransaction(context, local, origin));
  }

  /** Returns whether both sites may have deleted a key that neither remembers. */
  boolean mayHideConflict(LeaderContext context) {
    return deletesUnknown && hasPurgedUnknownDelete(context);
  }

  /** The sink knows that the key was absent at {@code position}, but not when it was deleted. */
  private Decision decideAbsence(
      LeaderContext context, @Nullable KeyMetadata local, Version position) {
    if (local == null) {
      return hasPurgedUnknownDelete(context) ? Decision.SUPERSEDED : Decision.KNOWN;
    }
    if (!local.isTombstone() && history.isSupersededByAbsence(local.origin(), position)) {
      return new Decision(Outcome.ADOPTED, local.origin(), false);
    }
    if (!local.isTombstone() && tombstoneHorizon.isAfter(local.origin())) {
      return Decision.UNDECIDABLE;
    }
    return history.containsVersion(getFirstVersion(local))
        ? Decision.KNOWN
        : keepLocalChange(local, position);
  }

  private static Decision keepLocalChange(KeyMetadata local, Version offeredVersion) {
    return getFirstVersion(local).epoch() == offeredVersion.epoch()
        ? Decision.KNOWN
        : Decision.SUPERSEDED;
  }

  /**
   * Returns whether {@code local} may be part of a transaction that the change from {@code origin}
   * ignored.
   */
  private boolean replacesTransaction(LeaderContext context, KeyMetadata local, Version origin) {
    Version firstVersion = getFirstVersion(local);
    return firstVersion.epoch() != origin.epoch()
        && !history.containsVersion(firstVersion)
        && (local.lastTransaction().isAfter(history.findCommonPrefix(context.state().history))
            || hasPurgedUnknownDelete(context));
  }

  /** Returns whether the source may lack the tombstone of a delete outside the sink's history. */
  private boolean hasPurgedUnknownDelete(LeaderContext context) {
    Version horizon = context.getTombstoneHorizon();
    Version commonPrefix = history.findCommonPrefix(context.state().history);
    // The horizon is a maximum, so one in a later epoch also covers the end of an abandoned epoch.
    return horizon.isAfter(commonPrefix)
        && (horizon.epoch() != commonPrefix.epoch() || !history.containsVersion(horizon));
  }

  private static Version getFirstVersion(KeyMetadata metadata) {
    return metadata.origin().equals(Version.ZERO) ? metadata.version() : metadata.origin();
  }

  private static boolean isOlder(
      LeaderContext context, KeyMetadata local, Version origin, boolean delete) {
    if (local.origin().equals(Version.ZERO)) {
      return !context.state().history.isSupersededByAbsence(origin, local.version());
    }
    // A delete that was adopted by absence has the origin of the record that it removed.
    return origin.isAfter(local.origin())
        || (origin.equals(local.origin()) && delete && !local.isTombstone());
  }
}
