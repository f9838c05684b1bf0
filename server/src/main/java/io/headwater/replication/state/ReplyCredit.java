package io.headwater.replication.state;

/**
 * The link bytes that a sink's node may spend on sending records as delta bases. Its sessions share
 * them, because one that trails the other sink's session needs none
 * (journal/decisions/repair-bases.md). Thread-safe.
 */
public final class ReplyCredit {
  /**
   * Unused credit expires over this many grants, so that no burst delays the acknowledgements
   * behind it.
   */
  private static final double EXPIRY_GRANT_COUNT = 8;

  private double creditBytes;

  /** Adds {@code grantBytes}, and returns whether the credit is positive. */
  public synchronized boolean addGrant(int grantBytes) {
    creditBytes += grantBytes - Math.max(0, creditBytes) / EXPIRY_GRANT_COUNT;
    return creditBytes > 0;
  }

  public synchronized void chargeBytes(double linkBytes) {
    creditBytes -= linkBytes;
  }
}
