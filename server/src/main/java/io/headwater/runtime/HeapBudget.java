package io.headwater.runtime;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds the heap that many partitions hold for one purpose. Each account has a share of its own,
 * so small work never waits for large work. Bytes beyond the shares come from a pool, in the order
 * of the requests. A request above the pool's size is granted once the pool is unused.
 *
 * <p>An account may charge more than it has reserved. If it has overtaken a waiting request by its
 * share, those bytes delay no request, which could otherwise wait for ever. Thread-safe.
 */
public final class HeapBudget {
  private final long poolBytes;
  private final long accountShareBytes;
  private final SequencedSet<Account> waitingAccounts = new LinkedHashSet<>();

  /** The bytes beyond the shares, except those of overtaking accounts. */
  private long pooledBytes;

  public HeapBudget(long poolBytes, long shareBytes) {
    this.poolBytes = poolBytes;
    this.accountShareBytes = shareBytes;
  }

  public Account openAccount() {
    return new Account(accountShareBytes);
  }

  /** Returns an account without a share. */
  public Account openPoolAccount() {
    return new Account(0);
  }

  private void grantReservations() {
    while (!waitingAccounts.isEmpty()
        && waitingAccounts.getFirst().fitsPool(waitingAccounts.getFirst().requestedBytes)) {
      waitingAccounts.removeFirst().grantReservation();
    }
  }

  /** The charged bytes of one user, and at most one reservation for bytes that it will charge. */
  public final class Account {
    private final long shareBytes;
    private volatile long chargedBytes;
    private volatile long reservedBytes;
    private long requestedBytes;
    private Runnable grantListener = () -> {};
    private boolean closed;

    /** Whether its last reservation fitted its share, and was granted while others waited. */
    private boolean overtaking;

    private Account(long shareBytes) {
      this.shareBytes = shareBytes;
    }

    /** Returns whether {@code bytes} more would need nothing from the pool. Takes no lock. */
    public boolean fitsShare(long bytes) {
      return chargedBytes + bytes <= shareBytes;
    }

    /**
     * Returns true if {@code bytes} are reserved, until {@link #cancelReservation}. Otherwise
     * {@code onGranted} runs once they are. It runs under the budget's lock and must only schedule
     * a task.
     */
    public boolean tryReserve(long bytes, Runnable onGranted) {
      if (bytes == 0) {
        return true;
      }
      synchronized (HeapBudget.this) {
        if (closed || waitingAccounts.contains(this)) {
          return false;
        }
        if (reservedBytes >= bytes) {
          return true;
        }
        cancelReservation();
        if (isAvailable(bytes)) {
          reserveBytes(bytes);
          return true;
        }
        requestedBytes = bytes;
        grantListener = onGranted;
        waitingAccounts.add(this);
        return false;
      }
    }

    /** Returns the reserved bytes. A request that still waits is not affected. */
    public void cancelReservation() {
      if (reservedBytes == 0) {
        return;
      }
      synchronized (HeapBudget.this) {
        setBytes(chargedBytes, 0);
        grantReservations();
      }
    }

    /** Charges {@code bytes} if they are available now. */
    public boolean tryCharge(long bytes) {
      synchronized (HeapBudget.this) {
        boolean available = isAvailable(bytes);
        if (available) {
          chargeBytes(bytes);
        }
        return available;
      }
    }

    /** Charges {@code bytes} regardless of the limits. */
    public void chargeBytes(long bytes) {
      if (bytes == 0) {
        return;
      }
      synchronized (HeapBudget.this) {
        setBytes(chargedBytes + bytes, reservedBytes);
      }
    }

    public void releaseBytes(long bytes) {
      if (bytes == 0) {
        return;
      }
      synchronized (HeapBudget.this) {
        chargeBytes(-bytes);
        if (fitsShare(requestedBytes) && waitingAccounts.remove(this)) {
          grantReservation();
        }
        grantReservations();
      }
    }

    /** Releases everything, and ignores later charges. */
    public void closeAccount() {
      synchronized (HeapBudget.this) {
        setBytes(0, 0);
        closed = true;
        waitingAccounts.remove(this);
        grantReservations();
      }
    }

    private boolean isAvailable(long bytes) {
      return fitsShare(bytes) || (waitingAccounts.isEmpty() && fitsPool(bytes));
    }

    private boolean fitsPool(long bytes) {
      return pooledBytes == 0
          || pooledBytes + getExcessBytes(chargedBytes + bytes) - getExcessBytes(chargedBytes)
              <= poolBytes;
    }

    private void grantReservation() {
      reserveBytes(requestedBytes);
      grantListener.run();
    }

    private void reserveBytes(long bytes) {
      pooledBytes -= getPooledBytes();
      overtaking = fitsShare(bytes) && !waitingAccounts.isEmpty();
      pooledBytes += getPooledBytes();
      setBytes(chargedBytes, bytes);
    }

    private long getPooledBytes() {
      return overtaking ? 0 : getExcessBytes(chargedBytes + reservedBytes);
    }

    private void setBytes(long charged, long reserved) {
      if (!closed) {
        pooledBytes -= getPooledBytes();
        chargedBytes = charged;
        reservedBytes = reserved;
        pooledBytes += getPooledBytes();
      }
    }

    private long getExcessBytes(long bytes) {
      return Math.max(0, bytes - shareBytes);
    }
  }
}
