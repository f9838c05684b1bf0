package io.headwater.node;

import io.headwater.binary.MalformedDataException;
import io.headwater.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file of the marker directory, which is replaced in the background after a change. */
final class MarkerFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(MarkerFile.class);

  private final Path directory;
  private final Path file;
  private final String purpose;
  private final Supplier<byte[]> encoder;
  private final AtomicBoolean writeScheduled = new AtomicBoolean();
  private boolean failureLogged;
  private boolean closed;

  /**
   * @param purpose what the node cannot do without the file
   * @param encoder returns the current content, on any thread
   */
  MarkerFile(Path directory, String fileName, String purpose, Supplier<byte[]> encoder) {
    this.directory = directory;
    this.file = directory.resolve(fileName);
    this.purpose = purpose;
    this.encoder = encoder;
  }

  /** Passes the content to {@code decoder} if the file exists. */
  void readFile(Consumer<byte[]> decoder) {
    try {
      if (Files.exists(file)) {
        decoder.accept(Files.readAllBytes(file));
      }
    } catch (IOException | MalformedDataException e) {
      throw new IllegalStateException(
          "cannot read %s: %s; delete it if the data directory is the one that this node last used"
              .formatted(file, e.getMessage()),
          e);
    }
  }

  void scheduleWrite() {
    if (!writeScheduled.getAndSet(true)) {
      Thread.ofPlatform().name("marker-file").start(this::writeFile);
    }
  }

  /** Finishes a scheduled write. None starts afterwards. */
  synchronized void closeFile() {
    writeFile();
    closed = true;
  }

  private synchronized void writeFile() {
    if (closed || !writeScheduled.getAndSet(false)) {
      return;
    }
    Path temporaryFile = directory.resolve(file.getFileName() + ".tmp");
    try {
      DurableFiles.replaceFile(file, temporaryFile, encoder.get());
    } catch (IOException e) {
      if (!failureLogged) {
        failureLogged = true;
        LOGGER.warn(
            "cannot write {}, so this node cannot {}; set {} to a writable directory: {}",
            file,
            purpose,
            FileSiteMarker.DIRECTORY_VARIABLE,
            e.toString());
      }
    }
  }
}
