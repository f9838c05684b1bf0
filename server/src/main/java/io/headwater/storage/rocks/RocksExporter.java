package io.headwater.storage.rocks;

import com.dynatrace.hash4j.hashing.Hashing;
import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.DatabaseExporter;
import io.headwater.storage.Engine;
import io.headwater.storage.RowChecksums;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads hard links to the files of a database, and deletes each link once it is read. Each chunk
 * ends with a checksum that also covers the chunk's number.
 *
 * <pre>
 * first chunk   format version | list of {@link FileEntry}
 * other chunks  the next part of one file, for the files that the importer lacks, in that order
 * </pre>
 */
final class RocksExporter implements DatabaseExporter {
  /**
   * A file of the database.
   *
   * @param fingerprint the hash of the file's last bytes, which in a table include its unique
   *     identifier
   * @param omitted whether the importer has the file from an interrupted import
   */
  record FileEntry(String name, long byteCount, long fingerprint, boolean omitted) {
    FileEntry {
      if (byteCount <= 0 || !(RocksFiles.isDataFile(name) || RocksFiles.isManifestFile(name))) {
        throw new MalformedDataException(
            "partition export lists a file that is empty or not a database's");
      }
    }

    static FileEntry readFrom(ByteReader reader) {
      return new FileEntry(
          reader.readString(), reader.readVarint(), reader.readLong(), reader.readBoolean());
    }

    void writeTo(ByteWriter writer) {
      writer.writeString(name).writeVarint(byteCount).writeLong(fingerprint).writeBoolean(omitted);
    }
  }

  static final int FORMAT_VERSION = 2;

  private static final Logger LOGGER = LoggerFactory.getLogger(RocksExporter.class);

  private static final int CHUNK_BYTES = 1 << 20;
  private static final int FINGERPRINT_BYTES = 16 << 10;

  private final RocksEngineProvider provider;
  private final Path directory;
  private final List<String> fileNames;
  private final Set<Long> importedFingerprints = new HashSet<>();
  private final Queue<FileEntry> remainingFiles = new ArrayDeque<>();
  private long chunkCount;
  private long fileOffset;

  /** Takes ownership of {@code directory}, whose live files are {@code fileNames}. */
  RocksExporter(RocksEngineProvider provider, Path directory, List<String> fileNames) {
    this.provider = provider;
    this.directory = directory;
    this.fileNames = fileNames;
  }

  /** Returns what stands for the row key in the checksum of chunk {@code chunkNumber}. */
  static byte[] encodeChecksumKey(long chunkNumber) {
    return new ByteWriter(Long.BYTES).writeLong(chunkNumber).getBuffer();
  }

  @Override
  public void resumeFrom(byte[] resumeToken) {
    for (ByteReader reader = new ByteReader(resumeToken); reader.getRemaining() > 0; ) {
      importedFingerprints.add(reader.readLong());
    }
  }

  @Override
  public byte @Nullable [] readChunk() {
    if (chunkCount > 0 && remainingFiles.isEmpty()) {
      return null;
    }
    ByteWriter chunk = chunkCount == 0 ? encodeFileList() : readFilePart(remainingFiles.element());
    return RowChecksums.appendChecksum(encodeChecksumKey(chunkCount++), chunk);
  }

  @Override
  public Engine.Snapshot openRows() {
    return provider.openDatabase(directory, RocksOptions.Mode.READ_ONLY);
  }

  @Override
  public void close() {
    try {
      RocksFiles.deleteDirectory(directory);
    } catch (IOException | UncheckedIOException exception) {
      LOGGER.warn("Cannot delete {} before the next start: {}", directory, exception.toString());
    }
  }

  private ByteWriter encodeFileList() {
    List<FileEntry> files = new ArrayList<>();
    for (String name : fileNames) {
      long byteCount = directory.resolve(name).toFile().length();
      long fingerprint =
          Hashing.xxh3_64()
              .hashBytesToLong(
                  readBytes(name, Math.max(0, byteCount - FINGERPRINT_BYTES), byteCount));
      files.add(
          new FileEntry(
              name,
              byteCount,
              fingerprint,
              RocksFiles.isDataFile(name) && importedFingerprints.contains(fingerprint)));
    }
    files.stream().filter(file -> !file.omitted).forEach(remainingFiles::add);
    ByteWriter writer = new ByteWriter().writeByte(FORMAT_VERSION);
    writer.writeList(files, FileEntry::writeTo);
    return writer;
  }

  private ByteWriter readFilePart(FileEntry file) {
    byte[] part =
        readBytes(file.name, fileOffset, Math.min(file.byteCount, fileOffset + CHUNK_BYTES));
    fileOffset += part.length;
    if (fileOffset == file.byteCount) {
      if (RocksFiles.isDataFile(file.name)) {
        verifyTable(file.name);
      }
      RocksFiles.runOnDirectory(directory, () -> Files.delete(directory.resolve(file.name)));
      remainingFiles.remove();
      fileOffset = 0;
    }
    return new ByteWriter(part.length + Integer.BYTES).writeBytes(part);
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
