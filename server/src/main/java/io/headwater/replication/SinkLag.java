package io.headwater.replication;

import io.headwater.record.Version;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.SinkRecord;
import io.headwater.replication.state.Watermark;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * How current one sink of a source partition is. A time counts once the sink has confirmed a
 * position that holds every write acknowledged before it, so the lag never understates.
 */
final class SinkLag {
  private static final int MAX_MARKS = 512;

  /** Every write acknowledged before {@code time} is at or below {@code position}. */
  private record TimeMark(Version position, Watermark time) {}

  private final LeaderContext context;
  private final SinkRecord record;
  private final Deque<TimeMark> marks = new ArrayDeque<>();
  private Watermark completeThrough;
  private long openNanos;

  SinkLag(LeaderContext context, SinkRecord record) {
    this.context = context;
    this.record = record;
    this.completeThrough =
        Watermark.convertWallTime(record.completeThroughMillis, context.getClock());
  }

  Watermark getCompleteThrough() {
    return completeThrough;
  }

  /** Notes that {@code position} holds every write acknowledged before {@code time}. */
  void addMark(Version position, Watermark time) {
    if (marks.size() >= MAX_MARKS) {
      for (int index = 0; index < MAX_MARKS / 2; index++) {
        marks.remove();
        marks.add(marks.remove());
      }
    }
    marks.add(new TimeMark(position, time));
  }

  void recordAck(SinkMessage.Ack ack, boolean hasGap) {
    record.streamPosition = Version.max(record.streamPosition, ack.position());
    checkForLostData(ack.completePosition());
    record.completePosition = ack.completePosition();
    record.inheritedSequence = 0;
    // With a gap at the complete position itself, a mark there may be newer than the missing data.
    while (!marks.isEmpty()
        && marks.element().position.compareTo(ack.completePosition()) < (hasGap ? 0 : 1)) {
      completeThrough = marks.remove().time;
      record.completeThroughMillis = completeThrough.getEarliestWallMillis(context.getClock());
    }
  }

  /** Call this before a session sends its {@code Open}. */
  void recordOpen() {
    openNanos = context.getNanoTime();
  }

  /**
   * Replaces an unknown time, as after a reboot of this site, by the sink's own. The sink has
   * measured its lag after the {@code Open}, so the result is not too late. It is not stored.
   */
  void adoptSinkLag(SinkMessage.Hello hello) {
    if (completeThrough.wallMillis() == 0
        && hello.lagMillis() < context.getClock().getWallTimeMillis()
        && hello.coverage().getCompletePosition(hello.position()).epoch()
            == context.state().epoch) {
      completeThrough =
          Watermark.convertNanoTime(
              openNanos - TimeUnit.MILLISECONDS.toNanos(hello.lagMillis()), context.getClock());
    }
  }

  /**
   * Withdraws the sink's completeness if it lacks what it confirmed to this or an earlier source.
   */
  void checkForLostData(Version completePosition) {
    if (record.completePosition.isAfter(completePosition)
        || record.inheritedSequence > completePosition.sequence()
        || (completePosition.equals(Version.ZERO)
            && !context.state().takeover.isOwnEpoch(context.state().history.getRootEpoch()))) {
      boolean changed =
          record.completeThroughMillis != 0
              || record.getConfirmedSequence() > completePosition.sequence();
      record.completeThroughMillis = 0;
      record.completePosition = Version.min(record.completePosition, completePosition);
      record.inheritedSequence = 0;
      completeThrough = Watermark.convertWallTime(0, context.getClock());
      if (changed) {
        context.commitState(() -> {});
      }
    }
  }

  /** Returns the age of the oldest mark that the sink's stream has not reached, or 0. */
  long getStreamDelayMillis() {
    return getDelayMillis(record.streamPosition);
  }

  /** Returns the age of the oldest mark after {@code position}, or 0. */
  long getDelayMillis(Version position) {
    long delayMillis = 0;
    for (TimeMark mark : marks.reversed()) {
      if (!mark.position.isAfter(position)) {
        break;
      }
      delayMillis = TimeUnit.NANOSECONDS.toMillis(context.getNanoTime() - mark.time.nanos());
    }
    return delayMillis;
  }
}
