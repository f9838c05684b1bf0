package io.headwater.frontend.connection;

/**
 * Limits the unfinished requests of one event loop's connections. Partitions serve requests in
 * order of arrival, so this limit bounds how long deep pipelines delay other clients
 * (journal/decisions/client-overload.md). Requests beyond it stay in their sockets.
 *
 * <p>Below the limit any connection may add a request. At the limit, only one that holds less than
 * an equal share may, so a connection without unfinished requests never waits.
 */
public final class AdmissionControl {
  /** Arguments plus {@link Request#REPLY_ALLOWANCE_BYTES} each: about 2,000 small requests. */
  public static final long MAX_UNFINISHED_BYTES = 8 << 20;

  private long totalBytes;
  private int activeShareCount;

  public Share createShare() {
    return new Share();
  }

  /** The unfinished requests of one connection. */
  public final class Share {
    private long usedBytes;

    public boolean hasRoom() {
      return totalBytes < MAX_UNFINISHED_BYTES
          || usedBytes * activeShareCount < MAX_UNFINISHED_BYTES;
    }

    /** Charges {@code bytes}, or releases them if negative. */
    public void chargeBytes(long bytes) {
      activeShareCount += Long.signum(usedBytes + bytes) - Long.signum(usedBytes);
      usedBytes += bytes;
      totalBytes += bytes;
    }

    void releaseAllBytes() {
      chargeBytes(-usedBytes);
    }
  }
}
