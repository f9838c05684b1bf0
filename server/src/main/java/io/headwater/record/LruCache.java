package io.headwater.record;

import java.util.LinkedHashMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A map that evicts its least recently used values above a size in bytes. Thread-safe. */
public final class LruCache<K, V> {
  private final LinkedHashMap<K, V> values =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private final long capacityBytes;
  private final ToLongFunction<V> sizeFunction;
  private long usedBytes;

  public LruCache(long capacityBytes, ToLongFunction<V> sizeFunction) {
    this.capacityBytes = capacityBytes;
    this.sizeFunction = sizeFunction;
  }

  public synchronized @Nullable V getValue(K key) {
    return values.get(key);
  }

  /** Replaces the value of {@code key}. A value above the capacity is not stored. */
  public synchronized void putValue(K key, V value) {
    removeValue(key);
    long valueBytes = sizeFunction.applyAsLong(value);
    if (valueBytes > capacityBytes) {
      return;
    }
    values.put(key, value);
    usedBytes += valueBytes;
    while (usedBytes > capacityBytes) {
      removeValue(values.firstEntry().getKey());
    }
  }

  /** Returns whether {@code key} had a value. */
  public synchronized boolean removeValue(K key) {
    V removed = values.remove(key);
    if (removed != null) {
      usedBytes -= sizeFunction.applyAsLong(removed);
    }
    return removed != null;
  }
}
