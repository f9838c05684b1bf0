package io.headwater.link.pacing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.headwater.link.SiteLink.Traffic;
import io.headwater.link.compression.Effort;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FramePlannerTest {
  private static final double LINK_BYTES_PER_SECOND = 10e6;

  private final FramePlanner planner = new FramePlanner();

  private FramePlanner.Plan planFrame(double spareSeconds, long firstPacketBytes) {
    return planner.planFrame(
        LINK_BYTES_PER_SECOND, spareSeconds > 0, spareSeconds, firstPacketBytes);
  }

  private void measureMaximumAtOneMegabytePerSecond() {
    for (int frame = 0; frame < 50; frame++) {
      planner.recordFrame(Effort.MAXIMUM, 100_000, 100_000_000);
    }
  }

  @Test
  void usesMaximumOnlyForAsLongAsTheLinkIsBusy() {
    measureMaximumAtOneMegabytePerSecond();
    assertThat(planFrame(0, 1000)).isEqualTo(new FramePlanner.Plan(Effort.FAST, 300_000));
    assertThat(planFrame(0.035, 1000)).isEqualTo(new FramePlanner.Plan(Effort.MAXIMUM, 35_000));
    assertThat(planFrame(0.035, 64_000).effort()).isEqualTo(Effort.FAST);
  }

  @Test
  void usesMinimumOnlyWhileTheEncoderIsBusyAndTheLinkIsNot() {
    planner.recordFrame(Effort.FAST, 100_000, 5_000_000_000L);
    assertThat(planFrame(0, 1000).effort()).isEqualTo(Effort.FAST);

    for (int frame = 0; frame < 20; frame++) {
      planner.recordFrame(Effort.FAST, 100_000, 30_000_000);
    }
    assertThat(planFrame(0, 1000).effort()).isEqualTo(Effort.MINIMUM);
    assertThat(planFrame(0.001, 1000).effort()).isEqualTo(Effort.FAST);

    for (int frame = 0; frame < 20; frame++) {
      planner.recordFrame(Effort.MINIMUM, 1000, 1_000_000);
    }
    assertThat(planFrame(0, 1000).effort()).isEqualTo(Effort.FAST);
  }

  @Test
  void burstsOfLongFramesKeepTheModelsWhileTheEncoderHasIdleTime() {
    for (int frame = 0; frame < 200; frame++) {
      planner.recordIdleTime(frame % 5 == 0 ? 100_000_000 : 0);
      planner.recordFrame(Effort.FAST, 100_000, 30_000_000);
      assertThat(planFrame(0, 1000).effort()).isEqualTo(Effort.FAST);
    }

    for (int frame = 0; frame < 30; frame++) {
      planner.recordIdleTime(0);
      planner.recordFrame(Effort.FAST, 100_000, 30_000_000);
    }
    assertThat(planFrame(0, 1000).effort()).isEqualTo(Effort.MINIMUM);
  }

  @Test
  void retriesMaximumAfterSlowMeasurement() {
    measureMaximumAtOneMegabytePerSecond();
    int skippedCount = 0;
    while (skippedCount < 1000 && planFrame(0.035, 64_000).effort() == Effort.FAST) {
      skippedCount++;
    }
    assertThat(skippedCount).isBetween(10, 100);
  }

  @Test
  void separatesCompressionRatiosOfMixedFrames() {
    var ratios = new CompressionRatios();
    var random = new Random(1);
    for (int frame = 0; frame < 300; frame++) {
      int streamBytes = random.nextInt(100_000);
      int repairBytes = random.nextInt(100_000);
      ratios.recordFrame(
          new PacketQueue.Batch(List.of(), streamBytes, repairBytes),
          (int) (0.2 * streamBytes + 0.9 * repairBytes));
    }
    assertThat(ratios.getRatio(Traffic.STREAM)).isCloseTo(0.2, within(0.01));
    assertThat(ratios.getRatio(Traffic.REPAIR)).isCloseTo(0.9, within(0.01));
  }
}
