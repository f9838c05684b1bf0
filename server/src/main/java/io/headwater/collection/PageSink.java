package io.headwater.collection;

import org.jspecify.annotations.Nullable;

/** Receives the changed pages of one collection, and assigns their numbers. */
sealed interface PageSink permits PageRun, PageUpdates {
  /** The number of a page that is not stored yet. */
  long NEW_PAGE = 0;

  /** Replaces the page {@code pageNumber} with {@code record}, and returns the record's number. */
  long putPage(long pageNumber, byte[] record);

  void deletePage(long pageNumber);

  /** Returns the record that {@link #putPage} has given {@code pageNumber}, or null. */
  byte @Nullable [] findPage(long pageNumber);
}
