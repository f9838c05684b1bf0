package io.headwater.storage.rocks;

import io.headwater.storage.Family;
import io.headwater.storage.Mutation;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;
import org.rocksdb.WriteBatch;

/**
 * Adds ascending rows to a family as one table file. A file of one slot group goes to the last
 * level, and one of several stays in level 0, as {@link CompactionPicker} keeps a small family.
 * Used by one thread.
 */
final class TableFileWriter implements AutoCloseable {
  private final RocksDatabase target;
  private final Family family;
  private final Path file;
  private @Nullable SstFileWriter writer;
  private byte @Nullable [] firstKey;
  private byte lastGroup;

  /** {@code fileNumber} differs between the concurrent writers of one family. */
  TableFileWriter(RocksDatabase target, Family family, int fileNumber) {
    this.target = target;
    this.family = family;
    file = target.getDirectory().resolve("%s-%d.ingest".formatted(family, fileNumber));
  }

  void putRow(byte[] key, byte[] value) {
    firstKey = firstKey == null ? key : firstKey;
    lastGroup = key[0];
    try {
      openWriter().put(key, ValueCompressor.encodeValue(family, value));
    } catch (RocksDBException exception) {
      throw RocksErrors.translateException(target.getDirectory(), exception);
    }
  }

  /** Makes the rows a durable part of the database. */
  void ingestFile() {
    if (writer == null || firstKey == null) {
      return;
    }
    if (firstKey[0] != lastGroup) {
      // RocksDB ingests a file above every file that overlaps it.
      var deletion = new Mutation.Delete(family, firstKey);
      try (WriteBatch batch = new RocksBatchEncoder(List.of(deletion)).createBatch(target)) {
        while (!target.tryWrite(batch)) {
          target.flushMemtables();
        }
      }
      target.flushMemtables();
    }
    try (var options = new IngestExternalFileOptions().setMoveFiles(true)) {
      writer.finish();
      target
          .getNativeDatabase()
          .ingestExternalFile(target.getHandle(family), List.of(file.toString()), options);
    } catch (RocksDBException exception) {
      throw RocksErrors.translateException(target.getDirectory(), exception);
    }
  }

  @Override
  public void close() {
    if (writer != null) {
      writer.close();
    }
  }

  /** RocksDB refuses a file without rows, so the first row opens it. It copies the options. */
  private SstFileWriter openWriter() throws RocksDBException {
    if (writer == null) {
      try (ColumnFamilyOptions familyOptions =
              target.getHandle(family).getDescriptor().getOptions();
          var databaseOptions = new DBOptions();
          var options =
              new Options(
                  databaseOptions,
                  familyOptions.setBottommostCompressionType(
                      RocksOptions.getCompression(family, true)));
          var fileOptions = new EnvOptions().setBytesPerSync(1 << 20).setAllowFallocate(false)) {
        writer = new SstFileWriter(fileOptions, options);
      }
      writer.open(file.toString());
    }
    return writer;
  }
}
