package io.headwater.resp;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FanOutPacerTest {
  private long messageBytes;
  private long otherBytes;
  private final FanOutPacer pacer =
      new FanOutPacer(() -> messageBytes, () -> messageBytes + otherBytes, 160 << 20);

  @Test
  void waitsOnlyForMessages() {
    otherBytes = 60 << 20;
    messageBytes = 20 << 20;
    assertThat(pacer.hasCapacity()).isFalse();

    messageBytes = 1 << 20;
    assertThat(pacer.hasCapacity()).isTrue();
  }

  @Test
  void waitsOnlyOnceForStalledMessages() {
    messageBytes = 45 << 20;
    pacer.awaitCapacity();
    messageBytes += 1 << 20;
    assertThat(pacer.hasCapacity()).isTrue();

    messageBytes = 0;
    pacer.awaitCapacity();
    messageBytes = 45 << 20;
    assertThat(pacer.hasCapacity()).isFalse();
  }
}
