package io.headwater.runtime;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;

/** The operating system's clocks. */
public final class SystemClock implements Clock {
  private static final long ORIGIN_ID = computeOriginId();

  /** Returns a text that changes with each boot of this machine. */
  public static String readBootId() throws IOException {
    Path bootIdFile = Path.of("/proc/sys/kernel/random/boot_id");
    if (Files.isReadable(bootIdFile)) {
      return Files.readString(bootIdFile);
    }
    return ProcessHandle.of(1)
        .flatMap(initProcess -> initProcess.info().startInstant())
        .map(Instant::toString)
        .orElseThrow(() -> new IOException("the operating system reports no boot identifier"));
  }

  private static long computeOriginId() {
    try {
      return Hashing.xxh3_64().hashCharsToLong(readBootId());
    } catch (IOException _) {
      // Without a boot identifier, no other process is known to share the origin.
      return new SecureRandom().nextLong();
    }
  }

  @Override
  public long getOriginId() {
    return ORIGIN_ID;
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public long getWallTimeMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public Instant getWallTime() {
    return Instant.now();
  }
}
