package io.headwater.simulation.sites;

import io.headwater.partition.AppliedHeader;
import io.headwater.partition.PartitionState;
import io.headwater.partition.Role;
import io.headwater.record.Epochs;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.Version;
import io.headwater.replication.protocol.CoveredSite;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.StoredReplicationState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Records what each site commits, and passes each new change to the checkers. */
final class CommitHistory {
  /**
   * A change of a replica's store; a null {@code next} removes {@code purgedTombstone}.
   *
   * @param superseded whether reads already see a published change instead of that tombstone
   */
  record KeyChange(Key key, KeyState next, KeyMetadata purgedTombstone, boolean superseded) {
    KeyChange(Key key, KeyState next) {
      this(key, next, null, false);
    }

    boolean isPurge() {
      return next == null;
    }
  }

  /** The record of one partition at all sites. */
  static final class Partition {
    final List<KeyHistory> keys = new ArrayList<>();
    final NavigableMap<Long, EpochHistory> epochs = new TreeMap<>();
    final Map<Version, SourceWrite> writes = new HashMap<>();
    final List<PartitionLog> logs = new ArrayList<>();
    boolean tombstoneBoundExceeded;

    /** Whether some site has carried out a {@code sink reset}, which discards tombstones. */
    boolean resetStarted;

    /** A site keeps tombstones only for the sinks of its source. */
    void recordPurge(PartitionLog purging) {
      List<CoveredSite> members =
          purging.role == Role.SOURCE
              ? purging.storedState.source.listCoveredSites(purging.site.name)
              : purging.storedState.sink.coveredSites;
      purging.purgedWithoutSinks |= members.size() == 1;
      for (PartitionLog log : logs) {
        log.omittedFromPurge |=
            log.site.membershipChanged
                && members.stream().noneMatch(member -> member.name().equals(log.site.name));
      }
    }

    /**
     * Returns the size of the clock jumps that can affect a time that {@code reporter} reports
     * about {@code epoch}: its own, and those of earlier sources, whose marks it falls back to when
     * the epoch changes.
     */
    long getClockToleranceNanos(Site reporter, long epoch) {
      return Stream.concat(
              Stream.of(reporter),
              epochs.headMap(epoch).values().stream().map(earlier -> earlier.source.site))
          .distinct()
          .mapToLong(Site::getClockSpreadNanos)
          .sum();
    }
  }

  final RunLog log;
  final List<Partition> partitions = new ArrayList<>();
  final DurableLinearizableSource durability;
  final MonotonicSinkReads monotonicReads = new MonotonicSinkReads(this);
  final LossWithinReportedWindow loss = new LossWithinReportedWindow(this);
  final AtomicTransactions transactions = new AtomicTransactions(this);
  final SafeLostWriteRecovery lostWrites = new SafeLostWriteRecovery(this);
  final NoReplacedValueReturns replacedValues = new NoReplacedValueReturns(this);
  final NoSilentLoss silentLoss = new NoSilentLoss(this);
  final FollowedSourceWins promotions = new FollowedSourceWins(this);

  /** A test clears this before it replaces all disks of a site, which rewrites that site's log. */
  boolean recording = true;

  private final RunParameters parameters;
  private final Map<Key, KeyHistory> keys = new HashMap<>();

  CommitHistory(RunParameters parameters, List<Site> sites, RunLog log, long wallTimeOriginMillis) {
    durability = new DurableLinearizableSource(this, wallTimeOriginMillis);
    this.parameters = parameters;
    this.log = log;
    for (int index = 0; index < parameters.partitionCount(); index++) {
      Partition partition = new Partition();
      for (Site site : sites) {
        partition.logs.add(new PartitionLog(site, index));
      }
      for (int keyIndex = 0; keyIndex < parameters.keyCount(); keyIndex++) {
        partition.keys.add(
            new KeyHistory(
                index, KeyLayout.createKey(index, parameters.partitionCount(), keyIndex)));
        keys.put(partition.keys.getLast().key, partition.keys.getLast());
      }
      for (int start = 0; start < parameters.keyCount() - 1; start += KeyLayout.PERIOD) {
        var bank =
            new Bank(
                partition.keys.subList(
                    start, Math.min(start + KeyLayout.BANK_SIZE, parameters.keyCount())));
        bank.accounts.forEach(account -> account.bank = bank);
      }
      partitions.add(partition);
    }
  }

  KeyHistory getKey(Key key) {
    return keys.get(key);
  }

  PartitionLog getLog(Site site, int partition) {
    return partitions.get(partition).logs.get(site.index);
  }

  /** Returns the site that started the highest epoch and has kept its disks since, or null. */
  Site findNewestSource() {
    return partitions.stream()
        .flatMap(partition -> partition.epochs.values().stream())
        .filter(epoch -> !epoch.sourceDataLost)
        .max(Comparator.comparing(epoch -> epoch.start))
        .map(epoch -> epoch.source.site)
        .orElse(null);
  }

  int getHighestEpochNumber() {
    return partitions.getFirst().epochs.keySet().stream()
        .mapToInt(Epochs::getNumber)
        .max()
        .orElse(0);
  }

  boolean hasData(Site site) {
    return partitions.stream().allMatch(partition -> partition.logs.get(site.index).hasData);
  }

  /** All nodes of {@code site} have stopped, and will start with empty disks. */
  void recordDataLoss(Site site) {
    site.dataLossNanos = log.getNanoTime();
    durability.recordDataLoss(site);
    loss.recordDataLoss(site);
    silentLoss.recordDataLoss(site);
    transactions.recordDataLoss(site);
    for (Partition partition : partitions) {
      PartitionLog partitionLog = partition.logs.get(site.index);
      partition
          .epochs
          .values()
          .forEach(epoch -> epoch.sourceDataLost |= epoch.source.equals(partitionLog));
      if (partitionLog.hasData) {
        partitionLog.lostEpoch =
            partitionLog.isHidden() ? Epochs.NONE : partitionLog.position.epoch();
      }
      // One element of the log stands for the removal of all keys.
      partitionLog.changeHashes.add(0);
      partitionLog.clearState();
      partition.keys.forEach(
          key -> key.getTimeline(site).recordDataLoss(partitionLog.changeHashes.size()));
    }
  }

  boolean isOwnEpoch(PartitionLog partitionLog, long epoch) {
    EpochHistory history = partitions.get(partitionLog.partition).epochs.get(epoch);
    return history != null && history.source.equals(partitionLog);
  }

  /** A replica has applied {@code changes}, which follow log index {@code startIndex}. */
  void recordBatch(
      PartitionLog partitionLog,
      long startIndex,
      List<KeyChange> changes,
      AppliedHeader header,
      long tombstoneBytes) {
    if (!recording) {
      return;
    }
    Partition partition = partitions.get(partitionLog.partition);
    partition.tombstoneBoundExceeded |= tombstoneBytes > parameters.tombstoneMaxBytes();
    List<KeyChange> newChanges =
        durability.selectNewChanges(partitionLog, startIndex, changes, header);
    if (header.index() <= partitionLog.appliedIndex) {
      return;
    }
    var replication = StoredReplicationState.decodeState(header.replicationState());
    Role role = header.state().role();
    boolean reset =
        partitionLog.site.resetRequested
            && replication.resetId() != partitionLog.replication.resetId();
    partitionLog.resetInProgress |= reset;
    partition.resetStarted |= reset;
    boolean wasHidden = reset || (partitionLog.isHidden() && !partitionLog.adoptingExclusively);
    boolean hidden = wasHidden || role == Role.REJOINING;
    boolean hadData = partitionLog.hasData;
    // One batch can close the last gap and then open another, or enter a higher epoch.
    boolean claimsData = !hadData && role == Role.SINK && replication.seeded();
    boolean equalledSource =
        claimsData && NoAnswerWithoutData.equalsSource(partitionLog, partition);

    List<KeyHistory> changedKeys = new ArrayList<>();
    for (KeyChange change : newChanges) {
      (change.isPurge() ? partitionLog.purgeHashes : partitionLog.changeHashes)
          .add(DurableLinearizableSource.hashChange(change));
      log.traceEvent(
          () ->
              "commit %s key=%s %s"
                  .formatted(partitionLog, change.key, describeState(change.next)));
      if (change.next != null) {
        changedKeys.add(keys.get(change.key));
        recordChange(partitionLog, changedKeys.getLast(), change.next, hidden);
      } else if (!change.superseded) {
        KeyHistory.Timeline timeline = keys.get(change.key).getTimeline(partitionLog.site);
        timeline.purgedDelete = timeline.currentWrite;
      }
    }
    boolean onlyStreamed =
        partitionLog.isStreaming()
            && header.state().position().sequence() - partitionLog.position.sequence()
                == changedKeys.size();
    recordHeader(partitionLog, header, replication);
    if (newChanges.stream().anyMatch(KeyChange::isPurge)) {
      partition.recordPurge(partitionLog);
    }
    partitionLog.hasData |=
        equalledSource || (claimsData && NoAnswerWithoutData.equalsSource(partitionLog, partition));
    if (wasHidden && !partitionLog.isHidden()) {
      log.countEvent(hadData ? "rejoins" : "first fullsyncs");
      monotonicReads.checkRejoinedPartition(partitionLog, !hadData);
      partitionLog.resetInProgress = false;
      if (role == Role.SINK && isOwnEpoch(partitionLog, partitionLog.position.epoch())) {
        partitionLog.offeredThrough = partitionLog.position;
      }
      Site source = partition.epochs.get(partitionLog.position.epoch()).source.site;
      partition.keys.forEach(key -> key.getTimeline(partitionLog.site).recordRejoin(source));
    }

    // A source can adopt and then be fenced in one batch.
    if (partitionLog.hasData && !partitionLog.adoptingExclusively && !partitionLog.isHidden()) {
      transactions.checkShownKeys(
          partitionLog, wasHidden || !hadData ? partition.keys : changedKeys, List.of());
    }
    transactions.checkStreamingSink(partitionLog, onlyStreamed ? changedKeys : partition.keys);
    BoundedResources.checkQueue(partitionLog, header.state(), parameters, log);
    partitionLog.unappliedWrites.checkAppliedWrites();
  }

  private void recordHeader(
      PartitionLog partitionLog, AppliedHeader header, StoredReplicationState replication) {
    PartitionState state = header.state();
    partitionLog.storedState = ReplicationState.decodeState(header.replicationState());
    if (state.role() == Role.SOURCE) {
      partitionLog.sourcePeriod += partitionLog.role == Role.SINK ? 1 : 0;
      partitions
          .get(partitionLog.partition)
          .epochs
          .computeIfAbsent(
              state.position().epoch(),
              _ ->
                  new EpochHistory(
                      partitionLog,
                      state.position(),
                      partitions.get(partitionLog.partition).logs,
                      partitions.get(partitionLog.partition).epochs));
    }
    if (isOwnEpoch(partitionLog, state.position().epoch())) {
      partitions
          .get(partitionLog.partition)
          .epochs
          .get(state.position().epoch())
          .skipThrough(state.position().sequence());
    }
    if (state.role() != partitionLog.role || !replication.equals(partitionLog.replication)) {
      log.traceEvent(
          () ->
              "state %s role=%s position=%s epoch=%s gapFree=%b"
                  .formatted(
                      partitionLog,
                      state.role(),
                      state.position(),
                      Epochs.formatEpoch(replication.epoch()),
                      replication.gapFree()));
    }
    if (replication.epoch() != partitionLog.replication.epoch()) {
      promotions.checkEpochChange(partitionLog, replication.epoch(), replication.sourceSite());
    }
    Optional.ofNullable(partitions.get(partitionLog.partition).epochs.get(state.position().epoch()))
        .ifPresent(epoch -> epoch.memberNames.add(partitionLog.site.name));
    partitionLog.appliedIndex = header.index();
    partitionLog.role = state.role();
    partitionLog.position = state.position();
    promotions.recordPosition(partitionLog);
    partitionLog.replication = replication;

    partitionLog.hasData |= partitionLog.isStreaming() || partitionLog.isRestoredSource();
  }

  void recordChange(PartitionLog partitionLog, KeyHistory key, KeyState next, boolean hidden) {
    Partition partition = partitions.get(partitionLog.partition);
    Version version = next.metadata().version();
    EpochHistory epoch = partition.epochs.get(version.epoch());
    boolean sourceChange =
        isOwnEpoch(partitionLog, version.epoch()) && version.sequence() > epoch.getLastSequence();
    if (sourceChange) {
      epoch.skipThrough(version.sequence() - 1);
      epoch.changeCounts.add(partitionLog.changeHashes.size());

      SourceWrite write =
          new SourceWrite(partitionLog.site, version, key, next.record(), log.getNanoTime());
      partition.writes.put(version, write);
      durability.checkWriteWasSubmitted(write);
      silentLoss.recordWrite(write);
      key.writes.add(write);
      if (key.bank != null) {
        key.bank.writes.add(write);
        if (!next.metadata().lastTransaction().equals(version)) {
          transactions.recordSingleKeyWrite(write);
        }
      }
      if (write.record == null) {
        key.deleteVersions.add(version);
      }
    }
    SourceWrite write = partition.writes.get(version);
    if (write == null || !write.key.equals(key) || !Arrays.equals(write.record, next.record())) {
      if (next.record() != null) {
        loss.reportInventedRecord(partitionLog, key, next);
        return;
      }
      write = null;
    } else {
      write.recordReceipt(partitionLog.site, log.getNanoTime());
    }
    KeyHistory.State state =
        new KeyHistory.State(partitionLog.changeHashes.size(), next.record(), write);
    List<KeyHistory.State> states = key.getTimeline(partitionLog.site).states;
    KeyHistory.State previous = states.getLast();
    KeyHistory.Timeline timeline = key.getTimeline(partitionLog.site);
    timeline.currentWrite = write;
    if (write != null) {
      timeline.maxReceivedVersion = Version.max(timeline.maxReceivedVersion, write.version);
    }
    if (previous.record == null) {
      timeline.lastAbsentPosition = Version.max(timeline.lastAbsentPosition, partitionLog.position);
    }
    if (!sourceChange) {
      loss.recordOverwrite(partitionLog, previous, state);
    }
    if (state.record != null || previous.record != null) {
      states.add(state);
    } else if (!sourceChange && !Objects.equals(write, previous.write)) {
      previous.tombstoneReplaced = true;
    }
    boolean clientWrite = write != null && !write.replayed && write.version.equals(version);
    // A restored source shows nothing while it adopts. One batch can end that and hold a write.
    previous.hidden &= partitionLog.hasData || !(sourceChange && clientWrite);
    state.hidden = hidden && !(sourceChange && (partitionLog.hasData || clientWrite));
    if (!state.hidden) {
      monotonicReads.checkShownState(partitionLog, key, previous.record != null, state);
      replacedValues.checkShownState(partitionLog.site, key, state);
    }
  }

  private static String describeState(KeyState state) {
    return state == null
        ? "purge"
        : "%s version=%s "
            .formatted(Values.describeRecord(state.record()), state.metadata().version());
  }
}
