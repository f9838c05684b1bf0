package io.headwater.frontend.connection;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.config.ClientLimits;
import io.headwater.resp.ReplyOutput;
import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestSequencerTest implements RequestSequencer.Owner, ReplyOutput.Listener {
  private static final long LATE_NANOS = Duration.ofHours(1).toNanos();
  private static final int ARGUMENT_BYTES = 1 << 20;

  private final ClientLimits limits = ClientLimits.createDefault();
  private final ClientMetrics metrics = new ClientMetrics();
  private final MemoryAccount memory = metrics.openAccount(limits);
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final ReplyOutput output = new ReplyOutput(channel, this);
  private final RequestSequencer sequencer =
      new RequestSequencer(this, limits, metrics, memory, new AdmissionControl().createShare());
  private final List<String> messages = new ArrayList<>();

  @Test
  void writesRepliesInRequestOrder() {
    Request first = addWrite();
    finishWrite(addWrite(), "second");
    assertThat(writeReplies()).isEmpty();

    finishWrite(first, "first");

    assertThat(writeReplies()).isEqualTo("+first +second");
    assertThat(messages).containsExactly("first", "second");
    assertThat(metrics.getMemoryBytes()).isZero();
  }

  @Test
  void messagesWaitForARequestThatHasTimedOut() {
    Request stalled = addWrite();
    finishWrite(addWrite(), "second");
    sequencer.checkTimeouts(LATE_NANOS);

    assertThat(writeReplies()).isEqualTo("-TIMEOUT +second");
    assertThat(messages).isEmpty();
    assertThat(metrics.getMemoryBytes())
        .isEqualTo(2L * (ARGUMENT_BYTES + Request.REPLY_ALLOWANCE_BYTES));

    finishWrite(stalled, "first");

    assertThat(writeReplies()).isEmpty();
    assertThat(messages).containsExactly("first", "second");
    assertThat(metrics.getMemoryBytes()).isZero();
  }

  @Test
  void requestThatFinishesJustAfterItsTimeoutKeepsItsError() {
    Request stalled = addWrite();
    sequencer.checkTimeouts(LATE_NANOS);

    finishWrite(stalled, "late");

    assertThat(writeReplies()).isEqualTo("-TIMEOUT");
    assertThat(messages).containsExactly("late");
    assertThat(metrics.getMemoryBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyABarrierAfterEffectsWaitsForARequestThatHasTimedOut(boolean afterEffects) {
    Request stalled = addWrite();
    sequencer.checkTimeouts(LATE_NANOS);
    Request barrier = sequencer.addRequest(false, 0, LATE_NANOS);
    BiConsumer<Request, Runnable> starter =
        afterEffects ? sequencer::runAfterEffects : sequencer::runAlone;
    starter.accept(barrier, () -> finishWrite(barrier, "barrier"));

    writeReplies();
    assertThat(barrier.hasFinished()).isEqualTo(!afterEffects);
    assertThat(sequencer.canAcceptRequest()).isFalse();

    finishWrite(stalled, "late");
    writeReplies();
    writeReplies();
    assertThat(messages).containsExactly("late", "barrier");
    assertThat(sequencer.canAcceptRequest()).isTrue();
  }

  @Test
  void closedConnectionPublishesInOrderOnceItsWorkHasEnded() {
    Request running = addWrite();
    sequencer.addSubmittedWork(1);
    finishWrite(addWrite(), "second");
    sequencer.closeSequencer();
    assertThat(messages).isEmpty();
    assertThat(metrics.getMemoryBytes()).isPositive();

    finishWrite(running, "first");
    sequencer.addSubmittedWork(-1);

    assertThat(messages).containsExactly("first", "second");
    assertThat(metrics.getMemoryBytes()).isZero();
  }

  @Override
  public void onProgress(boolean replyReady) {}

  @Override
  public boolean isQuiescent() {
    return true;
  }

  @Override
  public void publishMessage(byte[] message) {
    messages.add(new String(message, US_ASCII));
  }

  @Override
  public void onBytesQueued(long length, boolean areMessages) {}

  @Override
  public void onBytesSent(int length, boolean areMessages) {
    memory.chargeBytes(-length);
  }

  private Request addWrite() {
    Request request = sequencer.addRequest(false, ARGUMENT_BYTES, 0);
    request.setTimeoutError("TIMEOUT");
    return request;
  }

  /** Replies with {@code text}, and attaches it as a message. */
  private void finishWrite(Request request, String text) {
    request.getReply().writeStatus(text);
    request.getReply().addPublication(text.getBytes(US_ASCII));
    sequencer.finishRequest(request);
  }

  /** Runs one turn of a connection, and returns the replies, separated by spaces. */
  private String writeReplies() {
    sequencer.writeReplies(output);
    sequencer.advanceBarrier();
    ByteBuf written = channel.readOutbound();
    if (written == null) {
      return "";
    }
    String text = written.toString(US_ASCII);
    written.release();
    return text.replace("\r\n", " ").strip();
  }
}
