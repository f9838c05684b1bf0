package io.headwater.local.emulator;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** Sends a known byte sequence as fast as possible, closes the sender, and checks what arrives. */
final class Transfer {
  private static final int CHUNK_BYTES = 16 << 10;

  /** A prime, so that a lost or repeated buffer cannot realign with the sequence. */
  private static final int PERIOD_BYTES = 1_000_003;

  private static final byte[] SEQUENCE = createSequence();
  private static final Executor NEW_THREAD = task -> Thread.ofPlatform().daemon().start(task);

  private final AtomicLong sentBytes = new AtomicLong();
  private final AtomicLong receivedBytes = new AtomicLong();
  private final CompletableFuture<Void> reception;
  private volatile boolean stopped;

  Transfer(Socket sender, Socket receiver, long byteCount) {
    reception = CompletableFuture.runAsync(() -> receiveSequence(receiver), NEW_THREAD);
    NEW_THREAD.execute(() -> sendSequence(sender, byteCount));
  }

  long getSentBytes() {
    return sentBytes.get();
  }

  long getReceivedBytes() {
    return receivedBytes.get();
  }

  void stopSending() {
    stopped = true;
  }

  /** Returns the number of bytes received, or throws if any of them was wrong. */
  long awaitEndOfStream() {
    reception.join();
    return receivedBytes.get();
  }

  private void sendSequence(Socket sender, long byteCount) {
    try (sender) {
      while (!stopped && sentBytes.get() < byteCount) {
        int length = (int) Math.min(CHUNK_BYTES, byteCount - sentBytes.get());
        sender.getOutputStream().write(SEQUENCE, (int) (sentBytes.get() % PERIOD_BYTES), length);
        sentBytes.addAndGet(length);
      }
    } catch (IOException e) {
      reception.completeExceptionally(e);
    }
  }

  private void receiveSequence(Socket receiver) {
    byte[] buffer = new byte[CHUNK_BYTES];
    try {
      for (int length; (length = receiver.getInputStream().read(buffer)) >= 0; ) {
        int offset = (int) (receivedBytes.get() % PERIOD_BYTES);
        if (!Arrays.equals(buffer, 0, length, SEQUENCE, offset, offset + length)) {
          throw new IOException("wrong data after offset " + receivedBytes.get());
        }
        receivedBytes.addAndGet(length);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] createSequence() {
    byte[] sequence = new byte[PERIOD_BYTES + CHUNK_BYTES];
    new SplittableRandom(1).nextBytes(sequence);
    System.arraycopy(sequence, 0, sequence, PERIOD_BYTES, CHUNK_BYTES);
    return sequence;
  }
}
