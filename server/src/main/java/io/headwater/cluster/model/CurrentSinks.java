package io.headwater.cluster.model;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sinks whose lag was at most {@code maxLagMillis} when the source of {@code epoch} requested a
 * lease. A voter stores the list before it grants, so it bounds the loss of a failover without a
 * clock that survives a restart. Stored from {@code cluster_version} 2.
 *
 * @param revision the revision of the source's metadata that has stored this list
 */
public record CurrentSinks(long epoch, long revision, long maxLagMillis, List<String> sites) {
  public static final Comparator<CurrentSinks> OLDEST_FIRST =
      Comparator.comparingLong(CurrentSinks::epoch).thenComparingLong(CurrentSinks::revision);

  public CurrentSinks {
    sites = List.copyOf(sites);
  }

  /**
   * Returns what a voter with the list {@code stored} must store. A list that seems older can only
   * remove sites, because it is either late or comes from a source on older disks.
   */
  public CurrentSinks mergeInto(@Nullable CurrentSinks stored) {
    if (stored == null || OLDEST_FIRST.compare(this, stored) >= 0) {
      return this;
    }
    return new CurrentSinks(
        stored.epoch,
        stored.revision,
        Math.max(maxLagMillis, stored.maxLagMillis),
        stored.sites.stream().filter(sites::contains).toList());
  }

  public boolean equalsIgnoringRevision(@Nullable CurrentSinks other) {
    return other != null
        && equals(new CurrentSinks(other.epoch, revision, other.maxLagMillis, other.sites));
  }
}
