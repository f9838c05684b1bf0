package io.headwater.simulation.sites;

import io.headwater.record.Version;

/** A put or delete that a source committed for a client. Adopted changes refer to one. */
final class SourceWrite {
  final Site site;
  final Version version;
  final KeyHistory key;

  /** Null for a delete. */
  final byte[] record;

  long acknowledgedNanos = Long.MAX_VALUE;

  /** Whether another site has ever held this write. */
  boolean replicated;

  SourceWrite(Site site, Version version, KeyHistory key, byte[] record) {
    this.site = site;
    this.version = version;
    this.key = key;
    this.record = record;
  }

  @Override
  public String toString() {
    return "%s of %s at version=%s by %s"
        .formatted(Values.describeRecord(record), key, version, site);
  }
}
