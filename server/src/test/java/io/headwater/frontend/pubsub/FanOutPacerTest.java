package io.headwater.frontend.pubsub;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.runtime.SystemClock;
import org.junit.jupiter.api.Test;

class FanOutPacerTest {
  private long messageBytes;
  private long otherBytes;
  private final FanOutPacer pacer =
      new FanOutPacer(
          () -> messageBytes, () -> messageBytes + otherBytes, 160 << 20, new SystemClock());

  @Test
  void waitsOnlyForMessages() {
    otherBytes = 60 << 20;
    queueBytes(20 << 20);
    assertThat(pacer.hasCapacity()).isFalse();

    messageBytes = 1 << 20;
    assertThat(pacer.hasCapacity()).isTrue();
  }

  @Test
  void doesNotWaitForMessagesThatItHasNotPaced() {
    messageBytes = 80 << 20;

    assertThat(pacer.hasCapacity()).isTrue();
  }

  @Test
  void waitsOnlyOnceForStalledMessages() {
    queueBytes(45 << 20);
    queueBytes(1 << 20);
    assertThat(pacer.hasCapacity()).isTrue();

    messageBytes = 0;
    queueBytes(45 << 20);
    assertThat(pacer.hasCapacity()).isFalse();
  }

  private void queueBytes(long byteCount) {
    pacer.awaitCapacity(byteCount);
    messageBytes += byteCount;
  }
}
