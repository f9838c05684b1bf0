package io.headwater.node;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.headwater.binary.MalformedDataException;
import io.headwater.replication.state.ServedIncarnations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps {@link ServedIncarnations} in a file, which it replaces in the background after a change.
 */
final class ServedIncarnationsFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServedIncarnationsFile.class);

  private final Path directory;
  private final Path file;
  private final ServedIncarnations incarnations = new ServedIncarnations(this::scheduleWrite);
  private final AtomicBoolean writeScheduled = new AtomicBoolean();
  private boolean failureLogged;

  ServedIncarnationsFile(Path directory, String fileName) {
    this.directory = directory;
    file = directory.resolve(fileName);
    try {
      if (Files.exists(file)) {
        incarnations.loadState(Files.readAllBytes(file));
      }
    } catch (IOException | MalformedDataException e) {
      throw new IllegalStateException(
          "cannot read %s: %s; delete it if the data directory is the one that this node last used"
              .formatted(file, e.getMessage()),
          e);
    }
  }

  ServedIncarnations getIncarnations() {
    return incarnations;
  }

  private void scheduleWrite() {
    if (!writeScheduled.getAndSet(true)) {
      Thread.ofPlatform().name("served-incarnations").start(this::writeFile);
    }
  }

  private synchronized void writeFile() {
    writeScheduled.set(false);
    Path temporaryFile = directory.resolve(file.getFileName() + ".tmp");
    try {
      DataDirectory.syncPath(Files.write(temporaryFile, incarnations.encodeState()));
      Files.move(temporaryFile, file, ATOMIC_MOVE);
      DataDirectory.syncPath(directory);
    } catch (IOException e) {
      if (!failureLogged) {
        failureLogged = true;
        LOGGER.warn(
            "cannot write {}, so this node cannot detect the return of former disks; set {} to a writable directory: {}",
            file,
            FileSiteMarker.DIRECTORY_VARIABLE,
            e.toString());
      }
    }
  }
}
