package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.SiteStatus;
import io.headwater.record.Records;
import io.headwater.replication.state.ReplicationStatus.State;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A fullsync advances while the stream fills the window of a slow sink. */
class RepairBesideBacklogTest {
  private static final int VALUE_BYTES = 50_000;

  /** 12 MB, which exceeds the largest window. */
  private static final int BACKLOG_WRITE_COUNT = 240;

  private static final Duration WRITE_INTERVAL = Duration.ofMillis(5);

  private final SitePair sites =
      new SitePair(
          1,
          "queue_max_bytes = \"16MiB\"",
          process ->
              process.setSyncDelay(
                  Duration.ofMillis(process.getHostName().equals("b-1") ? 100 : 0)));
  private final SplittableRandom random = new SplittableRandom(1);
  private int writeCount;

  @Test
  void fullsyncEndsBesideAStandingBacklog() {
    List<String> gapKeys = SitePair.createKeys("gap", 400, 10);
    sites.runCut(
        () -> {
          sites.writeKeys(gapKeys, createRandomRecord(VALUE_BYTES));
          sites.writeKeys(gapKeys, createRandomRecord(4000));
        });
    sites.deployment.simulator.runUntil(
        () -> getSinkProgress().state() == State.FULLSYNC, CoreDeployment.TIMEOUT);
    sites.writeKeys(
        SitePair.createKeys("first", BACKLOG_WRITE_COUNT, 10), createRandomRecord(VALUE_BYTES));
    assertThat(getSinkProgress().state()).isEqualTo(State.FULLSYNC);
    keepBacklog();

    sites.deployment.simulator.runUntil(
        () -> getSinkProgress().state() == State.STREAMING, Duration.ofMinutes(2));

    assertThat(countBacklogWrites()).isGreaterThan(BACKLOG_WRITE_COUNT / 2);
  }

  private SiteStatus.Progress getSinkProgress() {
    return sites.deployment.getStatus("b-1").upstream();
  }

  private void keepBacklog() {
    if (countBacklogWrites() < BACKLOG_WRITE_COUNT) {
      var _ =
          sites.deployment.submitRecord(
              "a-1", "live" + writeCount++, createRandomRecord(VALUE_BYTES));
    }
    sites.deployment.simulator.schedule(WRITE_INTERVAL, this::keepBacklog);
  }

  private long countBacklogWrites() {
    return getSequence("a-1") - getSequence("b-1");
  }

  private long getSequence(String node) {
    return sites
        .deployment
        .getCore(node)
        .findPartition(0)
        .getReplica()
        .getAppliedState()
        .position()
        .sequence();
  }

  private byte[] createRandomRecord(int valueBytes) {
    byte[] value = new byte[valueBytes];
    random.nextBytes(value);
    return Records.createRecord(0, Records.NO_EXPIRY, value, 0, value.length);
  }
}
