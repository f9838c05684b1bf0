package io.headwater.simulation.sites;

import io.headwater.config.SynchronousKeys;
import io.headwater.keyspace.Failure;
import io.headwater.record.Epochs;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * An unforced promotion keeps every write of a synchronous key that a client has had acknowledged
 * or has read, before or after that promotion. Other keys are never refused for lack of sinks.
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
    }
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
