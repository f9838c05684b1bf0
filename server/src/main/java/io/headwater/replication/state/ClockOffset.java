package io.headwater.replication.state;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.runtime.Clock;
import io.headwater.runtime.PeerClocks;
import java.util.OptionalLong;

/**
 * The setting of the wall clock to which a partition's stored times refer.
 *
 * @param originId see {@link Clock#getOriginId}
 * @param offsetMillis the wall-clock time minus the monotonic time; only a step changes it
 * @param backwardStepMillis the sum of all backward steps that the partition's leaders have
 *     observed
 */
public record ClockOffset(long originId, long offsetMillis, long backwardStepMillis) {
  /** Two measurements without a step in between can differ by this much. */
  public static final long MAX_ERROR_MILLIS = 3;

  static final ClockOffset UNKNOWN = new ClockOffset(0, 0, 0);

  public static ClockOffset readFrom(ByteReader reader) {
    return new ClockOffset(reader.readLong(), reader.readLong(), reader.readVarint());
  }

  void writeTo(ByteWriter writer) {
    writer.writeLong(originId).writeLong(offsetMillis).writeVarint(backwardStepMillis);
  }

  /**
   * Returns this setting relative to the origin of {@code clock} if {@code peers} knows {@link
   * #originId}. A local wall clock that is behind the other machine's then counts as set back.
   */
  public ClockOffset convertOrigin(Clock clock, PeerClocks peers) {
    OptionalLong peerOffsetNanos = peers.findOffsetNanos(originId);
    return originId == clock.getOriginId() || peerOffsetNanos.isEmpty()
        ? this
        : new ClockOffset(
            clock.getOriginId(),
            offsetMillis + Math.floorDiv(peerOffsetNanos.getAsLong(), 1_000_000),
            backwardStepMillis);
  }

  /** Returns the current setting of {@code clock}, which equals this one unless it has changed. */
  ClockOffset measureAgain(Clock clock) {
    long currentMillis = measureOffsetMillis(clock);
    if (clock.getOriginId() != originId) {
      return new ClockOffset(clock.getOriginId(), currentMillis, backwardStepMillis);
    }
    long stepMillis = offsetMillis - currentMillis;
    return Math.abs(stepMillis) <= MAX_ERROR_MILLIS
        ? this
        : new ClockOffset(originId, currentMillis, backwardStepMillis + Math.max(0, stepMillis));
  }

  /** Repeats a measurement during which the thread was suspended. */
  private static long measureOffsetMillis(Clock clock) {
    while (true) {
      long startNanos = clock.getNanoTime();
      long wallMillis = clock.getWallTimeMillis();
      if (clock.getNanoTime() - startNanos < 1_000_000) {
        return wallMillis - Math.floorDiv(startNanos, 1_000_000);
      }
    }
  }
}
