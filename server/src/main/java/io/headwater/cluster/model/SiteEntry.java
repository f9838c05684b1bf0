package io.headwater.cluster.model;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.config.Address;
import io.headwater.record.Epochs;
import java.util.List;

/**
 * What a site knows about another site of the deployment.
 *
 * @param version 0 for a site from the configuration; higher with each {@code sink add} or {@code
 *     sink remove}, and above all versions from epochs with a lower number. The highest version
 *     wins, and among equals a removal.
 * @param formerAddresses the link addresses of that site's removed nodes
 * @param overridesConfig whether {@code linkAddresses} come before the configured addresses
 */
public record SiteEntry(
    String name,
    long version,
    boolean removed,
    List<Address> linkAddresses,
    List<Address> formerAddresses,
    boolean overridesConfig) {

  private static final int EPOCH_SHIFT = 24;

  /**
   * Returns the version of an operator's change in {@code epoch} to an entry with {@code version}.
   */
  public static long computeNextVersion(long version, long epoch) {
    return Math.max(version + 1, (long) Epochs.getNumber(epoch) << EPOCH_SHIFT);
  }

  /** Makes a change at an empty site, which has no epoch, a change in {@code epoch}. */
  public SiteEntry assignEpoch(long epoch) {
    return version == 0 || version >> EPOCH_SHIFT != 0
        ? this
        : new SiteEntry(
            name,
            computeNextVersion(version, epoch),
            removed,
            linkAddresses,
            formerAddresses,
            overridesConfig);
  }

  public boolean supersedes(SiteEntry other) {
    return version > other.version || (version == other.version && removed && !other.removed);
  }

  /** Returns this entry with a version that supersedes {@code removal}. */
  public SiteEntry overruleRemoval(SiteEntry removal) {
    return new SiteEntry(
        name, removal.version + 1, false, linkAddresses, formerAddresses, overridesConfig);
  }

  public SiteEntry withAddresses(List<Address> current, List<Address> former) {
    return new SiteEntry(name, version, removed, current, former, true);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeString(name).writeVarint(version).writeBoolean(removed);
    writer.writeList(linkAddresses, (address, output) -> output.writeString(address.toString()));
    writer.writeList(formerAddresses, (address, output) -> output.writeString(address.toString()));
    writer.writeBoolean(overridesConfig);
  }

  public static SiteEntry readFrom(ByteReader reader) {
    return new SiteEntry(
        reader.readString(),
        reader.readVarint(),
        reader.readBoolean(),
        reader.readList(SiteEntry::readAddress),
        reader.readList(SiteEntry::readAddress),
        reader.readBoolean());
  }

  private static Address readAddress(ByteReader reader) {
    try {
      return Address.parse(reader.readString());
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("a site entry has an invalid link address");
    }
  }
}
