package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.node.CatchUpScenario.Result;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Link use, lag and throttling of a catch-up of two sinks, in virtual time. */
class CatchUpTest {
  private static final String SMALL_LOAD = "writes_per_second=300 players=2500 ";

  @ParameterizedTest
  @ValueSource(
      strings = {"configured_cap=true", "queue=256KiB link_factor=0.3 later_link_factor=2"})
  void fillsTheLinkForBothSinksWithUnequalLeaderCounts(String settings) {
    Result result = measureCatchUp("partitions=4 link_factor=0.6 " + settings);

    assertThat(result.utilization()).isBetween(0.95, 1.01);
    assertThat(result.firstSinkSeconds()).isGreaterThan(0.8 * result.seconds());
  }

  @Test
  void fillsTheLinkForBothSinksAfterItsCapacityFalls() {
    List<Result> results =
        IntStream.rangeClosed(1, 15)
            .mapToObj(
                seed ->
                    measureCatchUp(
                        "partitions=4 link_factor=0.6 later_link_factor=0.8 seed=" + seed))
            .toList();

    assertThat(results)
        .allSatisfy(
            result -> {
              assertThat(result.utilization()).isBetween(0.95, 1.01);
              assertThat(result.firstSinkSeconds()).isGreaterThan(0.6 * result.seconds());
            });
    assertThat(results)
        .filteredOn(result -> result.firstSinkSeconds() <= 0.8 * result.seconds())
        .hasSizeLessThanOrEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"queue=32GiB", "queue=2MiB", "writers=UNIFORM cut_seconds=10"})
  void catchesUpWithDeflatedValuesThatExceedTheLinkFourTimes(String settings) {
    Result result = measureCatchUp("nodes=1 partitions=2 format=DEFLATED " + settings);

    assertThat(result.seconds()).isLessThan(30);
  }

  @Test
  void repairOfRarelyWrittenKeysAfterAnOverflowNeedsNoSignatures() {
    String settings = "nodes=1 partitions=1 writers=UNIFORM players=100000 cut_seconds=40";
    Result replay = measureCatchUp(settings);
    Result repair = measureCatchUp(settings + " queue=256KiB");

    assertThat(repair.linkBytes()).isLessThan(replay.linkBytes() * 13 / 10);
    assertThat(repair.reverseLinkBytes()).isLessThan(repair.linkBytes() / 3);
  }

  @Test
  void throttledFullsyncOfManyPartitionsDoesNotDelayNewWrites() {
    Result result = measureCatchUp("nodes=1 partitions=64 queue=256KiB background_mib=0.75");

    assertThat(result.maxLiveLagSeconds()).isLessThan(2);
  }

  @Test
  void liveWritesStayWithinTwoSecondsDuringAFullsyncOnASlowLink() {
    Result result =
        measureCatchUp(
            "nodes=1 partitions=8 writes_per_second=400 cut_seconds=400 players=33000 queue=1MiB"
                + " timeout_seconds=300 seed=2");

    assertThat(result.maxLiveLagSeconds()).isLessThan(2);
  }

  @Test
  void replayIsThrottledAndFinishesWithALimitBelowTheWriteRate() {
    String settings =
        "nodes=1 partitions=1 writers=UNIFORM players=100000 cut_seconds=15 timeout_seconds=40";
    Result unthrottled = measureCatchUp(settings);
    // 200 changes per second, against 300 new ones.
    Result throttled = measureCatchUp(settings + " background_mib=0.2");

    assertThat(throttled.seconds()).isGreaterThan(3 * unthrottled.seconds());
  }

  private static Result measureCatchUp(String settings) {
    Result result = new CatchUpScenario(SMALL_LOAD + settings).measureCatchUp();
    System.out.println(settings + ": " + result);
    return result;
  }
}
