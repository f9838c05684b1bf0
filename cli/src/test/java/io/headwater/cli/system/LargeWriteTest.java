package io.headwater.cli.system;

import static io.headwater.cli.system.ExpectedData.createKeys;
import static io.headwater.cli.system.TestDeployment.SOURCE;
import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.client.Reply;
import io.headwater.keyspace.KeyValueService;
import io.headwater.record.Records;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The largest writes, in many partitions at once, on nodes with the smallest memory and many
 * threads.
 */
class LargeWriteTest {
  private static final List<String> KEYS = createKeys("key", 48);
  private static final List<String> HASH_TAGS = KEYS.subList(0, 16);
  private static final int VALUE_BYTES = Records.MAX_PAYLOAD_BYTES;

  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  @ParameterizedTest
  @ValueSource(strings = {"32GiB", "1MiB"})
  void sinkAppliesABacklogFromTheQueueOrByFullsync(String queueBytes) throws IOException {
    startSites(2, 1, "--set=replication.queue_max_bytes=" + queueBytes);
    deployment.runLocal("link", "cut");
    writeLargestWrites();

    deployment.runLocal("link", "heal");

    deployment.awaitSinkState("site-b", "streaming");
    awaitLargestWrites("site-b");
  }

  @Test
  void followersApplyAndReplayThem() throws IOException {
    startSites(1, 3);
    writeLargestWrites();

    deployment.runOnSite("kill", SOURCE);
    deployment.runOnSite("start", SOURCE);

    awaitLargestWrites(SOURCE);
  }

  @Test
  void survivesClientsThatRequestLargeValuesAndDisconnect() throws IOException {
    startSites(1, 1);
    sendForKeys(
        KEYS, key -> new String[] {"SETRANGE", key, Integer.toString(VALUE_BYTES - 1), "x"});
    SiteClient client = deployment.getClient(SOURCE);
    InetSocketAddress node = client.getNodes().getFirst();

    for (int round = 0; round < 3; round++) {
      List<Socket> sockets = new ArrayList<>();
      for (String key : KEYS) {
        sockets.add(deployment.registerResource(new Socket(node.getAddress(), node.getPort())));
        String requests = "PING\r\n" + ("GET " + key + "\r\n").repeat(10);
        sockets.getLast().getOutputStream().write(requests.getBytes(StandardCharsets.UTF_8));
      }
      for (Socket socket : sockets) {
        assertThat(socket.getInputStream().read()).isEqualTo('+');
        socket.close();
      }
    }

    awaitReply(client, (long) VALUE_BYTES, "STRLEN", KEYS.getLast());
  }

  private void startSites(int siteCount, int nodeCount, String... options) throws IOException {
    Stream<String> defaults =
        Stream.of(
            "--set=node.memory=128MiB", "--set=node.cores=16", "--set=replication.catch_up=replay");
    deployment.start(
        siteCount, nodeCount, Stream.concat(defaults, Stream.of(options)).toArray(String[]::new));
  }

  /**
   * Writes the largest value, then a delta of a few bytes that expands to it, and the most keys.
   */
  private void writeLargestWrites() throws IOException {
    sendForKeys(
        KEYS, key -> new String[] {"SETRANGE", key, Integer.toString(VALUE_BYTES - 2), "x"});
    sendForKeys(KEYS, key -> new String[] {"APPEND", key, "y"});
    sendForKeys(
        HASH_TAGS,
        key ->
            Stream.concat(
                    Stream.of("MSET"),
                    createKeys("{" + key + "}", KeyValueService.MAX_OPERATION_KEYS).stream()
                        .flatMap(name -> Stream.of(name, "v")))
                .toArray(String[]::new));
  }

  private void awaitLargestWrites(String site) throws IOException {
    for (String key : KEYS) {
      awaitReply(deployment.getClient(site), (long) VALUE_BYTES, "STRLEN", key);
    }
    for (String key : HASH_TAGS) {
      awaitReply(deployment.getClient(site), 1L, "EXISTS", "{" + key + "}:0");
    }
  }

  private void sendForKeys(List<String> keys, Function<String, String[]> commands)
      throws IOException {
    SiteClient client = deployment.getClient(SOURCE);
    List<String> remainingKeys = new ArrayList<>(keys);
    awaitCondition()
        .until(
            () -> {
              List<Reply> replies =
                  SiteClient.sendPipelined(
                      remainingKeys, key -> client.sendCommand(commands.apply(key)));
              deployment.assertNodesRunning();
              assertThat(replies).noneMatch(reply -> reply.outcome() == Reply.Outcome.UNKNOWN);
              var remainingReplies = replies.iterator();
              remainingKeys.removeIf(_ -> remainingReplies.next().isSuccess());
              return remainingKeys.isEmpty();
            });
  }

  private void awaitReply(SiteClient client, Long expected, String... command) {
    awaitCondition()
        .until(
            () -> {
              Reply reply = client.sendCommand(command).join();
              deployment.assertNodesRunning();
              return expected.equals(reply.value());
            });
  }
}
