package io.headwater.partition.leader;

import io.headwater.partition.log.KeyMutation;
import io.headwater.partition.log.PartitionRole;
import io.headwater.record.Key;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The mutations of a leader that its store does not hold yet, by key. Any thread may read; only the
 * partition's scheduler adds and removes.
 */
public final class UnappliedChanges {
  /** The log entry that a group of mutations belongs to. */
  public static final class PendingEntry {
    /** Set on the consensus scheduler, before the entry can commit. */
    public volatile long index = Long.MAX_VALUE;

    /** The partition's role after the entry. Set before {@link #index}. */
    public volatile @Nullable PartitionRole role;
  }

  /** An element of a key's list of mutations, newest first. */
  public static final class Node {
    public final KeyMutation mutation;
    public final PendingEntry entry;
    private volatile @Nullable Node earlier;

    private Node(KeyMutation mutation, PendingEntry entry, @Nullable Node earlier) {
      this.mutation = mutation;
      this.entry = entry;
      this.earlier = earlier;
    }
  }

  private final Map<Key, Node> newestNodes = new ConcurrentHashMap<>();

  /** By slot group. An element stays after its entry is applied. */
  private final AtomicReferenceArray<@Nullable PendingEntry> lastPublications =
      new AtomicReferenceArray<>(Key.SLOT_GROUP_COUNT);

  /** Call this before the evaluated state shows that {@code entry} publishes {@code group}. */
  public void recordPublication(int group, PendingEntry entry) {
    lastPublications.set(group, entry);
  }

  /** Returns the log index of the last publication of {@code group}, or the highest index. */
  public long getPublicationIndex(int group) {
    PendingEntry entry = lastPublications.get(group);
    return entry == null ? Long.MAX_VALUE : entry.index;
  }

  public boolean containsKey(Key key) {
    return newestNodes.containsKey(key);
  }

  public @Nullable KeyMutation findNewestMutation(Key key) {
    Node node = newestNodes.get(key);
    return node == null ? null : node.mutation;
  }

  /**
   * Returns the last change of {@code key} at or below the log index {@code commitIndex}. If it
   * returns null, the store holds all such changes.
   */
  public @Nullable Node findCommittedNode(Key key, long commitIndex) {
    Node node = newestNodes.get(key);
    while (node != null && node.entry.index > commitIndex) {
      node = node.earlier;
    }
    return node;
  }

  void addMutation(KeyMutation mutation, PendingEntry entry) {
    Node newest = newestNodes.get(mutation.key());
    // An entry commits as a whole, so only its last mutation of a key is ever visible.
    Node earlier = newest != null && newest.entry.equals(entry) ? newest.earlier : newest;
    newestNodes.put(mutation.key(), new Node(mutation, entry, earlier));
  }

  /** Forgets the {@code mutations} of the oldest {@code entry}, which the store now holds. */
  void removeMutations(List<KeyMutation> mutations, PendingEntry entry) {
    for (KeyMutation mutation : mutations) {
      Node later = null;
      Node node = newestNodes.get(mutation.key());
      while (node != null && !node.entry.equals(entry)) {
        later = node;
        node = node.earlier;
      }
      if (later == null) {
        newestNodes.remove(mutation.key());
      } else {
        later.earlier = null;
      }
    }
  }
}
