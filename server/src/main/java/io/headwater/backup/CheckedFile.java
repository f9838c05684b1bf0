package io.headwater.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** A file of a backup, with the length and the checksum that it must have. */
public record CheckedFile(Path path, long byteCount, String sha256) {
  private static final long MAX_SMALL_FILE_BYTES = 64 << 20;

  public static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  public static String computeSha256(byte[] content) {
    return HexFormat.of().formatHex(createDigest().digest(content));
  }

  /** Reads a manifest or a file list. */
  public static byte[] readSmallFile(Path file) throws IOException {
    if (getFileBytes(file) > MAX_SMALL_FILE_BYTES) {
      throw new IOException(
          "the backup is damaged: %s exceeds %d bytes".formatted(file, MAX_SMALL_FILE_BYTES));
    }
    return Files.readAllBytes(file);
  }

  /** Throws unless the file exists with its length. */
  public void verifyLength() throws IOException {
    long actualBytes = getFileBytes(path);
    if (actualBytes != byteCount) {
      throw new IOException(
          "the backup is %s: %s has %d bytes; expected %d"
              .formatted(
                  actualBytes < byteCount ? "truncated" : "damaged", path, actualBytes, byteCount));
    }
  }

  /**
   * Throws unless {@code digest}, which has consumed the file and is then reset, has its checksum.
   */
  public void verifyDigest(MessageDigest digest) throws IOException {
    String actual = HexFormat.of().formatHex(digest.digest());
    if (!actual.equals(sha256)) {
      throw new IOException(
          "the backup is damaged: %s has SHA-256 %s; expected %s".formatted(path, actual, sha256));
    }
  }

  /** Refuses a symbolic link, which could lead out of the backup directory. */
  private static long getFileBytes(Path file) throws IOException {
    try {
      var attributes =
          Files.readAttributes(file, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
      if (!attributes.isRegularFile()) {
        throw new IOException("the backup is damaged: " + file + " is not a regular file");
      }
      return attributes.size();
    } catch (NoSuchFileException e) {
      throw new IOException("the backup is incomplete: " + file + " is missing", e);
    }
  }
}
