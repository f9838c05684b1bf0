package io.headwater.node;

import static io.headwater.node.SitePair.SMALL_RECORD;
import static io.headwater.node.SitePair.createKeys;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Tombstones stay near {@code replication.tombstone_max_bytes}. */
class TombstoneBoundTest {
  private static final long MAX_BYTES = 256 << 10;
  private static final String SETTINGS = "tombstone_max_bytes = \"" + MAX_BYTES + "B\"\n";

  @Test
  void purgesAsFastAsKeysAreDeleted() {
    var sites = new SitePair(1, SETTINGS);
    List<String> keys = createKeys("", 30_000, 16);
    sites.writeKeys(keys, SMALL_RECORD);

    for (int start = 0; start < keys.size(); start += 1000) {
      sites.writeKeys(keys.subList(start, start + 1000), null);
      sites.deployment.simulator.runFor(Duration.ofMillis(25));

      assertThat(sites.getStore("a-1", 0).getTombstoneBytes()).isLessThan(2 * MAX_BYTES);
    }
    sites.assertConvergence();
  }

  @Test
  void formerSourcePurgesDuringItsRejoin() {
    var sites = new SitePair(1, SETTINGS, process -> process.setBackgroundBytesPerSecond(1 << 20));
    CoreDeployment deployment = sites.deployment;
    List<String> deletedKeys = createKeys("deleted", 200, 16);
    sites.writeKeys(deletedKeys, SMALL_RECORD);
    sites.runCut(
        () -> {
          deployment.writeKey("a-1", "lost");
          sites.writeKeys(deletedKeys, null);
          deployment.awaitResult(deployment.getOperations("b-1").promoteSite(false, 0));
          sites.writeKeys("b-1", createKeys("repaired", 30_000, 16), SMALL_RECORD);
        });

    List<Long> tombstoneBytes = new ArrayList<>();
    for (int round = 0; round < 40; round++) {
      List<String> keys = createKeys(round + "-", 1000, 16);
      sites.writeKeys("b-1", keys, SMALL_RECORD);
      sites.writeKeys("b-1", keys, null);
      deployment.simulator.runFor(Duration.ofSeconds(1));
      tombstoneBytes.add(sites.getStore("a-1", 0).getTombstoneBytes());
    }

    sites.assertConvergence("b-1");
    assertThat(Collections.max(tombstoneBytes)).isLessThan(3 * MAX_BYTES);
    assertThat(deployment.getStatus("b-1").sinks().getFirst().unresolvedWrites().lostWriteCount())
        .isEqualTo(1 + deletedKeys.size());
  }

  @Test
  void sinkPurgesDuringAFullsync() {
    var sites =
        new SitePair(
            1,
            SETTINGS + "queue_max_bytes = \"64KiB\"",
            process -> {
              process.setBackgroundBytesPerSecond(4 << 20);
              process.setSyncDelay(Duration.ofMillis(5));
            });
    List<String> keys = createKeys("", 30_000, 16);
    sites.writeKeys(keys, SMALL_RECORD);
    sites.runCut(() -> sites.writeKeys(keys, null));

    var sink = sites.getStore("b-1", 0);
    long[] peakBytes = {0};
    sites.deployment.simulator.runUntil(
        () -> {
          peakBytes[0] = Math.max(peakBytes[0], sink.getTombstoneBytes());
          return sink.getKeyCount() == 0;
        },
        CoreDeployment.TIMEOUT);

    assertThat(peakBytes[0]).isLessThan(3 * MAX_BYTES);
    sites.assertConvergence();
  }
}
