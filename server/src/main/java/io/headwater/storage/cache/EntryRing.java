package io.headwater.storage.cache;

import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;

/**
 * Allocates entries of variable size in a range of offsets, and frees them in the same order. They
 * lie in [start, head) and [tail, limit); the rest is free.
 */
final class EntryRing {
  private final int start;
  private final IntUnaryOperator evictor;
  private int end;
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

  /**
   * Moves the end of the range to {@code newEnd}. {@code remover} gets the offset of each entry
   * that extends beyond it, while the range still contains that entry.
   */
  void setEnd(int newEnd, IntUnaryOperator sizeReader, IntConsumer remover) {
    limit = truncateEntries(tail, limit, newEnd, sizeReader, remover);
    head = truncateEntries(start, head, newEnd, sizeReader, remover);
    end = newEnd;
  }

  /** Returns the end of the entries in [from, to) that remain. */
  private static int truncateEntries(
      int from, int to, int newEnd, IntUnaryOperator sizeReader, IntConsumer remover) {
    if (to <= newEnd) {
      return to;
    }
    int retainedEnd = from;
    int offset = from;
    while (offset < to) {
      int entryEnd = offset + sizeReader.applyAsInt(offset);
      if (entryEnd <= newEnd) {
        retainedEnd = entryEnd;
      } else {
        remover.accept(offset);
      }
      offset = entryEnd;
    }
    return retainedEnd;
  }

  /** Returns the offset of the next {@code size} bytes, which may overlap the oldest entry. */
  int claimHead(int size) {
    head += size;
    return head - size;
  }
}
