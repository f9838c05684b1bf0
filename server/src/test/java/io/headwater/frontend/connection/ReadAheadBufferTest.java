package io.headwater.frontend.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.config.ClientLimits;
import io.headwater.frontend.connection.ReadAheadBuffer.Blocker;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ReadAheadBufferTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final ClientLimits LIMITS =
      new ClientLimits(10, 1 << 20, 100, 50, 6 << 20, 16 << 20, TIMEOUT, TIMEOUT, false, TIMEOUT);

  private final AtomicLong totalBytes = new AtomicLong();
  private final AtomicLong readAheadBytes = new AtomicLong();

  @ParameterizedTest
  @EnumSource
  void fullBuffersLeaveMemoryForOtherClients(Blocker blocker) {
    for (int index = 0; index < 4; index++) {
      createFullBuffer(blocker);
    }

    assertThat(new MemoryAccount(LIMITS, totalBytes).tryCharge(1 << 20, false)).isTrue();
  }

  @Test
  void inputBehindWaitsFailsNoPop() {
    createFullBuffer(Blocker.WAIT);
    ReadAheadBuffer buffer = createFullBuffer(Blocker.WAIT);

    buffer.setBlocker(Blocker.POP);
    buffer.addChunk(Unpooled.wrappedBuffer(new byte[1 << 20]));

    assertThat(buffer.isFull()).isFalse();
  }

  @Test
  void furtherWaitDoesNotExtendAFullBuffer() {
    ReadAheadBuffer buffer = createFullBuffer(Blocker.WAIT);

    buffer.setBlocker(Blocker.WAIT);
    assertThat(buffer.isFull()).isTrue();

    buffer.discardChunks();
    assertThat(readAheadBytes).hasValue(0);
    assertThat(totalBytes).hasValue(0);
  }

  private ReadAheadBuffer createFullBuffer(Blocker blocker) {
    var buffer = new ReadAheadBuffer(new MemoryAccount(LIMITS, totalBytes), LIMITS, readAheadBytes);
    buffer.setBlocker(blocker);
    while (!buffer.isFull()) {
      buffer.addChunk(Unpooled.wrappedBuffer(new byte[64 << 10]));
    }
    return buffer;
  }
}
