package io.headwater.replication.state;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Epochs;
import io.headwater.record.Version;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * For each partition, the incarnations of its Raft group from which one node has served data, the
 * latest last, the highest epoch in which it has served from the latest, and a recent position
 * through which it was complete. It is stored outside the data directory. Thread-safe.
 *
 * <p>Format 1: a version byte and a list of partitions, each with its list of incarnations and its
 * epoch. Then follow two lists, which 0.4.0 omits and ignores: partitions with their positions, and
 * partitions with the last rollback generation of their Raft group in which the node has served.
 */
public final class ServedIncarnations {
  private static final int FORMAT_VERSION = 1;
  private static final int MAX_INCARNATION_COUNT = 16;

  /** Each report costs a sync of the marker directory. */
  private static final Duration POSITION_REPORT_INTERVAL = Duration.ofSeconds(1);

  private final SortedMap<Integer, List<Integer>> incarnationsByPartition = new TreeMap<>();
  private final SortedMap<Integer, Long> epochsByPartition = new TreeMap<>();
  private final SortedMap<Integer, Version> positionsByPartition = new TreeMap<>();
  private final SortedMap<Integer, Long> rollbackGenerationsByPartition = new TreeMap<>();
  private final Runnable changeListener;
  private boolean hasUnreportedPosition;
  private boolean positionsDiscarded;
  private @Nullable Long lastReportNanos;

  /** {@code changeListener} must not block. */
  public ServedIncarnations(Runnable changeListener) {
    this.changeListener = changeListener;
  }

  /** Adds the contents of {@code bytes}, a result of {@link #encodeState}. */
  public synchronized void loadState(byte[] bytes) {
    var reader = new ByteReader(bytes);
    reader.readFormatVersion("served incarnations", FORMAT_VERSION);
    for (int count = reader.readVarintAsInt(); count > 0; count--) {
      int partition = reader.readVarintAsInt();
      incarnationsByPartition.put(partition, reader.readList(ByteReader::readVarintAsInt));
      epochsByPartition.put(partition, reader.readLong());
    }
    if (reader.getRemaining() > 0) {
      reader
          .readList(input -> Map.entry(input.readVarintAsInt(), Version.readFrom(input)))
          .forEach(entry -> positionsByPartition.put(entry.getKey(), entry.getValue()));
    }
    if (reader.getRemaining() > 0) {
      reader
          .readList(input -> Map.entry(input.readVarintAsInt(), input.readLong()))
          .forEach(entry -> rollbackGenerationsByPartition.put(entry.getKey(), entry.getValue()));
    }
  }

  public synchronized byte[] encodeState() {
    var writer =
        new ByteWriter().writeByte(FORMAT_VERSION).writeVarint(incarnationsByPartition.size());
    incarnationsByPartition.forEach(
        (partition, incarnations) ->
            writer
                .writeVarint(partition)
                .writeList(incarnations, (incarnation, output) -> output.writeVarint(incarnation))
                .writeLong(getEpoch(partition)));
    writer.writeList(
        positionsByPartition.entrySet(),
        (entry, output) -> entry.getValue().writeTo(output.writeVarint(entry.getKey())));
    writer.writeList(
        rollbackGenerationsByPartition.entrySet(),
        (entry, output) -> output.writeVarint(entry.getKey()).writeLong(entry.getValue()));
    return writer.toByteArray();
  }

  public synchronized List<Integer> getIncarnations(int partition) {
    return incarnationsByPartition.getOrDefault(partition, List.of());
  }

  public synchronized long getEpoch(int partition) {
    return epochsByPartition.getOrDefault(partition, Epochs.NONE);
  }

  /** Returns the highest epoch that the node has served from other than its current replicas. */
  public synchronized long getHighestLostEpoch(Map<Integer, Integer> currentIncarnations) {
    return incarnationsByPartition.entrySet().stream()
        .filter(
            entry -> !entry.getValue().getLast().equals(currentIncarnations.get(entry.getKey())))
        .mapToLong(entry -> getEpoch(entry.getKey()))
        .reduce(Epochs.NONE, Math::max);
  }

  /** Returns {@link Version#ZERO} if no position is recorded. */
  public synchronized Version getPosition(int partition) {
    return positionsByPartition.getOrDefault(partition, Version.ZERO);
  }

  /** Records that the latest incarnation of {@code partition} has served {@code position}. */
  public synchronized void recordPosition(int partition, Version position, long nowNanos) {
    hasUnreportedPosition |= !position.equals(positionsByPartition.put(partition, position));
    if (hasUnreportedPosition
        && (lastReportNanos == null
            || Math.abs(nowNanos - lastReportNanos) >= POSITION_REPORT_INTERVAL.toNanos())) {
      hasUnreportedPosition = false;
      lastReportNanos = nowNanos;
      changeListener.run();
    }
  }

  /** Returns whether {@code partition} has a position, but has not served in {@code generation}. */
  public synchronized boolean hasServedBeforeRollback(int partition, long generation) {
    return positionsByPartition.containsKey(partition)
        && rollbackGenerationsByPartition.getOrDefault(partition, 0L) != generation;
  }

  /** Returns whether neither a record nor an override in this process tells what may be served. */
  public synchronized boolean isUnknownPartition(int partition) {
    return !positionsDiscarded && !incarnationsByPartition.containsKey(partition);
  }

  public synchronized void recordRollbackGeneration(int partition, long generation) {
    if (!Objects.equals(rollbackGenerationsByPartition.put(partition, generation), generation)) {
      changeListener.run();
    }
  }

  /** Lets all partitions serve from any position. */
  public synchronized void discardPositions() {
    positionsByPartition.clear();
    positionsDiscarded = true;
    changeListener.run();
  }

  /** Makes {@code incarnation}, which serves in {@code epoch}, the latest of {@code partition}. */
  public synchronized void recordIncarnation(int partition, int incarnation, long epoch) {
    List<Integer> incarnations = new ArrayList<>(getIncarnations(partition));
    // The replay of the log after a restart passes through earlier epochs.
    if (!incarnations.isEmpty()
        && incarnations.getLast() == incarnation
        && epoch <= getEpoch(partition)) {
      return;
    }
    incarnations.remove(Integer.valueOf(incarnation));
    incarnations.add(incarnation);
    if (incarnations.size() > MAX_INCARNATION_COUNT) {
      incarnations.removeFirst();
    }
    incarnationsByPartition.put(partition, List.copyOf(incarnations));
    epochsByPartition.put(partition, epoch);
    changeListener.run();
  }
}
