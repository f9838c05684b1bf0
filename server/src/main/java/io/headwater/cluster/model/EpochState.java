package io.headwater.cluster.model;

import io.headwater.record.Epochs;
import io.headwater.replication.state.SiteDirective;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A site's promise, and the epochs that it has heard of.
 *
 * @param promise the site takes neither writes nor changes of a lower epoch
 * @param sourceSite the candidate or source of {@code promise}; without a promise, the configured
 *     initial source
 * @param sourceSinceEpoch if this site is the source, the epoch that it has forked and may have
 *     raised since; otherwise {@link Epochs#NONE}
 * @param rootEpoch the first epoch of the deployment, which identifies it; {@link Epochs#NONE} if
 *     unknown
 * @param knownEpochs in ascending order; only withdrawn ones exceed {@code promise}
 * @param unansweredSites the members, as of this site's fork, that have not answered since with the
 *     disks that they had before it, and the sites that had been removed while they were silent
 */
public record EpochState(
    long promise,
    String sourceSite,
    long sourceSinceEpoch,
    long rootEpoch,
    List<EpochRecord> knownEpochs,
    @Nullable Candidacy candidacy,
    List<SiteMember> unansweredSites) {
  /** Older epochs are dropped. Their loss windows stay in the histories of the partitions. */
  private static final int MAX_KNOWN_EPOCH_COUNT = 64;

  public EpochState {
    Objects.requireNonNull(sourceSite, "source_site is required");
    knownEpochs = List.copyOf(knownEpochs);
    unansweredSites = List.copyOf(unansweredSites);
  }

  static EpochState createEmpty(String initialSource) {
    return new EpochState(
        Epochs.NONE, initialSource, Epochs.NONE, Epochs.NONE, List.of(), null, List.of());
  }

  /** Returns whether all partitions of this site have forked its promise. */
  public boolean isSource() {
    return sourceSinceEpoch != Epochs.NONE;
  }

  /** Returns whether this site is the source in an epoch that no majority has promised. */
  public boolean isRevocable() {
    EpochRecord current = findRecord(promise);
    if (current != null && current.legacy()) {
      return current.forced();
    }
    return promise != Epochs.NONE && !Epochs.hasMajorityLevel(promise);
  }

  /** Returns whether {@code site} was the last source, and has promised an epoch in vain. */
  public boolean shouldResumeSource(String site) {
    EpochRecord last = findLastActiveEpoch();
    return candidacy == null
        && isWithdrawn(promise)
        && last != null
        && last.sourceSite().equals(site);
  }

  /** Returns whether both sites have a deployment, and not the same. */
  public boolean isForeignTo(EpochState other) {
    return rootEpoch != Epochs.NONE
        && other.rootEpoch != Epochs.NONE
        && rootEpoch != other.rootEpoch;
  }

  public boolean hasCandidacy(long epoch) {
    return candidacy != null && candidacy.getEpoch() == epoch;
  }

  public boolean isWithdrawn(long epoch) {
    EpochRecord record = findRecord(epoch);
    return record != null && record.withdrawn();
  }

  public @Nullable EpochRecord findRecord(long epoch) {
    return knownEpochs.stream().filter(record -> record.epoch() == epoch).findAny().orElse(null);
  }

  /** Returns the known epochs that are not withdrawn, in ascending order. */
  public List<EpochRecord> listActiveEpochs() {
    return knownEpochs.stream().filter(record -> !record.withdrawn()).toList();
  }

  /**
   * Returns {@link #listActiveEpochs} for the partitions. An epoch that skips another counts as
   * forced: its source may have had separate members, and writes that no sink of the other has.
   */
  List<SiteDirective.KnownEpoch> listDirectiveEpochs() {
    List<EpochRecord> records = listActiveEpochs();
    List<SiteDirective.KnownEpoch> result = new ArrayList<>();
    for (int index = 0; index < records.size(); index++) {
      EpochRecord record = records.get(index);
      boolean skips = index > 0 && record.skipsEpoch(records.get(index - 1));
      result.add((skips ? record.markForced() : record).toKnownEpoch());
    }
    return List.copyOf(result);
  }

  /** Returns the last of {@link #listActiveEpochs}, or null if there is none. */
  public @Nullable EpochRecord findLastActiveEpoch() {
    List<EpochRecord> records = listActiveEpochs();
    return records.isEmpty() ? null : records.getLast();
  }

  public long getLastActiveEpoch() {
    EpochRecord record = findLastActiveEpoch();
    return record == null ? Epochs.NONE : record.epoch();
  }

  /**
   * Returns the epoch that a new one must exceed. A legacy epoch's successor has the next number.
   */
  public long getSuccessorFloor() {
    EpochRecord current = findRecord(promise);
    return current != null && current.legacy()
        ? Epochs.getHighestEpoch(Epochs.getNumber(promise))
        : promise;
  }

  /**
   * Returns the start of the last epoch that {@code site} is known to have followed, or else of the
   * first, or {@code Long.MAX_VALUE} if no start is known.
   */
  public long findEarliestContactMillis(SiteMember site) {
    return knownEpochs.stream()
        .filter(record -> record.epoch() >= site.reconciledEpoch() && record.startMillis() != 0)
        .mapToLong(EpochRecord::startMillis)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  /** Adds those of {@code records} that are withdrawn or do not exceed the promise. */
  public EpochState mergeRecords(Collection<EpochRecord> records) {
    var recordsByEpoch = new TreeMap<Long, EpochRecord>();
    knownEpochs.forEach(record -> recordsByEpoch.put(record.epoch(), record));
    for (EpochRecord record : records) {
      if (record.withdrawn() || record.epoch() <= promise) {
        recordsByEpoch.merge(record.epoch(), record, EpochRecord::mergeWith);
      }
    }
    // Refused attempts go first, so that they displace no epoch that has had writes.
    recordsByEpoch.values().stream()
        .filter(record -> record.withdrawn() && record.epoch() != promise)
        .limit(Math.max(0, recordsByEpoch.size() - MAX_KNOWN_EPOCH_COUNT))
        .toList()
        .forEach(record -> recordsByEpoch.remove(record.epoch()));
    while (recordsByEpoch.size() > MAX_KNOWN_EPOCH_COUNT) {
      recordsByEpoch.pollFirstEntry();
    }
    return new EpochState(
        promise,
        sourceSite,
        sourceSinceEpoch,
        rootEpoch,
        List.copyOf(recordsByEpoch.values()),
        candidacy,
        unansweredSites);
  }

  EpochState markOrphaned(Predicate<EpochRecord> filter) {
    List<EpochRecord> records =
        knownEpochs.stream()
            .map(record -> filter.test(record) ? record.markOrphaned() : record)
            .toList();
    return new EpochState(
        promise, sourceSite, sourceSinceEpoch, rootEpoch, records, candidacy, unansweredSites);
  }

  /** Promises the higher epoch of {@code record}, which ends a candidacy for any other. */
  EpochState promiseEpoch(EpochRecord record) {
    EpochState base = hasCandidacy(record.epoch()) ? this : endCandidacy();
    return new EpochState(
            record.epoch(),
            record.sourceSite(),
            Epochs.NONE,
            rootEpoch,
            base.knownEpochs,
            base.candidacy,
            List.of())
        .mergeRecords(List.of(record));
  }

  /** Moves this source to the higher epoch of {@code record}. */
  EpochState raiseEpoch(EpochRecord record) {
    return promiseEpoch(record).becomeSource(sourceSinceEpoch).withUnansweredSites(unansweredSites);
  }

  /** Ends a successful candidacy. */
  public EpochState becomeSource(long sinceEpoch) {
    return new EpochState(
        promise, sourceSite, sinceEpoch, rootEpoch, knownEpochs, null, unansweredSites);
  }

  /** Ends the candidacy, if any, and withdraws its epoch unless a partition may have forked. */
  public EpochState endCandidacy() {
    return candidacy == null || candidacy.forking()
        ? withCandidacy(null)
        : withCandidacy(null).mergeRecords(List.of(candidacy.record().markWithdrawn()));
  }

  public EpochState withCandidacy(@Nullable Candidacy value) {
    return new EpochState(
        promise, sourceSite, sourceSinceEpoch, rootEpoch, knownEpochs, value, unansweredSites);
  }

  public EpochState withRootEpoch(long value) {
    return new EpochState(
        promise, sourceSite, sourceSinceEpoch, value, knownEpochs, candidacy, unansweredSites);
  }

  public EpochState withUnansweredSites(List<SiteMember> value) {
    return new EpochState(
        promise, sourceSite, sourceSinceEpoch, rootEpoch, knownEpochs, candidacy, value);
  }
}
