package io.headwater.cli.init;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.headwater.cli.init.CertificateAuthority.CertifiedKey;
import io.headwater.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.UUID;

/** Writes files and directories that only their owner can access, and lists the changed files. */
final class PrivateFiles {
  private static final int PEM_LINE_LENGTH = 64;

  private final List<Path> changedFiles = new ArrayList<>();

  List<Path> getChangedFiles() {
    return changedFiles;
  }

  /** Replaces {@code file} atomically and durably, unless it already has {@code content}. */
  void writeFile(Path file, String content) throws IOException {
    if (Files.exists(file) && Files.readString(file).equals(content)) {
      return;
    }
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    DurableFiles.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    DurableFiles.replaceFile(
        file,
        directory.resolve(".init-%s.tmp".formatted(UUID.randomUUID())),
        content.getBytes(UTF_8),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    changedFiles.add(file);
  }

  /**
   * The certificate is absent while the key changes, so the next run repeats an interrupted one.
   */
  void writeCertifiedKey(Path certificateFile, Path keyFile, CertifiedKey certified)
      throws IOException, GeneralSecurityException {
    Files.deleteIfExists(certificateFile);
    writeFile(keyFile, formatPem("PRIVATE KEY", certified.key().getEncoded()));
    writeFile(certificateFile, formatPem("CERTIFICATE", certified.certificate().getEncoded()));
  }

  private static String formatPem(String label, byte[] content) {
    String body =
        Base64.getMimeEncoder(PEM_LINE_LENGTH, "\n".getBytes(UTF_8)).encodeToString(content);
    return "-----BEGIN %s-----\n%s\n-----END %s-----\n".formatted(label, body, label);
  }
}
