package io.headwater.cli.system;

import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static io.headwater.cli.system.TlsClient.formatAuth;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.client.AdminClient;
import io.headwater.client.ClientOptions;
import io.headwater.client.ClusterClient;
import io.headwater.client.Credentials;
import io.headwater.client.Reply;
import io.headwater.config.Address;
import io.headwater.security.PemFiles;
import io.headwater.security.User;
import io.lettuce.core.RedisURI;
import io.lettuce.core.SslOptions;
import io.lettuce.core.cluster.ClusterClientOptions;
import io.lettuce.core.cluster.RedisClusterClient;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;

/** Three one-node sites, run from the release archive with the files that {@code init} wrote. */
class SecureDeploymentTest {
  private static final String SOURCE = "site-a-1";
  private static final List<String> SINKS = List.of("site-b-1", "site-c-1");
  private static final List<String> NODES = List.of("site-a-1", "site-b-1", "site-c-1");
  private static final String NOAUTH = "-NOAUTH Authentication required.";

  @TempDir private static Path directory;
  private static GeneratedDeployment deployment;
  private static ReleaseNodes nodes;
  private static Credentials writer;
  private static Credentials reader;

  @BeforeAll
  static void startSites() throws Exception {
    deployment = new GeneratedDeployment(directory.resolve("deployment"), 1, 1, 1);
    writer = deployment.loadCredentials("writer");
    reader = deployment.loadCredentials("reader");
    Files.writeString(
        deployment.getNodeFile(SINKS.getLast(), "node.toml"),
        "\n[clients]\nforward_writes = true\n",
        StandardOpenOption.APPEND);
    Path configFile = deployment.getNodeFile(SINKS.getFirst(), "node.toml");
    Files.writeString(
        configFile, Files.readString(configFile).replace("[node]", "[node]\nwarm_up = \"1s\""));
    nodes = new ReleaseNodes(directory, deployment);
    for (String node : NODES) {
      nodes.startNode(node);
    }
    nodes.createSite(SOURCE);
    for (String node : NODES) {
      nodes.awaitReady(node);
    }
  }

  @AfterAll
  static void stopSites() throws IOException {
    if (nodes != null) {
      nodes.close();
    }
    deployment.close();
  }

  @Test
  void warmsUpWithTlsAndLogsNothingOfItsScratchNodes() throws IOException {
    nodes.awaitReady(SINKS.getFirst());

    assertThat(nodes.readLog(SINKS.getFirst()))
        .containsPattern("the warm-up has finished: .*linkBytes=[1-9]")
        .doesNotContainPattern("source-[0-9a-f]{8}");
  }

  @Test
  void writesOfLettuceReachJedisAtBothSinks() throws Exception {
    byte[] randomBytes = new byte[3 << 20];
    new Random(1).nextBytes(randomBytes);
    Map<String, String> values =
        Map.of("small", "value", "large", Base64.getEncoder().encodeToString(randomBytes));
    Address address = deployment.getAddresses(SOURCE).client();
    var uri =
        RedisURI.Builder.redis(address.host(), address.port())
            .withSsl(true)
            .withAuthentication(writer.userName(), writer.password());
    try (var lettuce = RedisClusterClient.create(uri.build())) {
      var tls = SslOptions.builder().trustManager(writer.authorityFile().toFile()).build();
      lettuce.setOptions(ClusterClientOptions.builder().sslOptions(tls).build());
      values.forEach(lettuce.connect().sync()::set);
    }

    for (String sink : SINKS) {
      try (var jedis = connectJedis(sink)) {
        awaitCondition()
            .ignoreExceptions()
            .until(
                () ->
                    values.keySet().stream()
                        .allMatch(key -> values.get(key).equals(jedis.get(key))));
      }
    }
    String admin = "--admin=" + deployment.getAddresses(SOURCE).admin();
    String credentials = "--credentials=" + deployment.getCredentialsFile("admin");
    nodes.runCommand("fullsync", "--wait", admin, credentials).assertSuccess();
    assertThat(
            nodes
                .runCommand("verify", "--json", admin, credentials)
                .parseJson()
                .required("differing_partitions")
                .asInt())
        .isZero();
  }

  @Test
  void closeNotifyCancelsAWaitingPop() throws IOException {
    try (var consumer = connectClient(SOURCE);
        var producer = connectClient(SOURCE)) {
      consumer.callCommand(formatAuth(writer));
      consumer.sendLastCommand("BLPOP jobs 0");

      assertThat(producer.callCommands(formatAuth(writer), "RPUSH jobs 1", "LLEN jobs"))
          .containsExactly("+OK", ":1", ":1");
    }
  }

  @Test
  void monitorSeesTheDashboardButNoKey() throws IOException {
    Map<String, String> signIn =
        Map.of("username", "monitor", "password", deployment.loadCredentials("monitor").password());
    try (var browser =
        new Browser(directory, Map.of("ignoreHTTPSErrors", true, "httpCredentials", signIn))) {
      browser.callPage("goto", "https://" + deployment.getAddresses(SOURCE).admin());
      browser.awaitText("#sites", "accepting writes", "site-c · sink");
      browser.awaitText("#lag-legend", "site-b");

      browser.callPage("fill", "#key", "small");
      browser.callPage("click", "#key-button");
      browser.awaitText("#key-result", "this request requires admin");
    }
  }

  @Test
  void clientWithoutValidCredentialsReadsAndChangesNothing() throws IOException {
    writeValue("guarded", "original");
    String monitorAuth = formatAuth(deployment.loadCredentials("monitor"));

    try (var client = connectClient(SOURCE)) {
      assertThat(
              client.callCommands(
                  "AUTH writer wrong",
                  "AUTH " + writer.password(),
                  "AUTH reader " + writer.password(),
                  monitorAuth,
                  "HELLO 2 AUTH writer wrong"))
          .allMatch(reply -> reply.startsWith("-WRONGPASS"));
      assertThat(client.callCommand("HELLO 3")).startsWith("-NOAUTH");
      assertThat(
              client.callCommands(
                  "GET guarded",
                  "SET guarded x",
                  "MULTI",
                  "EXEC",
                  "SCAN 0",
                  "INFO",
                  "CLUSTER NODES",
                  "CLIENT LIST",
                  "UNKNOWN"))
          .containsOnly(NOAUTH);
      assertThat(client.callCommands(formatAuth(writer), "RESET", "DEL guarded"))
          .containsExactly("+OK", "+RESET", NOAUTH);
    }
    assertThat(
            sendPlaintext(
                deployment.getAddresses(SOURCE).client(),
                formatAuth(writer) + "\r\nDEL guarded\r\n"))
        .isEqualTo("-ERR this port requires TLS");
    awaitValue(SOURCE, "guarded", "original");
  }

  @Test
  void readOnlyUserChangesNothingAlsoInTransactions() throws IOException {
    writeValue("read-only", "original");

    try (var client = connectClient(SOURCE)) {
      assertThat(client.callCommands(formatAuth(reader), "STRLEN read-only"))
          .containsExactly("+OK", ":8");
      assertThat(
              client.callCommands(
                  "SET read-only x",
                  "GETDEL read-only",
                  "GETEX read-only EX 1",
                  "EXPIRE read-only 0"))
          .allMatch(reply -> reply.startsWith("-NOPERM User reader"));
      assertThat(client.callCommands("MULTI", "DEL read-only", "EXEC").getLast())
          .startsWith("-EXECABORT");
    }
    awaitValue(SOURCE, "read-only", "original");
  }

  @Test
  void onlyAnAdminFlushesOrKillsClients() throws IOException {
    writeValue("flushed", "original");

    try (var client = connectClient(SOURCE)) {
      assertThat(client.callCommand(formatAuth(writer))).isEqualTo("+OK");
      assertThat(
              client.callCommands(
                  "FLUSHALL", "FLUSHDB", "CLIENT KILL USER reader", "SLOWLOG RESET"))
          .allMatch(reply -> reply.startsWith("-NOPERM User writer"));
      assertThat(
              client.callCommands(
                  formatAuth(deployment.loadCredentials("admin")),
                  "EXISTS flushed",
                  "FLUSHALL",
                  "EXISTS flushed"))
          .containsExactly("+OK", ":1", "+OK", ":0");
    }
  }

  @Test
  void sinkForwardsOnlyTheWritesOfAuthorizedUsers() throws IOException {
    try (var client = connectClient(SINKS.getLast())) {
      assertThat(client.callCommands("INCR forwarded")).containsExactly(NOAUTH);
      assertThat(client.callCommands(formatAuth(reader), "INCR forwarded").getLast())
          .startsWith("-NOPERM User reader");
      assertThat(client.callCommands("MULTI", "INCR forwarded", "EXEC").getLast())
          .startsWith("-EXECABORT");
      assertThat(client.callCommands(formatAuth(writer), "INCR forwarded"))
          .containsExactly("+OK", ":1");
    }
    awaitValue(SOURCE, "forwarded", "1");
  }

  @Test
  void requestsBeforeAuthenticationAreSmallAndFew() throws IOException {
    Map<String, String> errorsByRequest =
        Map.of(
            "*11",
            "unauthenticated multibulk length",
            "*2\r\n$4\r\nAUTH\r\n$5000",
            "unauthenticated bulk length",
            "AUTH " + "x".repeat(5000),
            "too big inline request");
    for (var entry : errorsByRequest.entrySet()) {
      try (var client = connectClient(SOURCE)) {
        assertThat(client.callCommand(entry.getKey())).endsWith(entry.getValue());
        assertThat(client.readLine()).isNull();
      }
    }
    try (var client = connectClient(SOURCE)) {
      List<String> replies =
          client.callCommands(Collections.nCopies(33, "PING").toArray(String[]::new));
      assertThat(replies.subList(0, 32)).containsOnly(NOAUTH);
      assertThat(replies.getLast()).isNull();
    }
    try (var client = connectClient(SOURCE)) {
      assertThat(client.callCommands(formatAuth(writer), "SET pipelined " + "x".repeat(5000)))
          .containsOnly("+OK");
    }
  }

  @Test
  void adminApiRequiresTheRoleOfEachRequest() throws Exception {
    Address address = deployment.getAddresses(SOURCE).admin();
    String admin = formatBasic(deployment.loadCredentials("admin"));
    String monitor = formatBasic(deployment.loadCredentials("monitor"));

    assertThat(sendRequest("GET", "/healthz").body()).isEqualTo("ok\n");
    assertThat(sendRequest("GET", "/readyz").body()).isEqualTo("ready\n");
    for (String path :
        List.of("/", "/metrics", "/v1/status", "/v1/unknown", "/healthz/../v1/status")) {
      HttpResponse<String> response = sendRequest("GET", path);
      assertThat(response.statusCode()).isEqualTo(401);
      assertThat(response.headers().allValues("WWW-Authenticate"))
          .singleElement()
          .asString()
          .startsWith("Basic ");
      assertThat(response.body()).doesNotContain("site-");
    }
    for (String invalid :
        List.of(formatBasic(writer), "Basic !", "Basic YWRtaW4=", "Basic YWRtaW46", "Bearer x")) {
      assertThat(sendRequest("GET", "/v1/status", "Authorization", invalid).statusCode())
          .isEqualTo(401);
    }
    assertThat(sendRequest("GET", "/metrics", "Authorization", monitor).statusCode())
        .isEqualTo(200);
    String path = "/v1/lost-writes/list";
    assertThat(sendRequest("POST", path, "Authorization", monitor).statusCode()).isEqualTo(403);
    assertThat(
            sendRequest("POST", path, "Authorization", admin, "Origin", "https://" + address)
                .statusCode())
        .isEqualTo(200);
    assertThat(
            sendRequest("POST", path, "Authorization", admin, "Origin", "https://localhost")
                .statusCode())
        .isEqualTo(403);
    CommandResult.runCommand(List.of("status", "--admin=" + address))
        .assertError(1, "--credentials");
  }

  @Test
  void clientsRefuseACertificateForAnotherHost() throws IOException {
    Credentials monitor = deployment.loadCredentials("monitor");
    var addresses = deployment.getAddresses(SOURCE);

    assertThatThrownBy(
            () -> new AdminClient("localhost:" + addresses.admin().port(), monitor).getStatus())
        .hasMessageContaining("localhost found");
    var options =
        ClientOptions.DEFAULT
            .withCredentials(writer)
            .withTimeouts(TestDeployment.TIMEOUT, Duration.ZERO);
    try (var client =
        new ClusterClient(
            List.of(ClusterClient.parseAddress("localhost:" + addresses.client().port())),
            options)) {
      Reply reply =
          client
              .sendToNode(
                  ClusterClient.parseAddress("localhost:" + addresses.client().port()), "PING")
              .join();
      assertThat(reply.outcome()).isEqualTo(Reply.Outcome.NOT_APPLIED);
      assertThat(reply.error()).contains("localhost found");
    }
  }

  @Test
  void usersChangeWithoutRestart() throws IOException {
    deployment.runInit("--user=default=read-write");
    String auth = "AUTH " + deployment.loadCredentials("default").password();
    awaitCondition()
        .until(
            () -> {
              try (var client = connectClient(SOURCE)) {
                return client.callCommand(auth).equals("+OK");
              }
            });

    try (var removed = connectClient(SOURCE);
        var unchanged = connectClient(SOURCE)) {
      assertThat(removed.callCommand(auth)).isEqualTo("+OK");
      assertThat(unchanged.callCommand(formatAuth(reader))).isEqualTo("+OK");
      deployment.runInit("--remove-user=default");

      awaitCondition().until(() -> removed.callCommand("PING").startsWith("-NOAUTH"));
      assertThat(removed.readLine()).isNull();
      assertThat(unchanged.callCommand("PING")).isEqualTo("+PONG");
    }
  }

  @Test
  void renewedCertificatesApplyWithoutRestart() throws Exception {
    try (var established = connectClient(SOURCE)) {
      assertThat(established.callCommand(formatAuth(reader))).isEqualTo("+OK");
      Certificate previous = established.getServerCertificate();

      deployment.runInit("--renew-certificates");

      for (String node : NODES) {
        Certificate renewed =
            PemFiles.readCertificates(deployment.getNodeFile(node, "certificate.pem")).getFirst();
        assertThat(renewed).isNotEqualTo(previous);
        awaitCondition().until(() -> fetchCertificate(node).equals(renewed));
      }
      assertThat(established.callCommand("PING")).isEqualTo("+PONG");
    }
    // The restart makes the running source open and accept links with its reloaded certificate.
    nodes.stopNode(SINKS.getFirst());
    writeValue("renewed", "value");
    nodes.startNode(SINKS.getFirst());
    nodes.awaitReady(SINKS.getFirst());
    awaitValue(SINKS.getFirst(), "renewed", "value");
  }

  @Test
  void invalidKeyLeavesThePreviousOneInUse() throws IOException {
    Certificate previous = fetchCertificate(SOURCE);
    Path keyFile = deployment.getNodeFile(SOURCE, "key.pem");
    Path savedFile = Files.copy(keyFile, directory.resolve("saved.pem"));
    Files.move(
        Files.copy(
            deployment.getNodeFile(SINKS.getFirst(), "key.pem"), directory.resolve("other.pem")),
        keyFile,
        ATOMIC_MOVE);
    try {
      awaitCondition()
          .until(() -> nodes.readLog(SOURCE).contains("key.pem: expected the EC or RSA key"));
      awaitReloadFailedMetric("1.0");
      assertThat(fetchCertificate(SOURCE)).isEqualTo(previous);
    } finally {
      Files.move(savedFile, keyFile, ATOMIC_MOVE);
    }
    awaitReloadFailedMetric("0.0");
  }

  @Test
  void noSecretAppearsInLogsStatusMetricsOrArguments() throws Exception {
    var addresses = deployment.getAddresses(SOURCE);
    for (Address address :
        List.of(addresses.client(), addresses.admin(), addresses.peer(), addresses.link())) {
      sendPlaintext(address, formatAuth(writer) + "\r\n");
    }
    List<String> secrets =
        new ArrayList<>(
            Files.readAllLines(deployment.getNodeFile(SOURCE, "key.pem")).subList(1, 3));
    for (String user : List.of("admin", "monitor", "writer", "reader")) {
      byte[] password = deployment.loadCredentials(user).password().getBytes(ISO_8859_1);
      secrets.addAll(
          List.of(
              new String(password, ISO_8859_1),
              User.hashPassword(password),
              HexFormat.of().formatHex(password)));
    }
    AdminClient admin = nodes.createAdminClient(SOURCE, "admin");

    assertThat(
            admin.getText("/v1/status")
                + admin.getText("/metrics")
                + nodes.readLog(SOURCE)
                + nodes.getCommandLine(SOURCE))
        .contains("TLS with")
        .doesNotContain(secrets);
    assertThat(Files.getPosixFilePermissions(deployment.getNodeFile(SOURCE, "data")))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
  }

  @Test
  void nodeWithoutCredentialsRefusesANonLoopbackAddress() throws Exception {
    // The ports belong to the running source, so even a node that ignored the rule could not bind.
    String text =
        Files.readString(deployment.getNodeFile(SOURCE, "node.toml"))
            .replaceAll("(?m)^\\w+_file = .*$", "")
            .replace("127.0.0.1", "0.0.0.0");
    Path configFile = Files.writeString(directory.resolve("exposed.toml"), text);

    nodes
        .runCommand("server", "--config", configFile.toString())
        .assertError(1, "is not a loopback address", "headwater init");
  }

  private static TlsClient connectClient(String node) throws IOException {
    return new TlsClient(deployment.getAddresses(node).client(), reader.authorityFile());
  }

  private static Certificate fetchCertificate(String node) throws IOException {
    try (var client = connectClient(node)) {
      return client.getServerCertificate();
    }
  }

  @SuppressWarnings("deprecation") // The replacement takes only a key store file.
  private static redis.clients.jedis.RedisClusterClient connectJedis(String node)
      throws IOException {
    return redis.clients.jedis.RedisClusterClient.builder()
        .nodes(Set.of(HostAndPort.from(deployment.getAddresses(node).client().toString())))
        .clientConfig(
            DefaultJedisClientConfig.builder()
                .user(reader.userName())
                .password(reader.password())
                .timeoutMillis((int) TestDeployment.TIMEOUT.toMillis())
                .ssl(true)
                .sslSocketFactory(
                    TlsClient.createContext(reader.authorityFile()).getSocketFactory())
                .build())
        .build();
  }

  private static ClusterClient createClusterClient(String node, Credentials credentials) {
    return new ClusterClient(
        List.of(ClusterClient.parseAddress(deployment.getAddresses(node).client().toString())),
        ClientOptions.DEFAULT
            .withCredentials(credentials)
            .withTimeouts(TestDeployment.TIMEOUT, TestDeployment.TIMEOUT));
  }

  private static void writeValue(String key, String value) {
    try (var client = createClusterClient(SOURCE, writer)) {
      assertThat(client.sendToLeader("SET", key, value).join().outcome())
          .isEqualTo(Reply.Outcome.SUCCEEDED);
    }
  }

  private static void awaitValue(String node, String key, String value) {
    try (var client = createClusterClient(node, reader)) {
      awaitCondition()
          .untilAsserted(
              () ->
                  assertThat(client.sendToLeader("GET", key).join().value())
                      .isEqualTo(value.getBytes(ISO_8859_1)));
    }
  }

  private static void awaitReloadFailedMetric(String value) throws IOException {
    AdminClient monitor = nodes.createAdminClient(SOURCE, "monitor");
    awaitCondition()
        .untilAsserted(
            () ->
                assertThat(monitor.getText("/metrics"))
                    .containsPattern("node_security_reload_failed\\{.*} " + value));
  }

  /** Returns the first line of the reply, or null if there is none. */
  private static String sendPlaintext(Address address, String request) throws IOException {
    try (var socket = new Socket(address.host(), address.port())) {
      socket.setSoTimeout((int) TestDeployment.TIMEOUT.toMillis());
      socket.getOutputStream().write(request.getBytes(ISO_8859_1));
      return new String(socket.getInputStream().readAllBytes(), ISO_8859_1)
          .lines()
          .findFirst()
          .orElse(null);
    }
  }

  private static String formatBasic(Credentials credentials) {
    byte[] pair = (credentials.userName() + ":" + credentials.password()).getBytes(ISO_8859_1);
    return "Basic " + Base64.getEncoder().encodeToString(pair);
  }

  private static HttpResponse<String> sendRequest(String method, String path, String... headers)
      throws Exception {
    var request =
        HttpRequest.newBuilder(
                URI.create("https://" + deployment.getAddresses(SOURCE).admin() + path))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .timeout(TestDeployment.TIMEOUT);
    if (headers.length > 0) {
      request.headers(headers);
    }
    try (var client =
        HttpClient.newBuilder()
            .proxy(HttpClient.Builder.NO_PROXY)
            .sslContext(TlsClient.createContext(reader.authorityFile()))
            .build()) {
      return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
  }
}
