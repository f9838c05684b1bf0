package io.headwater.storage;

/** The exporter of an {@link Engine}, whose copy can also be read as rows. */
public interface DatabaseExporter extends Exporter {
  /** Returns the rows of the copy. Close the result before calling any other method. */
  Engine.Snapshot openRows();

  /** Returns the size of the files that the engine has deleted and only this copy keeps. */
  default long measureRetainedBytes() {
    return 0;
  }
}
