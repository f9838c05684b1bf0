package io.headwater.cli.system;

import static io.headwater.cli.system.TestDeployment.SOURCE;
import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.record.Records;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * A long cut, a failover and a failback with the default {@code node.memory} and {@code
 * cluster.partition_count}, which {@code local} otherwise lowers. One node per site leads all
 * partitions, so whatever is bounded only per partition exhausts its heap.
 */
class DefaultSizeOutageTest {
  private static final String TARGET = "site-b";
  private static final int KEYS_PER_GROUP = 100;
  private static final String KEY_PADDING = "x".repeat(100);
  private static final int TOMBSTONE_MAX_BYTES = 1 << 20;

  /** One group in this many is deleted during the cut, and the next one is overwritten. */
  private static final int GROUPS_PER_DELETION = 20;

  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  private Duration timeout;

  @Test
  void sitesConvergeWithHalfAMillionKeys() throws IOException {
    runOutages(500_000, 8, TestDeployment.TIMEOUT);
  }

  @Test
  @Tag("measurement")
  void sitesConvergeWithTwentyMillionKeys() throws IOException {
    runOutages(20_000_000, 128, Duration.ofMinutes(15));
  }

  @Test
  @Tag("measurement")
  void formerSourceRejoinsAfterManyLostDeletes() throws IOException {
    int groupCount = 20_000;
    timeout = Duration.ofMinutes(5);
    deployment.start(3, 1, "--set=node.memory=2GiB", "--set=cluster.partition_count=256");
    runCommands(SOURCE, groupCount, 64, group -> createWrite(group, "initial"));
    awaitEqualSites(SOURCE, groupCount * 100L);
    deployment.runLocal("link", "cut");
    runCommands(SOURCE, groupCount, 64, DefaultSizeOutageTest::createDelete);
    deployment.runAdmin(TARGET, "promote", "--yes").assertSuccess();
    deployment.runLocal("link", "heal");
    awaitEqualSites(TARGET, groupCount * 100L);
  }

  private void runOutages(int keyCount, int largeValueCount, Duration stepTimeout)
      throws IOException {
    timeout = stepTimeout;
    int groupCount = keyCount / KEYS_PER_GROUP;
    int deletedGroupCount = groupCount / GROUPS_PER_DELETION;
    long finalKeyCount = keyCount - (long) deletedGroupCount * KEYS_PER_GROUP + largeValueCount;
    deployment.start(
        3,
        1,
        "--set=node.memory=2GiB",
        "--set=cluster.partition_count=256",
        "--set=replication.queue_max_bytes=4MiB",
        "--set=replication.tombstone_max_bytes=" + TOMBSTONE_MAX_BYTES + "B");
    runCommands(SOURCE, groupCount, 64, group -> createWrite(group, "initial"));
    awaitEqualSites(SOURCE, keyCount);

    long overflowCount = getOverflowCount();
    deployment.runLocal("link", "cut");
    runCommands(SOURCE, deletedGroupCount, 64, index -> createDelete(index * GROUPS_PER_DELETION));
    overwriteGroups(SOURCE, deletedGroupCount, "cut");
    runCommands(
        SOURCE, largeValueCount, 4, index -> List.of("SET", "large:" + index, createValue(index)));
    assertThat(getOverflowCount()).isGreaterThan(overflowCount);
    awaitCondition()
        .until(
            () ->
                deployment.getSiteStatus(SOURCE).required("tombstone_bytes").asLong()
                    <= TOMBSTONE_MAX_BYTES);
    deployment.runLocal("link", "heal");
    awaitEqualSites(SOURCE, finalKeyCount);

    deployment.runOnSite("kill", SOURCE);
    deployment.runAdmin(TARGET, "promote", "--yes").assertSuccess();
    deployment.runOnSite("start", SOURCE);
    overwriteGroups(TARGET, deletedGroupCount, "failover");
    awaitEqualSites(TARGET, finalKeyCount);

    deployment.runAdmin(SOURCE, "promote", "--yes").assertSuccess();
    awaitEqualSites(SOURCE, finalKeyCount);

    for (String site : deployment.getLocalDeployment().getSiteNames()) {
      SiteClient client = deployment.getClient(site);
      List<String> keys = List.of(createKey(0, 0), createKey(1, 0), createKey(2, 0));
      assertThat(keys).map(client::readValue).containsExactly(null, "failover", "initial");
      assertThat(createValue(0).equals(client.readValue("large:0"))).as(site).isTrue();
    }
  }

  private void overwriteGroups(String site, int groupCount, String value) throws IOException {
    runCommands(site, groupCount, 64, index -> createWrite(index * GROUPS_PER_DELETION + 1, value));
  }

  private static String createKey(int group, int index) {
    return "{" + group + "}:" + index + KEY_PADDING;
  }

  private static List<String> createWrite(int group, String value) {
    List<String> command = new ArrayList<>(List.of("MSET"));
    for (int index = 0; index < KEYS_PER_GROUP; index++) {
      command.addAll(List.of(createKey(group, index), value));
    }
    return command;
  }

  private static List<String> createDelete(int group) {
    List<String> command = new ArrayList<>(List.of("DEL"));
    IntStream.range(0, KEYS_PER_GROUP).forEach(index -> command.add(createKey(group, index)));
    return command;
  }

  /** Returns an incompressible value of the largest size. */
  private static String createValue(int seed) {
    byte[] value = new byte[Records.MAX_PAYLOAD_BYTES];
    new Random(seed).nextBytes(value);
    return new String(value, ISO_8859_1);
  }

  /** Repeats each of the idempotent {@code commands} until it succeeds. */
  private void runCommands(
      String site, int commandCount, int concurrency, IntFunction<List<String>> commands)
      throws IOException {
    SiteClient client = deployment.getClient(site);
    for (int start = 0; start < commandCount; start += concurrency) {
      List<Integer> remaining = new ArrayList<>();
      IntStream.range(start, Math.min(commandCount, start + concurrency)).forEach(remaining::add);
      Callable<Boolean> attempt =
          () -> {
            var replies =
                remaining.stream()
                    .map(index -> client.sendCommand(commands.apply(index).toArray(String[]::new)))
                    .toList()
                    .iterator();
            remaining.removeIf(_ -> replies.next().join().isSuccess());
            if (!remaining.isEmpty()) {
              deployment.assertNodesRunning();
            }
            return remaining.isEmpty();
          };
      awaitCondition().atMost(timeout).until(attempt);
    }
  }

  private long getOverflowCount() throws IOException {
    return deployment.getSinkStatus(TARGET).required("queue_overflow_count").asLong();
  }

  private void awaitEqualSites(String source, long keyCount) throws IOException {
    awaitCondition()
        .atMost(timeout)
        .pollInterval(Duration.ofSeconds(1))
        .failFast(deployment::assertNodesRunning)
        .untilAsserted(
            () -> {
              JsonNode sinks = deployment.getSiteStatus(source).required("sinks");
              assertThat(sinks)
                  .hasSize(2)
                  .allMatch(sink -> sink.required("state").asText().equals("streaming"))
                  .allMatch(sink -> sink.required("pending_writes").asLong(-1) == 0);
            });
    JsonNode verification = deployment.runAdmin(source, "verify", "--json").parseJson();
    assertThat(verification.required("differing_partitions").asInt(-1)).isZero();
    for (String site : deployment.getLocalDeployment().getSiteNames()) {
      assertThat(deployment.getSiteStatus(site).required("key_count").asLong()).isEqualTo(keyCount);
    }
  }
}
