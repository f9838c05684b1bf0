package io.headwater.storage.rocks;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.RowChecksums;
import io.headwater.storage.rocks.RocksExporter.FileEntry;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;

/**
 * Writes the chunks of one {@link RocksExporter} into a directory. A complete file is synced and
 * then named after its fingerprint, so a later import can reuse it, also after a power loss.
 */
final class RocksImporter {
  /** More dirty pages, written at once, would delay the Raft log's syncs. */
  private static final long SYNC_BYTES = 8 << 20;

  private static final String PARTIAL_FILE = "partial";

  private final Path directory;
  private final Queue<FileEntry> remainingFiles = new ArrayDeque<>();
  private List<FileEntry> files = List.of();
  private long chunkCount;
  private long fileOffset;

  RocksImporter(Path directory) {
    this.directory = directory;
  }

  /** Returns the fingerprints of the complete files. */
  byte[] createResumeToken() {
    var token = new ByteWriter();
    for (String name : RocksFiles.listNames(directory)) {
      if (name.matches("\\p{XDigit}{16}")) {
        token.writeLong(HexFormat.fromHexDigitsToLong(name));
      }
    }
    return token.toByteArray();
  }

  /** After one call has failed, all later ones fail their checksum. */
  synchronized void writeChunk(byte[] chunk) {
    ByteReader content =
        RowChecksums.verifyChecksum(RocksExporter.encodeChecksumKey(chunkCount), chunk);
    RocksFiles.runOnDirectory(
        directory, chunkCount == 0 ? () -> readFileList(content) : () -> writeFilePart(content));
    chunkCount++;
  }

  /** Creates the directory {@code target} with the imported database. */
  synchronized void linkDatabase(Path target) throws IOException {
    if (chunkCount == 0 || !remainingFiles.isEmpty()) {
      throw new DamagedDataException("partition import ended before its last chunk");
    }
    Files.createDirectory(target);
    for (FileEntry file : files) {
      Files.createLink(target.resolve(file.name()), directory.resolve(getStoredName(file)));
    }
    RocksFiles.syncPath(target);
  }

  private static String getStoredName(FileEntry file) {
    return HexFormat.of().toHexDigits(file.fingerprint());
  }

  private void readFileList(ByteReader content) throws IOException {
    content.readFormatVersion("partition export", RocksExporter.FORMAT_VERSION);
    files = content.readList(FileEntry::readFrom);
    RocksFiles.createDirectory(directory);
    List<String> obsoleteNames = RocksFiles.listNames(directory);
    for (FileEntry file : files) {
      if (file.omitted()) {
        obsoleteNames.remove(getStoredName(file));
      } else {
        remainingFiles.add(file);
      }
    }
    RocksFiles.deleteFiles(directory, obsoleteNames);
  }

  private void writeFilePart(ByteReader content) throws IOException {
    FileEntry file = remainingFiles.peek();
    long endOffset = fileOffset + content.getRemaining();
    if (file == null || endOffset > file.byteCount()) {
      throw new MalformedDataException("chunk=%d exceeds the listed files".formatted(chunkCount));
    }
    Path partialFile = directory.resolve(PARTIAL_FILE);
    try (var output = new FileOutputStream(partialFile.toFile(), true)) {
      output.write(content.getBuffer(), content.getOffset(), content.getRemaining());
      if (endOffset == file.byteCount() || endOffset / SYNC_BYTES > fileOffset / SYNC_BYTES) {
        output.getFD().sync();
      }
    }
    fileOffset = endOffset;
    if (endOffset == file.byteCount()) {
      RocksFiles.renameDurably(partialFile, directory.resolve(getStoredName(file)));
      remainingFiles.remove();
      fileOffset = 0;
    }
  }
}
