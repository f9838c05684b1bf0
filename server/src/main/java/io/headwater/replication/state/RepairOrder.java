package io.headwater.replication.state;

import io.headwater.link.SiteLink;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The slot group whose repair each partition of a source node has started last. A session that
 * repairs it next finds its rows and deltas in the caches, so the node reads them once for all
 * sinks, and no session waits for another (journal/decisions/repair-pace.md). Thread-safe.
 */
public final class RepairOrder {
  private record Start(SiteLink link, int slotGroup) {}

  private final Map<Integer, Start> startsByPartition = new ConcurrentHashMap<>();

  public void recordStart(int partition, SiteLink link, int slotGroup) {
    startsByPartition.put(partition, new Start(link, slotGroup));
  }

  /** Returns the slot group that was started last, or -1 unless that was for another link. */
  public int findGroupToShare(int partition, SiteLink link) {
    Start start = startsByPartition.get(partition);
    return start == null || start.link.equals(link) ? -1 : start.slotGroup;
  }
}
