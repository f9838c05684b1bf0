package io.headwater.frontend.transaction;

import io.headwater.record.Key;
import io.headwater.record.Slots;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The keys that a client may consider watched although the node does not watch them: their {@code
 * WATCH} failed. The node cannot tell whether the client had read that error when it sent its next
 * transaction.
 */
final class UnguardedKeys {
  /** Beyond this many keys, every slot counts as unguarded. */
  private static final int MAX_KEY_COUNT = 64;

  private final Map<Long, Integer> slotsByKeyHash = new HashMap<>();
  private boolean coversAllSlots;
  private boolean coversPipeline;

  /**
   * Returns whether a {@code WATCH} failed although the client had already sent further commands.
   */
  boolean coversPipeline() {
    return coversPipeline;
  }

  void setCoversPipeline(boolean covered) {
    coversPipeline = covered;
  }

  void addKeys(Collection<Key> keys) {
    for (Key key : keys) {
      if (coversAllSlots) {
        return;
      }
      slotsByKeyHash.put(key.getHash(), Slots.computeSlot(key.getBytes()));
      coversAllSlots = slotsByKeyHash.size() > MAX_KEY_COUNT;
    }
  }

  void addUnknownKeys() {
    coversAllSlots = true;
  }

  void removeKeys(List<Key> keys) {
    keys.forEach(key -> slotsByKeyHash.remove(key.getHash()));
  }

  void removeAllKeys() {
    slotsByKeyHash.clear();
    coversAllSlots = false;
    coversPipeline = false;
  }

  boolean isEmpty() {
    return !coversAllSlots && slotsByKeyHash.isEmpty();
  }

  /** Returns whether an unguarded key may be in the slot of one of {@code keys}. */
  boolean sharesSlot(List<Key> keys) {
    if (coversAllSlots || slotsByKeyHash.isEmpty()) {
      return coversAllSlots;
    }
    Set<Integer> slots = new HashSet<>(slotsByKeyHash.values());
    return keys.stream().anyMatch(key -> slots.contains(Slots.computeSlot(key.getBytes())));
  }
}
