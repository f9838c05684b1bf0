package io.headwater.node;

import static io.headwater.node.SitePair.SMALL_RECORD;
import static io.headwater.node.SitePair.createKeys;
import static org.assertj.core.api.Assertions.assertThat;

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
      streaming =
          sites.deployment.getStatus("a-1").sinks().getFirst().progress().state()
              == State.STREAMING;
    }

    assertThat(streaming).isTrue();
    sites.assertConvergence();
  }

  @Test
  void endsAlthoughOverflowsRecurBeforeTheirChangesAreRepaired() {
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
      sites.deployment.simulator.runFor(Duration.ofSeconds(1));
      states.add(sites.deployment.getStatus("a-1").sinks().getFirst().progress().state());
    }

    ExpectedFailure.assertStillFails(
        85, "could not find", () -> assertThat(states).contains(State.STREAMING));
    sites.assertConvergence();
  }
}
