package io.headwater.replication.state;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Epochs;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * For each partition, the incarnations of its Raft group from which one node has served data, the
 * latest last, and the highest epoch in which it has served from the latest. It is stored outside
 * the data directory. Thread-safe.
 *
 * <p>Format 1: a version byte and a list of partitions, each with its list of incarnations and its
 * epoch.
 */
public final class ServedIncarnations {
  private static final int FORMAT_VERSION = 1;
  private static final int MAX_INCARNATION_COUNT = 16;

  private final SortedMap<Integer, List<Integer>> incarnationsByPartition = new TreeMap<>();
  private final SortedMap<Integer, Long> epochsByPartition = new TreeMap<>();
  private final Runnable changeListener;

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
