package io.headwater.bench.recording;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/**
 * One histogram of microseconds for each 10 s of a run. Every offered request is recorded once, in
 * the window of its scheduled time; a failed one with a latency of 100 s.
 */
public final class LatencySeries {
  public static final int WINDOW_SECONDS = 10;
  public static final long FAILURE_MICROS = 100_000_000;

  private static final int SIGNIFICANT_DIGITS = 2;

  private final List<Histogram> windows = new ArrayList<>();

  /** Ignores requests of the warm-up, whose {@code scheduledNanos} is negative. */
  public void recordLatency(long scheduledNanos, long latencyMicros) {
    if (scheduledNanos >= 0) {
      getWindow((int) (scheduledNanos / (WINDOW_SECONDS * 1_000_000_000L)))
          .recordValue(Math.clamp(latencyMicros, 0, FAILURE_MICROS));
    }
  }

  public int getWindowCount() {
    return windows.size();
  }

  public static Interval getWindowInterval(int index) {
    return new Interval(index * (double) WINDOW_SECONDS, (index + 1.0) * WINDOW_SECONDS);
  }

  public static double roundUpToWindow(double seconds) {
    return Math.ceil(seconds / WINDOW_SECONDS) * WINDOW_SECONDS;
  }

  public Histogram getWindow(int index) {
    while (windows.size() <= index) {
      windows.add(new Histogram(SIGNIFICANT_DIGITS));
    }
    return windows.get(index);
  }

  /** Returns the sum of the windows that {@code filter} accepts. */
  public Histogram sumWindows(Predicate<Interval> filter) {
    var total = new Histogram(SIGNIFICANT_DIGITS);
    for (int index = 0; index < windows.size(); index++) {
      if (filter.test(getWindowInterval(index))) {
        total.add(windows.get(index));
      }
    }
    return total;
  }

  void mergeFrom(LatencySeries other) {
    for (int index = 0; index < other.windows.size(); index++) {
      getWindow(index).add(other.windows.get(index));
    }
  }

  @JsonValue
  List<byte[]> encodeWindows() {
    List<byte[]> encodedWindows = new ArrayList<>();
    for (Histogram window : windows) {
      byte[] bytes = new byte[window.getNeededByteBufferCapacity()];
      int length = window.encodeIntoCompressedByteBuffer(ByteBuffer.wrap(bytes));
      encodedWindows.add(Arrays.copyOf(bytes, length));
    }
    return encodedWindows;
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static LatencySeries decodeWindows(List<byte[]> encodedWindows) throws DataFormatException {
    var series = new LatencySeries();
    for (byte[] bytes : encodedWindows) {
      series
          .getWindow(series.getWindowCount())
          .add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(bytes), 0));
    }
    return series;
  }
}
