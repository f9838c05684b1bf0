package io.headwater.frontend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.headwater.config.ClientLimits;
import io.headwater.frontend.MemoryService.Submission;
import io.headwater.frontend.WireClient.Reply;
import io.headwater.frontend.connection.ClientErrors;
import io.headwater.frontend.connection.ClientMetrics;
import io.headwater.frontend.connection.ClientMetrics.Counter;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Topology;
import io.headwater.record.Slots;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Redirects, holding during elections, and the topology that clients see. Key a is slot 15495. */
class RoutingTest {
  private final TestServer server = new TestServer();
  private WireClient client;

  @BeforeEach
  void connectClient() throws IOException {
    client = server.connectClient();
  }

  @AfterEach
  void closeServer() throws IOException {
    server.close();
  }

  @Test
  void followerServesReadsOnlyAfterReadonly() throws IOException {
    server.setLeaders(false, _ -> 1);
    String moved = "-MOVED 15495 127.0.0.1:1";
    assertThat(
            client.callCommands(
                "GET a", "READONLY", "GET a", "SET a 1", "READWRITE", "GET a", "MULTI", "GET a"))
        .containsExactly(moved, "+OK", "$-1", moved, "+OK", moved, "+OK", moved);
  }

  @Test
  void drainAnswersUnfinishedRequestsBeforeItClosesTheConnection() throws IOException {
    server.service.holding = true;
    client.sendCommands("SET a 1");
    Submission write = server.service.takeSubmission();
    server.setLeaders(false, _ -> 1);
    client.sendCommands("GET b");
    await().until(() -> server.metrics.getCount(Counter.REDIRECTS) == 1);

    var drain = CompletableFuture.runAsync(server.server::drainConnections);
    server.service.completeSubmission(write);

    assertThat(client.readReplies(2)).containsExactly("+OK", "-MOVED 3300 127.0.0.1:1");
    assertThat(client.isClosedByServer()).isTrue();
    drain.join();
  }

  @Test
  void followerThatCannotServeRedirectsToTheLeader() throws IOException {
    server.setLeaders(false, _ -> 1);
    server.service.holding = true;
    client.sendCommands("READONLY", "GET a");
    Submission read = server.service.takeSubmission();
    assertThat(read.followerAllowed()).isTrue();
    read.operation().onFailure(Failure.LOADING);
    assertThat(client.readReplies(2)).containsExactly("+OK", "-MOVED 15495 127.0.0.1:1");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, TestServer.NO_LEADER})
  void sinkRefusesWritesAtEveryNode(int leader) throws IOException {
    server.setLeaders(true, _ -> leader);
    String refusal =
        "-" + ClientErrors.READ_ONLY_ERROR + " source_site=site-b epoch=2 lag_seconds=0.250";
    assertThat(client.callCommands("SET a 1", "MULTI", "DEL a", "EXEC"))
        .containsExactly(
            refusal,
            "+OK",
            refusal,
            "-EXECABORT Transaction discarded because of previous errors.");
  }

  @ParameterizedTest
  @CsvSource({"-1, 0, $xy", "1, 0, $xy", "1, 2, -MOVED 15495 127.0.0.1:2"})
  void holdsCommandsUntilThereIsAReachableLeader(int oldLeader, int newLeader, String reply)
      throws IOException {
    server.setLeaders(false, _ -> oldLeader, 1);
    client.sendCommands("APPEND a x", "APPEND a y", "GET a");
    await().until(() -> server.metrics.getCount(Counter.HELD_COMMANDS) > 0);
    server.setLeaders(false, _ -> newLeader, 1);
    assertThat(client.readReplies(3)).endsWith(reply);
  }

  @Test
  void failsAfterTheHoldTimeoutWithoutEffect() throws IOException {
    server.setLeaders(false, _ -> TestServer.NO_LEADER);
    assertThat(client.callCommands("SET a 1", "DBSIZE"))
        .containsExactly(
            "-CLUSTERDOWN No leader is serving slot 15495",
            "-TRYAGAIN Partition 0 is unavailable or has moved to another node");
    server.setLeaders(false, _ -> 0);
    assertThat(client.callCommands("GET a")).containsExactly("$-1");
  }

  @ParameterizedTest
  @CsvSource({"AWAITING_SINKS, +OK", "UNAVAILABLE, -CLUSTERDOWN No leader is serving slot 15495"})
  void onlyAWriteThatAwaitsTheSinksOutlastsTheHoldTimeout(Failure failure, String expectedReply)
      throws IOException {
    try (TestServer source = createServerWithoutHoldTimeout(Duration.ofMinutes(1))) {
      WireClient writer = source.connectClient();
      source.service.holding = true;
      writer.sendCommands("SET a 1");
      Submission write = source.service.takeSubmission();
      source.service.holding = false;

      write.operation().onFailure(failure);

      assertThat(writer.readReplies(1)).containsExactly(expectedReply);
    }
  }

  @Test
  void writeThatAwaitsTheSinksFailsAfterTheStallTimeout() throws IOException {
    Duration stallTimeout = Duration.ofMillis(200);
    try (TestServer source = createServerWithoutHoldTimeout(stallTimeout)) {
      WireClient writer = source.connectClient();
      source.service.holding = true;
      writer.sendCommands("SET a 1");
      Submission write = source.service.takeSubmission();
      long submissionNanos = System.nanoTime();
      await().until(() -> System.nanoTime() - submissionNanos > stallTimeout.toNanos());

      write.operation().onFailure(Failure.AWAITING_SINKS);

      assertThat(writer.readReply().text()).startsWith("CLUSTERDOWN");
    }
  }

  @Test
  void writeThatAwaitedTheSinksFailsAfterTheHoldTimeoutWithoutALeader() throws IOException {
    try (TestServer source = createServerWithoutHoldTimeout(Duration.ofHours(1))) {
      WireClient writer = source.connectClient();
      source.service.holding = true;
      writer.sendCommands("SET a 1");
      Submission write = source.service.takeSubmission();
      source.setLeaders(false, _ -> TestServer.NO_LEADER);

      write.operation().onFailure(Failure.AWAITING_SINKS);

      assertThat(writer.readReplies(1))
          .containsExactly("-CLUSTERDOWN No leader is serving slot 15495");
    }
  }

  private static TestServer createServerWithoutHoldTimeout(Duration stallTimeout) {
    return new TestServer(
        new ClientLimits(
            10,
            1 << 20,
            100,
            50,
            8 << 20,
            64 << 20,
            Duration.ZERO,
            stallTimeout,
            false,
            Duration.ofMinutes(1)));
  }

  @Test
  void repeatsAScanAsAFollowerAfterALeaderChangeInterruptsIt() throws IOException {
    client.callCommand("SET a 1");
    server.service.holding = true;
    client.sendCommands("KEYS *");
    MemoryService.Submission page = server.service.takeSubmission();
    server.service.holding = false;

    server.setLeaders(false, _ -> 1);
    page.operation().onFailure(Failure.UNAVAILABLE);

    assertThat(client.readReplies(1)).containsExactly("*[$a]");
  }

  @Test
  void forwardsAnInterruptedScanIfTheNewLeaderDoesNotListThisReplicaYet() throws IOException {
    client.callCommand("SET a 1");
    server.service.holding = true;
    client.sendCommands("KEYS *");
    MemoryService.Submission page = server.service.takeSubmission();
    server.service.holding = false;

    server.peersAnswerScans = true;
    List<Topology.Node> nodes = server.topology.nodes();
    Topology.Node leader = nodes.get(1);
    var partition = new Topology.Partition(leader, 2, List.of(leader), leader, 1);
    server.topology =
        new Topology(
            "site-a",
            false,
            nodes.getFirst(),
            nodes,
            Collections.nCopies(TestServer.PARTITION_COUNT, partition));
    page.operation().onFailure(Failure.UNAVAILABLE);

    assertThat(client.readReplies(1)).containsExactly("*[$a]");
  }

  @Test
  void countsThePartitionsThatTheNodeLeadsAndAlsoScansThoseThatItLed() throws IOException {
    List<String> keys = IntStream.range(0, 500).mapToObj(index -> "key" + index).toList();
    client.callCommands(keys.stream().map(key -> "SET " + key + " 1").toArray(String[]::new));
    server.setLeaders(false, partition -> (partition + 1) % 3);
    List<String> expected =
        keys.stream()
            .filter(
                key ->
                    Slots.getPartition(
                                Slots.computeSlot(key.getBytes(UTF_8)), TestServer.PARTITION_COUNT)
                            % 3
                        == 2)
            .toList();
    List<String> scanned = new ArrayList<>();
    String cursor = "0";
    do {
      Reply page = client.callCommand("SCAN " + cursor);
      scanned.addAll(page.getElement(1).getTexts());
      cursor = page.getElement(0).text();
    } while (!cursor.equals("0"));
    assertThat(scanned).containsExactlyInAnyOrderElementsOf(keys);
    assertThat(client.callCommands("DBSIZE")).containsExactly(":" + expected.size());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void everyViewGivesEachSlotItsLastLeaderAsItsOnlyNode(int protocol) throws IOException {
    // Partitions 0 and 4 have no leader, and the leader of partition 2 is unreachable.
    server.setLeaders(false, partition -> partition % 4 - 1, 1);
    client.callCommand("HELLO " + protocol);
    String local = "127.0.0.1:" + server.server.getAddress().getPort();
    List<String> expected =
        List.of(
            "0-2730 " + local,
            "2731-5461 " + local,
            "5462-8191 127.0.0.1:1",
            "8192-10922 127.0.0.1:2",
            "10923-13653 " + local,
            "13654-16383 " + local);

    assertThat(client.callCommand("CLUSTER SLOTS").elements())
        .allSatisfy(
            range ->
                assertThat(range.toString())
                    .matches(
                        "\\*\\[:\\d+, :\\d+(, \\*\\[\\$127.0.0.1, :\\d+, \\$[0-9a-f]{40}, [*%]\\[]])]"))
        .map(
            range ->
                "%s-%s 127.0.0.1:%s"
                    .formatted(
                        range.getElement(0).text(),
                        range.getElement(1).text(),
                        range.getElement(2).getElement(1).text()))
        .isEqualTo(expected);

    List<String> shardRanges = new ArrayList<>();
    for (Reply shard : client.callCommand("CLUSTER SHARDS").elements()) {
      List<String> slots = shard.getElement(1).getTexts();
      List<String> owner = shard.getElement(3).getElement(0).getTexts();
      for (int index = 0; index < slots.size(); index += 2) {
        shardRanges.add(
            "%s-%s %s:%s"
                .formatted(slots.get(index), slots.get(index + 1), owner.get(5), owner.get(3)));
      }
    }
    assertThat(shardRanges).containsExactlyInAnyOrderElementsOf(expected);

    String nodes = client.callCommand("CLUSTER NODES").text().replaceFirst("^txt:", "");
    List<List<String>> lines = nodes.lines().map(line -> List.of(line.split(" "))).toList();
    assertThat(nodes).doesNotContain("\r").startsWith(client.callCommand("CLUSTER MYID").text());
    assertThat(lines).map(List::getFirst).doesNotHaveDuplicates();
    assertThat(lines)
        .map(fields -> fields.get(2))
        .containsExactly("myself,master", "master,fail", "master");
    assertThat(
            lines.stream()
                .flatMap(
                    fields ->
                        fields.stream()
                            .skip(8)
                            .map(range -> range + " " + fields.get(1).replace("@0", ""))))
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void refusesDbsizeToGlideWhileItMayOmitAReturnedNode() throws IOException {
    WireClient earlier = server.connectClient();
    assertThat(earlier.callCommands("CLIENT SETINFO LIB-NAME GlideJS", "DBSIZE")).endsWith(":0");
    server.setLeaders(false, partition -> partition % 2);

    assertThat(earlier.callCommand("DBSIZE").toString()).startsWith("-TRYAGAIN");
    assertThat(client.callCommands("DBSIZE")).containsExactly(":0");
    assertThat(server.connectClient().callCommands("CLIENT SETINFO LIB-NAME GlideJS", "DBSIZE"))
        .endsWith(":0");
  }

  @Test
  void refusesDbsizeToGlideIfAReturnedNodeWinsAnElectionDuringTheCount() throws IOException {
    client.callCommand("CLIENT SETINFO LIB-NAME GlideJS");
    server.setLeaders(false, partition -> partition == 1 ? TestServer.NO_LEADER : 0);
    client.sendCommands("DBSIZE");
    await().until(() -> server.metrics.getCount(Counter.HELD_COMMANDS) > 0);

    server.setLeaders(false, partition -> partition == 1 ? 1 : 0);

    assertThat(client.readReplies(1).getFirst()).startsWith("-TRYAGAIN");
  }

  @Test
  void failedNodeWithoutSlotsIsNotListedAsAPrimary() throws IOException {
    server.setLeaders(false, _ -> 0, 1);

    assertThat(client.callCommand("CLUSTER NODES").text().lines())
        .hasSize(2)
        .noneMatch(line -> line.contains("fail"));
  }

  @Test
  void isolatedNodeClaimsNoSlot() throws IOException {
    server.setLeaders(false, _ -> TestServer.NO_LEADER, 1, 2);

    assertThat(client.callCommand("CLUSTER NODES").text().lines().toList().getFirst())
        .contains("myself")
        .endsWith(" connected");
    assertThat(client.callCommands("SCAN 0").getFirst()).startsWith("-TRYAGAIN");
  }

  @Test
  void givesIoredisADistinctNodeListForEachPartition() throws IOException {
    client.callCommand("CLIENT SETNAME ioredis-cluster(refresher)");

    assertThat(client.callCommand("CLUSTER SLOTS").elements())
        .map(range -> range.elements().stream().skip(2).toList().toString())
        .hasSize(TestServer.PARTITION_COUNT)
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({"redis-py, 1", "GlideJS, 1", "node-redis, 1", "jedis, 3"})
  void listsFollowersOnlyToLibrariesThatAcceptTwoRoles(String library, int nodeCount)
      throws IOException {
    client.callCommand("CLIENT SETINFO LIB-NAME " + library);

    assertThat(client.callCommand("CLUSTER SLOTS").elements())
        .map(range -> range.elements().size())
        .containsOnly(2 + nodeCount);
  }

  @Test
  void answersTheHandshakesOfClusterClients() throws IOException {
    assertThat(client.callCommand("HELLO 3 SETNAME game").toString())
        .matches(
            "%\\[.*\\$version, \\$[\\d.]+, \\$proto, :3, \\$id, :\\d+, \\$mode, \\$cluster, \\$role, \\$master.*");
    assertThat(
            client.callCommands(
                "CLIENT MAINT_NOTIFICATIONS on",
                "CLIENT SETINFO LIB-NAME library",
                "GET a",
                "CONFIG GET save",
                "CONFIG GET appendon*",
                "BGSAVE"))
        .containsExactly(
            "-ERR unknown subcommand 'MAINT_NOTIFICATIONS'. Try COMMAND INFO client.",
            "+OK",
            "_",
            "%[$save, $]",
            "%[$appendonly, $yes]",
            "-ERR unknown command 'BGSAVE', with args beginning with: ");
    assertThat(client.callCommand("INFO").text())
        .contains("\r\nloading:0\r\n", "cluster_enabled:1");
    assertThat(client.callCommand("CLUSTER INFO").text()).contains("cluster_state:ok\r\n");
    assertThat(client.callCommand("CLIENT LIST").text()).contains("name=game", "lib-name=library");
    assertThat(client.callCommands("RESET", "GET a")).containsExactly("+RESET", "$-1");
  }

  @Test
  void namesTheAddressOfAPortInUse() {
    InetSocketAddress address = server.server.getAddress();
    assertThatThrownBy(
            () ->
                RespServer.start(
                    address,
                    server.eventLoops,
                    ClientLimits.createDefault(),
                    null,
                    new ClientMetrics(),
                    server.service,
                    server.crossSite,
                    TestServer.NO_FORWARDER,
                    TestServer.NO_PEERS,
                    () -> server.topology,
                    server.clock))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining(address.getHostString() + ":" + address.getPort());
  }
}
