package io.headwater.replication.protocol;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;

/** A row of adoption evidence, as the queue stores it and sites exchange it. */
public record EvidenceRow(Kind kind, byte[] key, byte[] value) {
  /** The ordinal is part of the queue and session formats. */
  public enum Kind {
    /** A row of {@code PurgedKeys}. */
    PURGES,
    /** A row of {@code ReplayableWrites}. */
    ALL_WRITES,
    /** Such a row without the writes that it had before its last change. */
    ADDED_WRITES
  }

  public static EvidenceRow readFrom(ByteReader reader) {
    return new EvidenceRow(
        reader.readEnum(Kind.values()), reader.readSizedBytes(), reader.readSizedBytes());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeEnum(kind).writeSizedBytes(key).writeSizedBytes(value);
  }
}
