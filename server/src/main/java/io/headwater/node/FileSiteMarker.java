package io.headwater.node;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.cluster.model.SiteMarker;
import io.headwater.config.NodeConfig;
import io.headwater.replication.state.ServedIncarnations;
import io.headwater.runtime.DurableFiles;
import io.headwater.wal.HighWaterMark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link SiteMarker} that is the empty file {@code SITE.NODE.joined}. */
final class FileSiteMarker implements SiteMarker {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileSiteMarker.class);
  static final String DIRECTORY_VARIABLE = "HEADWATER_MARKER_DIRECTORY";
  private static final int SITES_FORMAT_VERSION = 1;

  private final Path directory;
  private final String prefix;
  private final Path file;
  private final AtomicBoolean present;
  private final ServedIncarnations served = new ServedIncarnations(this::storeServedIncarnations);
  private final MarkerFile servedFile;
  private final MarkerFile sitesFile;
  private volatile List<String> remoteSites = List.of();

  FileSiteMarker(Path directory, NodeConfig config) {
    this.directory = directory;
    prefix = config.cluster().site() + "." + config.node().name();
    file = directory.resolve(prefix + ".joined");
    servedFile =
        new MarkerFile(
            directory,
            prefix + ".served",
            "detect the return of former disks",
            served::encodeState);
    servedFile.readFile(served::loadState);
    sitesFile =
        new MarkerFile(
            directory,
            prefix + ".sites",
            "tell a restore which sites exist",
            this::encodeRemoteSites);
    sitesFile.readFile(this::loadRemoteSites);
    present = new AtomicBoolean(Files.exists(file));
  }

  /** Returns the directory that the environment names, or else that of {@code configFile}. */
  static Path findDirectory(Path configFile) {
    String configured = System.getenv(DIRECTORY_VARIABLE);
    return configured == null || configured.isEmpty()
        ? Objects.requireNonNull(configFile.toAbsolutePath().getParent())
        : Path.of(configured);
  }

  @Override
  public boolean isPresent() {
    return present.get();
  }

  @Override
  public void createMarker() {
    if (!present.getAndSet(true)) {
      Thread.ofPlatform().name("site-marker").start(this::writeFile);
    }
  }

  @Override
  public String getLocation() {
    return file.toString();
  }

  @Override
  public ServedIncarnations getServedIncarnations() {
    return served;
  }

  @Override
  public List<String> getRemoteSites() {
    return remoteSites;
  }

  @Override
  public void setRemoteSites(List<String> siteNames) {
    if (!siteNames.equals(remoteSites)) {
      remoteSites = siteNames;
      sitesFile.scheduleWrite();
    }
  }

  /** Stores the last served positions, and ends the writes to the directory. */
  void closeFiles() {
    servedFile.scheduleWrite();
    servedFile.closeFile();
    sitesFile.closeFile();
  }

  /** Returns {@code mark} with a lower bound in the file {@code SITE.NODE.synced}. */
  DurableHighWaterMark openLowerBound(HighWaterMark mark) {
    return new DurableHighWaterMark(mark, directory, prefix + ".synced");
  }

  private void storeServedIncarnations() {
    servedFile.scheduleWrite();
  }

  private byte[] encodeRemoteSites() {
    return new ByteWriter()
        .writeByte(SITES_FORMAT_VERSION)
        .writeList(remoteSites, (name, output) -> output.writeString(name))
        .toByteArray();
  }

  private void loadRemoteSites(byte[] bytes) {
    var reader = new ByteReader(bytes);
    reader.readFormatVersion("site list", SITES_FORMAT_VERSION);
    remoteSites = reader.readList(ByteReader::readString);
  }

  private void writeFile() {
    try {
      DurableFiles.replaceFile(file, directory.resolve(file.getFileName() + ".tmp"), new byte[0]);
    } catch (IOException e) {
      LOGGER.error(
          "cannot create {}, so after the loss of its data this node could create a second site; set node.id, or set {} to a writable directory: {}",
          file,
          DIRECTORY_VARIABLE,
          e.toString());
    }
  }
}
