package io.headwater.cluster.model;

import io.headwater.config.Address;
import io.headwater.record.Epochs;
import java.util.List;
import java.util.Objects;

/**
 * The link addresses of another site.
 *
 * @param version 0 for a site from the configuration; higher with each {@code sink add}, and above
 *     all versions from epochs with a lower number. The highest version wins.
 * @param formerAddresses the link addresses of that site's removed nodes
 * @param overridesConfig whether {@code linkAddresses} come before the configured addresses
 */
public record SiteEntry(
    String name,
    long version,
    List<Address> linkAddresses,
    List<Address> formerAddresses,
    boolean overridesConfig) {
  private static final int EPOCH_SHIFT = 24;

  public SiteEntry {
    Objects.requireNonNull(name, "name is required");
    linkAddresses = List.copyOf(linkAddresses);
    formerAddresses = List.copyOf(formerAddresses);
  }

  /**
   * Returns the version of an operator's change in {@code epoch} to an entry with {@code version}.
   */
  public static long computeNextVersion(long version, long epoch) {
    return Math.max(version + 1, (long) Epochs.getNumber(epoch) << EPOCH_SHIFT);
  }

  /** Makes a change at an empty site, which has no epoch, a change in {@code epoch}. */
  SiteEntry assignEpoch(long epoch) {
    return version == 0 || version >> EPOCH_SHIFT != 0
        ? this
        : new SiteEntry(
            name,
            computeNextVersion(version, epoch),
            linkAddresses,
            formerAddresses,
            overridesConfig);
  }

  public SiteEntry withAddresses(List<Address> current, List<Address> former) {
    return new SiteEntry(name, version, current, former, true);
  }
}
