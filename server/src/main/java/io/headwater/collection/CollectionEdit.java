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
    added = CollectionBuilder.createUnordered(source.type);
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

  boolean hasAddedEntries() {
    return added.getCount() > 0;
  }

  /** Returns the result of an edit of a packed collection. It may exceed the value limit. */
  public PackedCollection createCollection() {
    return createMerge(source.order).editPage((PackedCollection) source, 0, Integer.MAX_VALUE);
  }

  /** Adds the entries of the edited collection to {@code writer}, and returns that. */
  CollectionWriter writeEntries(CollectionWriter writer) {
    int splitIndex = source.type == ValueType.LIST ? insertionIndex : source.getCount();
    IndexSet kept = removed.computeComplement(source.getCount());
    kept.visitRanges((start, end) -> writer.addEntries(source, start, Math.min(end, splitIndex)));
    writer.addEntries(added.createCollection(Records.NO_EXPIRY));
    kept.visitRanges((start, end) -> writer.addEntries(source, Math.max(start, splitIndex), end));
    return writer;
  }

  PageMerge createMerge(EntryOrder order) {
    return new PageMerge(removed, sortAddedEntries(order), insertionIndex);
  }

  private PackedCollection sortAddedEntries(EntryOrder order) {
    return added.createCollection(Records.NO_EXPIRY).sortEntries(order);
  }
}
