package io.headwater.replication.stream;

import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.Records;
import io.headwater.record.Version;
import io.headwater.replication.session.InboundBatches;
import io.headwater.replication.session.SessionScope;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.storage.PartitionView;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Makes fullsync replace the tombstones of a sink that are outside its source's history. Tombstones
 * are not hashed, so one whose key the source lacks too would outlast the rollback of its
 * transaction, and a later takeover would apply that delete alone.
 *
 * <p>Each gets a staged placeholder record that no source has. The hashes of its slot group then
 * differ until the source's state of that key has replaced the placeholder.
 */
public final class DivergentTombstones {
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final int ROW_OVERHEAD_BYTES = 64;
  private static final byte[] PLACEHOLDER_RECORD =
      Records.createRecord(0, Records.NO_EXPIRY, new byte[0], 0, 0);

  private final LeaderContext context;
  private final SessionScope scope;
  private final InboundBatches batches;
  private final StagingArea staging;
  private final Runnable onFinished;
  private boolean pending;

  public DivergentTombstones(
      LeaderContext context,
      SessionScope scope,
      InboundBatches batches,
      StagingArea staging,
      Runnable onFinished) {
    this.context = context;
    this.scope = scope;
    this.batches = batches;
    this.staging = staging;
    this.onFinished = onFinished;
  }

  /** Returns whether some placeholders are not applied yet. No hash may be compared meanwhile. */
  public boolean isPending() {
    return pending;
  }

  /** Call this in the batch that starts the stream. */
  public void stagePlaceholders() {
    Version position = context.leader().getState().position();
    Version completePosition = context.state().coverage.getCompletePosition(position);
    if (completePosition.epoch() != position.epoch()) {
      pending = true;
      batches.runAfterCommit(() -> readPage(completePosition, position.epoch()));
    }
  }

  private void readPage(Version after, long endEpoch) {
    scope.readInBackground(
        0,
        view -> findTombstones(view, after, endEpoch),
        page -> {
          if (page.isEmpty()) {
            pending = false;
            onFinished.run();
            return;
          }
          context.leader().prefetchKeys(List.copyOf(page.keySet()));
          page.forEach(this::stagePlaceholder);
          batches.runAfterCommit(() -> readPage(page.lastEntry().getValue().version(), endEpoch));
          batches.commitBatch();
        });
  }

  /** Several tombstones can have one version, so a page ends only where the version changes. */
  private static SequencedMap<Key, KeyMetadata> findTombstones(
      PartitionView view, Version after, long endEpoch) {
    SequencedMap<Key, KeyMetadata> page = new LinkedHashMap<>();
    long[] byteCount = {0};
    view.scanTombstones(
        after.getNext(),
        (key, metadata) -> {
          Version version = metadata.version();
          if (version.epoch() >= endEpoch
              || (byteCount[0] >= MAX_PAGE_BYTES
                  && version.isAfter(page.lastEntry().getValue().version()))) {
            return false;
          }
          page.put(key, metadata);
          byteCount[0] += key.getBytes().length + ROW_OVERHEAD_BYTES;
          return true;
        });
    return page;
  }

  private void stagePlaceholder(Key key, KeyMetadata tombstone) {
    if (isDivergent(key, tombstone)
        && tombstone.equals(context.leader().getKeyMetadata(key))
        && staging.findChange(key) == null) {
      staging.stageChange(
          key,
          KeyState.createState(key, Version.ZERO, Version.ZERO, Version.ZERO, PLACEHOLDER_RECORD),
          null);
      batches.requireEntry();
    }
  }

  /** Replacing a lost delete also exports it. */
  private boolean isDivergent(Key key, KeyMetadata tombstone) {
    ReplicationState state = context.state();
    Version completePosition =
        state.coverage.getCompletePosition(key.getLeaf(), context.leader().getState().position());
    return tombstone.version().isAfter(completePosition)
        && !state.history.containsVersion(tombstone.version());
  }
}
