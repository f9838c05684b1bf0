package io.headwater.keyspace;

import io.headwater.wal.Disk;
import io.headwater.wal.DiskFullException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.BooleanSupplier;

/**
 * A temporary file for the records that one run of a write operation cannot keep in the heap. It
 * has no name, so closing it or a crash frees its space. One thread uses it at a time.
 */
public final class SpillFile implements AutoCloseable {
  private static final String FILE_NAME = "spill.tmp";

  /** A removal may need this much on a full disk: its pages, and the input of their sort. */
  private static final long MAX_BYTES_ON_FULL_DISK =
      2L * KeyValueService.MAX_OPERATION_BYTES_WITH_PAGES;

  private final Disk.File file;
  private final BooleanSupplier diskFull;

  /** The start of each record, and the end of the last one. */
  private final LongArrayList offsets = LongArrayList.of(0);

  /** {@code diskFull} tells whether the free space of {@code disk} is below its reserve. */
  public SpillFile(Disk disk, BooleanSupplier diskFull) {
    this.file = createUnlinkedFile(disk);
    this.diskFull = diskFull;
  }

  private static synchronized Disk.File createUnlinkedFile(Disk disk) {
    Disk.File file = disk.openOrCreateFile(FILE_NAME);
    try {
      disk.deleteFile(FILE_NAME);
    } catch (RuntimeException exception) {
      file.close();
      throw exception;
    }
    return file;
  }

  /**
   * Appends {@code record}, and returns its index.
   *
   * @throws DiskFullException if the file would take the disk's reserve
   */
  public int appendRecord(byte[] record) {
    int index = offsets.size() - 1;
    long start = offsets.getLong(index);
    if (start > MAX_BYTES_ON_FULL_DISK && diskFull.getAsBoolean()) {
      throw new DiskFullException("no space for a spill file of over " + start + " bytes");
    }
    file.write(start, record, record.length);
    offsets.add(start + record.length);
    return index;
  }

  public byte[] readRecord(int index) {
    long start = offsets.getLong(index);
    byte[] record = new byte[(int) (offsets.getLong(index + 1) - start)];
    if (!file.read(start, record)) {
      throw new IllegalStateException("the spill file ends within the record at index=" + index);
    }
    return record;
  }

  @Override
  public void close() {
    file.close();
  }
}
