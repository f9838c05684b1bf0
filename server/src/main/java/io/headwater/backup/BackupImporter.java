package io.headwater.backup;

import io.headwater.backup.PartitionFiles.StoredFile;
import io.headwater.binary.ByteWriter;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.Importer;
import io.headwater.storage.rocks.RocksFileExporter.FileEntry;
import io.headwater.storage.rocks.RocksFileImporter;
import io.headwater.storage.rocks.RocksFiles;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Adds the files that a backup directory lacks, and then the partition's list. */
public final class BackupImporter extends RocksFileImporter implements Importer {
  private final PartitionFiles target;
  private final Map<Long, StoredFile> storedFiles;
  private final MessageDigest digest = CheckedFile.createDigest();

  /** The directory of {@code target} must exist. */
  public BackupImporter(PartitionFiles target) {
    super(target.directory(), PartitionFiles.createPartialName());
    this.target = target;
    storedFiles = target.findStoredFiles();
  }

  @Override
  public byte[] createResumeToken() {
    var token = new ByteWriter();
    storedFiles.keySet().forEach(token::writeLong);
    return token.toByteArray();
  }

  @Override
  public void finishImport() {
    SortedMap<String, StoredFile> files = new TreeMap<>();
    for (FileEntry file : getCompleteFiles()) {
      StoredFile stored = storedFiles.get(file.fingerprint());
      if (stored == null || stored.byteCount() != file.byteCount()) {
        throw new DamagedDataException("%s has no file that matches %s".formatted(directory, file));
      }
      files.put(file.name(), stored);
    }
    RocksFiles.runOnDirectory(directory, () -> target.writeList(files));
  }

  @Override
  protected void observeFilePart(ByteBuffer part) {
    digest.update(part);
  }

  @Override
  protected String finishFile(FileEntry file) {
    var stored =
        new StoredFile(
            file.fingerprint(), file.byteCount(), HexFormat.of().formatHex(digest.digest()));
    storedFiles.put(stored.fingerprint(), stored);
    return stored.formatName();
  }
}
