package io.headwater.cluster.rpc;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;

/**
 * The type of a message between the control planes of two sites. Each message starts with a version
 * byte and the ordinal of its type.
 */
public enum SiteMessageType {
  GOSSIP,
  CALL_REQUEST,
  CALL_REPLY,
  LAG_REPORT,
  DRAIN_REQUEST,
  DRAIN_REPLY;

  private static final int FORMAT_VERSION = 5;

  public static SiteMessageType readHeader(ByteReader reader) {
    reader.readFormatVersion("site message", FORMAT_VERSION);
    return reader.readEnum(values());
  }

  /** Returns a writer that holds the header of a message of this type. */
  public ByteWriter beginMessage() {
    return new ByteWriter().writeByte(FORMAT_VERSION).writeEnum(this);
  }
}
