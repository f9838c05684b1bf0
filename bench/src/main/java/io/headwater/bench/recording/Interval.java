package io.headwater.bench.recording;

/** A half-open range of a run's time. */
public record Interval(double startSeconds, double endSeconds) {
  public double computeDurationSeconds() {
    return endSeconds - startSeconds;
  }

  public boolean overlapsInterval(Interval other) {
    return startSeconds < other.endSeconds && other.startSeconds < endSeconds;
  }
}
