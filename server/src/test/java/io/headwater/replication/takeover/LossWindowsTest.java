package io.headwater.replication.takeover;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.record.Version;
import io.headwater.replication.protocol.History;
import io.headwater.replication.protocol.HistoryPosition;
import io.headwater.replication.protocol.SlotGroupMap;
import io.headwater.replication.protocol.SourcePeriod;
import io.headwater.replication.protocol.SourceTime;
import io.headwater.replication.state.ReplicationStatus;
import io.headwater.replication.takeover.PartitionAnswer.Group;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Site a has started epoch 1 at 100 ms. Site b has forked epoch 2 at 1:10, which a wrote by 200 ms.
 */
class LossWindowsTest {
  private static final long EPOCH = 3;

  private final History history =
      History.EMPTY
          .appendBranch(
              new History.Branch(
                  1, 0, SlotGroupMap.createUniform(HistoryPosition.ZERO), SourceTime.UNKNOWN))
          .appendBranch(
              new History.Branch(
                  2,
                  0,
                  SlotGroupMap.createUniform(createPosition(1, 10)),
                  new SourceTime(1, 200, 0, 0)))
          .mergePeriods(
              List.of(SourcePeriod.createOpen(1, "a", 100), SourcePeriod.createOpen(2, "b", 500)));

  @Test
  void ignoresTheTimeOfAStateThatARepairHasReplaced() {
    assertThat(listWindowStarts(_ -> createPosition(2, 12), new SourceTime(1, 400, 0, 0)))
        .isEqualTo(Map.of(1L, 200L, 2L, 500L));
  }

  @Test
  void startsAWindowWithTheGroupThatLeavesItsEpochFirst() {
    assertThat(
            listWindowStarts(
                slotGroup -> slotGroup == 5 ? createPosition(2, 12) : createPosition(1, 30),
                new SourceTime(1, 400, 0, 0)))
        .isEqualTo(Map.of(1L, 200L, 2L, 500L));
  }

  @Test
  void keepsTheTimesOfEarlierForksIfTheLastTimeIsUnknown() {
    assertThat(listWindowStarts(_ -> createPosition(2, 12), SourceTime.UNKNOWN))
        .isEqualTo(Map.of(1L, 200L, 2L, 500L));
  }

  @Test
  void startsTheWindowOfAnOmittedEpochWithThatEpoch() {
    assertThat(listWindowStarts(_ -> createPosition(1, 30), new SourceTime(1, 400, 0, 0)))
        .isEqualTo(Map.of(1L, 400L, 2L, 500L));
  }

  /**
   * Every status describes the promotion. A cost that is cubic in the epochs takes minutes here.
   */
  @Test
  @Timeout(30)
  void reportsNoWindowAfterAThousandLosslessEpochs() {
    int epochCount = 1000;
    List<History.Branch> branches = new ArrayList<>();
    List<SourcePeriod> periods = new ArrayList<>();
    HistoryPosition fork = HistoryPosition.ZERO;
    for (int epoch = 1; epoch <= epochCount; epoch++) {
      branches.add(
          new History.Branch(epoch, 0, SlotGroupMap.createUniform(fork), SourceTime.UNKNOWN));
      periods.add(SourcePeriod.createClosed("a", new SourceTime(epoch, epoch, 0, 0), epoch));
      fork = createPosition(epoch, epoch);
    }

    assertThat(
            LossWindows.describePromotion(
                    new History(0, branches, periods), epochCount, _ -> true, 0)
                .windows())
        .isEmpty();
  }

  /** Returns the starts by epoch after a forced promotion of site c, which answers alone. */
  private Map<Long, Long> listWindowStarts(
      IntFunction<HistoryPosition> positions, SourceTime completeThrough) {
    var request =
        new PromotionRequest(EPOCH, "c", List.of("a", "b", "c"), List.of(), true, false, false);
    SlotGroupMap<Group> groups =
        SlotGroupMap.computeValues(
            slotGroup -> new Group(positions.apply(slotGroup), false, positions.apply(slotGroup)));
    Map<String, PartitionAnswer> answers =
        Map.of(
            "c",
            new PartitionAnswer(
                EPOCH, false, 0, history, groups, completeThrough, 0, List.of(), 0));
    var choice = (DonorSelection.Choice) DonorSelection.selectDonors(request, answers);
    return LossWindows.forecastPromotion(request, answers, choice, 1000).windows().stream()
        .collect(
            Collectors.toMap(
                ReplicationStatus.LossWindow::epoch, ReplicationStatus.LossWindow::startMillis));
  }

  private static HistoryPosition createPosition(long epoch, long sequence) {
    return new HistoryPosition(new Version(epoch, sequence), 0);
  }
}
