package io.headwater.transport;

import io.headwater.binary.MalformedDataException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses the nodes of a site that has this site's name but was created separately. The Raft logs
 * of two such sites have different entries at equal terms and indexes, so they must never exchange
 * messages. It also refuses builds that cannot run at the site's {@code cluster_version}. Public
 * methods are thread-safe; the others run on the consensus scheduler.
 */
public final class SiteGuard {
  /** The site identifier of a node that has not joined a site yet. */
  static final long NO_SITE_ID = 0;

  private static final Logger LOGGER = LoggerFactory.getLogger(SiteGuard.class);

  /** 10 s. A running member connects to each unreachable member at least every 2 s. */
  private static final int CONFLICT_TIMEOUT_TICKS = 80;

  private volatile long siteId = NO_SITE_ID;
  private volatile ClusterVersionRange supportedVersions = ClusterVersionRange.SUPPORTED;
  private volatile int clusterVersion;
  private volatile boolean conflict;
  private int ticksSinceRefusal;

  SiteGuard() {}

  public void setSiteId(long value) {
    siteId = value;
  }

  /** Returns the site's {@code cluster_version}, as far as known, and the highest of this build. */
  public ClusterVersionRange getClusterVersions() {
    return new ClusterVersionRange(
        Math.max(clusterVersion, supportedVersions.lowest()), supportedVersions.highest());
  }

  /** Call this before the first connection. */
  public void setSupportedVersions(ClusterVersionRange supported) {
    supportedVersions = supported;
  }

  /** Throws if this build cannot run at {@code value}. */
  public void setClusterVersion(int value) {
    supportedVersions.requireVersion(value);
    clusterVersion = value;
  }

  /** Returns whether a node was refused within the last 10 s. */
  public boolean hasConflict() {
    return conflict;
  }

  long getSiteId() {
    return siteId;
  }

  /** Throws {@link MalformedDataException} for an incompatible build or another site. */
  void checkHandshake(PeerHandshake offered) {
    getClusterVersions().requireOverlap(offered.clusterVersions());
    if (siteId == NO_SITE_ID || offered.siteId() == NO_SITE_ID || offered.siteId() == siteId) {
      return;
    }
    String cause =
        "site %s was created twice: node %d has site_id=%016x, and node %d has site_id=%016x"
            .formatted(
                offered.siteName(),
                offered.senderNodeId(),
                offered.siteId(),
                offered.receiverNodeId(),
                siteId);
    if (!conflict) {
      LOGGER.error(
          "{}; refusing clients until the nodes of one of them are stopped or emptied", cause);
    }
    conflict = true;
    ticksSinceRefusal = 0;
    throw new MalformedDataException(cause);
  }

  void handleTick() {
    if (conflict && ++ticksSinceRefusal > CONFLICT_TIMEOUT_TICKS) {
      LOGGER.info("no node with another site_id connects any more; accepting clients");
      conflict = false;
    }
  }
}
