package io.headwater.replication.fullsync;

import io.headwater.hashtree.TreeSummary;
import io.headwater.partition.changelog.RetainedSnapshot;
import io.headwater.record.HashRange;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import io.headwater.replication.fullsync.RepairSender.Candidate;
import io.headwater.replication.session.SessionScope;
import io.headwater.replication.state.ChangeIndex;
import io.headwater.replication.state.IndexExtent;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.stream.GapTracker;
import io.headwater.replication.stream.GapTracker.ActiveRange;
import io.headwater.replication.stream.RangePhase;
import io.headwater.replication.stream.RepairStream;
import io.headwater.storage.PartitionStore;
import io.headwater.storage.PartitionView;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Lists the keys of one range that changed after {@link GapTracker#getRepairedThrough}, in key
 * order and page by page. It reads the {@link ChangeIndex} if that covers the gap, and otherwise
 * scans the metadata of the leaves that changed. One page is read at a time, in the background.
 */
final class ChangedKeyListing {
  /** A range grows until its listing reads this many keys, unless one slot group has more. */
  private static final int RANGE_KEYS = 2048;

  private static final int MAX_PAGE_KEYS = 8192;

  /**
   * A retained snapshot that lacks at most one in this many changes of the gap is assumed to hold
   * the base of each record up to {@link #MAX_ASSUMED_BASE_BYTES}. That saves one read per key, and
   * a wrong assumption costs the whole record.
   */
  private static final long MIN_CHANGES_PER_MISSING_BASE = 500;

  private static final int MAX_ASSUMED_BASE_BYTES = 16 << 10;

  /** Candidates in key order, and whether the range has no later one. */
  record Page(List<Candidate> candidates, boolean last) {}

  private final LeaderContext context;
  private final ActiveRange range;
  private final Version complete;
  private final Version repairedThrough;
  private final Version skippedThrough;
  private final Version generationStart;

  /** The leaves to scan, or null if the index is read. */
  private final @Nullable BitSet changedLeaves;

  private final long estimatedKeyCount;
  private @Nullable Key lastListedKey;

  private ChangedKeyListing(
      LeaderContext context,
      ActiveRange range,
      Version repairedThrough,
      Version skippedThrough,
      Version generationStart,
      @Nullable BitSet changedLeaves,
      long estimatedKeyCount) {
    this.context = context;
    this.range = range;
    this.complete = range.getCompletePosition();
    this.repairedThrough = repairedThrough;
    this.skippedThrough = skippedThrough;
    this.generationStart = generationStart;
    this.changedLeaves = changedLeaves;
    this.estimatedKeyCount = estimatedKeyCount;
  }

  /**
   * Activates the waiting slot groups from {@code firstSlotGroup} that have one complete position.
   * Returns null if the index will cover their gap soon, but does not yet.
   */
  static @Nullable ChangedKeyListing startListing(
      LeaderContext context, RepairStream stream, int firstSlotGroup) {
    GapTracker gaps = stream.getGaps();
    Version skippedThrough = gaps.getSkippedThrough();
    int firstLeaf = LeafRange.getSlotGroupLeaves(firstSlotGroup).start();
    Version complete = gaps.getCoverage().getCompletePosition(firstLeaf, skippedThrough);
    IndexExtent index =
        ReplicationState.decodeState(context.getReplica().getAppliedReplicationState())
            .source
            .changeIndex;
    Version repairedThrough = gaps.getRepairedThrough(firstSlotGroup);
    IndexExtent evaluatedIndex = context.state().source.changeIndex;
    IndexExtent.Generation generation =
        (evaluatedIndex.start().equals(index.start()) ? evaluatedIndex : index)
            .findGeneration(repairedThrough);
    long indexedKeyCount = Math.max(0, index.keyCount() - generation.earlierKeyCount());
    IntPredicate prefersIndex =
        group ->
            !stream.isFrozen()
                && !index.start().isAfter(repairedThrough)
                && !(repairedThrough.isAfter(complete)
                    && isScanCheaper(context.getStore(), group, repairedThrough, indexedKeyCount));
    boolean readsIndex = prefersIndex.test(firstSlotGroup);
    if (readsIndex && skippedThrough.isAfter(index.end().position())) {
      return null;
    }
    BitSet changedLeaves = readsIndex ? null : new BitSet();
    long keyCount = 0;
    int endLeaf = firstLeaf;
    for (int group = firstSlotGroup;
        group < Key.SLOT_GROUP_COUNT
            && keyCount < RANGE_KEYS
            && gaps.isWaiting(group)
            && gaps.getRepairedThrough(group).equals(repairedThrough)
            && gaps.getCoverage().getCompletePosition(endLeaf, skippedThrough).equals(complete)
            && prefersIndex.test(group) == readsIndex;
        group++) {
      LeafRange leaves = LeafRange.getSlotGroupLeaves(group);
      keyCount +=
          changedLeaves == null
              ? indexedKeyCount / Key.SLOT_GROUP_COUNT
              : selectChangedLeaves(context.getStore(), leaves, repairedThrough, changedLeaves);
      endLeaf = leaves.end();
    }
    ActiveRange range =
        gaps.activateRange(
            new LeafRange(firstLeaf, endLeaf), complete, new RangePhase.Repairing(null));
    return new ChangedKeyListing(
        context,
        range,
        repairedThrough,
        skippedThrough,
        generation.start(),
        changedLeaves,
        keyCount);
  }

  /** The index still names the keys that an earlier pass has repaired. */
  private static boolean isScanCheaper(
      PartitionStore store, int slotGroup, Version repairedThrough, long indexedKeyCount) {
    LeafRange leaves = LeafRange.getSlotGroupLeaves(slotGroup);
    double keyShare =
        (double) store.summarizeLeaves(leaves).keyCount()
            / (double) Math.max(1, store.getKeyCount());
    return (double) selectChangedLeaves(store, leaves, repairedThrough, new BitSet())
        <= keyShare * (double) indexedKeyCount;
  }

  /** Adds the {@code leaves} that changed after {@code complete}, and returns their key count. */
  private static long selectChangedLeaves(
      PartitionStore store, LeafRange leaves, Version complete, BitSet changedLeaves) {
    long keyCount = 0;
    for (int leaf = leaves.start(); leaf < leaves.end(); leaf++) {
      TreeSummary summary = store.summarizeLeaves(new LeafRange(leaf, leaf + 1));
      if (summary.maxVersion().isAfter(complete)) {
        changedLeaves.set(leaf);
        keyCount += summary.keyCount() + 1;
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
            Page page =
                changedLeaves == null
                    ? readIndex(view, maxBytes)
                    : scanLeaves(view, changedLeaves, maxBytes);
            return retained == null || complete.equals(Version.ZERO)
                ? page
                : new Page(markRetainedKeys(page.candidates, retained), page.last);
          }
        },
        continuation);
  }

  private Page readIndex(PartitionView view, long maxBytes) {
    var page =
        new BiConsumer<Key, Version>() {
          private final NavigableSet<Key> keys = new TreeSet<>();
          private long keyBytes;
          private @Nullable Key firstOmittedKey;

          @Override
          public void accept(Key key, Version firstChange) {
            if (!firstChange.isAfter(skippedThrough)
                && isUnlisted(key)
                && (firstOmittedKey == null || key.compareTo(firstOmittedKey) < 0)
                && keys.add(key)) {
              keyBytes += ListingMemory.estimateHeapBytes(key);
              while (keys.size() > MAX_PAGE_KEYS || (keyBytes > maxBytes && keys.size() > 1)) {
                firstOmittedKey = keys.removeLast();
                keyBytes -= ListingMemory.estimateHeapBytes(firstOmittedKey);
              }
            }
          }
        };
    LeafRange leaves = range.getLeaves();
    for (int group = leaves.getFirstSlotGroup(); group < leaves.getEndSlotGroup(); group++) {
      ChangeIndex.scanKeys(view, group, generationStart, page);
    }
    List<Candidate> candidates = new ArrayList<>();
    Iterator<@Nullable KeyMetadata> allMetadata =
        view.getAllMetadata(List.copyOf(page.keys)).iterator();
    for (Key key : page.keys) {
      KeyMetadata metadata = allMetadata.next();
      if (metadata == null) {
        // Its tombstone has been purged.
        candidates.add(new Candidate(key, skippedThrough, 0, true));
      } else if (metadata.version().isAfter(repairedThrough)) {
        candidates.add(createCandidate(key, metadata));
      }
      lastListedKey = key;
    }
    return new Page(candidates, page.firstOmittedKey == null);
  }

  private Page scanLeaves(PartitionView view, BitSet leaves, long maxBytes) {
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
              candidates.add(createCandidate(key, metadata));
              keyBytes += ListingMemory.estimateHeapBytes(key);
            }
            return true;
          }
        };
    var unlisted =
        new HashRange(lastListedKey == null ? 0 : lastListedKey.getHash(), HashRange.ALL.last());
    for (LeafRange run : LeafRange.findRanges(leaves)) {
      HashRange hashes = HashRange.convertLeaves(run).findIntersection(unlisted);
      if (!scan.stopped && hashes != null) {
        view.scanMetadata(hashes, scan);
      }
    }
    return new Page(scan.candidates, !scan.stopped);
  }

  private boolean isUnlisted(Key key) {
    return lastListedKey == null || key.compareTo(lastListedKey) > 0;
  }

  private static Candidate createCandidate(Key key, KeyMetadata metadata) {
    return new Candidate(key, metadata.version(), metadata.recordBytes(), metadata.isTombstone());
  }

  /** Marks the candidates whose record at the sink is in {@code retained} as unsigned. */
  private List<Candidate> markRetainedKeys(
      List<Candidate> candidates, RetainedSnapshot.Lease retained) {
    Version position = retained.getPosition();
    boolean nearlyComplete =
        position.epoch() == complete.epoch()
            && (position.sequence() - complete.sequence()) * MIN_CHANGES_PER_MISSING_BASE
                <= skippedThrough.sequence() - complete.sequence();
    Predicate<Candidate> isAssumed =
        candidate ->
            candidate.unsigned()
                || (nearlyComplete && candidate.recordBytes() <= MAX_ASSUMED_BASE_BYTES);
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
              ? new Candidate(candidate.key(), candidate.version(), candidate.recordBytes(), true)
              : candidate);
    }
    return marked;
  }

  private boolean isRecordAtSink(@Nullable KeyMetadata retained) {
    return retained != null && !retained.isTombstone() && !retained.version().isAfter(complete);
  }
}
