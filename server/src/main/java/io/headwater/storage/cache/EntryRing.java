package io.headwater.storage.cache;

import java.util.function.IntUnaryOperator;

/**
 * Allocates entries of variable size in a range of offsets, and frees them in the same order. They
 * lie in [start, head) and [tail, limit); the rest is free.
 */
final class EntryRing {
  private final int start;
  private final int end;
  private final IntUnaryOperator evictor;
  private int head;
  private int tail;
  private int limit;

  /**
   * {@code evictor} gets the offset of the oldest entry, and returns its size. To keep the entry,
   * it moves it to {@link #claimHead}.
   */
  EntryRing(int start, int end, IntUnaryOperator evictor) {
    this.start = start;
    this.end = end;
    this.evictor = evictor;
    head = start;
    tail = start;
    limit = start;
  }

  int getCapacity() {
    return end - start;
  }

  boolean containsOffset(int offset) {
    return offset >= start && offset < end;
  }

  /** Returns the bytes that were allocated since the start of the entry at {@code offset}. */
  int getAgeBytes(int offset) {
    return offset < head ? head - offset : head - start + limit - offset;
  }

  /** Returns the offset of a new entry. {@code size} must not exceed the capacity. */
  int allocateEntry(int size) {
    while ((tail == limit ? end : tail) - head < size) {
      if (tail == limit) {
        limit = head;
        head = start;
        tail = start;
      } else {
        tail += evictor.applyAsInt(tail);
      }
    }
    return claimHead(size);
  }

  /** Returns the offset of the next {@code size} bytes, which may overlap the oldest entry. */
  int claimHead(int size) {
    head += size;
    return head - size;
  }
}
