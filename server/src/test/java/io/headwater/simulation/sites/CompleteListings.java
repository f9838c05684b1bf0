package io.headwater.simulation.sites;

import io.headwater.partition.log.StoreHeader;
import io.headwater.record.Key;
import io.headwater.record.LeafRange;
import io.headwater.record.SlotGroups;
import io.headwater.record.Version;
import io.headwater.storage.PartitionSnapshot;
import io.headwater.storage.PartitionStore;
import java.util.HashSet;
import java.util.Set;

/**
 * A listing from the index of recent changes has every record whose version is between its two
 * positions. Sketches would hide an omission from all other checkers.
 */
final class CompleteListings {
  private CompleteListings() {}

  /** Returns {@code store} with snapshots that check each of their listings. */
  static PartitionStore observeStore(PartitionStore store, RunLog log) {
    return ObservedStores.decorateSnapshots(
        store,
        snapshot ->
            (methodName, arguments, proceed) -> {
              if (methodName.equals("scanChangedKeys")) {
                checkListing(
                    snapshot,
                    (int) arguments[0],
                    (Version) arguments[1],
                    (Version) arguments[2],
                    log);
              }
              return proceed.get();
            });
  }

  private static void checkListing(
      PartitionSnapshot snapshot, int slotGroup, Version start, Version end, RunLog log) {
    // The unpublished repairs of a diverged group have later stamps than its own changes.
    long repairedGroups =
        StoreHeader.decodeHeader(snapshot.readHeader()).state().getUnpublishedGroups();
    Version lastStamp =
        SlotGroups.containsGroup(repairedGroups, slotGroup) ? new Version(Long.MAX_VALUE, 0) : end;
    Set<Key> listedKeys = new HashSet<>();
    if (!snapshot.scanChangedKeys(slotGroup, start, lastStamp, listedKeys::add)) {
      log.countEvent("listings beyond the index");
      return;
    }
    log.countEvent("listings from the index");
    snapshot.scanMetadata(
        LeafRange.getSlotGroupLeaves(slotGroup),
        (key, metadata) -> {
          Version version = metadata.version();
          if (!metadata.isTombstone()
              && version.isAfter(start)
              && !version.isAfter(end)
              && !listedKeys.contains(key)) {
            log.reportViolation(
                "CompleteListings",
                "the listing of (%s, %s] lacks key=%s at version=%s"
                    .formatted(start, end, key, version),
                null);
          }
          return true;
        });
  }
}
