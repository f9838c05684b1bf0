package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.record.Slots;
import io.headwater.simulation.SimulatedBottleneck;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A sink with one published key has received part of a repair with new keys and pages. */
class UnpublishedKeyCountTest {
  private static final String SETTINGS = "queue_max_bytes = \"16KiB\"";

  private final CoreDeployment deployment =
      new CoreDeployment(1, List.of("a", "b"), 1, 1, SETTINGS);
  private final TakeoverScript sites = new TakeoverScript(deployment);

  @BeforeEach
  void interruptRepair() {
    sites.writeKeys("a", "{k}old=1");
    sites.waitUntilStreaming("a");
    sites.cutSites("a");
    var random = new Random(1);
    sites.runTransaction(
        "a",
        IntStream.range(0, 40_000)
            .mapToObj(_ -> Long.toHexString(random.nextLong()))
            .collect(Collectors.joining(" ", "RPUSH {k}list ", "")));
    sites.writeRandomValues(
        "a", IntStream.range(0, 100).mapToObj(index -> "{k}new" + index).toList(), 1000);
    deployment.network.setBottleneck(
        "a-1", "b-1", new SimulatedBottleneck(deployment.simulator, 50_000));
    deployment.network.healAll();
    deployment.simulator.runUntil(
        () -> sites.getReplica("b").getStore().getKeyCount() > 50, CoreDeployment.TIMEOUT);
    sites.cutSites("a");
    assertThat(sites.getReplica("b").getAppliedState().getUnpublishedGroups()).isNotZero();
  }

  @Test
  void everyCountIsThatOfThePublishedKeys() {
    long[] keyCount = {0};
    deployment.awaitResult(
        deployment.submitOperation(
            "b-1", "{k}old", false, keyspace -> keyCount[0] = keyspace.getKeyCount()));
    var slots = new BitSet();
    slots.set(0, Slots.SLOT_COUNT);

    assertThat(keyCount[0]).isOne();
    assertThat(deployment.getStatus("b-1").keyCount()).isOne();
    assertThat(deployment.getCore("b-1").getKeyCount(0)).isOne();
    assertThat(deployment.awaitResult(deployment.getCore("b-1").countKeysBySlot(0, slots)).values())
        .filteredOn(count -> count != 0)
        .containsExactly(1L);
  }

  @Test
  void createRefusesToReplaceTheDeployment() {
    deployment.wipeNode("a-1");
    deployment.network.healAll();
    deployment.simulator.runFor(Duration.ofSeconds(20));

    assertThatThrownBy(
            () ->
                deployment.awaitResult(
                    deployment.getOperations("a-1").getCreation().createSite(false)))
        .hasMessageContaining("b holds 1 keys");
  }
}
