package io.headwater.transport;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;

/**
 * The values of {@code cluster_version} at which a node can run
 * (journal/decisions/rolling-upgrades.md).
 */
public record ClusterVersionRange(int lowest, int highest) {
  /** The lowest value at which a node may write the formats that release 0.4.0 cannot read. */
  public static final int RELEASE_0_5 = 2;

  public static final ClusterVersionRange SUPPORTED = new ClusterVersionRange(1, 2);

  public static ClusterVersionRange readFrom(ByteReader reader) {
    return new ClusterVersionRange(reader.readVarintAsInt(), reader.readVarintAsInt());
  }

  /** Throws if the range that a handshake has {@code offered} shares no value with this one. */
  public void requireOverlap(ClusterVersionRange offered) {
    if (Math.max(offered.lowest, lowest) > Math.min(offered.highest, highest)) {
      throw new MalformedDataException(
          "incompatible releases: a node that supports cluster_version %s cannot connect to a node that supports %s; see docs/operating/upgrade.md"
              .formatted(offered, this));
    }
  }

  /** Throws unless this range contains the stored {@code clusterVersion} of a site. */
  public void requireVersion(int clusterVersion) {
    if (clusterVersion < lowest || clusterVersion > highest) {
      throw new MalformedDataException(
          "the site has cluster_version=%d, but this release supports %s; see docs/operating/upgrade.md"
              .formatted(clusterVersion, this));
    }
  }

  public ByteWriter writeTo(ByteWriter writer) {
    return writer.writeVarint(lowest).writeVarint(highest);
  }

  @Override
  public String toString() {
    return lowest + " to " + highest;
  }
}
