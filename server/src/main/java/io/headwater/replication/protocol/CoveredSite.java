package io.headwater.replication.protocol;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;

/**
 * A site that a source has included in its statements about all sites.
 *
 * @param progressKnown false if the source knows no time through which the site is complete, as
 *     after a loss of its data
 */
public record CoveredSite(String name, boolean progressKnown) {
  public static CoveredSite readFrom(ByteReader reader) {
    return new CoveredSite(reader.readString(), reader.readBoolean());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeString(name).writeBoolean(progressKnown);
  }
}
