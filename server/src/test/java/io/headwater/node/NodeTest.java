package io.headwater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.headwater.admin.AdminServer;
import io.headwater.cluster.model.Json;
import io.headwater.config.Address;
import io.headwater.config.NodeConfig;
import io.headwater.replication.state.ServedIncarnations;
import io.headwater.runtime.Release;
import io.headwater.storage.migration.MigrationProgress;
import io.headwater.transport.LoopbackAddresses;
import io.headwater.wal.MappedHighWaterMark;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes with real sockets and disks, in this process. */
class NodeTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir Path directory;

  private final Map<String, String> addresses = new HashMap<>();
  private final List<Node> nodes = new ArrayList<>();
  private int nodeCount = 1;

  @AfterEach
  void stopNodes() {
    nodes.forEach(Node::close);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void excludesEarlierReleasesUnlessItsStartHasChangedNothing(int releasedVersion)
      throws IOException {
    startNode("a-1").close();
    File identityFile = directory.resolve("a-1/identity.json").toFile();
    var identity = (ObjectNode) Json.MAPPER.readTree(identityFile);
    Json.MAPPER.writeValue(identityFile, identity.put("format_version", releasedVersion));
    Path store = directory.resolve("a-1/store");
    Files.move(store, directory.resolve("moved-store"));
    Files.createFile(store);

    assertThatThrownBy(() -> startNode("a-1")).hasMessageContaining("store");
    assertThat(Json.MAPPER.readTree(identityFile).required("format_version").asInt())
        .isEqualTo(releasedVersion);

    Files.delete(store);
    Files.move(directory.resolve("moved-store"), store);
    startNode("a-1");
    assertThat(Json.MAPPER.readTree(identityFile).required("format_version").asInt())
        .isGreaterThan(3);
  }

  @Test
  void warmUpRunsAllPathsAndLeavesNothingBehind() throws IOException {
    Node node = startReadyNode(text -> setWarmUp(text, "3s"));

    WarmUp.Result result = node.warmUp.getResult().join();

    assertThat(result.readCount()).isPositive();
    assertThat(result.writeCount()).isPositive();
    assertThat(result.linkBytes()).isGreaterThan(result.writeCount());
    assertThat(directory.resolve("a-1/warm-up")).doesNotExist();
    assertThat(sendCommand("DBSIZE")).startsWith(":0\r\n");
    assertThat(sendHttp("GET /readyz", "Host: localhost", "")).startsWith("HTTP/1.1 200");
  }

  @Test
  void servesClientsButIsNotReadyDuringItsWarmUpWhichTheirLoadEnds() throws IOException {
    startReadyNode().close();
    Node node = startNode("a-1", text -> setWarmUp(text, "1h"));
    await().atMost(TIMEOUT).until(() -> sendCommand("SET key value").startsWith("+OK"));
    assertThat(sendHttp("GET /readyz", "Host: localhost", "")).startsWith("HTTP/1.1 503");

    String reads = "GET key\r\n".repeat(WarmUp.MAX_REAL_COMMANDS_PER_SECOND).strip();
    await()
        .atMost(TIMEOUT)
        .until(() -> sendCommand(reads).contains("value") && node.getCore().isReady());

    assertThat(directory.resolve("a-1/warm-up")).doesNotExist();
  }

  @Test
  void warmUpClientFinishesItsPipelineAtALoadingNode() throws IOException {
    Node node = startNode("a-1");
    assertThat(sendCommand("PING")).startsWith("-LOADING");
    int port = Address.parse(getAddress("a-1/client")).port();
    var client = new WarmUpClient(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 1);
    var pipelineCount = new AtomicLong();
    try {
      assertThat(
              CompletableFuture.runAsync(
                  () ->
                      client.sendRequests(
                          node.getCore()::getTopology, () -> pipelineCount.getAndIncrement() == 0)))
          .succeedsWithin(TIMEOUT);
    } finally {
      client.close();
    }
  }

  @Test
  void stopEndsTheWarmUp() {
    Node node = startNode("a-1", text -> setWarmUp(text, "1h"));
    await().atMost(TIMEOUT).until(() -> Files.exists(directory.resolve("a-1/warm-up")));

    node.close();

    await().atMost(TIMEOUT).until(node.warmUp.getResult()::isDone);
    assertThat(directory.resolve("a-1/warm-up")).doesNotExist();
  }

  @Test
  void becomesReadyIfTheDiskHasNoRoomForAWarmUp() throws IOException {
    startReadyNode().close();

    Node node = startNode("a-1", text -> setWarmUp(text, "1h").replace("1MiB", "1000TiB"));

    assertThatThrownBy(node.warmUp.getResult()::join).hasMessageContaining("free bytes");
    await()
        .atMost(TIMEOUT)
        .until(() -> sendHttp("GET /readyz", "Host: localhost", "").startsWith("HTTP/1.1 200"));
  }

  @Test
  void deletesTheFilesOfAnInterruptedWarmUp() throws IOException {
    Files.createFile(Files.createDirectories(directory.resolve("a-1/warm-up/log")).resolve("1"));

    var _ = startNode("a-1").warmUp.getResult().join();

    assertThat(directory.resolve("a-1/warm-up")).doesNotExist();
  }

  private static String setWarmUp(String configText, String duration) {
    return configText.replace("cores = 2", "cores = 2, warm_up = \"%s\"".formatted(duration));
  }

  @Test
  void adminPortReportsAMigration() throws IOException {
    try (var server = new AdminServer(createConfig("a-1", UnaryOperator.identity()), null)) {
      var nanoTime = new AtomicLong();
      var progress = new MigrationProgress(400 << 20, false, nanoTime::get);
      server.serveMigration(progress::formatProgress);
      progress.addReadBytes(100 << 20);
      nanoTime.set(Duration.ofMinutes(2).toNanos());

      assertThat(sendHttp("GET /healthz", "Host: localhost", "")).startsWith("HTTP/1.1 200");
      assertThat(sendHttp("GET /readyz", "Host: localhost", ""))
          .startsWith("HTTP/1.1 503")
          .endsWith("{\"error\":\"migrating\"}");
      assertThat(sendHttp("GET /v1/status", "Host: localhost", ""))
          .startsWith("HTTP/1.1 503")
          .contains("migrating the store to format 3: 25% of 400 MiB, about 6 min left");
    }
  }

  @Test
  void secondUpgradeFromTheFirstReleaseServesAfterAForcedPromotion() throws IOException {
    startReadyNode().close();
    // All groups of 0.1.0 have one incarnation, so after a restore the marker lists it as replaced.
    Path markerFile = directory.resolve("a-1/a.a-1.served");
    var served = new ServedIncarnations(() -> {});
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(
            () -> {
              served.loadState(Files.readAllBytes(markerFile));
              assertThat(IntStream.range(0, 4))
                  .noneMatch(partition -> served.getIncarnations(partition).isEmpty());
            });
    served.recordIncarnation(0, served.getIncarnations(0).getLast() + 1, served.getEpoch(0));
    Files.write(markerFile, served.encodeState());
    File identityFile = directory.resolve("a-1/identity.json").toFile();
    var identity = (ObjectNode) Json.MAPPER.readTree(identityFile);
    Json.MAPPER.writeValue(identityFile, identity.put("format_version", 1));

    Node upgraded = startNode("a-1");

    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(
            () ->
                upgraded
                    .getCore()
                    .getOperations()
                    .getStatus()
                    .join()
                    .toString()
                    .contains("former disks"));

    upgraded.getCore().getOperations().forcePromotion(false, 0).join();

    await()
        .atMost(TIMEOUT)
        .until(() -> upgraded.getCore().getOperations().getStatus().join().acceptingWrites());
  }

  @Test
  void directoryInUseIsRefusedAndLosesNothing() throws IOException {
    Node node = startReadyNode();
    assertThat(sendCommand("SET key value")).startsWith("+OK");

    assertThatThrownBy(() -> startNode("a-1"))
        .hasMessageContaining(directory.resolve("a-1").toRealPath() + " is in use");

    node.close();
    startReadyNode();
    assertThat(sendCommand("GET key")).contains("value");
  }

  @ParameterizedTest
  @ValueSource(strings = {"client", "admin", "peer", "link"})
  void portInUseIsNamedAndEverythingIsReleased(String portName) throws IOException {
    Address address = Address.parse(getAddress("a-1/" + portName));
    try (var _ = new ServerSocket(address.port(), 1, InetAddress.getLoopbackAddress())) {
      assertThatThrownBy(() -> startNode("a-1")).hasMessageContaining(address.toString());
    }

    startReadyNode();
  }

  @ParameterizedTest
  @CsvSource({
    "partition_count = 4, partition_count = 8, cluster.partition_count = 8",
    "'name = \"a-1\"', 'name = \"other\"', node.name = other",
    "'\"a\"', '\"b\"', cluster.site = b"
  })
  void directoryOfOtherSettingsIsRefused(String original, String replacement, String message) {
    startNode("a-1").close();

    assertThatThrownBy(() -> startNode("a-1", text -> text.replace(original, replacement)))
        .hasMessageContaining(message);
  }

  @Test
  void damagedStoreIsSetAsideAndRefilled() throws IOException {
    nodeCount = 3;
    startNode("a-2");
    startNode("a-3");
    Node node = startReadyNode();
    // The slot of the key "b" is in partition 0, which a-1 leads.
    await().atMost(TIMEOUT).until(() -> sendCommand("SET b value").startsWith("+OK"));
    node.close();
    Files.writeString(directory.resolve("a-1/store/0/1/CURRENT"), "damaged");

    startReadyNode();

    await().atMost(TIMEOUT).until(() -> sendCommand("GET b").contains("value"));
    assertThat(directory.resolve("a-1/store/0/damaged")).isNotEmptyDirectory();
    assertThat(directory.resolve("a-1/store/1/damaged")).doesNotExist();
  }

  @Test
  void runAtAnotherPathAndAddressInvalidatesTheFormerMark() throws IOException {
    nodeCount = 3;
    startNode("a-2");
    startNode("a-3");
    startReadyNode().close();
    Path formerLog = directory.resolve("a-1/log").toRealPath();
    assertThat(MappedHighWaterMark.openForDirectory(formerLog).loadMark()).isNotNull();

    addresses.remove("a-1/peer");
    directory = directory.resolve("moved");
    startNode("a-1");

    await()
        .atMost(TIMEOUT)
        .until(() -> MappedHighWaterMark.openForDirectory(formerLog).loadMark() == null);
  }

  @Test
  void singleRequestCpuServesClientsOnTheConsensusThread() throws IOException {
    Set<Thread> earlierThreads = Thread.getAllStackTraces().keySet();
    Node node =
        startReadyNode(
            text -> text.replace("cores = 2", "cores = 2, request_cpus = [0], worker_cpus = [1]"));

    await().atMost(TIMEOUT).until(() -> sendCommand("SET key value").startsWith("+OK"));
    assertThat(Thread.getAllStackTraces().keySet())
        .filteredOn(thread -> !earlierThreads.contains(thread))
        .noneMatch(thread -> thread.getName().startsWith("client"));

    node.close();
    startReadyNode();
    assertThat(sendCommand("GET key")).contains("value");
  }

  @Test
  void writesAreRefusedBelowMinimumFreeSpace() {
    startReadyNode(text -> text.replace("\"1MiB\"", "\"100000TiB\""));

    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> assertThat(sendCommand("SET key value")).containsIgnoringCase("disk"));
  }

  @Test
  void adminApiServesStatusHealthAndMetrics() throws IOException {
    startReadyNode();

    assertThat(sendHttp("GET /healthz", "Host: localhost", "")).startsWith("HTTP/1.1 200");
    assertThat(sendHttp("GET /readyz", "Host: [::1]:1", "")).startsWith("HTTP/1.1 200");
    assertThat(sendHttp("GET /readyz?role=source", "Host: localhost", ""))
        .startsWith("HTTP/1.1 200");
    assertThat(sendHttp("GET /readyz?role=leader", "Host: localhost", ""))
        .startsWith("HTTP/1.1 400")
        .contains("expected source");
    assertThat(sendHttp("GET /v1/status", "Host: localhost:1\r\nOrigin: http://localhost:1", ""))
        .contains("\"role\":\"source\"", "\"epoch\":1");
    assertThat(sendHttp("GET /metrics", "Host: 127.0.0.1", ""))
        .contains("headwater_node_leaders{node=\"a-1\",site=\"a\"} 4.0", "jvm_memory_used_bytes");
  }

  @Test
  void adminApiAnswersLoadBalancersAndFollowedLinks() throws IOException {
    startReadyNode();
    String crossSite = "Host: localhost\r\nSec-Fetch-Site: cross-site\r\nSec-Fetch-Dest: ";

    for (String path : List.of("/healthz", "/readyz")) {
      assertThat(sendHttp("GET " + path, "Host: balancer.example", "")).contains(" 200 ");
      assertThat(sendHttp("HEAD " + path, "Host: balancer.example", ""))
          .contains(" 200 ")
          .endsWith("\r\n\r\n");
    }
    assertThat(sendHttp("GET /", crossSite + "document", "")).startsWith("HTTP/1.1 200 ");
    assertThat(sendHttp("GET /", crossSite + "iframe", "")).contains(" 403 ");
    assertThat(sendHttp("GET /v1/status", crossSite + "document", "")).contains(" 403 ");
    assertThat(sendHttp("HEAD /v1/promote", "Host: localhost", "")).contains(" 405 ");
    assertThat(sendHttp("GET /v1/history?from=x", "Host: localhost", "")).contains(" 400 ");
    assertThat(sendHttp("GET /metrics", "Host: localhost", ""))
        .contains("headwater_node_version{node=\"a-1\",site=\"a\",version=\"" + Release.VERSION);
  }

  @Test
  void adminApiRejectsForeignOriginsAndInvalidRequests() throws IOException {
    startReadyNode();
    String host = "Host: localhost";

    assertThat(sendHttp("GET /v1/status", "Host: rebound.example", "")).contains(" 403 ", "Host");
    assertThat(sendHttp("POST /v1/tree/rebuild", host + "\r\nOrigin: http://other.example", ""))
        .contains(" 403 ", "cross-origin");
    assertThat(sendHttp("GET /v1/status", host + "\r\nSec-Fetch-Site: cross-site", ""))
        .contains(" 403 ");
    assertThat(sendHttp("GET /v1/promote", host, "")).contains(" 405 ");
    assertThat(sendHttp("GET /unknown", host, "")).contains(" 404 ");
    assertThat(sendHttp("POST /v1/promote", host, "{}")).contains(" 400 ", "--yes");
    assertThat(sendHttp("POST /v1/promote", host, "{\"yes\": 1}"))
        .contains(" 400 ", "true or false");
    assertThat(sendHttp("POST /v1/promote", host, "{\"yes\": true}"))
        .contains(" 409 ", "already the source");
    assertThat(sendHttp("POST /v1/verify", host, "{\"snk\": 1}")).contains(" 400 ", "snk");
    assertThat(sendHttp("POST /v1/verify", host, "{")).contains(" 400 ", "not valid JSON");
    assertThat(sendHttp("POST /v1/restore/load", host, "{}")).contains(" 400 ", "restore part");
    assertThat(sendHttp("POST /v1/verify", host, "null")).contains(" 400 ", "JSON object");
  }

  private String getAddress(String port) {
    while (!addresses.containsKey(port)) {
      String address = LoopbackAddresses.findFreeAddress();
      if (!addresses.containsValue(address)) {
        addresses.put(port, address);
      }
    }
    return addresses.get(port);
  }

  private Node startReadyNode() {
    return startReadyNode(UnaryOperator.identity());
  }

  private Node startReadyNode(UnaryOperator<String> configEditor) {
    Node node = startNode("a-1", configEditor);
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(() -> node.getCore().getOperations().getCreation().createSite(false).join());
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                node.getCore().isReady()
                    && node.getCore().getOperations().getStatus().join().acceptingWrites());
    return node;
  }

  private Node startNode(String name) {
    return startNode(name, UnaryOperator.identity());
  }

  private Node startNode(String name, UnaryOperator<String> configEditor) {
    nodes.add(Node.start(createConfig(name, configEditor), UnaryOperator.identity()));
    return nodes.getLast();
  }

  private NodeConfig createConfig(String name, UnaryOperator<String> configEditor) {
    String text =
        new TestConfigs(List.of("a"), nodeCount, 4, this::getAddress).formatConfig("a", name);
    return NodeConfig.parse(configEditor.apply(text), directory.resolve("node.toml"));
  }

  private String sendCommand(String command) throws IOException {
    return exchangeText("a-1/client", command + "\r\nQUIT\r\n");
  }

  private String sendHttp(String requestLine, String headers, String body) throws IOException {
    return exchangeText(
        "a-1/admin",
        "%s HTTP/1.1\r\n%s\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(requestLine, headers, body.length(), body));
  }

  private String exchangeText(String port, String request) throws IOException {
    Address address = Address.parse(getAddress(port));
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), address.port())) {
      socket.setSoTimeout((int) TIMEOUT.toMillis());
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
