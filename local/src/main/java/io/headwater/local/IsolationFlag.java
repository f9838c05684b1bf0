package io.headwater.local;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.BooleanSupplier;

/**
 * A file of one byte that is {@code '1'} while its node is isolated, and {@code '2'} while its
 * network is slow. The node maps it into memory, so a change applies to the next message and a
 * check costs one load.
 */
record IsolationFlag(Path file) {
  private static final byte ISOLATED = '1';
  private static final byte CONNECTED = '0';
  private static final byte SLOW = '2';

  /** A slow network stalls for the first part of each period. */
  private static final long SLOW_PERIOD_NANOS = 150_000_000;

  private static final long SLOW_STALL_NANOS = 120_000_000;

  void setIsolated(boolean isolated) throws IOException {
    writeState(isolated ? ISOLATED : CONNECTED);
  }

  /** {@link #setIsolated} ends this state. */
  void setSlow() throws IOException {
    writeState(SLOW);
  }

  private void writeState(byte state) throws IOException {
    try (FileChannel channel = openFile()) {
      channel.write(ByteBuffer.wrap(new byte[] {state}), 0);
    }
  }

  boolean isIsolated() throws IOException {
    byte[] content = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
    return content.length > 0 && content[0] == ISOLATED;
  }

  /** Returns a thread-safe view of the flag that stays valid until the process ends. */
  BooleanSupplier mapIntoMemory() throws IOException {
    try (FileChannel channel = openFile()) {
      MemorySegment segment = channel.map(FileChannel.MapMode.READ_WRITE, 0, 1, Arena.global());
      return () -> {
        byte state = segment.get(ValueLayout.JAVA_BYTE, 0);
        return state == ISOLATED
            || (state == SLOW
                && Math.floorMod(System.nanoTime(), SLOW_PERIOD_NANOS) < SLOW_STALL_NANOS);
      };
    }
  }

  private FileChannel openFile() throws IOException {
    return FileChannel.open(
        file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
  }
}
