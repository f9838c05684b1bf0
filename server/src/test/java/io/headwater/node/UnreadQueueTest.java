package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.SiteStatus;
import io.headwater.record.LeafRange;
import io.headwater.record.Records;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which backlogs the source keeps in its queue during a cut, far below the queue's bound. */
class UnreadQueueTest {
  private static final int VALUE_BYTES = 4096;
  private static final int BATCH_WRITE_COUNT = 100;

  /** 31 MiB of queue rows. */
  private static final int LONG_WRITE_COUNT = 8_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private CoreDeployment deployment;

  @Test
  void dropsALongBacklogOfRewritesAndStillCountsItsWrites() {
    runCut("", LONG_WRITE_COUNT, UnreadQueueTest::selectRewrittenKey);

    assertThat(getQueueBytes()).isZero();
    assertThat(getSink().pendingWrites()).isEqualTo(LONG_WRITE_COUNT);
    assertThat(getSink().queueOverflowCount()).isZero();
    assertCatchUp();
    assertThat(getSink().queueOverflowCount()).isZero();
    assertThat(getSink().fullsyncKeysSent()).isEqualTo(BATCH_WRITE_COUNT);
  }

  @Test
  void keepsTheBacklogForAConfiguredReplay() {
    assertRetainedBacklog(
        "catch_up = \"replay\"\n", LONG_WRITE_COUNT, UnreadQueueTest::selectRewrittenKey);
    assertThat(getSink().fullsyncKeysSent()).isZero();
  }

  @Test
  void keepsABacklogOfNewKeys() {
    assertRetainedBacklog("", LONG_WRITE_COUNT, writeIndex -> writeIndex);
    assertThat(getSink().fullsyncKeysSent()).isZero();
  }

  @Test
  void keepsABacklogThatFewFurtherWritesCouldMakeCheaperToReplay() {
    // 40% of the writes are rewrites.
    assertRetainedBacklog(
        "", LONG_WRITE_COUNT, writeIndex -> writeIndex % 5 < 2 ? writeIndex % 100 : writeIndex);
  }

  @Test
  void keepsABacklogThatCanDelimitLostTransactions() {
    // 17 MiB of queue rows.
    assertRetainedBacklog("", 4_400, UnreadQueueTest::selectRewrittenKey);
  }

  @Test
  void keepsTheBacklogDuringABriefDisconnection() {
    startCut("");
    writeKeys(LONG_WRITE_COUNT, UnreadQueueTest::selectRewrittenKey);
    deployment.simulator.runFor(Duration.ofSeconds(5));

    assertThat(getQueueBytes()).isGreaterThan((long) LONG_WRITE_COUNT * VALUE_BYTES);
  }

  private static int selectRewrittenKey(int writeIndex) {
    return writeIndex % BATCH_WRITE_COUNT;
  }

  private void assertRetainedBacklog(String settings, int writeCount, IntUnaryOperator keyIndexes) {
    runCut(settings, writeCount, keyIndexes);

    assertThat(getQueueBytes()).isGreaterThan((long) writeCount * VALUE_BYTES);
    assertCatchUp();
  }

  private void startCut(String settings) {
    deployment = new CoreDeployment(1, List.of("a", "b"), 1, 1, settings);
    deployment.waitUntilStreaming("a-1");
    deployment.simulator.runFor(Duration.ofSeconds(3));
    deployment.cutSite("a");
  }

  private void runCut(String settings, int writeCount, IntUnaryOperator keyIndexes) {
    startCut(settings);
    deployment.simulator.runFor(Duration.ofSeconds(15));
    writeKeys(writeCount, keyIndexes);
    deployment.simulator.runFor(Duration.ofSeconds(3));
  }

  private void writeKeys(int writeCount, IntUnaryOperator keyIndexes) {
    for (int start = 0; start < writeCount; start += BATCH_WRITE_COUNT) {
      IntStream.range(start, start + BATCH_WRITE_COUNT)
          .map(keyIndexes)
          .mapToObj(keyIndex -> deployment.submitRecord("a-1", "key:" + keyIndex, createRecord()))
          .toList()
          .forEach(result -> assertThat(deployment.awaitResult(result)).isNull());
    }
  }

  private byte[] createRecord() {
    byte[] value = new byte[VALUE_BYTES];
    random.nextBytes(value);
    return Records.createRecord(0, Records.NO_EXPIRY, value, 0, value.length);
  }

  private void assertCatchUp() {
    deployment.network.healAll();
    deployment.waitUntilStreaming("a-1");
    deployment.waitForStatus("a-1", status -> status.sinks().getFirst().pendingWrites() == 0);
    assertThat(deployment.hosts.get("b-1").store.openPartition(0).summarizeLeaves(LeafRange.ALL))
        .isEqualTo(
            deployment.hosts.get("a-1").store.openPartition(0).summarizeLeaves(LeafRange.ALL));
  }

  private long getQueueBytes() {
    return deployment
        .getCore("a-1")
        .findPartition(0)
        .getReplica()
        .getAppliedState()
        .getQueueBytes();
  }

  private SiteStatus.Sink getSink() {
    return deployment.getStatus("a-1").sinks().getFirst();
  }
}
