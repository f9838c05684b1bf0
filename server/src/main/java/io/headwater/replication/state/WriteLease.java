package io.headwater.replication.state;

import io.headwater.record.Epochs;
import io.headwater.runtime.Clock;
import org.jspecify.annotations.Nullable;

/**
 * The period in which this node may admit writes under automatic failover. One thread extends it,
 * and any may read it.
 */
public final class WriteLease {
  private record Grant(long epoch, Watermark requestTime, long durationMillis) {}

  private final Clock clock;
  private volatile @Nullable Grant grant;

  public WriteLease(Clock clock) {
    this.clock = clock;
  }

  /** A majority of the sites has granted a request that this node made at {@code requestTime}. */
  public void recordGrant(long epoch, Watermark requestTime, long durationMillis) {
    Grant current = grant;
    if (current == null || requestTime.nanos() - current.requestTime.nanos() > 0) {
      grant = new Grant(epoch, requestTime, durationMillis);
    }
  }

  public boolean permitsWrites(SiteDirective directive) {
    return !directive.requiresLease() || getRemainingMillis(directive) > 0;
  }

  /**
   * Returns 0 without a lease. One from this site's earlier period as the source does not count,
   * because a successor may have taken it over. The wall clock counts too: a monotonic clock can
   * stop while its machine is suspended.
   */
  public long getRemainingMillis(SiteDirective directive) {
    Grant current = grant;
    long forkEpoch =
        directive.sourceSinceEpoch() == Epochs.NONE
            ? directive.epoch()
            : directive.sourceSinceEpoch();
    return current == null || current.epoch < forkEpoch
        ? 0
        : Math.max(0, current.durationMillis - current.requestTime.getAgeMillis(clock));
  }
}
