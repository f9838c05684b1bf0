package io.headwater.replication.takeover;

import static java.util.Objects.requireNonNull;

import io.headwater.record.Epochs;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.Version;
import io.headwater.replication.protocol.History;
import io.headwater.replication.protocol.HistoryPrefix;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.OfferBasis;
import io.headwater.replication.state.ReceivedOffer;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.TakeoverState;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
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
    /** Another site has purged the tombstones that would tell which state is newer. */
    UNDECIDABLE
  }

  /**
   * What happens to one change.
   *
   * @param origin the origin with which it is adopted; for a superseded delete that is certain, its
   *     version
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
    Decision decision = compareChange(context, change);
    if (decision.outcome() == Outcome.ADOPTED && mayBeOutdatedExpiry(context, change)) {
      decision = new Decision(Outcome.SUPERSEDED, change.getFirstVersion(), true);
    }
    if (decision.outcome() == Outcome.SUPERSEDED && mayHaveKeptOlderValue(context, change)) {
      return Decision.UNDECIDABLE;
    }
    // Its slot is then listed instead of adopted, so that a lost write stays lost.
    if (change.lost() && decision.isAdopted() && isReplacedSource(context, basis)) {
      return Decision.UNDECIDABLE;
    }
    // Without the rows, any key may have had replayable writes that would change the decision.
    return context.state().evidence.bounds.isDiscardedFor(sinkName)
            && !change.lost()
            && (decision.outcome() == Outcome.ADOPTED || decision.outcome() == Outcome.SUPERSEDED)
        ? Decision.UNDECIDABLE
        : decision;
  }

  /**
   * Returns whether {@code change} is a delete by a source that was replaced before a restore, of a
   * key that clients have written at a later source. It expires keys at their former times.
   */
  private boolean mayBeOutdatedExpiry(LeaderContext context, OfferedChange change) {
    TakeoverState takeover = context.state().takeover;
    if (change.record() != null || !takeover.isRestored()) {
      return false;
    }
    KeyMetadata current = context.leader().getKeyMetadata(change.key());
    if (current == null) {
      return false;
    }
    if (change.lost()) {
      return basis.isUnknownToLostWrites(current.origin());
    }
    // An absence may stand for any delete through the horizon.
    Version latestOrigin =
        change.origin().equals(Version.ZERO) ? basis.tombstoneHorizon() : change.origin();
    return !context.state().restorePending
        && basis.isUnconfirmedOwnChange(latestOrigin)
        && takeover.isOwnEpoch(current.origin().epoch());
  }

  /**
   * Returns whether the sink with {@code sinkHistory} was no member when replayable writes were
   * discarded. Every member was complete in that epoch.
   */
  static boolean lacksDiscardedEpoch(LeaderContext context, History sinkHistory) {
    long epoch = context.state().evidence.bounds.discardedWriteEpoch();
    return epoch != Epochs.NONE
        && !sinkHistory.containsEpoch(epoch)
        && !context.state().isAdoptingOverBackup();
  }

  /** Returns whether a discarded replayable write may have followed {@code change}. */
  boolean mayLackDiscardedWrite(LeaderContext context, OfferedChange change) {
    return !change.lost()
        && lacksDiscardedEpoch(context, basis.history())
        && change.getFirstVersion().epoch() < context.state().evidence.bounds.discardedWriteEpoch();
  }

  /** Returns whether the local record may be older than {@code change}, apart from its expiry. */
  private boolean mayHaveKeptOlderValue(LeaderContext context, OfferedChange change) {
    if (!mayLackDiscardedWrite(context, change)
        || (change.origin().equals(Version.ZERO) && !basis.deletesUnknown())) {
      return false;
    }
    KeyMetadata local = ReplayableWrites.findBaseMetadata(context, change);
    return local != null
        && !local.isTombstone()
        && local.origin().epoch() <= context.state().evidence.bounds.discardedWriteEpoch();
  }

  /**
   * A lost {@code change} that has only altered the expiry must not replace a newer state with its
   * value. In that case it gets the origin of that value.
   */
  OfferedChange resolveOrigin(LeaderContext context, OfferedChange change) {
    KeyMetadata base = change.lostRow() == null ? null : change.lostRow().findOfferedBase(change);
    if (base == null) {
      return change;
    }
    Version valueOrigin = base.origin();
    var value =
        new OfferedChange(change.key(), change.version(), valueOrigin, change.record(), true);
    KeyMetadata local = ReplayableWrites.findBaseMetadata(context, value);
    boolean sameValue = local != null && !local.isTombstone() && local.origin().equals(valueOrigin);
    return sameValue || compareChange(context, value).isAdopted() ? change : value;
  }

  private Decision compareChange(LeaderContext context, OfferedChange change) {
    if (ReplayableWrites.hasRepeatedChange(context, change) && !replacesAllKeys(context)) {
      return Decision.KNOWN;
    }
    KeyMetadata local = ReplayableWrites.findBaseMetadata(context, change);
    Version origin = change.origin();
    // A lost write can have a higher epoch than a change that the source's sinks have followed.
    if (change.lost() && local != null && basis.isUnknownToLostWrites(local.origin())) {
      return Decision.SUPERSEDED;
    }
    boolean delete = change.record() == null;
    boolean localLive = local != null && !local.isTombstone();
    if (replacesAllKeys(context)) {
      boolean differs =
          delete
              ? localLive && !includesLocalChange(context, change.key(), requireNonNull(local))
              : !localLive || !origin.equals(requireNonNull(local).origin());
      if (differs) {
        return new Decision(Outcome.ADOPTED, origin, false);
      }
    }
    if (origin.equals(Version.ZERO)) {
      return decideAbsence(context, change.key(), local, change.version());
    }
    if (local != null && !isOlder(context, local, origin, delete)) {
      // A tombstone may stand for a purged delete or a flush, which is newer than its origin says.
      return (delete
              && localLive
              && (basis.tombstoneHorizon().isAfter(local.origin())
                  || basis.flushEpoch() > local.origin().epoch()))
          ? decideAbsence(context, change.key(), local, basis.getCompletePosition(change.key()))
          : keepLocalChange(local, origin);
    }
    Decision deleted = delete || localLive ? null : compareWithPurgedDeletes(context, change);
    if (deleted != null) {
      return deleted;
    }
    return new Decision(
        delete && !localLive ? Outcome.ADOPTED_TOMBSTONE : Outcome.ADOPTED,
        origin,
        local == null
            ? hasPurgedUnknownDelete(context, change.key())
            : replacesTransaction(context, change.key(), local, origin));
  }

  /**
   * Returns whether the sink made or received the change from {@code origin} without {@code local},
   * which is therefore lost if that change replaces it.
   */
  boolean isConcurrentChange(LeaderContext context, Key key, KeyMetadata local, Version origin) {
    return !local.origin().equals(Version.ZERO)
        && (local.origin().epoch() != origin.epoch() || !origin.isAfter(local.origin()))
        && !basis.history().containsChange(local)
        && !basis.history().containsVersion(AdoptedKeys.findSinkVersion(context, key, local));
  }

  /** Returns whether both sites may have deleted a key that neither remembers. */
  boolean mayHideConflict(LeaderContext context) {
    return basis.deletesUnknown()
        && !replacesAllKeys(context)
        && (isOutsideSinkHistory(
                context,
                Version.max(
                    context.state().inheritedHorizon, context.leader().getState().purgedThrough()))
            || context.state().takeover.receivedOffers.entrySet().stream()
                .anyMatch(
                    offer ->
                        !offer.getKey().equals(sinkName)
                            && hasUnknownHorizon(offer.getValue().basis())));
  }

  /**
   * Returns whether {@code offer} is from a former source whose successor had received writes that
   * this restored source lacks. Those that are not adopted become its lost writes, so the offer
   * must have no change of another site.
   */
  static boolean isReplacedSource(LeaderContext context, OfferBasis offer) {
    ReplicationState state = context.state();
    History successorHistory = state.takeover.latestSinkHistory;
    long epoch = offer.position().epoch();
    if (!offer.ownEpochs().contains(epoch) || successorHistory.getLastEpoch() <= epoch) {
      return false;
    }
    Version fork = offer.history().findCommonPrefix(successorHistory);
    Version commonPrefix = offer.history().findCommonPrefix(state.history);
    return offer.ownEpochs().contains(fork.epoch())
        && fork.isAfter(commonPrefix)
        && !offer.lastForeignPosition().isAfter(commonPrefix);
  }

  /** Returns whether {@code local} is a write of a site that {@link #isReplacedSource}. */
  private static boolean isFromReplacedSource(LeaderContext context, KeyMetadata local) {
    return context.state().takeover.receivedOffers.values().stream()
        .map(ReceivedOffer::basis)
        .anyMatch(
            offer ->
                offer.ownEpochs().contains(local.origin().epoch())
                    && isReplacedSource(context, offer));
  }

  /** See {@link RestoredHistory#hasLostChanges}. Such an offer has all of the sink's records. */
  boolean replacesAllKeys(LeaderContext context) {
    return context.state().isAdoptingOverBackup()
        && basis.deletesUnknown()
        && basis.ownEpochs().isEmpty()
        && RestoredHistory.hasLostChanges(
            context.state().history, basis.history(), basis.getCompletePosition());
  }

  /** The sink knows that {@code key} was absent at {@code version}, but not when it was deleted. */
  private Decision decideAbsence(
      LeaderContext context, Key key, @Nullable KeyMetadata local, Version version) {
    if (local == null) {
      return hasPurgedUnknownDelete(context, key) ? Decision.SUPERSEDED : Decision.KNOWN;
    }
    if (!local.isTombstone()
        && (basis.flushEpoch() > local.origin().epoch()
            || basis.history().isSupersededByAbsence(local.origin(), version)
            || includesLocalChange(context, key, local))) {
      return new Decision(Outcome.ADOPTED, local.origin(), false);
    }
    if (!local.isTombstone() && basis.tombstoneHorizon().isAfter(local.origin())) {
      // No client has read a record of the backup at this site, but the sink has shown its absence.
      boolean onlyInBackup =
          context.state().restorePending
              && !context.state().takeover.isOwnEpoch(local.version().epoch());
      if (!onlyInBackup) {
        // A replaced source's write from the sink's gap stays, like a record of the backup.
        return context.state().restorePending
                && basis.history().containsVersion(local.origin())
                && isFromReplacedSource(context, local)
            ? Decision.KNOWN
            : Decision.UNDECIDABLE;
      }
      // A record of the sink's own history is in its gap, so its absence shows no delete.
      return basis.history().containsChange(local)
          ? Decision.KNOWN
          : new Decision(Outcome.ADOPTED, local.origin(), false);
    }
    boolean sameEpoch =
        getFirstVersion(local).epoch() == version.epoch()
            && basis.tombstoneHorizon().epoch() <= version.epoch();
    return (sameEpoch || includesLocalChange(context, key, local))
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
        && !includesLocalChange(context, key, local)
        && (local.lastTransaction().isAfter(commonPosition)
            || hasPurgedUnknownDelete(context, key));
  }

  /** An adopted change is part of a history by its version, although its origin is not. */
  private boolean includesLocalChange(LeaderContext context, Key key, KeyMetadata local) {
    return basis.includesChange(key, local.version())
        || basis.includesChange(key, local.origin())
        || basis.includesChange(key, AdoptedKeys.findSinkVersion(context, key, local));
  }

  /**
   * Returns the decision for a record that a delete without a tombstone may have followed, or null
   * if none can have.
   */
  private @Nullable Decision compareWithPurgedDeletes(LeaderContext context, OfferedChange change) {
    Key key = change.key();
    PurgedKeys.Purge purge = PurgedKeys.findLastPurge(context, key);
    if (context.state().takeover.flushEpoch > change.origin().epoch()
        || !findOtherOffers(context, key, other -> other.flushEpoch() > change.origin().epoch())
            .isEmpty()
        || (purge.ownDelete()
            && purge.version().epoch() > ReplayableWrites.findValueOrigin(context, change).epoch()
            && context.state().history.containsVersion(purge.version()))) {
      return Decision.SUPERSEDED;
    }
    Version horizon =
        Version.max(
            PurgedKeys.getHorizon(context, key),
            context.state().evidence.bounds.removedSinks().getOrDefault(sinkName, Version.ZERO));
    // The evidence for an awaited removed sink covers the deletes that have left no tombstone.
    if (context.state().takeover.hasMissedRemoval()
        && !context.state().evidence.bounds.removedSinks().containsKey(sinkName)) {
      horizon = Version.max(horizon, context.state().source.getAdditionPosition(sinkName));
    }
    // A sink that is complete through a horizon has applied every delete below it.
    if ((horizon.isAfter(ReplayableWrites.findValueOrigin(context, change))
            && !isInFormerPrefix(context, horizon)
            && (!basis.includesChange(key, horizon) || isOutsideSinkHistory(context, horizon)))
        || (change.lost() && hasPurgedUnknownDelete(context, key))) {
      return Decision.UNDECIDABLE;
    }
    boolean undecidable = false;
    for (ReceivedOffer other : findOffersWithPurgedDeletes(context, change).values()) {
      if (!hasDeletedRecord(other.basis(), change)) {
        undecidable = true;
      } else if (other.coversSlotGroup(key)) {
        return Decision.KNOWN;
      }
    }
    return undecidable ? Decision.UNDECIDABLE : null;
  }

  /**
   * Call this before {@code change} is adopted. If another sink has deleted its record, in a slot
   * group that has not arrived whole, that delete is adopted with the rest of its transaction.
   */
  void deferPurgedDeletes(LeaderContext context, OfferedChange change) {
    Key key = change.key();
    KeyMetadata local = ReplayableWrites.findBaseMetadata(context, change);
    if (change.record() == null || (local != null && !local.isTombstone())) {
      return;
    }
    findOffersWithPurgedDeletes(context, change)
        .forEach(
            (name, other) -> {
              if (!other.coversSlotGroup(key) && hasDeletedRecord(other.basis(), change)) {
                Version position = other.basis().getCompletePosition(key);
                new OfferTable(context, name)
                    .addChange(new OfferedChange(key, position, Version.ZERO, null, false));
              }
            });
  }

  /**
   * Returns the other offers that may omit a delete after {@code change}, by their sinks' names.
   */
  private Map<String, ReceivedOffer> findOffersWithPurgedDeletes(
      LeaderContext context, OfferedChange change) {
    return findOtherOffers(
        context,
        change.key(),
        other ->
            other.tombstoneHorizon().isAfter(change.origin())
                && (!basis.includesChange(change.key(), other.tombstoneHorizon())
                    || hasUnknownHorizon(other)));
  }

  /** A sink without lost writes that had the record, and has not offered it, has deleted it. */
  private static boolean hasDeletedRecord(OfferBasis other, OfferedChange change) {
    return other.deletesUnknown()
        && other.ownEpochs().isEmpty()
        && (other.includesChange(change.key(), change.version())
            || other.includesChange(change.key(), change.origin()));
  }

  /** Returns the other sinks' offers that match {@code filter} and are adopted for {@code key}. */
  private Map<String, ReceivedOffer> findOtherOffers(
      LeaderContext context, Key key, Predicate<OfferBasis> filter) {
    Map<String, ReceivedOffer> offers = new TreeMap<>();
    context
        .state()
        .takeover
        .receivedOffers
        .forEach(
            (name, offer) -> {
              if (!name.equals(sinkName)
                  && offer.coversKey(key)
                  && filter.test(offer.basis())
                  && !new OfferTable(context, name).containsKey(key)) {
                offers.put(name, offer);
              }
            });
    return offers;
  }

  /** Returns whether the source may lack a tombstone of {@code key} outside the sink's history. */
  private boolean hasPurgedUnknownDelete(LeaderContext context, Key key) {
    return isOutsideSinkHistory(context, PurgedKeys.getHorizon(context, key))
        || !findOtherOffers(context, key, this::hasUnknownHorizon).isEmpty();
  }

  private boolean hasUnknownHorizon(OfferBasis other) {
    return other.tombstoneHorizon().isAfter(basis.history().findCommonPrefix(other.history()));
  }

  /**
   * Returns whether the source's {@code horizon} may cover a delete that the sink's history lacks.
   */
  private boolean isOutsideSinkHistory(LeaderContext context, Version horizon) {
    Version commonPrefix = basis.history().findCommonPrefix(context.state().history);
    // The horizon is a maximum, so one in a later epoch also covers the end of an abandoned epoch.
    return horizon.isAfter(commonPrefix)
        && !isInFormerPrefix(context, horizon)
        && (!basis.history().containsVersion(horizon)
            || (horizon.epoch() != commonPrefix.epoch() && mayHaveDiverged(context)));
  }

  /**
   * Returns whether the sink had applied every delete through the source's {@code horizon} before
   * it took its present history. A horizon after the common epoch may cover an abandoned one.
   */
  private boolean isInFormerPrefix(LeaderContext context, Version horizon) {
    HistoryPrefix prefix = basis.formerPrefix();
    return prefix.containsVersion(horizon)
        && horizon.epoch() == prefix.history().findCommonPrefix(context.state().history).epoch();
  }

  /** Returns false if this site had followed only the sink's history when it took over. */
  private boolean mayHaveDiverged(LeaderContext context) {
    ReplicationState state = context.state();
    // A raised epoch has merged the horizons of all earlier offers into the inherited one.
    return state.sink.divergentChangeCount > 0
        || state.takeover.ownEpochs.size() > 1
        || !basis.history().containsVersion(state.history.getTakeoverPosition());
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
