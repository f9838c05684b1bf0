package io.headwater.bench.recording;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import java.util.function.LongBinaryOperator;

/** One number for each 100 ms of a run, 0 by default. Updates at negative times are ignored. */
public final class TimeSeries {
  public static final int BUCKET_MILLIS = 100;

  private long[] values;
  private int bucketCount;

  public TimeSeries() {
    this(new long[0]);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public TimeSeries(long[] values) {
    this.values = values;
    bucketCount = values.length;
  }

  public static int toBucket(double timeSeconds) {
    return (int) Math.round(timeSeconds * 1000 / BUCKET_MILLIS);
  }

  public static double toSeconds(int bucket) {
    return bucket * (double) BUCKET_MILLIS / 1000;
  }

  public void addValue(long timeMillis, long value) {
    updateBucket(Math.floorDiv(timeMillis, BUCKET_MILLIS), value, Long::sum);
  }

  public void recordMaximum(long timeMillis, long value) {
    updateBucket(Math.floorDiv(timeMillis, BUCKET_MILLIS), value, Math::max);
  }

  public int getBucketCount() {
    return bucketCount;
  }

  public long getValue(int bucket) {
    return bucket < bucketCount ? values[bucket] : 0;
  }

  /** Returns the values of the buckets within {@code interval}. */
  public long[] getValues(Interval interval) {
    int end = Math.clamp(toBucket(interval.endSeconds()), 0, bucketCount);
    return Arrays.copyOfRange(values, Math.clamp(toBucket(interval.startSeconds()), 0, end), end);
  }

  public long computeSum(Interval interval) {
    return Arrays.stream(getValues(interval)).sum();
  }

  void mergeFrom(TimeSeries other, LongBinaryOperator operator) {
    for (int bucket = 0; bucket < other.bucketCount; bucket++) {
      updateBucket(bucket, other.values[bucket], operator);
    }
  }

  @JsonValue
  long[] copyValues() {
    return Arrays.copyOf(values, bucketCount);
  }

  private void updateBucket(long bucket, long value, LongBinaryOperator operator) {
    if (bucket < 0) {
      return;
    }
    int index = Math.toIntExact(bucket);
    if (index >= values.length) {
      values = Arrays.copyOf(values, 2 * index + 1);
    }
    bucketCount = Math.max(bucketCount, index + 1);
    values[index] = operator.applyAsLong(values[index], value);
  }
}
