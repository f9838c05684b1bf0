package io.headwater.checker.history;

import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** Writes a {@link History} file and supplies the one clock of all its events. Thread-safe. */
public final class Recorder implements AutoCloseable {
  private final long originMicros = convertToMicros(Instant.now());
  private final long originNanos = System.nanoTime();
  private final SequenceWriter writer;
  private @Nullable IOException writeError;

  /** Creates or replaces {@code file}. The other parameters go into the header. */
  public Recorder(Path file, long seed, List<String> sites, Duration clockTolerance)
      throws IOException {
    writer =
        History.MAPPER
            .writerFor(Event.class)
            .without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
            .withRootValueSeparator("\n")
            .writeValues(
                new GZIPOutputStream(new BufferedOutputStream(Files.newOutputStream(file))));
    writer.write(
        new Event.Header(
            History.FORMAT_VERSION, seed, sites, originMicros, clockTolerance.toNanos() / 1000));
  }

  public static long convertToMicros(Instant time) {
    return ChronoUnit.MICROS.between(Instant.EPOCH, time);
  }

  /** Returns the wall time at construction plus the monotonic time since. */
  public long getTimeMicros() {
    return originMicros + (System.nanoTime() - originNanos) / 1000;
  }

  /** Appends {@code event}. {@link #close} throws the first write error. */
  public synchronized void recordEvent(Event event) {
    if (writeError == null) {
      try {
        writer.write(event);
      } catch (IOException e) {
        writeError = e;
      }
    }
  }

  @Override
  public synchronized void close() throws IOException {
    writer.close();
    if (writeError != null) {
      throw writeError;
    }
  }
}
