package io.headwater.runtime;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Divides the file descriptors of the process, so that connections never take one that the log or
 * the store needs.
 *
 * @param limit the value of {@code RLIMIT_NOFILE}
 */
public record DescriptorBudget(int limit) {
  /** A node does not start below this limit. */
  public static final int MIN_LIMIT = 512;

  /** Jar files, three descriptors per event loop, and the files of the log. */
  private static final int RUNTIME_COUNT = 160;

  /**
   * The store gets up to half of the limit to reach this, and otherwise a quarter. It is the
   * minimum for a node with a replica of each of the default 256 partitions.
   */
  private static final int PREFERRED_STORE_COUNT = 5120;

  private static final int MAX_LIMIT = 1 << 22;
  private static final int MAX_NODE_CONNECTION_COUNT = 2048;
  private static final int MAX_ADMIN_CONNECTION_COUNT = 256;

  public static DescriptorBudget readProcessLimit() {
    long limit =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            ? system.getMaxFileDescriptorCount()
            : MAX_LIMIT;
    // RLIM_INFINITY is -1 as a signed number.
    return new DescriptorBudget(limit < 0 ? MAX_LIMIT : (int) Math.min(limit, MAX_LIMIT));
  }

  /** Returns the lowest limit at which {@link #getStoreCount} is at least {@code storeCount}. */
  public static long computeRequiredLimit(int storeCount) {
    return (storeCount <= PREFERRED_STORE_COUNT ? 2L : 4L) * storeCount;
  }

  /** Returns the descriptors of all storage engines together. */
  public int getStoreCount() {
    return Math.max(limit / 4, Math.min(limit / 2, PREFERRED_STORE_COUNT));
  }

  /** Returns the peer and link connections that the node accepts. It may open as many itself. */
  public int getNodeConnectionCount() {
    return Math.min(getSocketCount() / 4, MAX_NODE_CONNECTION_COUNT);
  }

  public int getAdminConnectionCount() {
    return Math.min(getSocketCount() / 8, MAX_ADMIN_CONNECTION_COUNT);
  }

  /** Returns the client connections, including those that are being sent a refusal. */
  public int getClientConnectionCount() {
    return getSocketCount() - 2 * getNodeConnectionCount() - getAdminConnectionCount();
  }

  private int getSocketCount() {
    return limit - getStoreCount() - RUNTIME_COUNT;
  }
}
