package io.headwater.storage.rocks;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.storage.Exporter;
import io.headwater.storage.RowChecksums;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the files of a database as chunks, for a replica transfer, a backup or a restore. Each
 * chunk ends with a checksum that also covers the chunk's number.
 *
 * <pre>
 * first chunk   format version | list of {@link FileEntry}
 * other chunks  the next part of one file, for the files that the importer lacks, in that order
 * </pre>
 */
public abstract class RocksFileExporter implements Exporter {
  /**
   * A file of the database.
   *
   * @param fingerprint the hash of the file's last bytes, which in a table include its unique
   *     identifier
   * @param omitted whether the importer already has the file
   */
  public record FileEntry(String name, long byteCount, long fingerprint, boolean omitted) {
    public FileEntry {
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

  static final int FORMAT_VERSION = 3;

  private final int maxPartBytes;
  private final Set<Long> importedFingerprints = new HashSet<>();
  private final Queue<FileEntry> remainingFiles = new ArrayDeque<>();
  private long chunkCount;
  private long fileOffset;

  protected RocksFileExporter(int maxPartBytes) {
    this.maxPartBytes = maxPartBytes;
  }

  /** Returns what stands for the row key in the checksum of chunk {@code chunkNumber}. */
  static byte[] encodeChecksumKey(long chunkNumber) {
    return new ByteWriter(Long.BYTES).writeLong(chunkNumber).getBuffer();
  }

  @Override
  public final void resumeFrom(byte[] resumeToken) {
    for (ByteReader reader = new ByteReader(resumeToken); reader.getRemaining() > 0; ) {
      importedFingerprints.add(reader.readLong());
    }
  }

  @Override
  public final byte @Nullable [] readChunk() {
    if (chunkCount > 0 && remainingFiles.isEmpty()) {
      return null;
    }
    ByteWriter chunk =
        chunkCount == 0 ? encodeFileList() : encodeFilePart(remainingFiles.element());
    return RowChecksums.appendChecksum(encodeChecksumKey(chunkCount++), chunk);
  }

  /** Returns all files of the database, none of them omitted. */
  protected abstract List<FileEntry> listFiles();

  /** Reads the parts of each file in order, and throws instead of completing a damaged one. */
  protected abstract byte[] readFilePart(FileEntry file, long startOffset, long endOffset);

  private ByteWriter encodeFileList() {
    List<FileEntry> files = new ArrayList<>();
    for (FileEntry file : listFiles()) {
      if (RocksFiles.isDataFile(file.name) && importedFingerprints.contains(file.fingerprint)) {
        files.add(new FileEntry(file.name, file.byteCount, file.fingerprint, true));
      } else {
        files.add(file);
        remainingFiles.add(file);
      }
    }
    return new ByteWriter().writeByte(FORMAT_VERSION).writeList(files, FileEntry::writeTo);
  }

  private ByteWriter encodeFilePart(FileEntry file) {
    byte[] part =
        readFilePart(file, fileOffset, Math.min(file.byteCount, fileOffset + maxPartBytes));
    fileOffset += part.length;
    if (fileOffset == file.byteCount) {
      remainingFiles.remove();
      fileOffset = 0;
    }
    return new ByteWriter(part.length + Integer.BYTES).writeBytes(part);
  }
}
