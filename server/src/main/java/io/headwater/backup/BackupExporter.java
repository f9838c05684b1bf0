package io.headwater.backup;

import io.headwater.storage.rocks.RocksFileExporter;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.security.MessageDigest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Reads one partition of a backup, and checks each file's SHA-256 before it returns the last part.
 */
public final class BackupExporter extends RocksFileExporter {
  /** A chunk fits the body of an admin request. */
  private static final int PART_BYTES = 256 << 10;

  private final Map<FileEntry, CheckedFile> files = new LinkedHashMap<>();
  private final MessageDigest digest = CheckedFile.createDigest();
  private InputStream input = InputStream.nullInputStream();

  public BackupExporter(PartitionFiles.FileList list) {
    super(PART_BYTES);
    list.files().forEach(listed -> files.put(listed.entry(), listed.file()));
  }

  @Override
  public void close() {
    try {
      input.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  protected List<FileEntry> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  protected byte[] readFilePart(FileEntry entry, long startOffset, long endOffset) {
    CheckedFile file = Objects.requireNonNull(files.get(entry));
    try {
      if (startOffset == 0) {
        close();
        file.verifyLength();
        input = Files.newInputStream(file.path(), LinkOption.NOFOLLOW_LINKS);
      }
      byte[] part = new byte[(int) (endOffset - startOffset)];
      digest.update(part, 0, input.readNBytes(part, 0, part.length));
      if (endOffset == file.byteCount()) {
        file.verifyDigest(digest);
      }
      return part;
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot read %s: %s".formatted(entry.name(), e.getMessage()), e);
    }
  }
}
