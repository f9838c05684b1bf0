package io.headwater.link.pacing;

import io.headwater.link.RoutedPacket;
import io.headwater.link.SiteLink.Traffic;
import io.headwater.runtime.Clock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The packets that wait to be encoded for one site, in FIFO order. Priority is applied on
 * admission, in {@link #hasCapacity}. Sizes are uncompressed. Thread-safe.
 */
public final class PacketQueue {
  /** Packets are dropped above this size, which only senders that ignore capacity can reach. */
  static final long MAX_BYTES = 256 << 20;

  private static final long MIN_THRESHOLD_BYTES = 2 << 10;
  private static final long MAX_THRESHOLD_BYTES = 32 << 20;

  /** The stream counts as backlogged for two poll periods after it was refused. */
  private static final long STREAM_BACKLOG_NANOS = 50_000_000;

  /** The link bytes that repairs may send per link byte of a backlogged stream. */
  private static final double REPAIR_CREDIT_PER_STREAM_BYTE = 0.125;

  /** The packets of one frame. */
  public record Batch(List<RoutedPacket> packets, long streamBytes, long repairBytes) {
    public long getBytes() {
      return streamBytes + repairBytes;
    }
  }

  private final Clock clock;
  private final CompressionRatios ratios;
  private final ArrayDeque<RoutedPacket> entries = new ArrayDeque<>();
  private final Map<String, Long> inFlightBytes = new HashMap<>();
  private boolean open;
  private boolean flushRequested;
  private long streamBytes;
  private long repairBytes;
  private long thresholdBytes = MIN_THRESHOLD_BYTES;
  private long streamBackloggedUntilNanos;
  private double repairCreditBytes;

  public PacketQueue(Clock clock, CompressionRatios ratios) {
    this.clock = clock;
    this.ratios = ratios;
    streamBackloggedUntilNanos = clock.getNanoTime();
  }

  synchronized boolean hasCapacity(Traffic traffic) {
    if (!open) {
      return false;
    }
    if (traffic == Traffic.STREAM) {
      if (streamBytes >= thresholdBytes) {
        streamBackloggedUntilNanos = clock.getNanoTime() + STREAM_BACKLOG_NANOS;
      }
      return streamBytes < thresholdBytes;
    }
    return (repairCreditBytes > 0 && repairBytes < thresholdBytes)
        || (getBytes() < thresholdBytes && !isStreamBacklogged());
  }

  /**
   * Adds {@code packet} unless the queue is closed or full. Returns whether it became non-empty.
   */
  public synchronized boolean addPacket(RoutedPacket packet) {
    long byteCount = packet.byteCount();
    if (!open || getBytes() + byteCount > MAX_BYTES) {
      return false;
    }
    entries.add(packet);
    inFlightBytes.merge(packet.route().destinationSite(), byteCount, Long::sum);
    if (packet.traffic() == Traffic.STREAM) {
      streamBytes += byteCount;
      double creditBytes =
          byteCount
              * REPAIR_CREDIT_PER_STREAM_BYTE
              * ratios.getRatio(Traffic.STREAM)
              / ratios.getRatio(Traffic.REPAIR);
      repairCreditBytes =
          Math.min(repairCreditBytes + creditBytes, Math.max(creditBytes, thresholdBytes / 2.0));
    } else {
      repairBytes += byteCount;
      repairCreditBytes -= (double) byteCount;
      if (!isStreamBacklogged()) {
        // Capacity that the stream left unused is no debt.
        repairCreditBytes = Math.max(0, repairCreditBytes);
      }
    }
    return entries.size() == 1;
  }

  /** Removes the oldest packet and as many more as fit in {@code maxBytes}. */
  public synchronized Batch removeBatch(long maxBytes) {
    List<RoutedPacket> packets = new ArrayList<>();
    long streamBytesBefore = streamBytes;
    long repairBytesBefore = repairBytes;
    long remainingBytes = maxBytes;
    while (!entries.isEmpty()
        && (packets.isEmpty() || entries.element().byteCount() <= remainingBytes)) {
      RoutedPacket entry = entries.remove();
      packets.add(entry);
      remainingBytes -= entry.byteCount();
      if (entry.traffic() == Traffic.STREAM) {
        streamBytes -= entry.byteCount();
      } else {
        repairBytes -= entry.byteCount();
      }
    }
    flushRequested &= !entries.isEmpty();
    return new Batch(packets, streamBytesBefore - streamBytes, repairBytesBefore - repairBytes);
  }

  /** Sets {@link #isFlushRequested} until the queue is empty. Returns whether that changed it. */
  public synchronized boolean requestFlush() {
    boolean changed = !flushRequested && !entries.isEmpty();
    flushRequested |= changed;
    return changed;
  }

  public synchronized boolean isFlushRequested() {
    return flushRequested;
  }

  public synchronized long getBytes() {
    return streamBytes + repairBytes;
  }

  /** Returns the size of the oldest packet, or 0 if there is none. */
  public synchronized long getFirstPacketBytes() {
    return entries.isEmpty() ? 0 : entries.element().byteCount();
  }

  /** Sets the size above which {@link #hasCapacity} is false. */
  public synchronized void setThresholdBytes(long byteCount) {
    thresholdBytes = Math.clamp(byteCount, MIN_THRESHOLD_BYTES, MAX_THRESHOLD_BYTES);
  }

  /** Returns whether the queue is about as long as senders may make it. */
  public synchronized boolean isBacklogged() {
    return isStreamBacklogged() || getBytes() >= thresholdBytes / 2;
  }

  public synchronized long getThresholdBytes() {
    return thresholdBytes;
  }

  /**
   * Returns the bytes added for {@code destinationSite} that no {@link RelayCredit} has covered.
   */
  public synchronized long getInFlightBytes(String destinationSite) {
    return inFlightBytes.getOrDefault(destinationSite, 0L);
  }

  public synchronized void releaseInFlightBytes(String destinationSite, long byteCount) {
    inFlightBytes.merge(destinationSite, -byteCount, Long::sum);
  }

  public synchronized boolean isOpen() {
    return open;
  }

  public synchronized void open() {
    open = true;
  }

  /** Drops all packets, and later ones until {@link #open}. */
  public synchronized void close() {
    open = false;
    entries.clear();
    inFlightBytes.clear();
    streamBytes = 0;
    repairBytes = 0;
    repairCreditBytes = 0;
  }

  private boolean isStreamBacklogged() {
    return clock.getNanoTime() < streamBackloggedUntilNanos;
  }
}
