package io.headwater.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** The group commits 10 entries per tick, starting at index 1,000. */
class ReplayTrackerTest {
  private static final long MAX_TICK_COUNT = 10_000;

  @Test
  void replayEndsSoonAfterTheMachineCatchesUp() {
    // At 30 entries per tick, the machine reaches the commit index in tick 50.
    assertThat(countReplayTicks(tick -> Math.min(30 * tick, computeCommitIndex(tick))))
        .isBetween(49L, 53L);
  }

  @Test
  void replayEndsDespiteConstantLatency() {
    assertThat(countReplayTicks(tick -> computeCommitIndex(tick - 6))).isEqualTo(36);
  }

  @Test
  void replayContinuesWhileTheMachineFallsBehind() {
    assertThat(countReplayTicks(tick -> 9 * tick)).isEqualTo(MAX_TICK_COUNT);
  }

  private static long computeCommitIndex(long tick) {
    return 1000 + 10 * tick;
  }

  private static long countReplayTicks(LongUnaryOperator appliedIndexByTick) {
    var tracker = new ReplayTracker();
    tracker.startReplay();
    for (long tick = 0; tick < MAX_TICK_COUNT; tick++) {
      tracker.handleTick(appliedIndexByTick.applyAsLong(tick), computeCommitIndex(tick));
      if (!tracker.isReplaying()) {
        return tick;
      }
    }
    return MAX_TICK_COUNT;
  }
}
