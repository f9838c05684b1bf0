package io.headwater.collection;

/** Receives the strings and scores of a collection. It may keep the arrays, which never change. */
public interface EntryOutput {
  void writeBulk(byte[] source, int offset, int length);

  void writeDouble(double score);

  /**
   * Writes the {@code count} strings, each after its varint length, that {@code source} has from
   * {@code offset} to {@code end}. Returns false, and writes nothing, if they are large.
   */
  boolean tryWriteSizedStrings(byte[] source, int offset, int end, int count);
}
