package io.headwater.replication.fullsync;

import io.headwater.hashtree.TreeSummary;
import io.headwater.partition.changelog.RetainedSnapshot;
import io.headwater.record.HashRange;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.LeafRange;
import io.headwater.record.SlotGroups;
import io.headwater.record.Version;
import io.headwater.replication.fullsync.RepairSender.Candidate;
import io.headwater.replication.protocol.SourceMessage.VersionRequest;
import io.headwater.replication.session.SessionScope;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.stream.GapTracker;
import io.headwater.replication.stream.GapTracker.ActiveRange;
import io.headwater.replication.stream.RangePhase;
import io.headwater.storage.MetadataRow;
import io.headwater.storage.PartitionStore;
import io.headwater.storage.PartitionView;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Lists the keys of one range that changed after {@link GapTracker#getRepairedThrough}, in key
 * order and page by page. It reads the index of recent changes if that covers the gap and is
 * cheaper, and otherwise scans the metadata of the leaves that changed. One page is read at a time,
 * in the background.
 */
final class ChangedKeyListing {
  /** A range grows until its listing reads this many keys, unless one slot group has more. */
  private static final int RANGE_KEYS = 2048;

  private static final int MAX_PAGE_KEYS = 8192;

  /**
   * The retained snapshot is assumed to hold every base if at most one in this many keys can have
   * changed between its position and the sink's. That saves one read per key, and each wrong
   * assumption costs a second request.
   */
  private static final long MIN_KEYS_PER_MISSING_BASE = 8;

  /** Candidates in key order, and whether the range has no later one. */
  record Page(List<Candidate> candidates, boolean last) {}

  /** A row without its patch, so that the rows of a page fit the heap. */
  private record ListedRow(KeyMetadata metadata, @Nullable Byte baseTag) {
    ListedRow(MetadataRow row) {
      this(row.metadata(), row.hasPatch() ? VersionRequest.computeBaseTag(row.baseId()) : null);
    }
  }

  private final LeaderContext context;
  private final ActiveRange range;
  private final Version complete;
  private final Version repairedThrough;
  private final Version skippedThrough;
  private final BitSet changedLeaves;
  private final long changedLeafKeyCount;
  private final long changeCount;

  /** Background reads change these fields, and the partition's thread reads them in between. */
  private boolean readsIndex;

  private long estimatedKeyCount;
  private long readKeyCount;
  private @Nullable Key lastListedKey;

  /**
   * Activates the waiting slot groups from {@code firstSlotGroup} that have one complete position.
   * The session's {@code previous} listing predicts how many keys they have.
   */
  ChangedKeyListing(
      LeaderContext context,
      GapTracker gaps,
      int firstSlotGroup,
      @Nullable ChangedKeyListing previous) {
    this.context = context;
    int firstLeaf = LeafRange.getSlotGroupLeaves(firstSlotGroup).start();
    skippedThrough = gaps.getSkippedThrough();
    complete = gaps.getCoverage().getCompletePosition(firstLeaf, skippedThrough);
    repairedThrough = gaps.getRepairedThrough(firstSlotGroup);
    readsIndex = !repairedThrough.equals(Version.ZERO);
    changedLeaves = new BitSet();
    long groupChangeCount = estimateChangeCount(repairedThrough, skippedThrough);
    double keysPerChange = previous == null ? 1 : previous.getKeysPerChange();
    long leafKeyCount = 0;
    int endLeaf = firstLeaf;
    int group = firstSlotGroup;
    for (;
        group < Key.SLOT_GROUP_COUNT
            && estimatedKeyCount < RANGE_KEYS
            && gaps.isWaiting(group)
            && gaps.getRepairedThrough(group).equals(repairedThrough)
            && gaps.getCoverage().getCompletePosition(endLeaf, skippedThrough).equals(complete);
        group++) {
      LeafRange leaves = LeafRange.getSlotGroupLeaves(group);
      long keyCount =
          selectChangedLeaves(context.getStore(), leaves, repairedThrough, changedLeaves);
      leafKeyCount += keyCount;
      estimatedKeyCount +=
          readsIndex
              ? Math.min(keyCount, (long) (keysPerChange * (double) groupChangeCount))
              : keyCount;
      endLeaf = leaves.end();
    }
    changedLeafKeyCount = leafKeyCount;
    changeCount = groupChangeCount * (group - firstSlotGroup);
    range =
        gaps.activateRange(
            new LeafRange(firstLeaf, endLeaf), complete, new RangePhase.Repairing(null));
  }

  /** Returns an average slot group's share of the changes between two positions, at least 1. */
  static long estimateChangeCount(Version start, Version end) {
    return Math.max(0, end.sequence() - start.sequence()) / Key.SLOT_GROUP_COUNT + 1;
  }

  private double getKeysPerChange() {
    return (double) readKeyCount / (double) changeCount;
  }

  /** Adds the {@code leaves} that changed after {@code complete}, and returns their key count. */
  private static long selectChangedLeaves(
      PartitionStore store, LeafRange leaves, Version complete, BitSet changedLeaves) {
    long keyCount = 0;
    for (int leaf = leaves.start(); leaf < leaves.end(); leaf++) {
      TreeSummary summary = store.summarizeLeaves(new LeafRange(leaf, leaf + 1));
      if (summary.maxVersion().isAfter(complete)) {
        changedLeaves.set(leaf);
        keyCount += summary.getRecordCount() + 1;
      }
    }
    return keyCount;
  }

  ActiveRange getRange() {
    return range;
  }

  /** Reads a page whose keys exceed {@code maxBytes} of heap by at most one key. */
  void readPage(SessionScope scope, long maxBytes, Consumer<Page> continuation) {
    RetainedSnapshot.Lease retained = context.getReplica().getRetainedSnapshot().acquireLease();
    scope.readInBackground(
        Math.min(estimatedKeyCount, MAX_PAGE_KEYS) * Fullsync.METADATA_BYTES_PER_KEY,
        view -> {
          try (retained) {
            Page page = readsIndex ? readIndex(view, maxBytes) : scanLeaves(view, maxBytes);
            return retained == null || complete.equals(Version.ZERO)
                ? page
                : new Page(markRetainedKeys(page.candidates, retained), page.last);
          }
        },
        continuation);
  }

  private Page readIndex(PartitionView view, long maxBytes) {
    var page = new ChangedKeyPage(lastListedKey, MAX_PAGE_KEYS, maxBytes);
    for (int group : SlotGroups.listGroups(range.getLeaves().getSlotGroups())) {
      if (page.acceptsSlotGroup(group)
          && !view.scanChangedKeys(group, repairedThrough, skippedThrough, page::addKey)) {
        switchToScan();
        return new Page(List.of(), false);
      }
    }
    if (page.isScanCheaper(changedLeafKeyCount)) {
      switchToScan();
    }
    List<Key> keys = page.getKeys();
    readKeyCount += keys.size();
    List<Candidate> candidates = new ArrayList<>();
    Iterator<@Nullable ListedRow> rows = view.mapMetadataRows(keys, ListedRow::new).iterator();
    for (Key key : keys) {
      ListedRow row = rows.next();
      if (row == null) {
        // Its tombstone has been purged.
        candidates.add(new Candidate(key, skippedThrough, 0, true));
      } else if (row.metadata.version().isAfter(repairedThrough)) {
        candidates.add(createCandidate(key, row.metadata, row.baseTag));
      }
      lastListedKey = key;
    }
    return new Page(candidates, page.isLast());
  }

  /** The next page scans, and is charged for that. */
  private void switchToScan() {
    readsIndex = false;
    estimatedKeyCount = changedLeafKeyCount;
  }

  private Page scanLeaves(PartitionView view, long maxBytes) {
    var scan =
        new BiPredicate<Key, KeyMetadata>() {
          private final List<Candidate> candidates = new ArrayList<>();
          private long scannedCount;
          private long keyBytes;
          private boolean stopped;

          @Override
          public boolean test(Key key, KeyMetadata metadata) {
            if (!isUnlisted(key)) {
              return true;
            }
            stopped = scannedCount >= MAX_PAGE_KEYS || keyBytes > maxBytes;
            if (stopped) {
              return false;
            }
            scannedCount++;
            lastListedKey = key;
            if (metadata.version().isAfter(repairedThrough)) {
              candidates.add(createCandidate(key, metadata, null));
              keyBytes += ListingMemory.estimateHeapBytes(key);
            }
            return true;
          }
        };
    var unlisted =
        new HashRange(lastListedKey == null ? 0 : lastListedKey.getHash(), HashRange.ALL.last());
    for (LeafRange run : LeafRange.findRanges(changedLeaves)) {
      HashRange hashes = HashRange.convertLeaves(run).findIntersection(unlisted);
      if (!scan.stopped && hashes != null) {
        view.scanMetadata(hashes, scan);
      }
    }
    readKeyCount += scan.scannedCount;
    return new Page(scan.candidates, !scan.stopped);
  }

  private boolean isUnlisted(Key key) {
    return lastListedKey == null || key.compareTo(lastListedKey) > 0;
  }

  private static Candidate createCandidate(Key key, KeyMetadata metadata, @Nullable Byte baseTag) {
    return new Candidate(
        key, metadata.version(), metadata.recordBytes(), metadata.isTombstone(), baseTag);
  }

  /** Marks the candidates whose record at the sink is in {@code retained} as unsigned. */
  private List<Candidate> markRetainedKeys(
      List<Candidate> candidates, RetainedSnapshot.Lease retained) {
    Version position = retained.getPosition();
    long distance = Math.abs(position.sequence() - complete.sequence());
    int groupCount = Long.bitCount(range.getLeaves().getSlotGroups());
    boolean nearlyComplete =
        distance * groupCount / Key.SLOT_GROUP_COUNT * MIN_KEYS_PER_MISSING_BASE
            <= Math.min(estimatedKeyCount, changeCount);
    if (!nearlyComplete && complete.isAfter(position)) {
      // Only the sink knows which keys it has received since the snapshot.
      return candidates;
    }
    Predicate<Candidate> isAssumed = candidate -> candidate.unsigned() || nearlyComplete;
    Iterator<@Nullable KeyMetadata> bases =
        retained
            .getView()
            .getAllMetadata(
                candidates.stream().filter(isAssumed.negate()).map(Candidate::key).toList())
            .iterator();
    List<Candidate> marked = new ArrayList<>(candidates.size());
    for (Candidate candidate : candidates) {
      boolean hasBase = isAssumed.test(candidate) || isRecordAtSink(bases.next());
      marked.add(
          hasBase
              ? new Candidate(
                  candidate.key(),
                  candidate.version(),
                  candidate.recordBytes(),
                  true,
                  candidate.baseTag())
              : candidate);
    }
    return marked;
  }

  private boolean isRecordAtSink(@Nullable KeyMetadata retained) {
    return retained != null && !retained.isTombstone() && !retained.version().isAfter(complete);
  }
}
