package io.headwater.simulation.sites;

import io.headwater.record.HashRange;
import io.headwater.record.Key;
import io.headwater.storage.PartitionView;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Once writes have ended, each stored page belongs to the collection at some key. */
final class NoLeakedPages {
  private NoLeakedPages() {}

  static void checkSource(Deployment deployment, Site source) {
    List<PartitionHistory> partitions = deployment.history.partitions;
    for (int index = 0; index < partitions.size(); index++) {
      PartitionHistory partition = partitions.get(index);
      if (partition.keys.stream().anyMatch(key -> key.pagedValues != null)) {
        deployment.runFor(Duration.ofSeconds(1));
        SiteNode leader = source.findLeader(index, deployment.random);
        Set<Key> leaked =
            leader == null ? Set.of() : findLeakedPages(partition, leader.openedStores.get(index));
        if (!leaked.isEmpty()) {
          deployment.log.reportViolation(NoLeakedPages.class, leader + " keeps " + leaked);
        }
      }
    }
  }

  /** Returns the sub-rows of {@code view} that are neither such a page nor a slot's counter. */
  private static Set<Key> findLeakedPages(PartitionHistory partition, PartitionView view) {
    Set<Key> subRows = new TreeSet<>();
    view.scanMetadata(
        HashRange.ALL,
        (key, metadata) -> {
          if (key.hasSuffix() && key.getSuffix()[0] != 0 && !metadata.isTombstone()) {
            subRows.add(key);
          }
          return true;
        });
    for (KeyHistory key : partition.keys) {
      var _ =
          key.readValue(
              view.getRecord(key.key),
              page -> {
                subRows.remove(page);
                return view.getRecord(page);
              });
    }
    return subRows;
  }
}
