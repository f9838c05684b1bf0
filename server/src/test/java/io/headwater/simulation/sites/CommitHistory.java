package io.headwater.simulation.sites;

import io.headwater.cluster.model.FailoverState;
import io.headwater.cluster.model.SiteMember;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.partition.log.PartitionRole;
import io.headwater.record.Epochs;
import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.record.Version;
import io.headwater.simulation.sites.ExactGroups.Observation;
import io.headwater.storage.PartitionStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Records what each site commits, and passes each new state to the checkers. */
final class CommitHistory {
  /** A change of a replica's records; a null {@code next} removes the key without a tombstone. */
  record KeyChange(Key key, KeyState next) {}

  final RunLog log;
  final List<PartitionHistory> partitions = new ArrayList<>();
  final DurableLinearizableSource durability;
  final LossWithinReportedWindow loss;
  final EqualBases bases;
  final AtomicTransactions transactions = new AtomicTransactions(this);
  final SafeLostWriteRecovery lostWrites = new SafeLostWriteRecovery(this);
  final NoSilentLoss silentLoss = new NoSilentLoss(this);
  final SynchronousWritesSurvive synchronousWrites = new SynchronousWritesSurvive(this);
  final MajoritySourceWins promotions = new MajoritySourceWins(this);
  final ExclusiveWriters writers = new ExclusiveWriters(this);
  final Overrides overrides = new Overrides(this);

  /** A test clears this before it changes a site's disks without telling the checkers. */
  boolean recording = true;

  /** Whether the run had a forced command, or a rollback of a whole site's disks. */
  boolean quorumOverridden;

  boolean sinkRemoved;

  /** Whether an operator has started {@code restore --as source}. */
  boolean sourceRestored;

  private final RunParameters parameters;
  private final NoReplacedValueReturns replacedValues;
  private final Map<Key, KeyHistory> keys = new HashMap<>();

  CommitHistory(RunParameters parameters, List<Site> sites, RunLog log, long wallTimeOriginMillis) {
    this.parameters = parameters;
    this.log = log;
    durability = new DurableLinearizableSource(this, wallTimeOriginMillis);
    loss = new LossWithinReportedWindow(this, wallTimeOriginMillis);
    bases = new EqualBases(log);
    replacedValues = new NoReplacedValueReturns(log);
    for (int index = 0; index < parameters.partitionCount(); index++) {
      partitions.add(new PartitionHistory(index, parameters, sites));
      partitions.getLast().keys.forEach(key -> keys.put(key.key, key));
    }
  }

  KeyHistory getKey(Key key) {
    return keys.get(key);
  }

  PartitionLog getLog(Site site, int partition) {
    return partitions.get(partition).logs.get(site.index);
  }

  List<PartitionLog> listLogs(Site site) {
    return partitions.stream().map(partition -> partition.logs.get(site.index)).toList();
  }

  /** Returns whether a sink may have served a write that the current history lacks. */
  boolean mayDiverge() {
    return quorumOverridden || sinkRemoved || sourceRestored;
  }

  /** Returns the site that started the highest epoch and has kept its disks since, or null. */
  Site findNewestSource() {
    return partitions.stream()
        .flatMap(partition -> partition.epochs.values().stream())
        .filter(epoch -> !epoch.sourceDataLost)
        .max(Comparator.comparingLong(epoch -> epoch.epoch))
        .map(epoch -> epoch.source.site)
        .orElse(null);
  }

  int getHighestEpochNumber() {
    return partitions.stream()
        .flatMap(partition -> partition.epochs.keySet().stream())
        .mapToInt(Epochs::getNumber)
        .max()
        .orElse(0);
  }

  boolean hasData(Site site) {
    return listLogs(site).stream().allMatch(partitionLog -> partitionLog.hasData);
  }

  boolean hasQuarantinedKey(Site site) {
    return keys.values().stream().anyMatch(key -> key.isQuarantined(site));
  }

  /** A node of {@code site} has stored {@code document}. Its other nodes may be ahead. */
  void recordDocument(Site site, SiteMetadata document) {
    if (site.document == null || document.revision() > site.document.revision()) {
      site.document = document;
      site.automaticSinceNanos =
          document.membership().failover().mode() == FailoverState.Mode.AUTOMATIC
              ? Math.min(site.automaticSinceNanos, log.getNanoTime())
              : Long.MAX_VALUE;
    }
    for (PartitionLog partitionLog : partitions.getFirst().logs) {
      SiteMember member = document.membership().findSite(partitionLog.site.name);
      if (member != null && member.state() == SiteMember.State.REMOVED) {
        partitionLog.site.removalRevision =
            Version.max(partitionLog.site.removalRevision, member.changeRevision());
      }
    }
    writers.recordDocument(document);
    overrides.recordDocument(site, document);
  }

  /** All nodes of {@code site} have stopped, and will start with empty disks. */
  void recordDataLoss(Site site) {
    site.document = null;
    site.automaticSinceNanos = Long.MAX_VALUE;
    site.dataLossNanos = log.getNanoTime();
    site.lostDataAfterReset = site.resetRequested;
    partitions.getFirst().logs.stream()
        .map(partitionLog -> partitionLog.site)
        .filter(other -> !other.equals(site) && !hasData(other))
        .forEach(other -> other.lackedDataAtOtherLoss = true);
    durability.recordDataLoss(site);
    silentLoss.recordDataLoss(site);
    for (PartitionHistory partition : partitions) {
      PartitionLog partitionLog = partition.logs.get(site.index);
      for (EpochHistory epoch : partition.epochs.values()) {
        epoch.sourceDataLost |= epoch.source.equals(partitionLog);
      }
      partitionLog.dataLossNanos = site.dataLossNanos;
      partitionLog.clearState();
      partition.keys.forEach(key -> key.getTimeline(site).recordDataLoss());
    }
  }

  /** All nodes of {@code site} have stopped, and will reboot with older copies of their disks. */
  void recordRollback(Site site) {
    overrides.recordRollback(site);
    recordDataLoss(site);
    site.rollbackNanos = site.dataLossNanos;
    partitions.forEach(partition -> partition.keys.forEach(key -> forgetShownWrites(site, key)));
  }

  /**
   * Exempts what {@code site} has served of {@code key} so far from promise 3. The callers are
   * {@code lost-writes discard} of that quarantined key, {@code sink reset} of the site, a rollback
   * of all its disks, and the two cases of an emptied site in {@link #recordFork} and {@link
   * #recordState}.
   */
  private void forgetShownWrites(Site site, KeyHistory key) {
    KeyHistory.Timeline timeline = key.getTimeline(site);
    timeline.shownWrite = key.initialAbsence;
    replacedValues.forgetAnswers(timeline);
  }

  /** A replica of {@code partitionLog} has committed {@code changes} to {@code store}. */
  void recordBatch(
      PartitionLog partitionLog,
      ReplicaState before,
      PartitionStore store,
      List<KeyChange> changes) {
    if (!recording) {
      return;
    }
    PartitionHistory partition = partitions.get(partitionLog.partition);
    ReplicaState after = ReplicaState.loadState(store);
    durability.checkReplicaAgreement(partitionLog, after);
    bases.checkBatch(partitionLog, partition.keys, store, after.getIndex());
    List<Observation> observations;
    try (ReplicaState.KeyReader reader = after.openReader(store)) {
      new SourceRecorder(this, partitionLog, before, after, reader, changes).recordBatch();
      observations = new ExactGroups(this, partitionLog, reader).checkBatch(before, after, changes);
    }
    if (after.getIndex() > partitionLog.appliedIndex) {
      recordState(partitionLog, after);
      observations.forEach(observation -> recordKey(partitionLog, observation));
      partitionLog.resetInProgress &= !after.isServing();
      BoundedResources.checkQueue(partitionLog, after.getQueueBytes(), parameters, log);
      partitionLog.unappliedWrites.checkAppliedWrites();
    } else if (after.isServing()) {
      for (Observation observation : observations) {
        if (!observation.quarantined()) {
          observation.write().key.getTimeline(partitionLog.site).revealState(observation.write());
        }
      }
    }
  }

  /** Call this once the fork positions of {@code epoch} are known. */
  void recordFork(PartitionHistory partition, EpochHistory epoch) {
    log.countEvent("forks");
    PromotionKeepsShownWrites.checkFork(this, partition, epoch);
    synchronousWrites.checkFork(partition, epoch);
    if (epoch.source.state.isLearner()) {
      // Its fork stands for what it has served on its former disks, as an admission does.
      for (KeyHistory key : partition.keys) {
        KeyHistory.Timeline timeline = key.getTimeline(epoch.source.site);
        timeline.servedPosition = epoch.forks[key.key.getSlotGroup()];
        timeline.servedPositionNanos = epoch.source.site.dataLossNanos;
      }
    }
    // An emptied site that becomes the source without an admission cannot know what it has served.
    // A majority of intact voters has all of that.
    Site site = epoch.source.site;
    boolean otherSiteEmptied =
        partition.logs.stream()
            .anyMatch(
                other -> !other.site.equals(site) && (other.dataLossNanos >= 0 || !other.hasData));
    if (site.dataLossNanos >= 0
        && !epoch.source.hasData
        && (quorumOverridden || sinkRemoved || (sourceRestored && otherSiteEmptied))) {
      partition.keys.forEach(key -> forgetShownWrites(site, key));
    }
  }

  private void recordState(PartitionLog partitionLog, ReplicaState state) {
    ReplicaState previous = partitionLog.state;
    if (log.traced && !state.toString().equals(previous.toString())) {
      log.traceEvent(
          () -> "state %s %s position=%s".formatted(partitionLog, state, state.getPosition()));
    }
    if (state.getPromise() != previous.getPromise()) {
      partitionLog.promiseNanos = log.getNanoTime();
      promotions.checkPromise(partitionLog, state.getPromise());
      synchronousWrites.recordPromise(partitionLog, state.getPromise());
    }
    boolean startsServing = state.isServing() && !previous.isServing();
    // The reset of a learner that is a copy already only admits it.
    if ((partitionLog.site.resetRequested && state.hasStartedResetSince(previous))
        || (partitionLog.resetRequested
            && startsServing
            && (previous.isLearner() || !partitionLog.hasData))) {
      log.countEvent("resets started");
      partitionLog.resetInProgress = true;
      partitions.get(partitionLog.partition).keys.stream()
          .forEach(key -> forgetShownWrites(partitionLog.site, key));
    }
    PartitionHistory partition = partitions.get(partitionLog.partition);
    if (startsServing && !partitionLog.hasData) {
      partition.keys.stream()
          .filter(key -> isAdmissionUninformed(partition, partitionLog.site, state, key))
          .forEach(key -> forgetShownWrites(partitionLog.site, key));
    }
    if (startsServing) {
      partitionLog.resetRequested = false;
      log.countEvent(partitionLog.hasData ? "rejoins" : "first fullsyncs");
    }
    if (state.getRole() == PartitionRole.SOURCE && previous.getRole() != PartitionRole.SOURCE) {
      partitionLog.sourcePeriod += partitionLog.hasFollowedSource ? 1 : 0;
      partitionLog.hasFollowedSource = false;
    }
    partitionLog.hasFollowedSource |= state.isStreaming();
    partitionLog.site.servedSeparateSource |=
        state.isServing()
            && partitionLog.site.removalRequested
            && partition.epochs.get(state.getPosition().epoch()) != null
            && partition.epochs.get(state.getPosition().epoch()).source.site.removalRequested;
    partitionLog.setState(state);
  }

  /**
   * Returns whether the source of {@code state} cannot know what the emptied {@code site} has
   * served of {@code key}: because it or the source of that write is on older disks, or because the
   * site has received the write from a removed site since its own removal, and has lost its
   * markers.
   */
  private static boolean isAdmissionUninformed(
      PartitionHistory partition, Site site, ReplicaState state, KeyHistory key) {
    SourceWrite shown = key.getTimeline(site).shownWrite;
    EpochHistory admitting = partition.epochs.get(state.getPosition().epoch());
    return shown.site != null
        && (shown.precedesRollback()
            || (admitting != null && admitting.source.site.rollbackNanos >= 0)
            || (site.servedSeparateSource
                && shown.site.removalRequested
                && site.markerLossNanos > shown.committedNanos));
  }

  private void recordKey(PartitionLog partitionLog, Observation observation) {
    Site site = partitionLog.site;
    SourceWrite write = observation.write();
    KeyHistory key = write.key;
    KeyHistory.Timeline timeline = key.getTimeline(site);
    SourceWrite previous = timeline.getCurrentWrite();
    boolean readable = partitionLog.state.isServing() && !observation.quarantined();
    if (!write.equals(previous)) {
      log.traceEvent(() -> "commit %s has %s".formatted(partitionLog, write));
      if (!write.reflectsWrite(previous)) {
        silentLoss.recordDivergence(partitionLog, write);
        lostWrites.recordLostWrite(partitionLog, previous);
      }
      timeline.moveTo(write, readable, site, log.getNanoTime());
    }
    timeline.hasTombstone = observation.hasTombstone();
    if (observation.quarantined() != key.isQuarantined(site)) {
      recordQuarantineChange(partitionLog, previous, observation.position());
    }
    recordServedPosition(partitionLog, key, observation.position());
    timeline.readable = readable;
    if (readable) {
      timeline.states.getLast().hidden = false;
      MonotonicSinkReads.checkServedKey(partitionLog, key, log);
      replacedValues.checkServedKey(partitionLog, key);
    }
  }

  private void recordServedPosition(
      PartitionLog partitionLog, KeyHistory key, EpochHistory.Position position) {
    KeyHistory.Timeline timeline = key.getTimeline(partitionLog.site);
    if (partitionLog.state.isServing()
        && !partitionLog.isSource()
        && !position.equals(timeline.servedPosition)) {
      if (NoRefusalWithoutForce.mayRefuseAt(this, partitionLog.site, key, position)) {
        timeline.lastRefusalNanos = log.getNanoTime();
      }
      timeline.servedPosition = position;
      timeline.servedPositionNanos = log.getNanoTime();
    }
  }

  private void recordQuarantineChange(
      PartitionLog partitionLog, SourceWrite previous, EpochHistory.Position position) {
    KeyHistory key = previous.key;
    Site site = partitionLog.site;
    KeyHistory.Timeline timeline = key.getTimeline(site);
    boolean released = key.isQuarantined(site);
    log.traceEvent(() -> "%s %s %s".formatted(site, released ? "releases" : "quarantines", key));
    log.countEvent(released ? "keys released" : "keys quarantined");
    if (!released) {
      NoRefusalWithoutForce.checkQuarantine(this, partitionLog, previous, position);
    } else if (site.discardPeriod.mayHaveActedSince(timeline.quarantinedNanos)) {
      forgetShownWrites(site, key);
    }
    timeline.lastRefusalNanos = log.getNanoTime();
    timeline.quarantinedNanos = released ? -1 : log.getNanoTime();
  }
}
