package io.headwater.cli.backup;

import io.headwater.backup.CheckedFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.security.MessageDigest;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Checks the files of backups, and throws an exception that names the first damage that it finds.
 */
public final class BackupVerifier {
  private static final int BUFFER_BYTES = 256 << 10;

  private final Transfer transfer;
  private final BackupDirectory directory;
  private final Set<CheckedFile> readFiles = ConcurrentHashMap.newKeySet();

  public BackupVerifier(Transfer transfer, BackupDirectory directory) {
    this.transfer = transfer;
    this.directory = directory;
  }

  /** Reads all files of {@code manifest} that an earlier call has not found intact. */
  public void verifyChecksums(Manifest manifest) throws IOException, InterruptedException {
    verifyLengths(manifest);
    transfer.runPhase(
        "verifying",
        manifest.getPartitionIndexes(),
        partition -> {
          for (CheckedFile file : directory.listFiles(manifest, partition)) {
            if (!readFiles.contains(file)) {
              verifyChecksum(file);
              readFiles.add(file);
            }
          }
        });
  }

  /** Finds missing and truncated files. */
  void verifyLengths(Manifest manifest) throws IOException, InterruptedException {
    transfer.runPhase(
        "listing files",
        manifest.getPartitionIndexes(),
        partition -> {
          for (CheckedFile file : directory.listFiles(manifest, partition)) {
            file.verifyLength();
          }
        });
  }

  private void verifyChecksum(CheckedFile file) throws IOException, InterruptedException {
    MessageDigest digest = CheckedFile.createDigest();
    try (InputStream input = Files.newInputStream(file.path())) {
      byte[] buffer = new byte[BUFFER_BYTES];
      for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
        digest.update(buffer, 0, length);
        transfer.throttleBytes(length);
      }
    }
    file.verifyDigest(digest);
  }
}
