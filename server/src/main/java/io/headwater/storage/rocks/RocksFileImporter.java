package io.headwater.storage.rocks;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.headwater.binary.ByteReader;
import io.headwater.binary.MalformedDataException;
import io.headwater.runtime.DurableFiles;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.RowChecksums;
import io.headwater.storage.rocks.RocksFileExporter.FileEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Writes the chunks of one {@link RocksFileExporter} as files. A file gets its final name only once
 * it is complete and synced, so a later import can reuse it, also after a power loss.
 */
public abstract class RocksFileImporter {
  /** More dirty pages, written at once, would delay the Raft log's syncs. */
  private static final long SYNC_BYTES = 8 << 20;

  protected final Path directory;
  private final Path partialFile;
  private final Queue<FileEntry> remainingFiles = new ArrayDeque<>();
  private List<FileEntry> files = List.of();
  private @Nullable FileChannel output;
  private boolean canceled;
  private long chunkCount;
  private long fileOffset;

  protected RocksFileImporter(Path directory, String partialFileName) {
    this.directory = directory;
    partialFile = directory.resolve(partialFileName);
  }

  /** After one call has failed, all later ones fail their checksum. */
  public final synchronized void writeChunk(byte[] chunk) {
    ByteReader content =
        RowChecksums.verifyChecksum(RocksFileExporter.encodeChecksumKey(chunkCount), chunk);
    RocksFiles.runOnDirectory(
        directory, chunkCount == 0 ? () -> readFileList(content) : () -> writeFilePart(content));
    chunkCount++;
  }

  /** Closes the incomplete file, if any. Later chunks fail. */
  public final synchronized void cancelImport() {
    canceled = true;
    try {
      closePartialFile();
    } catch (IOException exception) {
      // No import reuses an incomplete file.
    }
  }

  /** Runs before the first file of {@code listedFiles} is written. */
  protected void prepareDirectory(List<FileEntry> listedFiles) throws IOException {}

  /** Gets each part of each file, in order. */
  protected void observeFilePart(ByteBuffer part) {}

  /** Returns the final name of {@code file}, whose last part has just been written. */
  protected abstract String finishFile(FileEntry file);

  /**
   * Returns all files of the database, or throws {@link DamagedDataException} if one is missing.
   */
  protected final synchronized List<FileEntry> getCompleteFiles() {
    if (chunkCount == 0 || !remainingFiles.isEmpty()) {
      throw new DamagedDataException("partition import ended before its last chunk");
    }
    return files;
  }

  private void readFileList(ByteReader content) throws IOException {
    content.readFormatVersion("partition export", RocksFileExporter.FORMAT_VERSION);
    files = content.readList(FileEntry::readFrom);
    files.stream().filter(file -> !file.omitted()).forEach(remainingFiles::add);
    prepareDirectory(files);
  }

  private void writeFilePart(ByteReader content) throws IOException {
    FileEntry file = remainingFiles.peek();
    long endOffset = fileOffset + content.getRemaining();
    if (file == null || endOffset > file.byteCount()) {
      throw new MalformedDataException("chunk=%d exceeds the listed files".formatted(chunkCount));
    }
    var part = ByteBuffer.wrap(content.getBuffer(), content.getOffset(), content.getRemaining());
    observeFilePart(part.duplicate());
    try {
      FileChannel channel = openPartialFile();
      while (part.hasRemaining()) {
        channel.write(part);
      }
      if (endOffset == file.byteCount() || endOffset / SYNC_BYTES > fileOffset / SYNC_BYTES) {
        channel.force(true);
      }
    } catch (IOException exception) {
      cancelImport();
      throw exception;
    }
    fileOffset = endOffset;
    if (endOffset == file.byteCount()) {
      closePartialFile();
      DurableFiles.renameFile(partialFile, directory.resolve(finishFile(file)));
      remainingFiles.remove();
      fileOffset = 0;
    }
  }

  /** One descriptor writes and syncs the whole file, for the reason in {@link DurableFiles}. */
  private FileChannel openPartialFile() throws IOException {
    if (canceled) {
      throw new IOException("the import into %s has failed or was canceled".formatted(directory));
    }
    if (output == null) {
      output = FileChannel.open(partialFile, CREATE_NEW, WRITE);
    }
    return output;
  }

  private void closePartialFile() throws IOException {
    FileChannel channel = output;
    output = null;
    if (channel != null) {
      channel.close();
    }
  }
}
