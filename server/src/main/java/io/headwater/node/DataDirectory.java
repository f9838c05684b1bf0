package io.headwater.node;

import io.headwater.cluster.model.Json;
import io.headwater.config.ConfigException;
import io.headwater.config.NodeConfig;
import io.headwater.runtime.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A node's data directory, locked against other nodes. It holds {@code lock}, {@code identity.json}
 * (an {@link Identity}), the Raft log in {@code log/} and RocksDB in {@code store/}.
 */
final class DataDirectory implements AutoCloseable {
  /** The settings that must not change while the directory holds data. */
  record Identity(
      int formatVersion,
      String site,
      String node,
      List<String> siteNodes,
      int partitionCount,
      int replicationFactor) {}

  private static final int FORMAT_VERSION = 4;

  /** Closing any descriptor of a file drops the process's lock on it, so none is opened twice. */
  private static final Set<Path> LOCKED_DIRECTORIES = ConcurrentHashMap.newKeySet();

  private final Path path;
  private final FileChannel lockChannel;

  private DataDirectory(Path path, FileChannel lockChannel) {
    this.path = path;
    this.lockChannel = lockChannel;
  }

  /**
   * Creates or opens the directory. If it throws, nothing in the directory has changed.
   *
   * @throws ConfigException if the directory is in use, or was created with other settings
   */
  static DataDirectory openDirectory(NodeConfig config) {
    Path configured = config.node().dataDirectory();
    try {
      Path path = createPrivateDirectory(configured).toRealPath();
      DataDirectory directory = lockDirectory(path);
      try {
        directory.checkIdentity(config);
      } catch (IOException | RuntimeException e) {
        directory.close();
        throw e;
      }
      return directory;
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot use node.data_directory = \"%s\": %s".formatted(configured, e), e);
    }
  }

  boolean hasCurrentIdentity() {
    Path file = path.resolve("identity.json");
    try {
      return readIdentity(file).formatVersion() == FORMAT_VERSION;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read %s: %s".formatted(file, e), e);
    }
  }

  /**
   * Excludes earlier releases. Call it before any migration: 0.1.0 would mistake a migrated store
   * for an empty one.
   */
  void upgradeIdentity() {
    Path file = path.resolve("identity.json");
    try {
      Identity stored = readIdentity(file);
      if (stored.formatVersion() < FORMAT_VERSION) {
        writeIdentity(
            file,
            new Identity(
                FORMAT_VERSION,
                stored.site(),
                stored.node(),
                stored.siteNodes(),
                stored.partitionCount(),
                stored.replicationFactor()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot upgrade %s: %s".formatted(file, e), e);
    }
  }

  Path getPath() {
    return path;
  }

  Path getLogDirectory() {
    return path.resolve("log");
  }

  Path getStoreDirectory() {
    return path.resolve("store");
  }

  @Override
  public void close() {
    try {
      lockChannel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      LOCKED_DIRECTORIES.remove(path);
    }
  }

  /** An existing directory keeps the permissions that the operator gave it. */
  private static Path createPrivateDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      DurableFiles.createDirectories(directory);
      Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    }
    return directory;
  }

  private static DataDirectory lockDirectory(Path path) throws IOException {
    if (LOCKED_DIRECTORIES.add(path)) {
      FileChannel channel = null;
      boolean locked = false;
      try {
        channel =
            FileChannel.open(
                path.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        locked = channel.tryLock() != null;
        if (locked) {
          return new DataDirectory(path, channel);
        }
      } finally {
        if (!locked) {
          if (channel != null) {
            channel.close();
          }
          LOCKED_DIRECTORIES.remove(path);
        }
      }
    }
    throw new ConfigException(
        "the data directory %s is in use by another node; stop it or change node.data_directory"
            .formatted(path));
  }

  private void checkIdentity(NodeConfig config) throws IOException {
    var configured =
        new Identity(
            FORMAT_VERSION,
            config.cluster().site(),
            config.node().name(),
            config.cluster().nodes().stream().map(NodeConfig.ClusterNode::name).toList(),
            config.cluster().partitionCount(),
            config.cluster().replicationFactor());
    Path file = path.resolve("identity.json");
    if (!Files.exists(file)) {
      if (Files.exists(getLogDirectory()) || Files.exists(getStoreDirectory())) {
        throw createUnidentifiedError(file, "is missing");
      }
      writeIdentity(file, configured);
      return;
    }
    Identity stored = readIdentity(file);
    requireEqual("cluster.site", configured.site(), stored.site());
    requireEqual("node.name", configured.node(), stored.node());

    requireEqual("cluster.partition_count", configured.partitionCount(), stored.partitionCount());
    // With another list of nodes, the default differs; the stored metadata has the real value.
    if (configured.siteNodes().equals(stored.siteNodes())) {
      requireEqual(
          "cluster.replication_factor", configured.replicationFactor(), stored.replicationFactor());
    }
  }

  private Identity readIdentity(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    Identity stored;
    try {
      stored = Json.MAPPER.readValue(content, Identity.class);
    } catch (IOException e) {
      throw createUnidentifiedError(file, "is damaged");
    }
    if (stored.formatVersion() < 1 || stored.formatVersion() > FORMAT_VERSION) {
      throw new ConfigException(
          "%s has format_version %d; expected 1 to %d"
              .formatted(file, stored.formatVersion(), FORMAT_VERSION));
    }
    return stored;
  }

  private void writeIdentity(Path file, Identity identity) throws IOException {
    DurableFiles.replaceFile(file, path.resolve("identity.tmp"), Json.encodeValue(identity));
    for (Path directory = path.getParent(); directory != null; directory = directory.getParent()) {
      if (Files.isWritable(directory) && Files.isReadable(directory)) {
        // The operator or an installer may have just created any ancestor.
        DurableFiles.syncDirectory(directory);
      }
    }
  }

  private ConfigException createUnidentifiedError(Path file, String problem) {
    return new ConfigException(
        "%s %s, so the data in %s may be another node's; restore the file, or empty the directory to refill this node from its peers"
            .formatted(file, problem, path));
  }

  private void requireEqual(String key, Object configured, Object stored) {
    if (!Objects.equals(configured, stored)) {
      throw new ConfigException(
          "%s = %s, but the data directory %s was created with %s"
              .formatted(key, configured, path, stored));
    }
  }
}
