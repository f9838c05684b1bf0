package io.headwater.node;

import io.headwater.binary.MalformedDataException;
import io.headwater.runtime.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file of the marker directory, which is replaced in the background, or overwritten at once. */
final class MarkerFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(MarkerFile.class);

  private final Path directory;
  private final Path file;
  private final String purpose;
  private final Supplier<byte[]> encoder;
  private final AtomicBoolean writeScheduled = new AtomicBoolean();
  private @Nullable FileChannel channel;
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

  /**
   * Stores the current content durably, and returns whether that has succeeded. Only the first call
   * replaces the file, so the content must have a constant length of at most one sector.
   */
  synchronized boolean overwriteFile() {
    if (closed) {
      return false;
    }
    try {
      if (channel == null) {
        replaceFile();
        channel = FileChannel.open(file, StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
      } else {
        ByteBuffer content = ByteBuffer.wrap(encoder.get());
        while (content.hasRemaining()) {
          channel.write(content, content.position());
        }
      }
      return true;
    } catch (IOException e) {
      logFailure(e);
      closeChannel();
      return false;
    }
  }

  /** Finishes a scheduled write. None starts afterwards. */
  synchronized void closeFile() {
    writeFile();
    closeChannel();
    closed = true;
  }

  private synchronized void writeFile() {
    if (closed || !writeScheduled.getAndSet(false)) {
      return;
    }
    try {
      replaceFile();
    } catch (IOException e) {
      logFailure(e);
    }
  }

  private void replaceFile() throws IOException {
    DurableFiles.replaceFile(file, directory.resolve(file.getFileName() + ".tmp"), encoder.get());
  }

  private void closeChannel() {
    try {
      if (channel != null) {
        channel.close();
      }
    } catch (IOException e) {
      logFailure(e);
    }
    channel = null;
  }

  private void logFailure(IOException failure) {
    if (!failureLogged) {
      failureLogged = true;
      LOGGER.warn(
          "cannot write {}, so this node cannot {}; set {} to a writable directory: {}",
          file,
          purpose,
          FileSiteMarker.DIRECTORY_VARIABLE,
          failure.toString());
    }
  }
}
