package io.headwater.transport;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;

/**
 * The values of {@code cluster_version} at which a build can run. A node whose site has passed
 * {@code lowest} must send the site's value instead, so that an older build is refused.
 */
public record ClusterVersionRange(int lowest, int highest) {
  public static final ClusterVersionRange SUPPORTED = new ClusterVersionRange(1, 1);

  /** Reads the range of a handshake, and throws if it shares no value with {@link #SUPPORTED}. */
  public static void checkHandshake(ByteReader reader) {
    var offered = new ClusterVersionRange(reader.readVarintAsInt(), reader.readVarintAsInt());
    if (Math.max(offered.lowest, SUPPORTED.lowest) > Math.min(offered.highest, SUPPORTED.highest)) {
      throw new MalformedDataException(
          "incompatible releases: a node that supports cluster_version %s cannot connect to a node that supports %s; see docs/upgrade.md"
              .formatted(offered, SUPPORTED));
    }
  }

  /** Throws unless this range contains the stored {@code clusterVersion} of a site. */
  public void requireVersion(int clusterVersion) {
    if (clusterVersion < lowest || clusterVersion > highest) {
      throw new MalformedDataException(
          "the site has cluster_version=%d, but this release supports %s; see docs/upgrade.md"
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
