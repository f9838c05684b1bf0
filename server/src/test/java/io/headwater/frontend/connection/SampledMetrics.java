package io.headwater.frontend.connection;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Creates {@link ClientMetrics} with given recent latencies, for tests in other packages. */
public final class SampledMetrics {
  private SampledMetrics() {}

  public static ClientMetrics createMetrics(Duration readP99, Duration writeP99) {
    var metrics = new ClientMetrics();
    metrics.getReadLatencies().createRecorder().recordValue(TimeUnit.MICROSECONDS.convert(readP99));
    metrics
        .getWriteLatencies()
        .createRecorder()
        .recordValue(TimeUnit.MICROSECONDS.convert(writeP99));
    metrics.takeSample();
    return metrics;
  }
}
