package io.headwater.bench.load;

import io.headwater.bench.recording.LoadRecording;
import io.headwater.bench.recording.TimeSeries;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Measures one sink's lag as the age of the oldest sampled write that has not been read there.
 *
 * <p>Every sample must be confirmed by a read of its own key, so the result does not depend on the
 * order in which the sink receives writes. Only the oldest sample is polled; each confirmation
 * starts reads of the next ones, so a backlog is confirmed within a few round trips per batch.
 */
final class LagProbe {
  private static final int MAX_READS_IN_FLIGHT = 64;

  /** Younger samples are never discarded, so lag near its bound has the full resolution. */
  private static final long MIN_DISCARD_AGE_MILLIS = 5000;

  private static final class Sample {
    final KeyHistory history;
    final int version;
    final long acknowledgedMillis;
    final long sequence;
    boolean readInFlight;
    boolean confirmed;

    Sample(KeyHistory history, int version, long acknowledgedMillis, long sequence) {
      this.history = history;
      this.version = version;
      this.acknowledgedMillis = acknowledgedMillis;
      this.sequence = sequence;
    }
  }

  private final CheckedReader reader;
  private final RunClock clock;
  private final LoadRecording.Site recording;
  private final int maxSampleCount;
  private final Queue<Sample> samples = new ArrayDeque<>();
  private long nextSequence;
  private int readsInFlight;

  LagProbe(CheckedReader reader, RunClock clock, LoadRecording.Site recording, int maxSampleCount) {
    this.reader = reader;
    this.clock = clock;
    this.recording = recording;
    this.maxSampleCount = maxSampleCount;
  }

  void addSample(KeyHistory history, int version, long acknowledgedMillis) {
    samples.add(new Sample(history, version, acknowledgedMillis, nextSequence++));
    if (samples.size() > maxSampleCount) {
      discardSamples(acknowledgedMillis - MIN_DISCARD_AGE_MILLIS);
    }
  }

  /** Records the current lag, polls the oldest sample, and returns the lag in milliseconds. */
  long measureLag() {
    removeConfirmedSamples();
    long nowMillis = clock.getMillis();
    Sample oldest = samples.peek();
    long lagMillis = oldest == null ? 0 : nowMillis - oldest.acknowledgedMillis;
    recording.lagMillis().recordMaximum(nowMillis, lagMillis);
    if (oldest != null && !oldest.readInFlight) {
      readSample(oldest);
    }
    return lagMillis;
  }

  private void removeConfirmedSamples() {
    while (!samples.isEmpty() && samples.element().confirmed) {
      samples.remove();
    }
  }

  /** Keeps every 2^n-th of the old samples, which leaves them spread evenly over all ages. */
  private void discardSamples(long maxAcknowledgedMillis) {
    long oldestSequence = samples.element().sequence;
    for (int shift = 1; shift < Integer.SIZE && samples.size() > maxSampleCount * 3 / 4; shift++) {
      long mask = (1L << shift) - 1;
      samples.removeIf(
          sample ->
              sample.acknowledgedMillis < maxAcknowledgedMillis
                  && sample.sequence != oldestSequence
                  && (sample.sequence & mask) != 0);
    }
  }

  private void readSample(Sample sample) {
    long sentMillis = clock.getMillis();
    sample.readInFlight = true;
    readsInFlight++;
    reader.readKey(
        sample.history,
        answered -> {
          sample.readInFlight = false;
          readsInFlight--;
          if (answered && sample.history.hasShownVersion(reader.getSiteIndex(), sample.version)) {
            sample.confirmed = true;
            readNextSample(sample);
            readNextSample(sample);
          } else if (answered) {
            long bucketStart = sentMillis - Math.floorMod(sentMillis, TimeSeries.BUCKET_MILLIS);
            recording
                .provenLagMillis()
                .recordMaximum(sentMillis, bucketStart - sample.acknowledgedMillis);
          }
        });
  }

  private void readNextSample(Sample confirmedSample) {
    removeConfirmedSamples();
    if (readsInFlight < MAX_READS_IN_FLIGHT) {
      samples.stream()
          .limit(2L * MAX_READS_IN_FLIGHT)
          .filter(
              sample ->
                  sample.sequence > confirmedSample.sequence
                      && !sample.confirmed
                      && !sample.readInFlight)
          .findFirst()
          .ifPresent(this::readSample);
    }
  }
}
