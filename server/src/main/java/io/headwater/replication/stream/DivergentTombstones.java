package io.headwater.replication.stream;

import io.headwater.partition.log.EntryCosts;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.Records;
import io.headwater.record.Version;
import io.headwater.replication.session.InboundBatches;
import io.headwater.replication.session.SessionScope;
import io.headwater.replication.state.LeaderContext;
import io.headwater.storage.PartitionView;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes fullsync replace the tombstones of a sink that are outside its source's history. Tombstones
 * are not hashed, so one whose key the source lacks too would outlast the rollback of its
 * transaction, and a later takeover would apply that delete alone.
 *
 * <p>Each gets an unpublished placeholder record that no source has. The hashes of its slot group
 * then differ until the source's state of that key has replaced the placeholder.
 */
public final class DivergentTombstones {
  private static final int MAX_PAGE_HEAP_BYTES = 4 << 20;
  private static final byte[] PLACEHOLDER_RECORD =
      Records.createRecord(0, Records.NO_EXPIRY, new byte[0], 0, 0);

  private final LeaderContext context;
  private final SessionScope scope;
  private final InboundBatches batches;
  private final RepairTarget target;
  private final Runnable onFinished;
  private boolean requested;
  private boolean pending;

  public DivergentTombstones(
      LeaderContext context,
      SessionScope scope,
      InboundBatches batches,
      RepairTarget target,
      Runnable onFinished) {
    this.context = context;
    this.scope = scope;
    this.batches = batches;
    this.target = target;
    this.onFinished = onFinished;
  }

  /** Returns whether some placeholders are not applied yet. No hash may be compared meanwhile. */
  public boolean isPending() {
    return pending;
  }

  /** Call this when a session's repairs may begin. */
  public void requestPlaceholders() {
    requested = true;
  }

  /** Returns whether {@link #startIfRequested} has yet to run. */
  public boolean isRequested() {
    return requested;
  }

  /** Call this between batches. It does nothing until {@link GroupRepairs#isSettled}. */
  public void startIfRequested() {
    if (!requested || scope.isClosed() || !new GroupRepairs(context).isSettled()) {
      return;
    }
    requested = false;
    Version position = target.getPosition();
    Version commonPosition =
        IntStream.range(0, Key.SLOT_GROUP_COUNT)
            .filter(target::hasGap)
            .mapToObj(target::getCommonPosition)
            .reduce(position, Version::min);
    // A marker separates two lineages within one epoch.
    long endEpoch =
        IntStream.range(0, Key.SLOT_GROUP_COUNT)
            .filter(group -> context.state().groups.getValue(group).divergence() != null)
            .mapToLong(group -> context.getPositions().getPosition(group).getEpoch() + 1)
            .reduce(position.epoch(), Math::max);
    if (commonPosition.epoch() < endEpoch) {
      pending = true;
      batches.runAfterCommit(() -> readPage(commonPosition.getNext(), null, endEpoch));
      batches.requireEntry();
      batches.commitBatch();
    }
  }

  private void readPage(Version firstVersion, @Nullable Key previousKey, long endEpoch) {
    scope.readInBackground(
        0,
        view -> findTombstones(view, firstVersion, previousKey, endEpoch),
        page -> {
          if (page.isEmpty()) {
            pending = false;
            onFinished.run();
            return;
          }
          context.getPendingState().prefetchKeys(List.copyOf(page.keySet()));
          page.forEach(this::writePlaceholder);
          Version lastVersion = page.lastEntry().getValue().version();
          Key lastKey = page.lastEntry().getKey();
          batches.runAfterCommit(() -> readPage(lastVersion, lastKey, endEpoch));
          batches.commitBatch();
        });
  }

  /** All partitions do this at once, so a page's entry stays within the partition's heap share. */
  private SequencedMap<Key, KeyMetadata> findTombstones(
      PartitionView view, Version firstVersion, @Nullable Key previousKey, long endEpoch) {
    SequencedMap<Key, KeyMetadata> page = new LinkedHashMap<>();
    long maxBytes = Math.min(MAX_PAGE_HEAP_BYTES, scope.getHeapShareBytes());
    long[] heapBytes = {0};
    view.scanTombstones(
        firstVersion,
        previousKey,
        (key, metadata) -> {
          if (metadata.version().epoch() >= endEpoch) {
            return false;
          }
          page.put(key, metadata);
          heapBytes[0] += EntryCosts.estimateHeapBytes(1, key.getBytes().length);
          return heapBytes[0] < maxBytes;
        });
    return page;
  }

  private void writePlaceholder(Key key, KeyMetadata tombstone) {
    if (isDivergent(key, tombstone)
        && tombstone.equals(context.getPendingState().getKeyMetadata(key))) {
      var _ =
          new GroupRepairs(context)
              .changeKey(
                  key,
                  KeyState.createState(key, Version.ZERO, Version.ZERO, PLACEHOLDER_RECORD),
                  null);
      batches.requireEntry();
    }
  }

  /** Replacing a lost delete also exports it. */
  private boolean isDivergent(Key key, KeyMetadata tombstone) {
    int group = key.getSlotGroup();
    return target.hasGap(group) && !target.containsVersion(group, tombstone.version());
  }
}
