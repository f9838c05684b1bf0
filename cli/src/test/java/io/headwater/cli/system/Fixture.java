package io.headwater.cli.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import com.fasterxml.jackson.core.type.TypeReference;
import io.headwater.cluster.model.Json;
import io.headwater.local.LocalNode;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A ZIP file of data that one release wrote: the data directory of each node under the node's name,
 * {@code backup/}, and {@code expected.json}, which is the result of {@link #readData}. From 0.4.0
 * on, it also has the nodes' {@code markers/}, and the lost writes in {@code lost.json}.
 */
final class Fixture implements AutoCloseable {
  static final Path DIRECTORY = Path.of("src/test/fixtures");
  static final String SINK = "site-b";

  /** Expires soon after the fixture is created, so it is not part of the expected data. */
  static final String EXPIRED_KEY = "expired";

  private final FileSystem archive;

  /** Opens {@code file}, or creates it if it does not exist. */
  Fixture(Path file) throws IOException {
    archive = FileSystems.newFileSystem(file, Map.of("create", true));
  }

  /** Starts empty sites with the settings of every fixture. */
  static void startSites(TestDeployment deployment, int siteCount) throws IOException {
    deployment.start(siteCount, 1, "--rtt-ms=2", "--set=cluster.partition_count=2");
  }

  /** Returns the type, the expiry time and the elements of each key of a one-node site. */
  static Map<String, List<String>> readData(SiteClient client) {
    Map<String, List<String>> data = new TreeMap<>();
    for (String key : client.scanKeys(client.getNodes().getFirst())) {
      String type = client.sendCommand("TYPE", key).join().getText();
      String[] command =
          switch (type) {
            case "hash" -> new String[] {"HGETALL", key};
            case "list" -> new String[] {"LRANGE", key, "0", "-1"};
            case "set" -> new String[] {"SMEMBERS", key};
            case "zset" -> new String[] {"ZRANGE", key, "0", "-1", "WITHSCORES"};
            default -> new String[] {"MGET", key};
          };
      long expiryMillis = client.sendCommand("PEXPIRETIME", key).join().getLong();
      List<String> fields = new ArrayList<>(List.of(type, Long.toString(expiryMillis)));
      client
          .sendCommand(command)
          .join()
          .getList()
          .forEach(element -> fields.add(SiteClient.decodeValue(element)));
      data.put(key, fields);
    }
    return data;
  }

  /** Returns whether a release before 0.4.0 wrote this fixture. */
  boolean needsMigration() {
    return Files.notExists(archive.getPath("lost.json"));
  }

  Map<String, List<String>> readExpectedData() throws IOException {
    return readJson("expected.json");
  }

  /** Returns the keys that the source lists as lost writes, in the form of {@link #readData}. */
  Map<String, List<String>> readLostData() throws IOException {
    return needsMigration()
        ? Map.of("lost", List.of("string", "-1", "value"))
        : readJson("lost.json");
  }

  private Map<String, List<String>> readJson(String name) throws IOException {
    return Json.MAPPER.readValue(
        Files.readAllBytes(archive.getPath(name)), new TypeReference<>() {});
  }

  void writeData(Map<String, List<String>> expectedData, Map<String, List<String>> lostData)
      throws IOException {
    Files.write(archive.getPath("expected.json"), Json.encodeValue(expectedData));
    Files.write(archive.getPath("lost.json"), Json.encodeValue(lostData));
  }

  /** Adds the data directory and the markers of {@code node}, which must have stopped. */
  void addNode(LocalNode node) throws IOException {
    addDirectory(node.name(), node.getDataDirectory());
    copyMarkers(
        node,
        node.getConfigFile().getParent(),
        Files.createDirectories(archive.getPath("markers")));
  }

  void addDirectory(String name, Path directory) throws IOException {
    copyDirectory(directory, archive.getPath(name));
  }

  void extractDirectory(String name, Path directory) throws IOException {
    copyDirectory(archive.getPath(name), directory);
  }

  /** Stops {@code deployment}, and gives each node its data directory in this fixture. */
  void installDataDirectories(TestDeployment deployment) throws IOException {
    deployment.runLocal("down");
    for (LocalNode node : deployment.getLocalDeployment().getNodes()) {
      Files.move(node.getDataDirectory(), deployment.getScratchDirectory().resolve(node.name()));
      extractDirectory(node.name(), node.getDataDirectory());
      // The marks of the replaced directory would show that these disks have gone back.
      deleteHighWaterMark(node);
      for (Path marker : listMarkers(node, node.getConfigFile().getParent())) {
        Files.delete(marker);
      }
      if (!needsMigration()) {
        copyMarkers(node, archive.getPath("markers"), node.getConfigFile().getParent());
      }
    }
  }

  /**
   * In a fixture of an interrupted operation, returns the last strings that {@code site} has
   * served.
   */
  Map<String, String> readShownData(String site) throws IOException {
    return Json.MAPPER.readValue(
        Files.readAllBytes(archive.getPath("shown", site + ".json")), new TypeReference<>() {});
  }

  @Override
  public void close() throws IOException {
    archive.close();
  }

  private static void copyMarkers(LocalNode node, Path source, Path target) throws IOException {
    for (Path file : listMarkers(node, source)) {
      Files.copy(file, target.resolve(file.getFileName().toString()), REPLACE_EXISTING);
    }
  }

  /** A reboot would also remove it. */
  private static void deleteHighWaterMark(LocalNode node) throws IOException {
    String logPath = node.getDataDirectory().resolve("log").toAbsolutePath().normalize().toString();
    Path directory = Path.of("/dev/shm", "headwater-" + Files.getOwner(node.directory()).getName());
    try (Stream<Path> marks = Files.list(directory)) {
      for (Path mark : marks.toList()) {
        try {
          if (Files.readString(mark, ISO_8859_1).contains(logPath + "\0")) {
            Files.delete(mark);
          }
        } catch (NoSuchFileException _) {
          // A node of another test has deleted its mark.
        }
      }
    }
  }

  private static List<Path> listMarkers(LocalNode node, Path directory) throws IOException {
    String prefix = node.site() + "." + node.name() + ".";
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.getFileName().toString().startsWith(prefix)).toList();
    }
  }

  /** Omits RocksDB's diagnostic logs, which describe the machine. */
  private static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path :
          paths.filter(file -> !file.getFileName().toString().startsWith("LOG")).toList()) {
        Files.copy(path, target.resolve(source.relativize(path).toString()));
      }
    }
  }
}
