package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.replication.ReplicationControl;
import io.headwater.replication.lostwrites.ApplyResult;
import io.headwater.replication.lostwrites.DiscardResult;
import io.headwater.replication.state.UnresolvedWrite;
import io.headwater.replication.state.WriteSelection;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CancelledApplyTest {
  private final TakeoverScript sites = new TakeoverScript("routing = false");
  private final ReplicationControl partition = sites.deployment.getCore("a-1").findPartition(0);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5, 20, 60})
  void nextApplyTakesNoReplyOfTheCancelledOne(int cancelAfterMillis) {
    cancelApply(cancelAfterMillis);

    ApplyResult result =
        sites.deployment.awaitResult(partition.applyLostWrites(2, WriteSelection.DEFAULT, false));

    assertThat(sites.listGroups("a", UnresolvedWrite.Kind.LOST)).containsExactly("conflicting");
    assertThat(result.conflictCount()).isOne();
  }

  /** The command first copies the rows of the repeated writes, which takes several round trips. */
  @Test
  void overwriteKeepsAWriteThatFollowsItsStartButPrecedesItsFirstPage() {
    sites.cutSites("a");
    sites.writeKeys("a", "key=lost");
    sites.writeKeys("a", "other=lost");
    sites.promoteIsolatedSite("b");
    sites.writeKeys("b", "key=earlier");
    sites.healLinks("b");
    assertThat(sites.applyWrites(WriteSelection.DEFAULT, false))
        .isEqualTo(new ApplyResult(1, 1, 0, 0));
    sites.deployment.network.setLatency("a-1", "c-1", Duration.ofSeconds(1), Duration.ZERO);

    var result =
        sites.getLostWrites("a").applyWrites(WriteSelection.DEFAULT, /* overwrite= */ true);
    sites.deployment.simulator.runFor(Duration.ofMillis(100));
    sites.writeKeys("b", "key=later");

    assertThat(sites.deployment.awaitResult(result)).isEqualTo(new ApplyResult(0, 1, 0, 0));
    assertThat(sites.readKeys("b", "key")).containsExactly("later");
  }

  @Test
  void overwriteKeepsAWriteThatFollowsItsPreview() {
    sites.cutSites("a");
    sites.writeKeys("a", "key=lost");
    sites.writeKeys("a", "other=lost");
    sites.promoteIsolatedSite("b");
    sites.writeKeys("b", "other=earlier");
    sites.healLinks("b");
    var operations = sites.getLostWrites("a");
    String limit =
        sites
            .deployment
            .awaitResult(operations.createPreview(WriteSelection.DEFAULT))
            .overwriteLimit();
    sites.writeKeys("b", "key=later");
    sites.runForSeconds(1);

    assertThatThrownBy(
            () ->
                sites.deployment.awaitResult(
                    operations.applyWrites(WriteSelection.DEFAULT, true, limit.substring(0, 8))))
        .hasMessageContaining("overwrite_limit is not that of a preview");
    assertThat(
            sites.deployment.awaitResult(
                operations.applyWrites(WriteSelection.DEFAULT, true, limit)))
        .isEqualTo(new ApplyResult(1, 1, 0, 0));
    assertThat(sites.readKeys("b", "key", "other")).containsExactly("later", "lost");
  }

  @Test
  void discardIsRefusedUntilTheSentPageIsAnswered() {
    cancelApply(20);

    assertThatThrownBy(
            () ->
                sites.deployment.awaitResult(
                    partition.checkLostWriteChange(WriteSelection.DEFAULT)))
        .hasMessageContaining("interrupted apply");
    sites.runForSeconds(5);
    assertThat(sites.deployment.awaitResult(partition.checkLostWriteChange(WriteSelection.DEFAULT)))
        .isTrue();
  }

  @Test
  void discardDuringACutCountsNoAppliedWrite() {
    loseWrite();
    sites.deployment.network.block("b-1", "a-1");
    cancelApplyAfterOneSecond(/* overwrite= */ false);
    sites.cutSites("a");

    DiscardResult result = sites.discardWrites("a", WriteSelection.DEFAULT);

    assertThat(sites.readKeys("b", "key")).containsExactly("lost");
    assertThat(result).isEqualTo(new DiscardResult(0, 0, 1));
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "true, 2"})
  void cancelledApplyKeepsALaterWrite(boolean overwrite, int delaySeconds) {
    loseWrite();
    sites.deployment.cutSite("a");
    cancelApplyAfterOneSecond(overwrite);
    sites.runForSeconds(delaySeconds);
    sites.writeKeys("b", "key=later");

    sites.deployment.network.healAll();
    sites.runForSeconds(10);

    assertThat(sites.readKeys("b", "key")).containsExactly("later");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cancelledOverwriteKeepsALaterDeleteOfAnAbsentKey(boolean hasTombstone) {
    loseWrite();
    if (hasTombstone) {
      sites.writeKeys("b", "key=earlier");
      sites.writeKeys("b", "key");
      sites.runForSeconds(2);
    }
    sites.deployment.cutSite("a");
    cancelApplyAfterOneSecond(/* overwrite= */ true);
    sites.writeKeys("b", "key");

    sites.deployment.network.healAll();
    sites.runForSeconds(10);

    assertThat(sites.readKeys("b", "key")).containsExactly(TakeoverScript.ABSENT);
    assertThat(sites.applyWrites(WriteSelection.DEFAULT, true).appliedCount()).isOne();
  }

  /** The first lost write fills a page, so the second is sent after the later write has arrived. */
  @ParameterizedTest
  @ValueSource(strings = {"key=later", "key"})
  void overwriteKeepsAWriteThatFollowsItsStartUntilItIsRepeated(String laterWrite) {
    sites.cutSites("a");
    sites.writeKeys("a", "first=" + "v".repeat(1 << 20));
    sites.writeKeys("a", "key=lost");
    sites.promoteIsolatedSite("b");
    sites.writeKeys("b", "first=earlier", "key=earlier");
    sites.healLinks("b");
    assertThat(sites.applyWrites(WriteSelection.DEFAULT, false).conflictCount()).isEqualTo(2);
    sites.deployment.network.setLatency("a-1", "b-1", Duration.ofMillis(500), Duration.ZERO);

    var result = partition.applyLostWrites(1, WriteSelection.DEFAULT, /* overwrite= */ true);
    sites.writeKeys("b", laterWrite);

    assertThat(sites.deployment.awaitResult(result)).isEqualTo(new ApplyResult(1, 1, 0, 0));
    assertThat(sites.readKeys("b", "key")).doesNotContain("lost").hasSize(1);
    assertThat(sites.applyWrites(WriteSelection.DEFAULT, true))
        .isEqualTo(new ApplyResult(1, 0, 0, 0));
    assertThat(sites.readKeys("b", "key")).containsExactly("lost");
  }

  /** Every write during the apply is newer than what the former source had at its start. */
  @Test
  void overwriteKeepsALostWriteOfABusyKeyUntilItsWritersPause() {
    loseWrite();
    sites.deployment.network.setLatency("a-1", "b-1", Duration.ofMillis(20), Duration.ZERO);

    var result = partition.applyLostWrites(1, WriteSelection.DEFAULT, /* overwrite= */ true);
    for (int writeCount = 0; !result.isDone(); writeCount++) {
      sites.writeKeys("b", "key=" + writeCount);
    }

    assertThat(result.join()).isEqualTo(new ApplyResult(0, 1, 0, 0));
    sites.runForSeconds(1);
    assertThat(sites.applyWrites(WriteSelection.DEFAULT, true))
        .isEqualTo(new ApplyResult(1, 0, 0, 0));
  }

  private void loseWrite() {
    sites.cutSites("a");
    sites.writeKeys("a", "key=lost");
    sites.promoteIsolatedSite("b");
    sites.healLinks("b");
  }

  private void cancelApplyAfterOneSecond(boolean overwrite) {
    var cancelled = partition.applyLostWrites(1, WriteSelection.DEFAULT, overwrite);
    sites.runForSeconds(1);
    assertThat(cancelled.cancel(false)).isTrue();
  }

  /** Each lost write fills a page, and the source accepts only the first. */
  private void cancelApply(int cancelAfterMillis) {
    sites.cutSites("a");
    sites.writeKeys("a", "applicable=" + "v".repeat(1 << 20));
    sites.writeKeys("a", "conflicting=" + "v".repeat(1 << 20));
    sites.promoteIsolatedSite("b");
    sites.writeKeys("b", "conflicting=newer");
    sites.healLinks("b");
    var cancelled = partition.applyLostWrites(1, WriteSelection.DEFAULT, false);
    sites.deployment.simulator.runFor(Duration.ofMillis(cancelAfterMillis));
    assertThat(cancelled.cancel(false)).isTrue();
  }
}
