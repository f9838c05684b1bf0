package io.headwater.storage;

/** One change in a batch of an {@link Engine}. */
public sealed interface Mutation {
  Family family();

  /**
   * Inserts or replaces a row.
   *
   * @param compressed whether {@code value} is a Zstandard frame of the row's value, which only
   *     {@link Family#RECORDS} accepts
   */
  record Put(Family family, byte[] key, byte[] value, boolean compressed) implements Mutation {
    public Put(Family family, byte[] key, byte[] value) {
      this(family, key, value, false);
    }
  }

  /** Deletes a row, if it exists. */
  record Delete(Family family, byte[] key) implements Mutation {}

  /**
   * Deletes the rows from {@code startKey}, inclusive, to the greater {@code endKey}, exclusive.
   */
  record DeleteRange(Family family, byte[] startKey, byte[] endKey) implements Mutation {}
}
