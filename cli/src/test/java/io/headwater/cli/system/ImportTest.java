package io.headwater.cli.system;

import static io.headwater.cli.system.ExpectedData.createKeys;
import static io.headwater.cli.system.TestDeployment.SOURCE;
import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.node.Node;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports from real Valkey servers. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class ImportTest extends ImportTestBase {
  private static final int MAX_VALUE_BYTES = 16 << 20;
  private static final String BINARY_TEXT = "a\0\r\n\u00ff";

  @Test
  void importsEveryTypeAndReportsWhatItCannotTake() throws IOException {
    String address = startValkey();
    deployment.start(1, 1);
    SiteClient valkey = deployment.registerResource(new SiteClient(List.of(address)));
    var strings = new ExpectedData(valkey);
    List<String> keys = createKeys("key", 5000);
    strings.writeKeys(keys, 100);
    runCommand(valkey, "SET", BINARY_TEXT, BINARY_TEXT, "PXAT", "4000000000123");
    runCommand(valkey, "SET", "empty", "");
    runCommand(valkey, "HSET", "hash", "field", BINARY_TEXT);
    runCommand(valkey, "PEXPIREAT", "hash", "4000000000456");
    runCommand(valkey, "RPUSH", "list", "b", "a", "b", "");
    runCommand(valkey, "SADD", "set", "1", "2", "3");
    runCommand(valkey, "ZADD", "zset", "0.1", "a", "-inf", "b", "1e300", "c");
    runCommand(valkey, "PFADD", "visitors", "a");
    runCommand(valkey, "GEOADD", "cities", "-70.6", "-33.4", "a", "139.7", "35.7", "b");
    runCommand(valkey, "RPUSH", "largest-list", "x".repeat(MAX_VALUE_BYTES - 5));
    runCommand(valkey, "RPUSH", "large-list", "x".repeat(MAX_VALUE_BYTES - 4));
    runCommand(valkey, "SETRANGE", "large-string", Integer.toString(MAX_VALUE_BYTES), "x");
    runCommand(valkey, "XADD", "stream\n", "*", "field", "value");

    CommandResult first = runImport(address);
    runImport(address).assertError(1, "--overwrite");
    runCommand(valkey, "LPOP", "list");
    CommandResult second = runImport(address, "--overwrite");

    for (CommandResult result : List.of(first, second)) {
      assertThat(result.exitCode()).as("%s", result).isEqualTo(1);
      assertThat(result.errors())
          .contains(
              "skipped large-list: too large",
              "skipped large-string: too large",
              "skipped stream\\x0a: unsupported type stream");
      assertThat(result.parseOutput().required("imported_count").asInt())
          .isEqualTo(keys.size() + 9);
      assertThat(result.errors()).contains("imported visitors, but it is a HyperLogLog");
      assertThat(result.parseOutput().required("keys_without_commands").findValuesAsText("key"))
          .containsExactlyInAnyOrder("visitors", "cities");
      assertThat(result.parseOutput().required("skipped_keys")).hasSize(3);
    }
    SiteClient site = deployment.getClient(SOURCE);
    strings.assertMatches(site.readValues(keys));
    for (String command :
        List.of(
            "GET " + BINARY_TEXT,
            "PEXPIRETIME " + BINARY_TEXT,
            "GET empty",
            "PEXPIRETIME empty",
            "HGETALL hash",
            "PEXPIRETIME hash",
            "LRANGE list 0 -1",
            "SMEMBERS set",
            "ZRANGE zset 0 -1 WITHSCORES",
            "LLEN largest-list")) {
      assertThat(runCommand(site, command.split(" ", -1)))
          .as(command)
          .isEqualTo(runCommand(valkey, command.split(" ", -1)));
    }
    assertThat(runCommand(site, "EXISTS", "large-list")).isEqualTo("0");
  }

  @Test
  void importsCollectionsAboveTheValueLimitInChunks() throws IOException {
    String address = startValkey();
    deployment.start(1, 1);
    SiteClient valkey = deployment.registerResource(new SiteClient(List.of(address)));
    for (String add :
        List.of(
            "'HSET', KEYS[1], member, index",
            "'RPUSH', KEYS[1], member",
            "'SADD', KEYS[1], member",
            "'ZADD', KEYS[1], index / 3, member")) {
      String script =
          "for index = 1, 20000 do local member = string.rep('m', 900) .. index; redis.call(%s) end"
              .formatted(add);
      runCommand(valkey, "EVAL", script, "1", add.split("'", -1)[1]);
    }
    runCommand(valkey, "PEXPIREAT", "ZADD", "4000000000456");

    CommandResult result = runImport(address);

    assertThat(result.exitCode()).as("%s", result).isZero();
    assertThat(result.parseOutput().required("imported_count").asInt()).isEqualTo(4);
    SiteClient site = deployment.getClient(SOURCE);
    assertThat(site.sendToNode(site.getNodes().getFirst(), "DBSIZE").join().getLong()).isEqualTo(4);
    String member = "m".repeat(900) + 12345;
    for (String command :
        List.of(
            "HLEN HSET",
            "HGET HSET " + member,
            "PEXPIRETIME HSET",
            "LRANGE RPUSH 0 -1",
            "SCARD SADD",
            "SISMEMBER SADD " + member,
            "ZRANGE ZADD 0 -1 WITHSCORES",
            "PEXPIRETIME ZADD")) {
      String[] arguments = command.split(" ", -1);
      assertThat(runCommand(site, arguments).equals(runCommand(valkey, arguments)))
          .as("%.20s", command)
          .isTrue();
    }
  }

  @Test
  void importsAllPrimariesOfACluster() throws IOException {
    List<String> addresses =
        List.of(startValkey("--cluster-enabled", "yes"), startValkey("--cluster-enabled", "yes"));
    deployment.start(1, 3);
    SiteClient valkey = deployment.registerResource(new SiteClient(addresses));
    List<InetSocketAddress> nodes = valkey.getNodes();
    valkey.sendToNode(nodes.get(0), "CLUSTER", "ADDSLOTSRANGE", "0", "7999").join();
    valkey.sendToNode(nodes.get(1), "CLUSTER", "ADDSLOTSRANGE", "8000", "16383").join();
    int port = nodes.get(1).getPort();
    valkey
        .sendToNode(
            nodes.get(0),
            "CLUSTER",
            "MEET",
            "127.0.0.1",
            Integer.toString(port),
            Integer.toString(port + 1))
        .join();
    awaitCondition()
        .until(
            () ->
                nodes.stream()
                    .allMatch(
                        node ->
                            valkey
                                .sendToNode(node, "CLUSTER", "INFO")
                                .join()
                                .getText()
                                .contains("cluster_state:ok")));
    var data = new ExpectedData(valkey);
    data.writeKeys(createKeys("key", 5000), 100);

    String targetNodeId = valkey.sendToNode(nodes.get(1), "CLUSTER", "MYID").join().getText();
    valkey.sendToNode(nodes.get(0), "CLUSTER", "SETSLOT", "77", "MIGRATING", targetNodeId).join();
    runImport(addresses.getFirst()).assertError(1, "slot 77", "finish the migration");
    valkey.sendToNode(nodes.get(0), "CLUSTER", "SETSLOT", "77", "STABLE").join();

    JsonNode report = runImport(addresses.getFirst()).parseJson();

    assertThat(report.required("imported_count").asInt()).isEqualTo(5000);
    deployment.assertConvergence(data);
  }

  @Test
  void importsWithAPasswordFromAServerWithoutNewerCommands() throws IOException {
    String address =
        startValkey("--rename-command", "PEXPIRETIME", "", "--rename-command", "MEMORY", "");
    deployment.start(1, 1);
    SiteClient valkey = deployment.registerResource(new SiteClient(List.of(address)));
    runCommand(valkey, "SADD", "set", "member");
    runCommand(valkey, "PEXPIREAT", "set", "4000000000000");
    runCommand(valkey, "COPY", "set", "set", "DB", "2");
    runCommand(valkey, "CONFIG", "SET", "requirepass", "secret");
    Path passwordFile =
        Files.writeString(deployment.getScratchDirectory().resolve("password"), "secret\n");

    runImport(address).assertError(1, "NOAUTH");
    long startMillis = System.currentTimeMillis();
    CommandResult result = runImport(address, "--from-password-file=" + passwordFile);
    long elapsedMillis = System.currentTimeMillis() - startMillis;

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errors()).contains("warning: database 2", "has 1 keys");
    assertThat(
            Long.parseLong(runCommand(deployment.getClient(SOURCE), "PEXPIRETIME", "set"))
                - 4_000_000_000_000L)
        .isBetween(0L, elapsedMillis);
  }

  @Test
  void importsIntoASiteWithTlsAndBacksItUp() throws Exception {
    String address = startValkey();
    runCommand(
        deployment.registerResource(new SiteClient(List.of(address))), "SET", "key", "value");
    Path directory = deployment.getScratchDirectory();
    var generated =
        deployment.registerResource(new GeneratedDeployment(directory.resolve("generated"), 1));
    String admin = "--admin=" + generated.getAddresses("site-a-1").admin();
    String credentials = "--credentials=" + generated.getCredentialsFile("admin");
    List<String> command =
        new ArrayList<>(List.of("import", "--overwrite", "--from", address, admin, credentials));

    try (var node = Node.start(generated.loadConfig("site-a-1"), UnaryOperator.identity())) {
      awaitCondition()
          .untilAsserted(
              () ->
                  CommandResult.runCommand(List.of("create", admin, credentials)).assertSuccess());
      awaitCondition().until(node.getCore()::isReady);
      CommandResult.runCommand(command).assertSuccess();
      Path movedFile =
          Files.move(generated.getCredentialsFile("writer"), generated.getCredentialsFile("moved"));
      CommandResult.runCommand(command).assertError(2, "--client-credentials");
      command.add("--client-credentials=" + movedFile);
      CommandResult.runCommand(command).assertSuccess();

      var backup =
          CommandResult.runCommand(
              List.of(
                  "backup", directory.resolve("backup").toString(), "--json", admin, credentials));
      assertThat(backup.parseJson().required("key_count").asInt()).isEqualTo(1);
    }
  }

  @Test
  void nearlyFullOriginEvictsNoKey() throws IOException {
    String address = startValkey("--maxmemory", "40mb", "--maxmemory-policy", "allkeys-lru");
    deployment.start(1, 1);
    SiteClient valkey = deployment.registerResource(new SiteClient(List.of(address)));
    List<String> keys = createKeys("key", 12_000);
    keys.forEach(key -> runCommand(valkey, "SET", key, "x".repeat(3000)));

    assertThat(runImport(address).parseJson().required("imported_count").asInt())
        .isEqualTo(keys.size());

    assertThat(valkey.sendToNode(valkey.getNodes().getFirst(), "DBSIZE").join().getLong())
        .isEqualTo(keys.size());
  }

  @Test
  void listWhoseReplyExceedsTheOriginsFreeMemoryIsSkipped() throws IOException {
    String address = startValkey("--maxmemory", "12mb", "--maxmemory-policy", "allkeys-lru");
    deployment.start(1, 1);
    SiteClient valkey = deployment.registerResource(new SiteClient(List.of(address)));
    runCommand(valkey, "EVAL", "for i = 1, 1e6 do redis.call('rpush', 'list', 1000) end", "0");

    CommandResult result = runImport(address);

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.parseOutput().toString()).contains("low memory");
  }

  @ParameterizedTest
  @ValueSource(strings = {"-@scripting", "-dump"})
  void compressedListIsSkippedOnlyIfItsReplyExceedsTheOriginsFreeMemory(String rule)
      throws IOException {
    String address =
        startValkey(
            "--maxmemory",
            "12mb",
            "--maxmemory-policy",
            "allkeys-lru",
            "--list-compress-depth",
            "1");
    deployment.start(1, 1);
    SiteClient valkey = deployment.registerResource(new SiteClient(List.of(address)));
    String script =
        "for i = 1, tonumber(ARGV[1]) do redis.call('rpush', KEYS[1], ('x'):rep(1000)) end";
    runCommand(valkey, "EVAL", script, "1", "large", "12000");
    runCommand(valkey, "EVAL", script, "1", "small", "3000");
    runCommand(valkey, "ACL", "SETUSER", "default", rule);

    CommandResult result = runImport(address);

    assertThat(result.parseOutput().toString()).contains("low memory");
    assertThat(deployment.getClient("site-a").sendCommand("LLEN", "small").join().getLong())
        .isEqualTo(3000);
  }

  @Test
  void listOfSmallAndThenLargeCompressedElementsEvictsNoKey() throws IOException {
    String address =
        startValkey(
            "--maxmemory 12mb --maxmemory-policy allkeys-lru --list-compress-depth 1".split(" "));
    deployment.start(1, 1);
    SiteClient valkey = deployment.registerResource(new SiteClient(List.of(address)));
    String script =
        "for i = 1, 100 do redis.call('rpush', 'list', ('x'):rep(i > 70 and i < 100 and 8e5 or 1)) end";
    runCommand(valkey, "EVAL", script, "0");
    runCommand(valkey, "RPUSH", "short", "x");

    for (String rule : List.of("+@all", "-dump", "-@scripting", "-memory")) {
      runCommand(valkey, "ACL", "SETUSER", "default", rule);

      var report = runImport(address, "--overwrite").parseOutput();

      // Above maxmemory, the next command of any client would evict keys.
      assertThat(readPeakMemoryBytes(valkey)).as(rule).isLessThan(12 << 20);
      assertThat(report.required("skipped_keys").toString())
          .contains("low memory", rule.equals("-memory") ? "MEMORY USAGE" : "DUMP");
      assertThat(report.required("imported_count").asInt())
          .isEqualTo(rule.equals("-memory") ? 0 : 1);
    }
  }

  /** Above maxmemory, the origin refuses other clients' writes and the import's transactions. */
  @Test
  void nearlyFullOriginWithoutEvictionStaysWithinItsMemory() throws IOException {
    String address = startValkey("--maxmemory", "40mb", "--maxmemory-policy", "noeviction");
    deployment.start(1, 1);
    SiteClient valkey = deployment.registerResource(new SiteClient(List.of(address)));
    List<String> keys = createKeys("key", 3600);
    keys.forEach(key -> runCommand(valkey, "SET", key, "x".repeat(10_000)));

    runImport(address).assertSuccess();

    assertThat(readPeakMemoryBytes(valkey)).isLessThan(40 << 20);
  }

  @Test
  void restartOrEvictionAtTheOriginFailsTheImport() throws IOException {
    deployment.start(1, 1);

    runImport(startMockOrigin("run_id:a")).assertSuccess();
    runImport(startMockOrigin("run_id:b")).assertError(1, "restarted or failed over");
    CommandResult eviction = runImport(startMockOrigin("run_id:a\r\nevicted_keys:3"));
    assertThat(eviction.exitCode()).isEqualTo(1);
    assertThat(eviction.parseOutput().required("warnings").toString()).contains("from 0 to 3");
  }

  @Test
  void failoverOfTheOriginOrADisconnectedReplicaFailsTheImport() throws IOException {
    deployment.start(1, 1);
    String primary = "run_id:a\r\nrole:master\r\nmaster_replid:";
    String replica = "run_id:a\r\nrole:slave\r\nmaster_link_status:%s\r\nmaster_replid:%d";
    String connected = replica.formatted("up", 1);
    String disconnected = replica.formatted("down", 1);

    // A primary takes a new identifier when its first replica connects.
    runImport(startMockOrigin(primary + 1, primary + 2)).assertSuccess();
    runImport(startMockOrigin(connected, connected)).assertSuccess();
    runImport(startMockOrigin(primary + 1, connected)).assertError(1, "failed over");
    runImport(startMockOrigin(connected, primary + 1)).assertError(1, "failed over");
    runImport(startMockOrigin(connected, replica.formatted("up", 2))).assertError(1, "failed over");
    for (String infoBeforeScan : List.of(connected, disconnected)) {
      CommandResult result = runImport(startMockOrigin(infoBeforeScan, disconnected));
      assertThat(result.exitCode()).isEqualTo(1);
      assertThat(result.parseOutput().required("warnings")).hasSize(1);
      assertThat(result.errors()).contains("master_link_status");
    }
  }

  @Test
  void measuresNoListByScriptAtAnOriginBeforeRedis7() throws IOException {
    String address =
        startValkey(
            "--maxmemory",
            "12mb",
            "--maxmemory-policy",
            "allkeys-lru",
            "--rename-command",
            "PEXPIRETIME",
            "RENAMED");
    deployment.start(1, 1);
    SiteClient valkey = deployment.registerResource(new SiteClient(List.of(address)));
    runCommand(valkey, "RPUSH", "list", "x".repeat(250_000), "y".repeat(250_000));
    runCommand(valkey, "ACL", "SETUSER", "default", "-dump");

    CommandResult result = runImport(address);

    assertThat(runCommand(valkey, "INFO", "commandstats")).doesNotContain("cmdstat_lindex");
    assertThat(result.errors()).contains("low memory");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void namesAListThatItCannotMeasureAndExitsWith1(boolean beforeRedis7) throws IOException {
    String removedCommand = beforeRedis7 ? "PEXPIRETIME" : "EVAL";
    String address =
        startValkey(
            "--maxmemory",
            "12mb",
            "--maxmemory-policy",
            "allkeys-lru",
            "--rename-command",
            removedCommand,
            "RENAMED");
    deployment.start(1, 1);
    SiteClient valkey = deployment.registerResource(new SiteClient(List.of(address)));
    runCommand(valkey, "RPUSH", "matches", "x".repeat(250_000), "y".repeat(250_000));
    runCommand(valkey, "ACL", "SETUSER", "default", "-dump");

    CommandResult result = runImport(address);

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errors()).contains("skipped matches: low memory");
    assertThat(result.parseOutput().required("skipped_keys").toString()).contains("matches");

    runCommand(valkey, "CONFIG", "SET", "maxmemory-policy", "noeviction");
    assertThat(runImport(address, "--overwrite").exitCode()).isZero();
    assertThat(deployment.getClient("site-a").sendCommand("LLEN", "matches").join().getLong())
        .isEqualTo(2);
  }

  /** The mock answers like Redis 6.2 above maxmemory. Valkey 9 queues reads in that state. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void importsFromAnOriginThatRefusesTransactions(boolean expiryChanges) throws IOException {
    deployment.start(1, 1);
    var queueing = new AtomicBoolean();
    var valueRead = new AtomicBoolean();
    String address =
        startMockOrigin(
            command -> {
              if (queueing.get() && !command.equals("EXEC")) {
                return "-OOM command not allowed when used memory > 'maxmemory'.";
              }
              queueing.set(command.equals("MULTI"));
              valueRead.compareAndSet(false, command.equals("GET"));
              return switch (command) {
                case "INFO" -> "$8\r\nrun_id:a";
                case "SCAN" -> "*2\r\n$1\r\n0\r\n*1\r\n$3\r\nkey";
                case "TYPE" -> "+string";
                case "STRLEN" -> ":5";
                case "GET" -> "$5\r\nvalue";
                case "PTTL" -> expiryChanges && valueRead.get() ? ":-1" : ":100000000";
                case "PEXPIRETIME" -> "-ERR unknown command";
                case "EXEC" -> "-EXECABORT Transaction discarded because of previous errors.";
                default -> "+OK";
              };
            });

    CommandResult result = runImport(address);

    SiteClient site = deployment.getClient(SOURCE);
    if (expiryChanges) {
      assertThat(result.errors()).contains("skipped key: it changed its expiry time");
      assertThat(runCommand(site, "EXISTS", "key")).isEqualTo("0");
    } else {
      result.assertSuccess();
      assertThat(runCommand(site, "GET", "key")).isEqualTo("value");
      assertThat(Long.parseLong(runCommand(site, "PTTL", "key"))).isPositive();
    }
  }

  /** Starts an empty server whose INFO is {@code run_id:a} until the first SCAN. */
  private String startMockOrigin(String infoAfterScan) throws IOException {
    return startMockOrigin("run_id:a", infoAfterScan);
  }

  private String startMockOrigin(String infoBeforeScan, String infoAfterScan) throws IOException {
    var scanned = new AtomicBoolean();
    return startMockOrigin(
        command -> {
          scanned.compareAndSet(false, command.equals("SCAN"));
          String info = scanned.get() ? infoAfterScan : infoBeforeScan;
          return switch (command) {
            case "INFO" -> "$" + info.length() + "\r\n" + info;
            case "SCAN" -> "*2\r\n$1\r\n0\r\n*0";
            default -> "+OK";
          };
        });
  }

  /** Starts a standalone server. {@code responder} returns the RESP reply for a command name. */
  private String startMockOrigin(UnaryOperator<String> responder) throws IOException {
    var listener =
        deployment.registerResource(new ServerSocket(0, 8, InetAddress.getLoopbackAddress()));
    Thread.startVirtualThread(
        () -> {
          try {
            while (true) {
              Socket socket = listener.accept();
              Thread.startVirtualThread(() -> serveMockOrigin(socket, responder));
            }
          } catch (IOException _) {
            // The test has closed the listener.
          }
        });
    return "127.0.0.1:" + listener.getLocalPort();
  }

  private static void serveMockOrigin(Socket socket, UnaryOperator<String> responder) {
    try (var input =
        new BufferedReader(
            new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII))) {
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        if (!line.startsWith("*")) {
          continue;
        }
        input.readLine();
        String command = input.readLine();
        String reply =
            command.equals("CLUSTER")
                ? "-ERR This instance has cluster support disabled"
                : responder.apply(command);
        socket.getOutputStream().write((reply + "\r\n").getBytes(StandardCharsets.US_ASCII));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
