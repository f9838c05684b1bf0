package io.headwater.cli.system;

import static io.headwater.cli.system.ExpectedData.createKeys;
import static io.headwater.cli.system.TestDeployment.SOURCE;
import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.client.ClusterClient;
import io.headwater.client.Reply;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class RoutingDiscoveryTest {
  /** The name, arity, flags and three key positions; then what Redis 6 and 7 have added. */
  private static final List<Integer> COMMAND_ENTRY_SIZES = List.of(6, 7, 10);

  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  /** Known from go-redis: it rejected a COMMAND reply and then sent requests to random nodes. */
  @Test
  void routesWithoutRedirectsFromCommandAndClusterSlots() throws IOException {
    deployment.start(1, 3);
    SiteClient client = deployment.getClient(SOURCE);
    InetSocketAddress seed = client.getNodes().getFirst();
    List<? extends List<?>> commands =
        client.sendToNode(seed, "COMMAND").join().getList().stream()
            .map(entry -> (List<?>) entry)
            .toList();
    assertThat(commands).allMatch(entry -> COMMAND_ENTRY_SIZES.contains(entry.size()));
    long keyIndex =
        (Long)
            commands.stream()
                .filter(entry -> SiteClient.decodeValue(entry.getFirst()).equals("set"))
                .findFirst()
                .orElseThrow()
                .get(3);

    // A leader that moves during an attempt causes correct redirects, so that attempt is repeated.
    awaitCondition()
        .untilAsserted(
            () -> {
              NavigableMap<Long, InetSocketAddress> leaders = readLeaders(client, seed);
              List<Reply> replies =
                  SiteClient.sendPipelined(
                      createKeys("key", 10_000),
                      key -> {
                        String[] command = {"SET", key, "value"};
                        long slot =
                            ClusterClient.computeSlot(command[(int) keyIndex].getBytes(UTF_8));
                        return client.sendToNode(leaders.floorEntry(slot).getValue(), command);
                      });
              assertThat(replies.stream().map(Reply::error).distinct()).containsExactly("");
            });
  }

  /** Returns the leader of each slot range by its first slot. */
  private static NavigableMap<Long, InetSocketAddress> readLeaders(
      SiteClient client, InetSocketAddress seed) {
    NavigableMap<Long, InetSocketAddress> leaders = new TreeMap<>();
    for (Object element : client.sendToNode(seed, "CLUSTER", "SLOTS").join().getList()) {
      List<?> range = (List<?>) element;
      List<?> leader = (List<?>) range.get(2);
      leaders.put(
          (Long) range.getFirst(),
          ClusterClient.parseAddress(
              SiteClient.decodeValue(leader.getFirst()) + ":" + leader.get(1)));
    }
    return leaders;
  }
}
