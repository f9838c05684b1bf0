package io.headwater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.record.Key;
import io.headwater.record.Records;
import io.headwater.simulation.SimulatedBottleneck;
import java.time.Duration;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The order in which the fullsyncs of two sinks repair the slot groups of one partition. */
class SharedRepairOrderTest {
  private static final List<String> KEYS =
      IntStream.range(0, 30_000).mapToObj(index -> "key" + index).toList();

  private final CoreDeployment deployment =
      new CoreDeployment(
          1,
          List.of("a", "b", "c"),
          1,
          1,
          text -> text.replace("[replication]", "[replication]\nqueue_max_bytes = \"256KiB\""),
          _ -> {});

  @Test
  void laterSinkStartsAtTheGroupThatTheSourceIsReadingAndRepairsTheOthersAfterwards() {
    deployment.waitUntilReady();
    deployment.waitUntilStreaming("a-1");
    setSecondSinkPaused(true);
    deployment.cutSite("a");
    writeKeys();
    deployment.simulator.runFor(Duration.ofSeconds(10));
    for (String sink : List.of("b-1", "c-1")) {
      deployment.network.setBottleneck(
          "a-1", sink, new SimulatedBottleneck(deployment.simulator, 125_000));
    }
    deployment.network.healAll();
    waitForStoredGroups("b-1", 20);
    assertThat(listStoredGroups("b-1")).hasSizeLessThan(30);

    setSecondSinkPaused(false);
    waitForStoredGroups("c-1", 1);

    assertThat(listStoredGroups("c-1").first()).isGreaterThanOrEqualTo(10);
    waitForStoredGroups("c-1", Key.SLOT_GROUP_COUNT);
    deployment.waitUntilStreaming("a-1");
    assertThat(deployment.hosts.get("c-1").store.openPartition(0).getKeyCount())
        .isEqualTo(KEYS.size());
  }

  private void setSecondSinkPaused(boolean paused) {
    var _ = deployment.awaitResult(deployment.getOperations("a-1").setSinkPaused("c", paused));
  }

  private void writeKeys() {
    for (List<String> batch : KEYS.stream().gather(Gatherers.windowFixed(100)).toList()) {
      batch.stream()
          .map(key -> deployment.submitRecord("a-1", key, createRandomRecord()))
          .toList()
          .forEach(result -> assertThat(deployment.awaitResult(result)).isNull());
    }
  }

  private byte[] createRandomRecord() {
    byte[] value = new byte[130];
    deployment.simulator.getRandom().nextBytes(value);
    return Records.createRecord(0, Records.NO_EXPIRY, value, 0, value.length);
  }

  private void waitForStoredGroups(String node, int groupCount) {
    for (int second = 0; second < 120 && listStoredGroups(node).size() < groupCount; second++) {
      deployment.simulator.runFor(Duration.ofSeconds(1));
    }
    assertThat(listStoredGroups(node)).hasSizeGreaterThanOrEqualTo(groupCount);
  }

  /** Returns the slot groups of which {@code node} stores one of 2,000 sampled keys. */
  private SortedSet<Integer> listStoredGroups(String node) {
    return KEYS.stream()
        .limit(2000)
        .map(key -> new Key(key.getBytes(UTF_8)))
        .filter(key -> deployment.hosts.get(node).store.openPartition(0).getMetadata(key) != null)
        .map(Key::getSlotGroup)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
