package io.headwater.frontend.connection;

import io.headwater.command.Arguments;
import io.headwater.record.Slots;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** What each slot's requests have cost this node since its start. Thread-safe. */
public final class SlotTraffic {
  /** The totals of one slot. */
  public record Totals(long executionNanos, long bytesReceived, long bytesSent) {}

  private static final int EXECUTION_NANOS = 0;
  private static final int BYTES_RECEIVED = 1;
  private static final int BYTES_SENT = 2;
  private static final int FIELD_COUNT = 3;

  /** The type byte, one digit and the line break of an array's or a bulk string's header. */
  private static final int MIN_HEADER_BYTES = 4;

  private static final int LINE_BREAK_BYTES = 2;

  /** The counters of one event loop. Other threads read them without synchronization. */
  public static final class Recorder {
    private final long[] fields = new long[Slots.SLOT_COUNT * FIELD_COUNT];

    public void recordRequest(int slot, Request request) {
      fields[slot * FIELD_COUNT + BYTES_RECEIVED] += request.receivedBytes;
      fields[slot * FIELD_COUNT + BYTES_SENT] += request.getReply().getLength();
    }

    public void recordExecution(int slot, long nanos) {
      fields[slot * FIELD_COUNT + EXECUTION_NANOS] += nanos;
    }
  }

  private final List<Recorder> recorders = new CopyOnWriteArrayList<>();

  public Recorder createRecorder() {
    var recorder = new Recorder();
    recorders.add(recorder);
    return recorder;
  }

  public Totals getTotals(int slot) {
    return new Totals(
        sumField(slot, EXECUTION_NANOS),
        sumField(slot, BYTES_RECEIVED),
        sumField(slot, BYTES_SENT));
  }

  private long sumField(int slot, int field) {
    return recorders.stream()
        .mapToLong(recorder -> recorder.fields[slot * FIELD_COUNT + field])
        .sum();
  }

  /**
   * Returns the size of {@code arguments} in RESP. Call it when they are parsed: at the request's
   * end, their cache misses took 4% of a pipelined read.
   */
  static long computeRequestBytes(Arguments arguments) {
    long byteCount = computeHeaderBytes(arguments.getCount());
    for (int index = 0; index < arguments.getCount(); index++) {
      int length = arguments.getBytes(index).length;
      byteCount += computeHeaderBytes(length) + length + LINE_BREAK_BYTES;
    }
    return byteCount;
  }

  private static int computeHeaderBytes(int length) {
    int byteCount = MIN_HEADER_BYTES;
    for (int remainder = length; remainder >= 10; remainder /= 10) {
      byteCount++;
    }
    return byteCount;
  }
}
