package io.headwater.frontend.connection;

import io.headwater.config.ClientLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SingleWriterRecorder;

/** Counters and latencies of the client port. Thread-safe. */
public final class ClientMetrics {
  /** The interval of {@link Latencies#getRecentP99Micros}. */
  public static final Duration SAMPLE_INTERVAL = Duration.ofMillis(500);

  private static final int SIGNIFICANT_DIGITS = 2;

  /** Events since the server started. */
  public enum Counter {
    CONNECTIONS_ACCEPTED,
    CONNECTIONS_REJECTED,
    /** Connections closed after {@link ClientLimits#stallTimeout}. */
    CONNECTIONS_STALLED,
    PROTOCOL_ERRORS,
    COMMANDS,
    READS,
    WRITES,
    ERROR_REPLIES,
    REDIRECTS,
    /** Commands that waited for a leader, for memory or for room in a partition's queue. */
    HELD_COMMANDS,
    UNKNOWN_OUTCOMES,
    /** Commands that the source ran for this sink. */
    FORWARDED_COMMANDS,
    BYTES_RECEIVED,
    BYTES_SENT
  }

  /** Microseconds from receiving a command that ran on a partition to having its result. */
  public static final class Latencies {
    private final List<SingleWriterRecorder> recorders = new ArrayList<>();

    /** For each recorder, the histogram to reuse. A new one would grow on the event loop. */
    private final List<Histogram> lastIntervals = new ArrayList<>();

    private final Histogram total = new Histogram(SIGNIFICANT_DIGITS);
    private final Histogram recent = new Histogram(SIGNIFICANT_DIGITS);

    /** What {@link #collectValues} has taken from the recorders since the last sample. */
    private final Histogram unsampled = new Histogram(SIGNIFICANT_DIGITS);

    /** The same since the last {@link #pollP99Micros}. */
    private final Histogram unpolled = new Histogram(SIGNIFICANT_DIGITS);

    private Latencies() {}

    /** Returns the 99th percentile since the last call, or 0 if there was no command. */
    public synchronized long pollP99Micros() {
      collectValues();
      long micros = unpolled.getValueAtPercentile(99);
      unpolled.reset();
      return micros;
    }

    /** Returns a copy of the histogram from the server's start to the last sample. */
    public synchronized Histogram getTotalHistogram() {
      return total.copy();
    }

    /** Returns the 99th percentile of the last complete interval, or 0 if it had no command. */
    public synchronized long getRecentP99Micros() {
      return recent.getValueAtPercentile(99);
    }

    /** Returns a recorder for one thread, so that threads share no cache lines. */
    public synchronized SingleWriterRecorder createRecorder() {
      var recorder = new SingleWriterRecorder(SIGNIFICANT_DIGITS);
      recorders.add(recorder);
      lastIntervals.add(recorder.getIntervalHistogram());
      return recorder;
    }

    private synchronized void takeSample() {
      collectValues();
      recent.reset();
      recent.add(unsampled);
      total.add(unsampled);
      unsampled.reset();
    }

    private void collectValues() {
      for (int index = 0; index < recorders.size(); index++) {
        Histogram interval = recorders.get(index).getIntervalHistogram(lastIntervals.get(index));
        lastIntervals.set(index, interval);
        unsampled.add(interval);
        unpolled.add(interval);
      }
    }
  }

  private final AtomicInteger connectionCount = new AtomicInteger();
  private final AtomicInteger busyClosedConnectionCount = new AtomicInteger();
  private final List<LongSupplier> stallMeters = new CopyOnWriteArrayList<>();
  private volatile Duration workerQueueingDelay = Duration.ZERO;
  private final AtomicLong memoryBytes = new AtomicLong();

  /** The copies of published messages that no socket has accepted yet. */
  private final AtomicLong unsentMessageBytes = new AtomicLong();

  private final LongAdder[] counters =
      Stream.generate(LongAdder::new).limit(Counter.values().length).toArray(LongAdder[]::new);
  private final SlotTraffic slotTraffic = new SlotTraffic();
  private final Latencies readLatencies = new Latencies();
  private final Latencies writeLatencies = new Latencies();

  @SuppressWarnings("EnumOrdinal") // An array is the cheapest map on the request path.
  private LongAdder getAdder(Counter counter) {
    return counters[counter.ordinal()];
  }

  public long getCount(Counter counter) {
    return getAdder(counter).sum();
  }

  public int getConnectionCount() {
    return connectionCount.get();
  }

  /** Returns the bytes charged against {@link ClientLimits#totalMemoryBytes}. */
  public long getMemoryBytes() {
    return memoryBytes.get();
  }

  public Duration getWorkerQueueingDelay() {
    return workerQueueingDelay;
  }

  /** Sets how long partitions currently wait for a worker; see {@link AdmissionControl}. */
  public void setWorkerQueueingDelay(Duration delay) {
    workerQueueingDelay = delay;
  }

  /** Adds an event loop's part of {@link #getStallNanos}. {@code meter} must be thread-safe. */
  public void addStallMeter(LongSupplier meter) {
    stallMeters.add(meter);
  }

  /** Returns the longest time for which an event loop has had requests and completed none. */
  public long getStallNanos() {
    return stallMeters.stream().mapToLong(LongSupplier::getAsLong).max().orElse(0);
  }

  public SlotTraffic getSlotTraffic() {
    return slotTraffic;
  }

  public Latencies getReadLatencies() {
    return readLatencies;
  }

  public Latencies getWriteLatencies() {
    return writeLatencies;
  }

  /** Returns a new account whose bytes count in {@link #getMemoryBytes}. */
  public MemoryAccount openAccount(ClientLimits limits) {
    return new MemoryAccount(limits, memoryBytes);
  }

  /** Returns the number of closed connections that their unfinished work keeps on the heap. */
  public int getBusyClosedConnectionCount() {
    return busyClosedConnectionCount.get();
  }

  void addBusyClosedConnections(int count) {
    busyClosedConnectionCount.addAndGet(count);
  }

  /** Returns the new number of connections. */
  public int addConnections(int count) {
    return connectionCount.addAndGet(count);
  }

  public long getUnsentMessageBytes() {
    return unsentMessageBytes.get();
  }

  public void addUnsentMessageBytes(long bytes) {
    unsentMessageBytes.addAndGet(bytes);
  }

  public void addCount(Counter counter, long amount) {
    getAdder(counter).add(amount);
  }

  public void takeSample() {
    readLatencies.takeSample();
    writeLatencies.takeSample();
  }
}
