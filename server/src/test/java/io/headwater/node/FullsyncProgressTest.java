package io.headwater.node;

import static io.headwater.node.SitePair.SMALL_RECORD;
import static io.headwater.node.SitePair.createKeys;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.record.Key;
import io.headwater.record.Records;
import io.headwater.replication.state.ReplicationStatus.State;
import io.headwater.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Fullsync ends whatever the number and size of the differing keys. */
class FullsyncProgressTest {
  private static final String NO_TOMBSTONES =
      "queue_max_bytes = \"1MiB\"\ntombstone_max_bytes = \"0B\"";

  /** The first case exceeds the cells of one sketch, and the second the limit of a packet. */
  @ParameterizedTest
  @CsvSource({"20000, 100", "2100, 65000"})
  void deletesManyKeysOfOneSlotWhoseTombstonesWerePurged(int keyCount, int keyBytes) {
    var sites = new SitePair(1, NO_TOMBSTONES);
    List<String> keys = createKeys("{slot}", keyCount, keyBytes);
    sites.writeKeys(keys, SMALL_RECORD);

    sites.runCut(() -> sites.writeKeys(keys, null));

    sites.assertConvergence();
    assertThat(sites.getStore("b-1", 0).getKeyCount()).isZero();
  }

  /** One pass over the slot takes several times the interval between the overflows. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsDespiteRecurringOverflows(boolean deletes) {
    var sites =
        new SitePair(1, NO_TOMBSTONES, process -> process.setBackgroundBytesPerSecond(2 << 20));
    List<String> keys = createKeys("{slot}", 20_000, 100);
    sites.writeKeys(deletes ? keys : List.of(), SMALL_RECORD);
    sites.runCut(() -> sites.writeKeys(keys, deletes ? null : SMALL_RECORD));

    byte[] largeRecord = SitePair.createRecord(2 << 20);
    boolean streaming = false;
    for (int burst = 0; burst < 30 && !streaming; burst++) {
      sites.writeKeys(List.of("{slot}a", "{slot}b", "{slot}c"), null);
      sites.writeKeys(List.of("{slot}a", "{slot}b", "{slot}c"), largeRecord);
      sites.deployment.simulator.runFor(Duration.ofSeconds(2));
      streaming = isStreaming(sites, "a-1");
    }

    assertThat(streaming).isTrue();
    sites.assertConvergence();
  }

  /**
   * Each overflow changes few keys but most leaves of the slot, whose scan outlasts the interval.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsOnlyTheChangesOfEachOverflow(boolean firstFullsync) {
    var sites =
        new SitePair(1, NO_TOMBSTONES, process -> process.setBackgroundBytesPerSecond(512 << 10));
    List<String> keys = createKeys("{slot}", 24_000, 16);
    if (firstFullsync) {
      sites.writeKeys(keys, SMALL_RECORD);
      sites.deployment.wipeNode("b-1");
      sites.deployment.waitForStatus(
          "a-1", status -> status.sinks().getFirst().progress().state() == State.FULLSYNC);
    } else {
      sites.runCut(() -> sites.writeKeys(keys, SMALL_RECORD));
    }

    List<String> largeKeys = List.of("{slot}a", "{slot}b", "{slot}c");
    byte[] largeRecord = SitePair.createRecord(1 << 20);
    boolean streaming = false;
    for (int burst = 0; burst < 80 && !streaming; burst++) {
      largeKeys.forEach(key -> sites.deployment.submitRecord("a-1", key, largeRecord).isDone());
      sites.writeKeys(keys.subList(0, 200), SitePair.createRecord(2 + burst));
      sites.writeKeys(largeKeys, null);
      sites.deployment.simulator.runFor(Duration.ofSeconds(2));
      streaming = isStreaming(sites, "a-1");
    }

    assertThat(sites.deployment.getStatus("a-1").sinks().getFirst().queueOverflowCount())
        .isGreaterThan(20);
    assertThat(streaming).isTrue();
    sites.assertConvergence();
  }

  /** If the sink drops a streamed change, each comparison of its slot group can fail. */
  @Test
  void formerSourceRejoinsDuringLargeTransactions() {
    var sites = new SitePair(1, "", process -> process.setBackgroundBytesPerSecond(8 << 20));
    CoreDeployment deployment = sites.deployment;
    sites.runCut(
        () -> {
          deployment.writeKey("a-1", "{slot}small");
          deployment.awaitResult(deployment.getOperations("b-1").promoteSite(false, 0));
        });

    boolean streaming = false;
    for (int round = 0; round < 100 && !streaming; round++) {
      byte[] value = new byte[4200 << 10];
      value[0] = (byte) round;
      List<String> keys = List.of("{slot}large", "{slot}small");
      var write =
          deployment.submitOperation(
              "b-1",
              keys,
              true,
              keyspace -> {
                for (String key : keys) {
                  int valueBytes = key.equals(keys.getFirst()) ? value.length : 8;
                  keyspace.putRecord(
                      new Key(key.getBytes(UTF_8)),
                      Records.createRecord(0, Records.NO_EXPIRY, value, 0, valueBytes));
                }
              });
      assertThat(deployment.awaitResult(write)).isNull();
      deployment.simulator.runFor(Duration.ofMillis(200));
      streaming = isStreaming(sites, "b-1");
    }

    assertThat(streaming).isTrue();
    sites.assertConvergence("b-1");
    // The ratification of the epoch may discard the first, unpublished repair of the large key.
    assertThat(deployment.getStatus("b-1").sinks().getFirst().fullsyncKeysSent()).isBetween(2L, 3L);
  }

  private static boolean isStreaming(SitePair sites, String sourceNode) {
    return sites.deployment.getStatus(sourceNode).sinks().getFirst().progress().state()
        == State.STREAMING;
  }

  @Test
  void endsIfTheSourceCanReadEachOverflowBeforeTheNext() {
    assertThat(runOverflows(Duration.ofSeconds(5))).contains(State.STREAMING);
  }

  @Test
  void endsAlthoughOverflowsRecurBeforeTheirChangesAreRepaired() {
    List<State> states = runOverflows(Duration.ofSeconds(1));

    ExpectedFailure.assertStillFails(
        85, "could not find", () -> assertThat(states).contains(State.STREAMING));
  }

  /** Returns the state after each of ten overflows, whose records take at least 4 s to read. */
  private static List<State> runOverflows(Duration interval) {
    var sites =
        new SitePair(1, NO_TOMBSTONES, process -> process.setBackgroundBytesPerSecond(2 << 20));
    List<String> keys = createKeys("{slot}", 5_000, 100);
    sites.runCut(() -> sites.writeKeys(keys, SitePair.createRecord(300)));

    List<State> states = new ArrayList<>();
    for (int burst = 0; burst < 10; burst++) {
      sites.writeKeys(List.of("{slot}a", "{slot}b", "{slot}c"), null);
      sites.writeKeys(List.of("{slot}a", "{slot}b", "{slot}c"), SitePair.createRecord(2 << 20));
      sites.writeKeys(keys, SitePair.createRecord(burst));
      sites.writeKeys(List.of("{slot}" + burst), SitePair.createRecord(2 << 20));
      sites.deployment.simulator.runFor(interval);
      states.add(sites.deployment.getStatus("a-1").sinks().getFirst().progress().state());
    }
    sites.assertConvergence();
    return states;
  }
}
