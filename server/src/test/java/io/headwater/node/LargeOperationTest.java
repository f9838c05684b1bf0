package io.headwater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Keyspace;
import io.headwater.record.Key;
import io.headwater.record.Records;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a partition does while another thread executes a write on a large record. */
class LargeOperationTest {
  private static final String LARGE = "{slot}large";
  private static final Key KEY = new Key(LARGE.getBytes(UTF_8));

  private final CoreDeployment deployment = new CoreDeployment(1, List.of("a"), 3, 1);

  @BeforeEach
  void writeLargeRecord() {
    deployment.waitUntilReady();
    deployment.waitUntilStreaming("a-1");
    assertThat(
            deployment.awaitResult(
                deployment.submitRecord("a-1", LARGE, createRecord(Records.NO_EXPIRY))))
        .isNull();
  }

  @Test
  void otherSlotsProceedAndItsOwnSlotKeepsItsOrder() {
    List<CompletableFuture<Failure>> later = new ArrayList<>();
    List<Integer> observedCounters = new ArrayList<>();
    var large =
        incrementCounter(
            () -> {
              later.add(
                  deployment.submitOperation(
                      "a-1",
                      "{slot}small",
                      true,
                      keyspace -> observedCounters.add(readCounter(keyspace))));
              later.add(incrementCounter(() -> {}));
              deployment.writeKey("a-1", "other");
              assertThat(later).noneMatch(CompletableFuture::isDone);
            });

    assertThat(deployment.awaitResult(large)).isNull();
    assertThat(later)
        .hasSize(2)
        .allSatisfy(result -> assertThat(deployment.awaitResult(result)).isNull());
    assertThat(observedCounters).containsExactly(1);
    assertThat(readCounter()).isEqualTo(2);
  }

  @Test
  void runsAgainIfItsKeyExpiresMeanwhile() {
    deployment.awaitResult(
        deployment.submitOperation(
            "a-1",
            LARGE,
            true,
            keyspace -> keyspace.putRecord(KEY, createRecord(keyspace.getTimeMillis() + 2000))));

    var large = incrementCounter(() -> deployment.simulator.runFor(Duration.ofSeconds(3)));

    assertThat(deployment.awaitResult(large)).isNull();
    assertThat(deployment.hasKey("a-1", LARGE)).isFalse();
  }

  @Test
  void failsOnlyAfterItsExecutionIfLeadershipEnds() {
    String leader = deployment.getCore("a-1").getTopology().partitions().getFirst().leader().name();
    List<String> followers =
        deployment.hosts.keySet().stream().filter(name -> !name.equals(leader)).toList();
    List<String> events = new ArrayList<>();
    var large =
        incrementCounter(
            () -> {
              followers.forEach(deployment::crashNode);
              deployment.simulator.runFor(Duration.ofSeconds(10));
              events.add("executed");
            });

    assertThat(deployment.awaitResult(large.whenComplete((_, _) -> events.add("failed"))))
        .isEqualTo(Failure.NOT_LEADER);
    assertThat(events).containsExactly("executed", "failed");

    followers.forEach(deployment::startNode);
    deployment.waitUntilReady();
    deployment.waitUntilStreaming("a-1");
    assertThat(deployment.awaitResult(incrementCounter(() -> {}))).isNull();
    assertThat(readCounter()).isEqualTo(1);
  }

  /**
   * Increments the last byte of the record, if it exists. The first execution runs {@code
   * afterRead}.
   */
  private CompletableFuture<Failure> incrementCounter(Runnable afterRead) {
    Deque<Runnable> pending = new ArrayDeque<>(List.of(afterRead));
    return deployment.submitOperation(
        "a-1",
        LARGE,
        true,
        keyspace -> {
          if (keyspace.getRecord(KEY) != null) {
            byte[] record = createRecord(Records.NO_EXPIRY);
            record[record.length - 1] = (byte) (readCounter(keyspace) + 1);
            if (!pending.isEmpty()) {
              pending.remove().run();
            }
            keyspace.putRecord(KEY, record);
          }
        });
  }

  private int readCounter() {
    int[] counter = new int[1];
    assertThat(
            deployment.awaitResult(
                deployment.submitOperation(
                    "a-1", LARGE, false, keyspace -> counter[0] = readCounter(keyspace))))
        .isNull();
    return counter[0];
  }

  private static int readCounter(Keyspace keyspace) {
    byte[] record = keyspace.getRecord(KEY);
    return record[record.length - 1];
  }

  private static byte[] createRecord(long expiryMillis) {
    return Records.createRecord(0, expiryMillis, new byte[1 << 20], 0, 1 << 20);
  }
}
