package io.headwater.link.gateway;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.link.Statement;

/**
 * Consecutive statements of a packet that refer to consecutive entries of the {@link
 * StatementCache}.
 *
 * <pre>
 * literalCount:varint | numberOffset:signed varint | (2 * length + payloadOnly):varint
 * </pre>
 *
 * @param literalCount the statements between the previous run, or the packet's start, and this run
 * @param numberOffset the first entry's number minus the number after the connection's last
 *     reference
 * @param payloadOnly whether the statements are in the packet without their payloads; otherwise
 *     they are omitted
 */
record ReferenceRun(int literalCount, long numberOffset, int length, boolean payloadOnly) {
  static ReferenceRun readFrom(ByteReader reader) {
    int literalCount = reader.readVarintAsInt();
    long numberOffset = reader.readSignedVarint();
    int lengthAndFlag = reader.readVarintAsInt();
    return new ReferenceRun(literalCount, numberOffset, lengthAndFlag / 2, lengthAndFlag % 2 == 1);
  }

  static Statement replacePayload(Statement statement, byte[] payload) {
    return new Statement(
        statement.kind(),
        statement.key(),
        statement.version(),
        statement.baseVersion(),
        statement.checksum(),
        payload,
        statement.transactional());
  }

  void writeTo(ByteWriter writer) {
    writer
        .writeVarint(literalCount)
        .writeSignedVarint(numberOffset)
        .writeVarint(2L * length + (payloadOnly ? 1 : 0));
  }

  ReferenceRun extendRun() {
    return new ReferenceRun(literalCount, numberOffset, length + 1, payloadOnly);
  }
}
