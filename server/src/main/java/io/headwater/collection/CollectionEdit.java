package io.headwater.collection;

import io.headwater.record.Records;

/**
 * The entries that a command removes from a collection, by their index in it, and those that it
 * adds. Except in a list, it may add them in any order. In a hash or set, an added entry replaces
 * any other of its member. In a sorted set, the command must remove that one, and add each only
 * once.
 */
public final class CollectionEdit {
  final CollectionView source;
  final IndexSet removed;
  private final CollectionBuilder added;
  private int insertionIndex;

  public CollectionEdit(CollectionView source) {
    this(source, new IndexSet());
  }

  public CollectionEdit(CollectionView source, IndexSet removed) {
    this.source = source;
    this.removed = removed;
    added = new CollectionBuilder(new PackedCollection(source.type, EntryOrder.POSITION));
  }

  /** Inserts {@code elements} into a list, before its entry at {@code index}. Call it only once. */
  public CollectionEdit insertElements(int index, Iterable<byte[]> elements) {
    insertionIndex = index;
    elements.forEach(added::addMember);
    return this;
  }

  public void addMember(byte[] member) {
    added.addMember(member);
  }

  public CollectionEdit addField(byte[] field, byte[] value) {
    added.addField(field, value);
    return this;
  }

  public void addScoredMember(byte[] member, double score) {
    added.addScoredMember(member, score);
  }

  public boolean isEmpty() {
    return removed.isEmpty() && added.getCount() == 0;
  }

  /** Returns the edited collection, packed. It may exceed the value limit. */
  public PackedCollection createCollection() {
    if (source instanceof PackedCollection packed) {
      return createMerge(packed.order).editPage(packed, 0, Integer.MAX_VALUE);
    }
    EntryOrder order = source.type.packedOrder;
    IndexSet keptIndexes = removed.computeComplement(source.getCount());
    PackedCollection kept = source.copyEntries(keptIndexes).sortEntries(order);
    keptIndexes.addRange(insertionIndex, source.getCount());
    int keptBefore = keptIndexes.getCount() - (source.getCount() - insertionIndex);
    return new PageMerge(new IndexSet(), sortAddedEntries(order), keptBefore)
        .editPage(kept, 0, Integer.MAX_VALUE);
  }

  PageMerge createMerge(EntryOrder order) {
    return new PageMerge(removed, sortAddedEntries(order), insertionIndex);
  }

  private PackedCollection sortAddedEntries(EntryOrder order) {
    return added.createCollection(Records.NO_EXPIRY).sortEntries(order);
  }
}
