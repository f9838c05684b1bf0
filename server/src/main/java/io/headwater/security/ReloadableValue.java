package io.headwater.security;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A value loaded from files. It compares their contents rather than their times, so it also detects
 * replaced symbolic links and restored files. Only one thread may call {@link #reloadIfChanged}.
 */
final class ReloadableValue<T> {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReloadableValue.class);

  private final List<Path> files;
  private final Supplier<T> loader;
  private volatile T value;
  private volatile String failureMessage = "";
  private List<String> loadedHashes;

  /** {@code loader} throws {@link SecurityFileException}, which this constructor passes on. */
  ReloadableValue(List<Path> files, Supplier<T> loader) {
    this.files = files;
    this.loader = loader;
    loadedHashes = hashFiles();
    value = loader.get();
  }

  T getValue() {
    return value;
  }

  /** Returns whether the files differ from the value in use and cannot be loaded. */
  boolean hasFailed() {
    return !failureMessage.isEmpty();
  }

  /**
   * Keeps the value if the files are invalid, as they are between copying a certificate and key.
   */
  void reloadIfChanged() {
    try {
      // Hashing precedes loading, so a change in between causes another reload.
      List<String> hashes = hashFiles();
      if (!hashes.equals(loadedHashes)) {
        value = loader.get();
        loadedHashes = hashes;
        LOGGER.info("reloaded {}", files);
      }
      failureMessage = "";
    } catch (RuntimeException e) {
      String message = e instanceof SecurityFileException ? e.getMessage() : e.toString();
      if (!failureMessage.equals(message)) {
        failureMessage = String.valueOf(message);
        LOGGER.warn("reload failed, and the previous version stays in use: {}", message);
      }
    }
  }

  private List<String> hashFiles() {
    return files.stream().map(PemFiles::readFile).map(User::hashPassword).toList();
  }
}
