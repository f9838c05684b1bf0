package io.headwater.frontend.connection;

import io.headwater.config.ClientLimits;
import io.headwater.resp.RequestParser;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The bytes that one connection holds in requests and replies. Thread-safe.
 *
 * <p>Only whole blocks of 8 KiB count toward the total. Small requests therefore work even when
 * other clients have exhausted it, and 10,000 connections hold at most 80 MiB beyond it.
 */
public final class MemoryAccount implements RequestParser.Memory {
  private static final long BLOCK_MASK = -(8L << 10);

  private final ClientLimits limits;
  private final AtomicLong totalBytes;
  private long usedBytes;
  private boolean closed;

  public MemoryAccount(ClientLimits limits, AtomicLong totalBytes) {
    this.limits = limits;
    this.totalBytes = totalBytes;
  }

  /** Returns whether {@code bytes} fit the connection's limit and half of the total limit. */
  synchronized boolean hasRoom(long bytes) {
    long newBytes = usedBytes + bytes;
    return newBytes <= limits.connectionMemoryBytes()
        && ((newBytes & BLOCK_MASK) == 0
            || totalBytes.get() + bytes <= limits.totalMemoryBytes() / 2);
  }

  /** Returns whether {@code bytes} fit the connection's equal share of half of the total limit. */
  public synchronized boolean fitsShare(long bytes, int connectionCount) {
    return (usedBytes + bytes) * connectionCount <= limits.totalMemoryBytes() / 2;
  }

  /**
   * Charges {@code bytes} if they fit.
   *
   * @param essential whether the connection cannot make progress without them; they may then fill
   *     the total limit, unless other connections hold more than five eighths of it
   */
  @Override
  public synchronized boolean tryCharge(long bytes, boolean essential) {
    boolean fits = hasRoom(bytes) || (essential && hasReserve(bytes));
    if (fits) {
      chargeBytes(bytes);
    }
    return fits;
  }

  /**
   * The total limit can be half of a small heap, so only one large request or reply may reach it.
   */
  private boolean hasReserve(long bytes) {
    long total = totalBytes.get();
    return total + bytes <= limits.totalMemoryBytes()
        && total - (usedBytes & BLOCK_MASK) <= limits.totalMemoryBytes() / 8 * 5;
  }

  /** Charges {@code bytes} regardless of the limits, or releases them if negative. */
  @Override
  public synchronized void chargeBytes(long bytes) {
    if (closed) {
      return;
    }
    long totalChange = ((usedBytes + bytes) & BLOCK_MASK) - (usedBytes & BLOCK_MASK);
    usedBytes += bytes;
    if (totalChange != 0) {
      totalBytes.addAndGet(totalChange);
    }
  }

  /** Releases everything and ignores later charges. */
  synchronized void closeAccount() {
    chargeBytes(-usedBytes);
    closed = true;
  }
}
