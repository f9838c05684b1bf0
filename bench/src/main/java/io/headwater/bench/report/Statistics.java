package io.headwater.bench.report;

import io.headwater.bench.recording.Interval;
import io.headwater.bench.recording.ResourceSample;
import io.headwater.bench.recording.TimeSeries;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.HdrHistogram.Histogram;

/** Percentiles and counter differences. Figures are rounded to four significant digits. */
final class Statistics {
  private static final long ON_SCHEDULE_MICROS = 1_000_000;

  private Statistics() {}

  static double roundFigure(double value) {
    return Double.isFinite(value)
        ? BigDecimal.valueOf(value).round(new MathContext(4)).doubleValue()
        : value;
  }

  static double computePercentileMillis(Histogram latencies, double percentile) {
    return roundFigure(latencies.getValueAtPercentile(percentile) / 1000.0);
  }

  /** Returns the share of requests that succeeded within 1 s of their scheduled time. */
  static double computeOnScheduleFraction(Histogram latencies) {
    return latencies.getCountBetweenValues(0, ON_SCHEDULE_MICROS)
        / (double) Math.max(1, latencies.getTotalCount());
  }

  static double computeLagPercentileSeconds(
      TimeSeries lagMillis, Interval interval, double percentile) {
    long[] values = lagMillis.getValues(interval);
    Arrays.sort(values);
    return values.length == 0
        ? 0
        : values[(int) Math.ceil(percentile / 100 * values.length) - 1] / 1000.0;
  }

  /** Returns the increase of a cumulative counter, interpolated linearly between samples. */
  static double computeIncrease(
      List<ResourceSample> samples, Interval interval, ToDoubleFunction<ResourceSample> counter) {
    return interpolateCounter(samples, interval.endSeconds(), counter)
        - interpolateCounter(samples, interval.startSeconds(), counter);
  }

  private static double interpolateCounter(
      List<ResourceSample> samples, double timeSeconds, ToDoubleFunction<ResourceSample> counter) {
    ResourceSample previous = null;
    for (ResourceSample sample : samples) {
      if (sample.timeSeconds() >= timeSeconds) {
        double value = counter.applyAsDouble(sample);
        if (previous == null) {
          return value;
        }
        double fraction =
            (sample.timeSeconds() - timeSeconds) / (sample.timeSeconds() - previous.timeSeconds());
        return value - fraction * (value - counter.applyAsDouble(previous));
      }
      previous = sample;
    }
    return previous == null ? 0 : counter.applyAsDouble(previous);
  }
}
