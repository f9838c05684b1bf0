package io.headwater.cli.system;

import static io.headwater.cli.system.ExpectedData.createKeys;
import static io.headwater.cli.system.TestDeployment.SOURCE;
import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.cli.system.WriteLoad.Mix;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class LinkOutageTest {
  private static final double MAX_HEALTHY_LAG_SECONDS = 2;

  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  /** Known from YugabyteDB: lag stayed zero while the sink sent no requests. */
  @Test
  void reportsGrowingLagAndPendingWritesDuringCutsAndAcrossRestarts() throws IOException {
    deployment.start(2, 3, "--set=cluster.partition_count=6", "--cut");
    var data = new ExpectedData(deployment.getClient(SOURCE));
    data.writeKeys(createKeys("before-first-connection", 100), 100);
    assertLagCoversWriteUntil(Instant.now(), Duration.ofSeconds(5));

    deployment.runLocal("link", "heal");
    deployment.assertConvergence(data);
    awaitCondition().until(this::isLagHealthy);
    Instant idleEnd = Instant.now().plusSeconds(4);
    awaitCondition()
        .until(
            () -> {
              assertThat(isLagHealthy()).as("lag on the idle link is below 2 s").isTrue();
              return Instant.now().isAfter(idleEnd);
            });

    deployment.runLocal("link", "cut");
    data.writeKeys(createKeys("first", 100), 100);
    Instant firstMissingWrite = Instant.now();
    awaitPendingWrites(100);
    assertLagCoversWriteUntil(firstMissingWrite, Duration.ofSeconds(4));
    data.writeKeys(createKeys("second", 200), 100);
    awaitPendingWrites(300);
    deployment.awaitSinkState("site-b", "disconnected");
    awaitCondition()
        .until(
            () -> deployment.getSiteStatus("site-b").required("state").asText(),
            "disconnected"::equals);
    assertThat(deployment.getSinkStatus("site-b").required("lag_seconds").isNumber()).isTrue();
    assertThat(deployment.getSiteStatus("site-b").required("lag_seconds").isNumber()).isTrue();

    for (String site : List.of(SOURCE, "site-b")) {
      deployment.runOnSite("kill", site);
      deployment.runOnSite("start", site);
      assertLagCoversWrite(firstMissingWrite);
      deployment.runLocal("up");
      assertLagCoversWrite(firstMissingWrite);
    }
    awaitPendingWrites(300);

    deployment.runLocal("link", "heal");
    deployment.assertConvergence(data);
    awaitCondition().until(this::isLagHealthy);
    awaitPendingWrites(0);
  }

  /** Known from Kvrocks: a stalled replica blocked the sender indefinitely. */
  @Test
  void keepsTheOtherSinkCurrentAndTheQueueBoundedWhileOneSinkIsStalled() throws IOException {
    long queueMaxBytes = 512 << 10;
    deployment.start(3, 1, "--set=replication.queue_max_bytes=" + queueMaxBytes + "B");
    var data = new ExpectedData(deployment.getClient(SOURCE));
    List<String> keys = createKeys("key", 15_000);
    data.writeKeys(keys, 1000);
    deployment.assertConvergence(data);
    awaitCondition().until(() -> getLagSeconds("site-c") < MAX_HEALTHY_LAG_SECONDS);
    long overflowCount = getOverflowCount("site-b");

    deployment.runLocal("link", "cut", "--site=site-b");
    long linkBytesBefore = deployment.getLinkBytesSentTo("site-b");
    var load = deployment.registerResource(new WriteLoad(data, keys, 1000, 200, Mix.SETS));
    awaitCondition()
        .until(
            () -> {
              assertThat(getLagSeconds("site-c")).isLessThan(MAX_HEALTHY_LAG_SECONDS);
              JsonNode stalledSink = deployment.getSinkStatus("site-b");
              assertThat(stalledSink.required("queue_bytes").asLong())
                  .isLessThanOrEqualTo(queueMaxBytes);
              return load.getAcknowledgedCount() > 1500
                  && stalledSink.required("state").asText().equals("disconnected");
            });
    load.stop();
    load.assertNoFailedWrites();
    assertThat(getOverflowCount("site-b")).isGreaterThan(overflowCount);

    deployment.runLocal("link", "heal");
    deployment.assertConvergence(data);
    assertThat(deployment.getLinkBytesSentTo("site-b") - linkBytesBefore)
        .as("link bytes, against 1.5 times the changed bytes")
        .isLessThan(load.getAcknowledgedCount() * 1500);
  }

  /** Known from Kvrocks: a replica expired a key by its own clock. */
  @Test
  void keepsKeyAtTheSinkWhoseExpiryWasExtendedDuringCut() throws IOException {
    deployment.start(2, 1);
    SiteClient source = deployment.getClient(SOURCE);
    SiteClient sink = deployment.getClient("site-b");
    var data = new ExpectedData(source);
    List<String> keys = List.of("extended", "expiring");
    data.writeKeys(keys, 100);
    deployment.assertConvergence(data);
    var monitor =
        deployment.registerResource(new MonotonicReadMonitor(sink, keys, List.of("expiring")));
    for (String key : keys) {
      assertThat(source.sendCommand("EXPIRE", key, "5").join().getLong()).isEqualTo(1);
    }
    awaitCondition().until(() -> keys.stream().allMatch(key -> getExpiryMillis(sink, key) > 0));

    deployment.runLocal("link", "cut");
    assertThat(source.sendCommand("EXPIRE", "extended", "3600").join().getLong()).isEqualTo(1);
    Instant healTime = Instant.now().plusSeconds(10);
    awaitCondition().until(() -> Instant.now().isAfter(healTime));
    deployment.runLocal("link", "heal");

    long expiryMillis = getExpiryMillis(source, "extended");
    awaitCondition().until(() -> getExpiryMillis(sink, "extended") == expiryMillis);
    awaitCondition().until(() -> sink.readValue("expiring") == null);
    data.assertMatches(Stream.of("extended"), sink.readValues(keys));
    monitor.stopAndCheck();
  }

  private void assertLagCoversWriteUntil(Instant writeTime, Duration age) {
    awaitCondition()
        .until(
            () -> {
              assertLagCoversWrite(writeTime);
              return Instant.now().isAfter(writeTime.plus(age));
            });
  }

  /** Asserts that both ends report an unknown lag, or at least the age of the missing write. */
  private void assertLagCoversWrite(Instant writeTime) throws IOException {
    double ageSeconds = Duration.between(writeTime, Instant.now()).toMillis() / 1000.0;
    for (JsonNode status :
        List.of(deployment.getSinkStatus("site-b"), deployment.getSiteStatus("site-b"))) {
      if (!status.required("lag_seconds").isNull()) {
        assertThat(status.required("lag_seconds").asDouble())
            .as("%s", status)
            .isGreaterThanOrEqualTo(ageSeconds);
      }
    }
  }

  private void awaitPendingWrites(long expectedCount) {
    awaitCondition()
        .untilAsserted(
            () ->
                assertThat(deployment.getSinkStatus("site-b").required("pending_writes").asLong())
                    .isEqualTo(expectedCount));
  }

  private boolean isLagHealthy() throws IOException {
    return getLagSeconds("site-b") < MAX_HEALTHY_LAG_SECONDS
        && parseLagSeconds(deployment.getSiteStatus("site-b")) < MAX_HEALTHY_LAG_SECONDS;
  }

  private double getLagSeconds(String sink) throws IOException {
    return parseLagSeconds(deployment.getSinkStatus(sink));
  }

  private long getOverflowCount(String sink) throws IOException {
    return deployment.getSinkStatus(sink).required("queue_overflow_count").asLong();
  }

  private static double parseLagSeconds(JsonNode status) {
    return status.required("lag_seconds").asDouble(Double.POSITIVE_INFINITY);
  }

  private static long getExpiryMillis(SiteClient site, String key) {
    return site.sendCommand("PEXPIRETIME", key).join().getLong();
  }
}
