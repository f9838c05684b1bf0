package io.headwater.collection;

import io.headwater.keyspace.Keyspace;
import io.headwater.record.Key;
import io.headwater.record.Records;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the value of a key with a collection of any size, in bounded memory. Except in a list,
 * the entries may arrive in any order. In a hash or set, an entry replaces an earlier one of its
 * member. A sorted set must get each member once.
 */
public final class CollectionWriter {
  /** A smaller collection is sorted in the heap. */
  public static final int MAX_BUFFERED_BYTES = 2 << 20;

  private final Keyspace keyspace;
  private final Key key;
  private final ValueType type;
  private CollectionBuilder buffer;
  private @Nullable Trees trees;

  public CollectionWriter(Keyspace keyspace, Key key, ValueType type) {
    this.keyspace = keyspace;
    this.key = key;
    this.type = type;
    buffer = CollectionBuilder.createUnordered(type);
  }

  /** Adds the entries of {@code source} from {@code start} to {@code end}, exclusive. */
  public CollectionWriter addEntries(CollectionView source, int start, int end) {
    source.visitRuns(start, end, this::addRun);
    return this;
  }

  public CollectionWriter addEntries(CollectionView source) {
    return addEntries(source, 0, source.getCount());
  }

  private void addRun(PackedCollection page, int start, int end) {
    if (trees == null
        && buffer.getCount() + end - start > 1
        && buffer.getByteCount() + page.countBytes(start, end) >= MAX_BUFFERED_BYTES) {
      trees = new Trees();
      PackedCollection buffered = buffer.createCollection(Records.NO_EXPIRY);
      buffer = CollectionBuilder.createUnordered(type);
      buffered.visitRuns(0, buffered.getCount(), trees::addRun);
    }
    if (trees == null) {
      buffer.addEntries(page, start, end);
    } else {
      trees.addRun(page, start, end);
    }
  }

  /**
   * Stores the collection, or deletes the key if it is empty, and returns its count. If a sorted
   * set above {@link #MAX_BUFFERED_BYTES} got a member twice, the count omits the repetition, and
   * the caller must fail.
   */
  public int storeCollection(long expiryMillis) {
    if (trees != null) {
      return trees.storeTrees(expiryMillis);
    }
    PackedCollection entries =
        buffer.createCollection(Records.NO_EXPIRY).sortEntries(type.packedOrder);
    CollectionStore.putCollection(keyspace, key, entries, expiryMillis);
    return entries.getCount();
  }

  private final class Trees {
    final PageRun run = PageRun.startCollection(keyspace, key);
    final TreeBuilder entryTree = new TreeBuilder(run, type, type.pagedOrder);
    final EntrySorter entrySorter = new EntrySorter(keyspace, type, type.pagedOrder);
    final EntrySorter memberSorter = new EntrySorter(keyspace, type, EntryOrder.MEMBER_HASH);

    void addRun(PackedCollection page, int start, int end) {
      if (type == ValueType.LIST) {
        entryTree.addEntries(page, start, end);
      } else {
        entrySorter.addEntries(page, start, end);
      }
      if (type == ValueType.SORTED_SET) {
        memberSorter.addEntries(page, start, end);
      }
    }

    int storeTrees(long expiryMillis) {
      entrySorter.visitSorted(entryTree::addEntries);
      TreeBuilder memberTree = null;
      if (type == ValueType.SORTED_SET) {
        memberTree = new TreeBuilder(run, type, EntryOrder.MEMBER_HASH);
        memberSorter.visitSorted(memberTree::addEntries);
      }
      CollectionStore.putTrees(keyspace, key, expiryMillis, run, entryTree, memberTree);
      return (memberTree == null ? entryTree : memberTree).getCount();
    }
  }
}
