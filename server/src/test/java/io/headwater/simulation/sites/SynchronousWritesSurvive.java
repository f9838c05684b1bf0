package io.headwater.simulation.sites;

import io.headwater.config.SynchronousKeys;
import io.headwater.keyspace.Failure;
import io.headwater.record.Epochs;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * An unforced promotion keeps every write of a synchronous key that a client has had acknowledged
 * or has read, before or after that promotion, and revives none that a read has shown as dropped.
 * Other keys are never refused for lack of sinks.
 */
final class SynchronousWritesSurvive {
  /** An account of the first bank, and two keys outside it. */
  static final List<Integer> KEY_INDEXES = List.of(1, 7, 8);

  private static final Set<Failure> FAILURES =
      Set.of(
          Failure.NO_REPLICAS,
          Failure.REPLICAS_CATCHING_UP,
          Failure.UNCONFIRMED_READ,
          Failure.UNCONFIRMED_WRITE);

  /** The setting of processes that start later. */
  SynchronousKeys keys = SynchronousKeys.NONE;

  private final CommitHistory history;
  private final Map<PartitionHistory, List<EpochHistory>> unforcedEpochs = new HashMap<>();

  /** For each write, the lowest epoch in which a client has seen it. */
  private final Map<PartitionHistory, Map<SourceWrite, Long>> promisedWrites = new HashMap<>();

  /** By takeover, the keys of which its source has shown the inherited state or a successor. */
  private final Map<EpochHistory, Set<KeyHistory>> shownKeys = new LinkedHashMap<>();

  private final Map<PartitionLog, Set<Long>> promises = new HashMap<>();

  SynchronousWritesSurvive(CommitHistory history) {
    this.history = history;
  }

  /** Makes the keys at {@link #KEY_INDEXES} of each partition synchronous. */
  void selectKeys(int sinkCount) {
    keys =
        new SynchronousKeys(
            history.partitions.stream()
                .flatMap(
                    partition ->
                        KEY_INDEXES.stream()
                            .filter(index -> index < partition.keys.size())
                            .map(partition.keys::get))
                .map(key -> new String(key.key.getBytes(), StandardCharsets.UTF_8))
                .toList(),
            sinkCount);
  }

  /** Returns whether a write of {@code key}, which may include its bank, needs a sink. */
  boolean mayRefuseWrite(KeyHistory key) {
    return (key.bank == null ? List.of(key) : key.bank.accounts)
        .stream().anyMatch(this::isSynchronous);
  }

  void checkFailure(ClientOperation operation) {
    if (operation.failure != null && FAILURES.contains(operation.failure)) {
      history.log.countEvent("synchronous operations failed");
      if (operation.keys.stream().noneMatch(this::isSynchronous)) {
        history.log.reportViolation(
            SynchronousWritesSurvive.class,
            "%s has failed with %s; expected that only for a synchronous key"
                .formatted(operation, operation.failure));
      }
    }
  }

  /** Call this once the entry of a successful {@code operation} is recorded. */
  void recordResult(ClientOperation operation) {
    PartitionHistory partition = history.partitions.get(operation.partitionLog.partition);
    for (int index = 0; index < operation.keys.size(); index++) {
      KeyHistory key = operation.keys.get(index);
      byte[] readRecord = operation.readRecords[index];
      if (isSynchronous(key)) {
        recordShownKey(partition, operation, key);
        key.writes.stream()
            .filter(write -> write.acknowledgedNanos != Long.MAX_VALUE)
            .forEach(write -> addWrite(partition, write, write.version.epoch()));
        // A repetition of a lost write has the same record, and replaces it as what clients read.
        key.writes.reversed().stream()
            .filter(write -> readRecord != null && Arrays.equals(write.record, readRecord))
            .findFirst()
            .filter(write -> write.site.equals(operation.partitionLog.site))
            .ifPresent(write -> addWrite(partition, write, operation.forkedEpoch));
      }
    }
  }

  void checkFork(PartitionHistory partition, EpochHistory promoted) {
    if (!history.quorumOverridden
        && !history.sourceRestored
        && !PromotionKeepsShownWrites.isSeparateSource(partition, promoted)) {
      unforcedEpochs.computeIfAbsent(partition, _ -> new ArrayList<>()).add(promoted);
      promisedWrites
          .getOrDefault(partition, Map.of())
          .forEach((write, seenEpoch) -> checkWrite(write, seenEpoch, promoted));
      shownKeys.forEach(
          (takeover, shown) ->
              shown.stream()
                  .filter(partition.keys::contains)
                  .forEach(key -> checkShownKey(takeover, key, promoted)));
    }
  }

  void recordPromise(PartitionLog log, long epoch) {
    promises.computeIfAbsent(log, _ -> new HashSet<>()).add(epoch);
  }

  private void recordShownKey(
      PartitionHistory partition, ClientOperation operation, KeyHistory key) {
    EpochHistory epoch = partition.epochs.get(operation.forkedEpoch);
    if (epoch != null
        && epoch.source.equals(operation.partitionLog)
        && epoch.forkNanos < operation.submittedNanos
        && shownKeys.computeIfAbsent(epoch.findTakeover(), _ -> new LinkedHashSet<>()).add(key)
        && !history.quorumOverridden) {
      unforcedEpochs
          .getOrDefault(partition, List.of())
          .forEach(promoted -> checkShownKey(epoch.findTakeover(), key, promoted));
    }
  }

  /**
   * A later fork must neither lack the state that {@code takeover} has inherited, nor add a write
   * that it has dropped. An epoch without a majority binds only a site that has heard of it, and
   * not in the expiry of keys.
   */
  private void checkShownKey(EpochHistory takeover, KeyHistory key, EpochHistory promoted) {
    if (promoted.epoch <= takeover.epoch || promoted.findTakeover().equals(takeover)) {
      return;
    }
    history.log.countEvent("synchronous reads checked at a fork");
    SourceWrite shown = takeover.findInheritedWrite(key);
    SourceWrite inherited = promoted.findInheritedWrite(key);
    while (inherited.version.epoch() >= takeover.epoch) {
      inherited = inherited.parent;
    }
    boolean binding =
        Epochs.hasMajorityLevel(takeover.epoch)
            || (promises.getOrDefault(promoted.source, Set.of()).contains(takeover.epoch)
                && !mayBeExpiry(shown)
                && !mayBeExpiry(inherited));
    if (binding && !Arrays.equals(inherited.record, shown.record)) {
      history.log.reportViolation(
          SynchronousWritesSurvive.class,
          "%s continues %s in epoch=%s, although %s has shown %s in epoch=%s"
              .formatted(
                  promoted.source,
                  inherited,
                  Epochs.formatEpoch(promoted.epoch),
                  takeover.source,
                  shown,
                  Epochs.formatEpoch(takeover.epoch)));
    }
  }

  private static boolean mayBeExpiry(SourceWrite write) {
    return write.record == null
        && write.parent != null
        && write.parent.record != null
        && Values.hasExpiry(write.parent.record);
  }

  private void addWrite(PartitionHistory partition, SourceWrite write, long seenEpoch) {
    Map<SourceWrite, Long> seenEpochs =
        promisedWrites.computeIfAbsent(partition, _ -> new LinkedHashMap<>());
    if (seenEpoch < seenEpochs.getOrDefault(write, Long.MAX_VALUE)) {
      seenEpochs.put(write, seenEpoch);
      history.log.countEvent("synchronous writes");
      if (!history.quorumOverridden) {
        unforcedEpochs.getOrDefault(partition, List.of()).stream()
            .filter(promoted -> !hasVanished(promoted))
            .forEach(promoted -> checkWrite(write, seenEpoch, promoted));
      }
    }
  }

  /** Only an override or another fork can bring such an epoch back. */
  private static boolean hasVanished(EpochHistory promoted) {
    return promoted.sourceDataLost && !Epochs.hasMajorityLevel(promoted.epoch);
  }

  private void checkWrite(SourceWrite write, long seenEpoch, EpochHistory promoted) {
    if (write.version.epoch() >= promoted.epoch || seenEpoch > promoted.epoch) {
      return;
    }
    history.log.countEvent("synchronous writes checked at a fork");
    SourceWrite inherited = promoted.findInheritedWrite(write.key);
    if (!inherited.reflectsWrite(write)) {
      history.log.reportViolation(
          SynchronousWritesSurvive.class,
          "%s starts epoch=%s with %s, although a client has seen %s"
              .formatted(promoted.source, Epochs.formatEpoch(promoted.epoch), inherited, write));
    }
  }

  private boolean isSynchronous(KeyHistory key) {
    return keys.containsKey(key.key);
  }
}
