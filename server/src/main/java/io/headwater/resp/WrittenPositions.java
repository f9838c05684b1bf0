package io.headwater.resp;

import io.headwater.record.Version;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** The positions that include a connection's acknowledged writes, for {@link WaitCommand}. */
final class WrittenPositions {
  record PartitionPosition(int partition, Version position) {}

  private final Int2ObjectOpenHashMap<Version> lastPositions = new Int2ObjectOpenHashMap<>(0);

  /** A position of a later epoch includes these only if no promotion has lost them. */
  private final List<PartitionPosition> earlierEpochPositions = new ArrayList<>();

  void recordWrite(int partition, Version position) {
    Version previous = lastPositions.get(partition);
    if (previous != null && previous.epoch() != position.epoch()) {
      earlierEpochPositions.add(new PartitionPosition(partition, Version.min(previous, position)));
    }
    if (previous == null || position.isAfter(previous)) {
      lastPositions.put(partition, position);
    }
  }

  List<PartitionPosition> listPositions() {
    List<PartitionPosition> positions = new ArrayList<>(earlierEpochPositions);
    lastPositions.forEach(
        (partition, position) -> positions.add(new PartitionPosition(partition, position)));
    return positions;
  }

  /** Keeps the last position of a partition, because a sink that is added later lacks it. */
  void removeIfSuperseded(PartitionPosition written) {
    earlierEpochPositions.remove(written);
  }

  void removePosition(PartitionPosition written) {
    earlierEpochPositions.remove(written);
    lastPositions.remove(written.partition, written.position);
  }
}
