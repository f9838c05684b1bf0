package io.headwater.storage.rocks;

import com.dynatrace.hash4j.hashing.Hashing;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.DatabaseExporter;
import io.headwater.storage.Engine;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads hard links to the files of a database, and deletes each link once it is read. */
final class RocksExporter extends RocksFileExporter implements DatabaseExporter {
  private static final Logger LOGGER = LoggerFactory.getLogger(RocksExporter.class);

  private static final int CHUNK_BYTES = 1 << 20;
  private static final int FINGERPRINT_BYTES = 16 << 10;

  private final RocksEngineProvider provider;
  private final Path directory;
  private final List<String> fileNames;

  /** Takes ownership of {@code directory}, whose live files are {@code fileNames}. */
  RocksExporter(RocksEngineProvider provider, Path directory, List<String> fileNames) {
    super(CHUNK_BYTES);
    this.provider = provider;
    this.directory = directory;
    this.fileNames = fileNames;
  }

  @Override
  public Engine.Snapshot openRows() {
    return provider.openDatabase(directory, RocksOptions.Mode.READ_ONLY);
  }

  @Override
  public long measureRetainedBytes() {
    long byteCount = 0;
    for (String name : RocksFiles.listNames(directory)) {
      try {
        Map<String, Object> file = Files.readAttributes(directory.resolve(name), "unix:nlink,size");
        if (Objects.equals(file.get("nlink"), 1) && file.get("size") instanceof Long size) {
          byteCount += size;
        }
      } catch (IOException exception) {
        // The read of this file reports the failure.
      }
    }
    return byteCount;
  }

  @Override
  public void close() {
    try {
      RocksFiles.deleteDirectory(directory);
    } catch (IOException | UncheckedIOException exception) {
      LOGGER.warn("Cannot delete {} before the next start: {}", directory, exception.toString());
    }
  }

  @Override
  protected List<FileEntry> listFiles() {
    List<FileEntry> files = new ArrayList<>();
    for (String name : fileNames) {
      long byteCount = directory.resolve(name).toFile().length();
      long fingerprint =
          Hashing.xxh3_64()
              .hashBytesToLong(
                  readBytes(name, Math.max(0, byteCount - FINGERPRINT_BYTES), byteCount));
      files.add(new FileEntry(name, byteCount, fingerprint, false));
    }
    return files;
  }

  @Override
  protected byte[] readFilePart(FileEntry file, long startOffset, long endOffset) {
    byte[] part = readBytes(file.name(), startOffset, endOffset);
    if (endOffset == file.byteCount()) {
      if (RocksFiles.isDataFile(file.name())) {
        verifyTable(file.name());
      }
      RocksFiles.runOnDirectory(directory, () -> Files.delete(directory.resolve(file.name())));
    }
    return part;
  }

  private byte[] readBytes(String name, long startOffset, long endOffset) {
    byte[] bytes = new byte[(int) (endOffset - startOffset)];
    try (var file = new RandomAccessFile(directory.resolve(name).toFile(), "r")) {
      file.seek(startOffset);
      file.readFully(bytes);
      return bytes;
    } catch (FileNotFoundException exception) {
      throw new UncheckedIOException(exception); // For example, no descriptor is available.
    } catch (IOException exception) {
      throw new DamagedDataException(
          "cannot read %s at offset=%d: %s"
              .formatted(directory.resolve(name), startOffset, exception));
    }
  }

  /** Runs after the rate-limited reads, so that it finds the table in the page cache. */
  private void verifyTable(String name) {
    try (var options = new Options();
        var reader = new SstFileReader(options)) {
      reader.open(directory.resolve(name).toString());
      reader.verifyChecksum();
    } catch (RocksDBException exception) {
      throw RocksErrors.translateException(directory, exception);
    }
  }
}
