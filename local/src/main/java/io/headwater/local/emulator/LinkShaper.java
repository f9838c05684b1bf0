package io.headwater.local.emulator;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Enforces the caps and counts bytes.
 *
 * <p>Each site has a FIFO buffer per direction, represented only by the time at which it drains. A
 * segment is admitted when both the sender's egress and the receiver's ingress buffer have room,
 * and leaves when both have transmitted it. All flows therefore see the same queueing delay, as on
 * a router, and waiting flows are admitted in round-robin order, which gives them equal shares.
 */
final class LinkShaper {
  /** The buffer size as time at the cap: about one round trip, the usual rule for routers. */
  static final long BUFFER_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A segment is 2 ms of the cap within these bounds: larger ones cost less CPU per byte. */
  private static final int MIN_SEGMENT_BYTES = 1460;

  private static final int MAX_SEGMENT_BYTES = 256 << 10;
  private static final int SEGMENT_BYTES_PER_MBPS = 250;

  private final EventLoop eventLoop;
  private final long[] egressDrainNanos;
  private final long[] ingressDrainNanos;
  private final long[][] deliveredBytes;
  private final Queue<Flow> waitingFlows = new ArrayDeque<>();
  private LinkConditions conditions;
  private boolean timerScheduled;
  private long timerNanos;

  LinkShaper(EventLoop eventLoop, int siteCount, LinkConditions conditions) {
    this.eventLoop = eventLoop;
    this.conditions = conditions;
    egressDrainNanos = new long[siteCount];
    ingressDrainNanos = new long[siteCount];
    deliveredBytes = new long[siteCount][siteCount];
    Arrays.fill(egressDrainNanos, System.nanoTime());
    Arrays.fill(ingressDrainNanos, System.nanoTime());
  }

  LinkConditions getConditions() {
    return conditions;
  }

  void setConditions(LinkConditions conditions) {
    this.conditions = conditions;
  }

  int getSegmentBytes() {
    return Math.clamp(
        Math.round(conditions.mbps() * SEGMENT_BYTES_PER_MBPS),
        MIN_SEGMENT_BYTES,
        MAX_SEGMENT_BYTES);
  }

  /** Runs {@code task} on the event loop once {@link System#nanoTime} reaches {@code timeNanos}. */
  void scheduleAt(long timeNanos, Runnable task) {
    var _ = eventLoop.schedule(task, timeNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
  }

  /**
   * Calls {@link Flow#admitSegment} later, when it is the turn of {@code flow} and there is room.
   */
  void requestAdmission(Flow flow) {
    waitingFlows.add(flow);
    scheduleAdmission(getAdmissionNanos(flow));
  }

  /** Adds {@code byteCount} to both buffers and returns when they arrive at {@code toSite}. */
  long reserveCapacity(int fromSite, int toSite, int byteCount) {
    long now = System.nanoTime();
    long duration = conditions.getTransmissionNanos(byteCount);
    egressDrainNanos[fromSite] = Math.max(now, egressDrainNanos[fromSite]) + duration;
    ingressDrainNanos[toSite] = Math.max(now, ingressDrainNanos[toSite]) + duration;
    return Math.max(egressDrainNanos[fromSite], ingressDrainNanos[toSite])
        + conditions.getRttNanos(fromSite, toSite) / 2;
  }

  void countDelivery(int fromSite, int toSite, int byteCount) {
    deliveredBytes[fromSite][toSite] += byteCount;
  }

  long[][] copyDeliveredBytes() {
    return Arrays.stream(deliveredBytes).map(long[]::clone).toArray(long[][]::new);
  }

  private long getAdmissionNanos(Flow flow) {
    return Math.max(egressDrainNanos[flow.getFromSite()], ingressDrainNanos[flow.getToSite()])
        - BUFFER_NANOS;
  }

  private void scheduleAdmission(long timeNanos) {
    if (timerScheduled && timerNanos <= timeNanos) {
      return;
    }
    timerScheduled = true;
    timerNanos = timeNanos;
    scheduleAt(
        timeNanos,
        () -> {
          if (timerScheduled && timerNanos == timeNanos) {
            admitWaitingFlows();
          }
        });
  }

  /** Admits one segment per flow. Flows that find no room stay ahead of the admitted ones. */
  private void admitWaitingFlows() {
    timerScheduled = false;
    long now = System.nanoTime();
    Queue<Flow> admittedFlows = new ArrayDeque<>();
    for (int remaining = waitingFlows.size(); remaining > 0; remaining--) {
      Flow flow = waitingFlows.remove();
      if (getAdmissionNanos(flow) <= now) {
        flow.admitSegment();
        admittedFlows.add(flow);
      } else {
        waitingFlows.add(flow);
      }
    }
    waitingFlows.stream()
        .mapToLong(this::getAdmissionNanos)
        .min()
        .ifPresent(this::scheduleAdmission);
    admittedFlows.forEach(Flow::finishAdmission);
  }
}
