package io.headwater.link.gateway;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.link.Packet;
import io.headwater.link.Statement;
import io.headwater.record.Key;
import io.headwater.record.Version;
import java.util.List;
import java.util.OptionalInt;

/**
 * The uncompressed encoding of packets between a gateway and a partition's leader.
 *
 * <pre>
 * packet:     partition:varint | sessionId:u64 | offset:varint | control:bytes | count:varint | statements
 * statement:  flags:u8 | [encoded key:bytes] | version | [baseVersion] | [checksum:u32] | payload:bytes
 * </pre>
 *
 * The low two bits of {@code flags} are the kind; the others tell which fields are present.
 */
@SuppressWarnings("EnumOrdinal") // Reordering the kinds requires a new format version.
final class ForwardCodec {
  private static final List<Statement.Kind> KINDS = List.of(Statement.Kind.values());
  private static final int KIND_MASK = 3;
  private static final int HAS_KEY = 4;
  private static final int HAS_BASE_VERSION = 8;
  private static final int HAS_CHECKSUM = 16;
  private static final int IS_TRANSACTIONAL = 32;

  private ForwardCodec() {}

  static void writePacket(Packet packet, ByteWriter writer) {
    writer
        .writeVarint(packet.partition())
        .writeLong(packet.sessionId())
        .writeVarint(packet.offset())
        .writeSizedBytes(packet.control())
        .writeList(packet.statements(), ForwardCodec::writeStatement);
  }

  static Packet readPacket(ByteReader reader) {
    return new Packet(
        reader.readVarintAsInt(),
        reader.readLong(),
        reader.readVarint(),
        reader.readSizedBytes(),
        reader.readList(ForwardCodec::readStatement));
  }

  private static void writeStatement(Statement statement, ByteWriter writer) {
    Key key = statement.key();
    Version baseVersion = statement.baseVersion();
    writer.writeByte(
        statement.kind().ordinal()
            | (key != null ? HAS_KEY : 0)
            | (baseVersion != null ? HAS_BASE_VERSION : 0)
            | (statement.checksum().isPresent() ? HAS_CHECKSUM : 0)
            | (statement.transactional() ? IS_TRANSACTIONAL : 0));
    if (key != null) {
      key.writeTo(writer);
    }
    statement.version().writeTo(writer);
    if (baseVersion != null) {
      baseVersion.writeTo(writer);
    }
    statement.checksum().ifPresent(writer::writeInt);
    writer.writeSizedBytes(statement.payload());
  }

  private static Statement readStatement(ByteReader reader) {
    int flags = reader.readByte();
    if (flags >= 2 * IS_TRANSACTIONAL) {
      throw new MalformedDataException("forwarded statement has unknown flags=" + flags);
    }
    Key key = (flags & HAS_KEY) != 0 ? Key.readFrom(reader) : null;
    Version version = Version.readFrom(reader);
    return new Statement(
        KINDS.get(flags & KIND_MASK),
        key,
        version,
        (flags & HAS_BASE_VERSION) != 0 ? Version.readFrom(reader) : null,
        (flags & HAS_CHECKSUM) != 0 ? OptionalInt.of(reader.readInt()) : OptionalInt.empty(),
        reader.readSizedBytes(),
        (flags & IS_TRANSACTIONAL) != 0);
  }
}
