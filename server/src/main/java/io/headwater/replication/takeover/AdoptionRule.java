package io.headwater.replication.takeover;

import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.Version;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.OfferBasis;
import org.jspecify.annotations.Nullable;

/**
 * Compares one sink's offered changes with the source's evaluated state. For each key, the change
 * with the higher origin wins, so a write of the new epoch always does. A change has a higher
 * origin than all that it was based on, so the result has only whole transactions unless two are
 * concurrent.
 */
record AdoptionRule(String sinkName, OfferBasis basis) {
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

    boolean mayChangeRecord() {
      return outcome == Outcome.ADOPTED || outcome == Outcome.UNDECIDABLE;
    }

    boolean isAdopted() {
      return outcome == Outcome.ADOPTED || outcome == Outcome.ADOPTED_TOMBSTONE;
    }
  }

  Decision decideChange(LeaderContext context, OfferedChange change) {
    KeyState state = context.leader().getKeyState(change.key());
    KeyMetadata local = state == null ? null : state.metadata();
    Version origin = change.origin();
    // A lost write can have a higher epoch than a change that the source's sinks have followed.
    if (change.lost() && local != null && basis.isUnknownToLostWrites(local.origin())) {
      return Decision.SUPERSEDED;
    }
    boolean delete = change.record() == null;
    boolean localLive = local != null && !local.isTombstone();
    if (origin.equals(Version.ZERO)) {
      return decideAbsence(context, change.key(), local, change.version());
    }
    if (local != null && !isOlder(context, local, origin, delete)) {
      // A tombstone may stand for a purged delete, which is newer than its origin says.
      return (delete && localLive && basis.tombstoneHorizon().isAfter(local.origin()))
          ? decideAbsence(context, change.key(), local, basis.getCompletePosition(change.key()))
          : keepLocalChange(local, origin);
    }
    if (!delete
        && !localLive
        && (mayHavePurgedLaterDelete(context, change)
            || (change.lost() && hasPurgedUnknownDelete(context)))) {
      return Decision.UNDECIDABLE;
    }
    return new Decision(
        delete && !localLive ? Outcome.ADOPTED_TOMBSTONE : Outcome.ADOPTED,
        origin,
        local == null
            ? hasPurgedUnknownDelete(context)
            : replacesTransaction(context, change.key(), local, origin));
  }

  /** Returns whether both sites may have deleted a key that neither remembers. */
  boolean mayHideConflict(LeaderContext context) {
    return basis.deletesUnknown() && hasPurgedUnknownDelete(context);
  }

  /** The sink knows that {@code key} was absent at {@code version}, but not when it was deleted. */
  private Decision decideAbsence(
      LeaderContext context, Key key, @Nullable KeyMetadata local, Version version) {
    if (local == null) {
      return hasPurgedUnknownDelete(context) ? Decision.SUPERSEDED : Decision.KNOWN;
    }
    if (!local.isTombstone()
        && (basis.history().isSupersededByAbsence(local.origin(), version)
            || basis.includesChange(key, local.origin()))) {
      return new Decision(Outcome.ADOPTED, local.origin(), false);
    }
    if (!local.isTombstone() && basis.tombstoneHorizon().isAfter(local.origin())) {
      return Decision.UNDECIDABLE;
    }
    boolean sameEpoch =
        getFirstVersion(local).epoch() == version.epoch()
            && basis.tombstoneHorizon().epoch() <= version.epoch();
    return (sameEpoch || basis.includesChange(key, getFirstVersion(local)))
        ? Decision.KNOWN
        : Decision.SUPERSEDED;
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
  private boolean replacesTransaction(
      LeaderContext context, Key key, KeyMetadata local, Version origin) {
    Version commonPosition =
        Version.min(
            basis.history().findCommonPrefix(context.state().history),
            basis.getCompletePosition(key));
    return getFirstVersion(local).epoch() != origin.epoch()
        && !basis.includesChange(key, getFirstVersion(local))
        && (local.lastTransaction().isAfter(commonPosition) || hasPurgedUnknownDelete(context));
  }

  /** Returns the source's tombstone horizon without what it has inherited from this offer. */
  private Version getSourceHorizon(LeaderContext context) {
    return Version.max(
        context.state().getForeignHorizon(sinkName), context.leader().getState().purgedThrough());
  }

  private boolean mayHavePurgedLaterDelete(LeaderContext context, OfferedChange change) {
    Version horizon = getSourceHorizon(context);
    // A source that adopted the record after the horizon has compared it with those deletes.
    boolean adoptedLater =
        change.version().isAfter(horizon)
            && basis.includesChange(change.key(), horizon)
            && !hasPurgedUnknownDelete(context);
    return horizon.isAfter(change.origin()) && !adoptedLater;
  }

  /** Returns whether the source may lack the tombstone of a delete outside the sink's history. */
  private boolean hasPurgedUnknownDelete(LeaderContext context) {
    Version horizon = getSourceHorizon(context);
    Version commonPrefix = basis.history().findCommonPrefix(context.state().history);
    // The horizon is a maximum, so one in a later epoch also covers the end of an abandoned epoch.
    return horizon.isAfter(commonPrefix)
        && (horizon.epoch() != commonPrefix.epoch() || !basis.history().containsVersion(horizon));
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
