package io.headwater.cli.system;

import static io.headwater.cli.system.TestDeployment.SOURCE;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.client.AdminClient;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class HotKeysTest {
  private static final long FOO_SLOT = 12182;

  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  @Test
  void busiestSlotKeyAndPartitionAreReported() throws IOException {
    deployment.start(1, 1, "--set=cluster.partition_count=6");
    SiteClient client = deployment.getClient(SOURCE);
    IntStream.range(0, 3).forEach(index -> client.sendCommand("SET", "{bar}" + index, "1").join());
    IntStream.range(0, 200).forEach(_ -> client.sendCommand("SET", "foo", "bar").join());

    JsonNode report = deployment.runAdmin(SOURCE, "hot-keys", "--json").parseJson();
    assertThat(report.requiredAt("/keys/0/key").asText()).isEqualTo("foo");
    assertThat(report.requiredAt("/keys/0/requests_per_second").asDouble()).isPositive();

    // Valkey counts 31 and 5 bytes for each of these commands.
    List<Long> busiest = queryFirstSlot(client, "ORDERBY", "cpu-usec", "LIMIT", "1");
    assertThat(busiest).startsWith(FOO_SLOT, 1L).endsWith(200 * 31L, 200 * 5L);
    assertThat(queryFirstSlot(client, "SLOTSRANGE", "12182", "12190")).isEqualTo(busiest);
    assertThat(queryFirstSlot(client, "ORDERBY", "KEY-COUNT")).startsWith(5061L, 3L);
    assertThat(queryFirstSlot(client, "ORDERBY", "key-count", "ASC")).containsOnly(0L);
    String adminAddress = deployment.getLocalDeployment().getNode("site-a-1").getAdminAddress();
    assertThat(new AdminClient(adminAddress).getText("/metrics"))
        .contains(
            "headwater_partition_requests_total{node=\"site-a-1\",partition=\"4\",site=\"site-a\"} 200");
  }

  /** Returns the slot, followed by its figures. */
  private static List<Long> queryFirstSlot(SiteClient client, String... arguments) {
    String[] command =
        Stream.concat(Stream.of("CLUSTER", "SLOT-STATS"), Stream.of(arguments))
            .toArray(String[]::new);
    List<?> row =
        (List<?>)
            client.sendToNode(client.getNodes().getFirst(), command).join().getList().getFirst();
    return Stream.concat(Stream.of(row.getFirst()), ((List<?>) row.getLast()).stream())
        .filter(Long.class::isInstance)
        .map(Long.class::cast)
        .toList();
  }
}
