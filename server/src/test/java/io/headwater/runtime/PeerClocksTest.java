package io.headwater.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.simulation.SimulatedProcess;
import io.headwater.simulation.Simulator;
import org.junit.jupiter.api.Test;

final class PeerClocksTest {
  private static final long ORIGIN_ID = 7;

  private final Clock clock = new SimulatedProcess(new Simulator(1), "local").getClock();
  private final PeerClocks peers = new PeerClocks(clock);

  @Test
  void delayedReadingDoesNotLowerTheOffset() {
    peers.recordReading(ORIGIN_ID, clock.getNanoTime() + 5000);
    peers.recordReading(ORIGIN_ID, clock.getNanoTime() + 1000);

    assertThat(peers.findOffsetNanos(ORIGIN_ID)).hasValue(5000);
    assertThat(peers.findOffsetNanos(ORIGIN_ID + 1)).isEmpty();
  }

  @Test
  void offsetFollowsAClockThatHasFallenBehind() {
    peers.recordReading(ORIGIN_ID, clock.getNanoTime() + 5000);
    for (int index = 0; index < PeerClocks.MAX_SAMPLE_COUNT; index++) {
      peers.recordReading(ORIGIN_ID, clock.getNanoTime() - 1000);
    }

    assertThat(peers.findOffsetNanos(ORIGIN_ID)).hasValue(-1000);
  }
}
