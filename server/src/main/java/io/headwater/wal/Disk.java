package io.headwater.wal;

import java.util.List;

/**
 * One directory of files. Methods may block and are thread-safe. They throw {@link
 * DiskFullException} if no space is left, {@link DiskAccessException}, and {@link
 * java.io.UncheckedIOException} on other errors.
 */
public interface Disk {
  /** An open file, used by one thread at a time. */
  interface File extends AutoCloseable {
    long getSize();

    /** Fills {@code target} from {@code position}; returns false if the file ends before that. */
    boolean read(long position, byte[] target);

    /** Writes the first {@code length} bytes of {@code source}. A crash may lose any part. */
    void write(long position, byte[] source, int length);

    /** Makes the contents and the size durable. Never throws {@link DiskFullException}. */
    void sync();

    @Override
    void close();
  }

  /** Returns the file names in ascending order. */
  List<String> listFiles();

  /** Opens the existing file {@code name}. */
  File openFile(String name);

  /** Opens the file {@code name}, and creates it if it does not exist. */
  File openOrCreateFile(String name);

  /** Renames atomically, replacing {@code targetName}. */
  void renameFile(String sourceName, String targetName);

  void deleteFile(String name);

  /** Makes all creations, renames and deletions durable. */
  void syncDirectory();

  long getFreeBytes();
}
