package io.headwater.storage.rocks;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.rocksdb.SizeApproximationFlag.INCLUDE_FILES;

import io.headwater.binary.ByteReader;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.EmptyView;
import io.headwater.storage.EngineView;
import io.headwater.storage.RowKeys;
import io.headwater.storage.migration.LegacyRowKeys;
import io.headwater.storage.migration.LegacyView;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * An open database of store format 1 or 2, which never compacts. Thread-safe, but no call may run
 * during or after {@link #close}.
 */
final class LegacyDatabase implements LegacyView, AutoCloseable {
  /** Beyond this, RocksDB closes the files that no cursor reads. */
  private static final int MAX_OPEN_FILES = 32;

  private final Path directory;
  private final DBOptions databaseOptions =
      new DBOptions()
          .setAtomicFlush(true)
          .setMaxOpenFiles(MAX_OPEN_FILES)
          .setTableCacheNumshardbits(1)
          .setMaxFileOpeningThreads(1)
          .setInfoLogLevel(InfoLogLevel.WARN_LEVEL);
  private final ColumnFamilyOptions familyOptions =
      new ColumnFamilyOptions()
          .setDisableAutoCompactions(true)
          .setTableFormatConfig(new BlockBasedTableConfig().setCacheIndexAndFilterBlocks(true));
  private final RocksDB database;

  /** A crash during the creation of a database can leave it without its last families. */
  private final Map<LegacyFamily, ColumnFamilyHandle> handles = new EnumMap<>(LegacyFamily.class);

  /**
   * Opens the database in {@code directory}.
   *
   * @throws DamagedDataException if a file is corrupt, unreadable or missing
   * @throws io.headwater.binary.MalformedDataException if its format version is unknown
   */
  LegacyDatabase(Path directory, boolean writable) {
    this.directory = directory;
    List<LegacyFamily> families = listFamilies(directory);
    List<ColumnFamilyDescriptor> descriptors =
        families.stream()
            .map(family -> new ColumnFamilyDescriptor(getName(family), familyOptions))
            .toList();
    List<ColumnFamilyHandle> opened = new ArrayList<>();
    try {
      database =
          writable
              ? RocksDB.open(databaseOptions, directory.toString(), descriptors, opened)
              : RocksDB.openReadOnly(databaseOptions, directory.toString(), descriptors, opened);
    } catch (RocksDBException exception) {
      closeOptions();
      throw RocksErrors.translateException(directory, exception);
    }
    families.forEach(family -> handles.put(family, opened.removeFirst()));
    try {
      checkFormatVersion();
    } catch (RuntimeException exception) {
      close();
      throw exception;
    }
  }

  /** Returns whether {@code directory} holds a database with the families of an earlier format. */
  static boolean hasLegacyFamilies(Path directory) {
    return listFamilies(directory).contains(LegacyFamily.INDEXES);
  }

  @Override
  public byte @Nullable [] getValue(LegacyFamily family, byte[] key) {
    try {
      return handles.containsKey(family) ? database.get(handles.get(family), key) : null;
    } catch (RocksDBException exception) {
      throw RocksErrors.translateException(directory, exception);
    }
  }

  @Override
  public EngineView.Cursor openCursor(LegacyFamily family, byte[] startKey, byte[] endKey) {
    ColumnFamilyHandle handle = handles.get(family);
    return handle == null ? EmptyView.INSTANCE : new LegacyCursor(handle, startKey, endKey);
  }

  /**
   * Durably removes the ascending {@code partitions} from a database of format 1, and frees the
   * files up to the last one. It also raises the format version, so that earlier releases refuse
   * the incomplete database.
   */
  void removePartitions(List<Integer> partitions) {
    try (var batch = new WriteBatch();
        var writeOptions = new WriteOptions().setDisableWAL(true);
        var flushOptions = new FlushOptions().setAllowWriteStall(true)) {
      for (int partition : partitions) {
        batch.delete(new LegacyRowKeys(partition).getStateKey());
      }
      batch.put(LegacyRowKeys.getFormatKey(), new byte[] {RowKeys.FORMAT_VERSION});
      database.write(writeOptions, batch);
      database.flush(flushOptions, List.copyOf(handles.values()));
      byte[] endKey = new LegacyRowKeys(partitions.getLast()).getPartitionEnd();
      for (Map.Entry<LegacyFamily, ColumnFamilyHandle> family : handles.entrySet()) {
        // Deleting files of STATE could revive an earlier version of a deleted state row.
        if (family.getKey() != LegacyFamily.STATE) {
          database.deleteFilesInRanges(family.getValue(), List.of(new byte[1], endKey), false);
        }
      }
    } catch (RocksDBException exception) {
      throw RocksErrors.translateException(directory, exception);
    }
  }

  /** Returns about how many bytes of the files hold the ascending {@code partitions}. */
  long estimateBytes(List<Integer> partitions) {
    try (var start = new Slice(new LegacyRowKeys(partitions.getFirst()).getPartitionStart());
        var end = new Slice(new LegacyRowKeys(partitions.getLast()).getPartitionEnd())) {
      List<Range> ranges = List.of(new Range(start, end));
      return handles.values().stream()
          .mapToLong(family -> database.getApproximateSizes(family, ranges, INCLUDE_FILES)[0])
          .sum();
    }
  }

  /**
   * Returns the size of the files that {@link #removePartitions} frees through {@code
   * lastPartition}.
   */
  long measureRemovableBytes(int lastPartition) {
    byte[] endKey = new LegacyRowKeys(lastPartition).getPartitionEnd();
    return database.getLiveFilesMetaData().stream()
        .filter(file -> !Arrays.equals(file.columnFamilyName(), getName(LegacyFamily.STATE)))
        .filter(file -> file.level() > 0 && Arrays.compareUnsigned(file.largestKey(), endKey) < 0)
        .mapToLong(LiveFileMetaData::size)
        .sum();
  }

  @Override
  public void close() {
    handles.values().forEach(ColumnFamilyHandle::close);
    database.close();
    closeOptions();
  }

  private void closeOptions() {
    familyOptions.close();
    databaseOptions.close();
  }

  private void checkFormatVersion() {
    byte[] formatRow = getValue(LegacyFamily.STATE, LegacyRowKeys.getFormatKey());
    if (formatRow != null) {
      new ByteReader(formatRow)
          .readFormatVersion("the store in " + directory, 1, RowKeys.FORMAT_VERSION);
    }
  }

  /** Always includes STATE, so that opening a database with a damaged manifest reports that. */
  private static List<LegacyFamily> listFamilies(Path directory) {
    try (var options = new Options()) {
      List<byte[]> names = RocksDB.listColumnFamilies(options, directory.toString());
      return Arrays.stream(LegacyFamily.values())
          .filter(
              family ->
                  family == LegacyFamily.STATE
                      || names.stream().anyMatch(name -> Arrays.equals(name, getName(family))))
          .toList();
    } catch (RocksDBException exception) {
      throw RocksErrors.translateException(directory, exception);
    }
  }

  private static byte[] getName(LegacyFamily family) {
    return family == LegacyFamily.STATE
        ? RocksDB.DEFAULT_COLUMN_FAMILY
        : family.name().getBytes(US_ASCII);
  }

  private final class LegacyCursor implements EngineView.Cursor {
    private final Slice upperBound;
    private final ReadOptions options;
    private final RocksIterator iterator;
    private byte @Nullable [] pendingSeekKey;
    private byte[] key = {};

    LegacyCursor(ColumnFamilyHandle family, byte[] startKey, byte[] endKey) {
      upperBound = new Slice(endKey);
      options = new ReadOptions().setFillCache(false).setIterateUpperBound(upperBound);
      iterator = database.newIterator(family, options);
      pendingSeekKey = startKey;
    }

    @Override
    public boolean advanceRow() {
      if (pendingSeekKey != null) {
        iterator.seek(pendingSeekKey);
        pendingSeekKey = null;
      } else if (iterator.isValid()) {
        iterator.next();
      }
      if (iterator.isValid()) {
        key = iterator.key();
        return true;
      }
      try {
        iterator.status();
        return false;
      } catch (RocksDBException exception) {
        throw RocksErrors.translateException(directory, exception);
      }
    }

    @Override
    public byte[] getKey() {
      return key;
    }

    @Override
    public byte[] getValue() {
      return iterator.value();
    }

    @Override
    public void close() {
      iterator.close();
      options.close();
      upperBound.close();
    }
  }
}
