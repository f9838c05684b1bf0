package io.headwater.frontend.dispatch;

import io.headwater.record.Version;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** The positions that include a connection's acknowledged writes, for {@code WAIT}. */
public final class WrittenPositions {
  public record PartitionPosition(int partition, Version position) {}

  private final Int2ObjectOpenHashMap<Version> lastPositions = new Int2ObjectOpenHashMap<>(0);

  /** A position of a later epoch includes these only if no promotion has lost them. */
  private final List<PartitionPosition> earlierEpochPositions = new ArrayList<>();

  public void recordWrite(int partition, Version position) {
    Version previous = lastPositions.get(partition);
    if (previous != null && previous.epoch() != position.epoch()) {
      earlierEpochPositions.add(new PartitionPosition(partition, Version.min(previous, position)));
    }
    if (previous == null || position.isAfter(previous)) {
      lastPositions.put(partition, position);
    }
  }

  public List<PartitionPosition> listPositions() {
    List<PartitionPosition> positions = new ArrayList<>(earlierEpochPositions);
    lastPositions.forEach(
        (partition, position) -> positions.add(new PartitionPosition(partition, position)));
    return positions;
  }

  /** Keeps the last position of a partition, because a sink that is added later lacks it. */
  public void removeIfSuperseded(PartitionPosition written) {
    earlierEpochPositions.remove(written);
  }

  public void removePosition(PartitionPosition written) {
    earlierEpochPositions.remove(written);
    lastPositions.remove(written.partition, written.position);
  }
}
