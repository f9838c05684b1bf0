package io.headwater.replication.state;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * For each partition, the incarnations of its Raft group from which one node has served data, the
 * latest last. It is stored outside the data directory. Thread-safe.
 *
 * <p>Format 1: a version byte and a list of partitions, each with its list of incarnations.
 */
public final class ServedIncarnations {
  private static final int FORMAT_VERSION = 1;
  private static final int MAX_INCARNATION_COUNT = 16;

  private final SortedMap<Integer, List<Integer>> incarnationsByPartition = new TreeMap<>();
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
      incarnationsByPartition.put(
          reader.readVarintAsInt(), reader.readList(ByteReader::readVarintAsInt));
    }
  }

  public synchronized byte[] encodeState() {
    var writer =
        new ByteWriter().writeByte(FORMAT_VERSION).writeVarint(incarnationsByPartition.size());
    incarnationsByPartition.forEach(
        (partition, incarnations) ->
            writer
                .writeVarint(partition)
                .writeList(incarnations, (incarnation, output) -> output.writeVarint(incarnation)));
    return writer.toByteArray();
  }

  public synchronized List<Integer> getIncarnations(int partition) {
    return incarnationsByPartition.getOrDefault(partition, List.of());
  }

  /** Makes {@code incarnation} the latest one of {@code partition}. */
  public synchronized void recordIncarnation(int partition, int incarnation) {
    List<Integer> incarnations = new ArrayList<>(getIncarnations(partition));
    incarnations.remove(Integer.valueOf(incarnation));
    incarnations.add(incarnation);
    if (incarnations.size() > MAX_INCARNATION_COUNT) {
      incarnations.removeFirst();
    }
    if (!incarnations.equals(incarnationsByPartition.put(partition, List.copyOf(incarnations)))) {
      changeListener.run();
    }
  }
}
