package io.headwater.collection;

/**
 * What splitting and joining need of a page of a {@link PageTree}. Its <i>items</i> are the entries
 * of a leaf, or the children of an {@link InteriorPage}.
 */
sealed interface Page permits PackedCollection, InteriorPage {
  /** Returns the record, which the caller must not modify. */
  byte[] getRecord();

  /** Returns the number of items. */
  int getCount();

  /** Returns the size of the items from {@code start} to {@code end}, exclusive. */
  int countBytes(int start, int end);

  /** Returns the number of the collection's entries in and below this page. */
  int countEntries();

  /**
   * Returns a key that divides the items before {@code index}, which is above 0, from the others.
   */
  SortKey getSeparator(int index);

  /** Returns a page of the items from {@code start} to {@code end}, exclusive. */
  Page copyItems(int start, int end);

  /** Returns a page of these items and those of {@code next}, which {@code separator} divides. */
  Page joinItems(SortKey separator, Page next);

  default int countBytes() {
    return countBytes(0, getCount());
  }
}
