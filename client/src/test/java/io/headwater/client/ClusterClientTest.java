package io.headwater.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.client.Reply.Outcome;
import io.headwater.client.Reply.ServerError;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ClusterClientTest {
  private static final String OK = "+OK\r\n";

  @ParameterizedTest
  @CsvSource({"123456789,12739", "foo,12182", "x{foo}{bar},12182", "foo{}{bar},8363"})
  void computesRedisClusterSlots(String key, int expectedSlot) {
    assertThat(ClusterClient.computeSlot(key.getBytes(UTF_8))).isEqualTo(expectedSlot);
  }

  @Test
  void decodesRepliesThatArriveOneByteAtATime() {
    List<Object> replies = new ArrayList<>();
    var channel = new EmbeddedChannel(new ReplyDecoder(replies::add));
    for (byte value :
        "*3\r\n*2\r\n:-7\r\n$-1\r\n*0\r\n-ERR x\r\n$3\r\na\r\n\r\n*-1\r\n".getBytes(UTF_8)) {
      channel.writeInbound(Unpooled.wrappedBuffer(new byte[] {value}));
    }
    assertThat(replies)
        .containsExactly(
            List.of(Arrays.asList(-7L, null), List.of(), new ServerError("ERR x")),
            "a\r\n".getBytes(UTF_8),
            null);
  }

  @Test
  void pipelinesCommandsToAServerWithoutClusterSupport() throws Exception {
    try (var server = new ScriptedServer(command -> ":" + command.substring(5) + "\r\n");
        var client = createClient(server, ClientOptions.DEFAULT)) {
      var replies =
          IntStream.range(0, 2000).mapToObj(key -> client.sendToLeader("INCR", "" + key)).toList();
      for (int key = 0; key < replies.size(); key++) {
        assertThat(replies.get(key).get().getLong()).isEqualTo(key);
      }
    }
  }

  @Test
  void followsAndRemembersARedirection() throws Exception {
    try (var leader = new ScriptedServer(_ -> OK);
        var seed =
            new ScriptedServer(_ -> "-MOVED 12182 :" + leader.getAddress().getPort() + "\r\n");
        var client = createClient(seed, ClientOptions.DEFAULT)) {
      assertThat(client.sendToLeader("SET", "foo", "1").get().getText()).isEqualTo("OK");
      assertThat(client.sendToLeader("SET", "foo", "2").get().getText()).isEqualTo("OK");
      assertThat(seed.commands).containsExactly("SET foo 1");
      assertThat(client.sendToNode(seed.getAddress(), "GET", "foo").get().outcome())
          .isEqualTo(Outcome.NOT_APPLIED);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"TRYAGAIN", "CLUSTERDOWN", "LOADING"})
  void retriesErrorsThatHadNoEffect(String error) throws Exception {
    var attemptCount = new AtomicInteger();
    try (var server =
            new ScriptedServer(
                _ -> attemptCount.incrementAndGet() < 3 ? "-" + error + "\r\n" : OK);
        var client = createClient(server, ClientOptions.DEFAULT)) {
      assertThat(client.sendToLeader("SET", "foo", "1").get().isSuccess()).isTrue();
      assertThat(server.commands).hasSize(3);
    }
  }

  /** The first command gets an error, a closed connection, or no reply. */
  @ParameterizedTest
  @CsvSource({"'-ERR leadership lost\r\n',leadership lost", ",connection closed", "'',timeout"})
  void reportsAnUnknownOutcomeWithoutRetrying(String reply, String cause) throws Exception {
    var options = ClientOptions.DEFAULT.withTimeouts(Duration.ofSeconds(3), Duration.ofSeconds(30));
    try (var server = new ScriptedServer(command -> command.equals("INCR foo") ? reply : OK);
        var client = createClient(server, options)) {
      client.refreshSlots().get();
      Reply result = client.sendToLeader("INCR", "foo").get();
      assertThat(result.outcome()).isEqualTo(Outcome.UNKNOWN);
      assertThat(result.error()).contains(cause);
      assertThat(client.sendToLeader("GET", "foo").get().isSuccess()).isTrue();
      assertThat(server.commands).containsExactly("INCR foo", "GET foo");
    }
  }

  @Test
  void spreadsReadsOverReplicasAfterReadonly() throws Exception {
    try (var leader = new ScriptedServer(_ -> OK);
        var follower = new ScriptedServer(_ -> OK)) {
      leader.slotsReply =
          "*1\r\n*4\r\n:0\r\n:16383\r\n*2\r\n$0\r\n\r\n:%d\r\n*2\r\n$0\r\n\r\n:%d\r\n"
              .formatted(leader.getAddress().getPort(), follower.getAddress().getPort());
      try (var client = createClient(leader, ClientOptions.DEFAULT.withReplicaReads(true))) {
        assertThat(client.refreshSlots().get()).containsExactly(leader.getAddress());
        for (int index = 0; index < 2; index++) {
          var reply = new CompletableFuture<Reply>();
          client.sendToReplica(ClusterClient.encodeCommand("GET", "foo"), reply::complete);
          reply.get();
        }
      }
      assertThat(leader.commands)
          .containsExactly("CLIENT SETINFO LIB-NAME headwater", "READONLY", "GET foo");
      assertThat(follower.commands)
          .containsExactly("CLIENT SETINFO LIB-NAME headwater", "READONLY", "GET foo");
    }
  }

  @Test
  void refusesCommandsPastThePendingLimit() throws Exception {
    try (var server = new ScriptedServer(_ -> OK);
        var client = createClient(server, ClientOptions.DEFAULT.withMaxPendingBytes(1000))) {
      Reply reply = client.sendToLeader("SET", "foo", "x".repeat(1000)).get();
      assertThat(reply.outcome()).isEqualTo(Outcome.NOT_APPLIED);
      assertThat(server.commands).isEmpty();
    }
  }

  @Test
  void sendsNoCommandOfASequenceBehindARefusedOne() throws Exception {
    try (var server = new ScriptedServer(_ -> OK);
        var client = createClient(server, ClientOptions.DEFAULT.withMaxPendingBytes(1000))) {
      List<byte[][]> commands =
          List.of(
              ClusterClient.encodeCommand("MULTI"),
              ClusterClient.encodeCommand("SET", "foo", "x".repeat(1000)),
              ClusterClient.encodeCommand("EXEC"));
      assertThat(client.sendSequence(server.getAddress(), commands))
          .allMatch(reply -> reply.join().outcome() == Outcome.NOT_APPLIED);
      assertThat(server.commands).isEmpty();
    }
  }

  @Test
  void failsTheCommandsOfASilentNodeOnlyAfterItHasLostItsSlots() throws Exception {
    var eventLoop = ClusterClient.createEventLoop("test-client");
    var options = ClientOptions.DEFAULT.withTimeouts(Duration.ofHours(1), Duration.ZERO);
    try (var silent = new ScriptedServer(_ -> "");
        var seed = new ScriptedServer(_ -> OK);
        var client = new ClusterClient(List.of(seed.getAddress()), options, eventLoop)) {
      Runnable check = () -> client.disconnectReplacedNodes(Duration.ZERO);
      seed.slotsReply = formatSlotsReply(silent);
      client.refreshSlots().get();
      var write = client.sendToLeader("SET", "foo", "1");
      while (silent.commands.isEmpty()) {
        Thread.sleep(1);
      }
      eventLoop.submit(check).get();
      assertThat(write).isNotDone();

      seed.slotsReply = formatSlotsReply(seed);
      while (!write.isDone()) {
        eventLoop.submit(check).get();
        Thread.sleep(1);
      }
      assertThat(write.get().outcome()).isEqualTo(Outcome.UNKNOWN);
      assertThat(client.sendToLeader("SET", "foo", "2").get().isSuccess()).isTrue();
      assertThat(seed.commands).containsExactly("SET foo 2");
    } finally {
      var _ = eventLoop.shutdownGracefully();
    }
  }

  private static String formatSlotsReply(ScriptedServer leader) {
    return "*1\r\n*3\r\n:0\r\n:16383\r\n*2\r\n$0\r\n\r\n:%d\r\n"
        .formatted(leader.getAddress().getPort());
  }

  private static ClusterClient createClient(ScriptedServer seed, ClientOptions options) {
    return new ClusterClient(List.of(seed.getAddress()), options);
  }
}
