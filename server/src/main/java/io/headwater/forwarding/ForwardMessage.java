package io.headwater.forwarding;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.keyspace.Failure;
import io.headwater.link.Packet;
import io.headwater.link.Statement;
import io.headwater.record.Key;
import io.headwater.record.Version;
import io.headwater.replication.protocol.Statements;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;

/**
 * The content of a forwarding packet. The packet has the identifier of the replication session, and
 * the request's number as its offset. Its first control byte is negative, unlike those of the
 * session's own packets. Variable data is in statements, for which the link has its best models.
 */
sealed interface ForwardMessage {
  byte REQUEST = -1;
  byte EXECUTED = -2;
  byte BASE_CHANGED = -3;
  byte FAILED = -4;
  byte OUTCOME_QUERY = -5;

  /** Sizes are rounded up to this unit, so that they rarely differ between packets. */
  int SIZE_UNIT_BYTES = 4 << 10;

  /** Writes the control bytes and returns the statements. */
  List<Statement> writeTo(ByteWriter control);

  /**
   * A batch of tasks; {@link RequestEncoder} describes {@code body} and {@code values}.
   *
   * @param heapBytes the memory of the decoded tasks
   * @param maxReplyBytes the limit on the sum of their replies
   */
  record Request(
      long heapBytes,
      long maxReplyBytes,
      boolean containsScript,
      byte[] body,
      List<Key> keys,
      List<Statement> values)
      implements ForwardMessage {
    @Override
    public List<Statement> writeTo(ByteWriter control) {
      control
          .writeByte(REQUEST)
          .writeVarint(Math.ceilDiv(heapBytes, SIZE_UNIT_BYTES))
          .writeVarint(Math.ceilDiv(maxReplyBytes, SIZE_UNIT_BYTES))
          .writeVarint(keys.size())
          .writeBoolean(containsScript);
      List<Statement> statements = new ArrayList<>();
      statements.add(createStatement(Statement.Kind.NAME, body));
      statements.addAll(Statements.createNames(keys));
      statements.addAll(values);
      return statements;
    }

    private static Request readFrom(ByteReader control, List<Statement> statements) {
      long heapBytes = (long) control.readVarintAsInt() * SIZE_UNIT_BYTES;
      long maxReplyBytes = (long) control.readVarintAsInt() * SIZE_UNIT_BYTES;
      int keyCount = control.readVarintAsInt();
      if (keyCount == 0 || keyCount >= statements.size()) {
        throw new MalformedDataException(
            "request has keyCount=%d and %d statements".formatted(keyCount, statements.size()));
      }
      return new Request(
          heapBytes,
          maxReplyBytes,
          control.readBoolean(),
          statements.getFirst().payload(),
          Statements.getKeys(statements.subList(1, 1 + keyCount)),
          statements.subList(1 + keyCount, statements.size()));
    }
  }

  /**
   * The source has committed the first tasks, one for each of {@code replies}.
   *
   * @param position includes their changes
   * @param requiredReplyBytes see {@link ForwardedBatch#onSuccess}
   */
  record Executed(Version position, int requiredReplyBytes, List<byte[]> replies)
      implements ForwardMessage {
    @Override
    public List<Statement> writeTo(ByteWriter control) {
      control.writeByte(EXECUTED).writeVarint(requiredReplyBytes);
      byte[] payload =
          new ByteWriter()
              .writeList(replies, (reply, writer) -> writer.writeSizedBytes(reply))
              .toByteArray();
      return List.of(
          new Statement(Statement.Kind.NAME, null, position, null, OptionalInt.empty(), payload));
    }

    private static Executed readFrom(ByteReader control, List<Statement> statements) {
      if (statements.size() != 1) {
        throw new MalformedDataException(
            "reply has " + statements.size() + " statements; expected 1");
      }
      Statement statement = statements.getFirst();
      return new Executed(
          statement.version(),
          control.readVarintAsInt(),
          new ByteReader(statement.payload()).readList(ByteReader::readSizedBytes));
    }
  }

  /** No task has run, because the source's record differs from the base of a delta. */
  record BaseChanged() implements ForwardMessage {
    @Override
    public List<Statement> writeTo(ByteWriter control) {
      control.writeByte(BASE_CHANGED);
      return List.of();
    }
  }

  /** Asks for the reply to a request, which never runs if it has not arrived before. */
  record OutcomeQuery() implements ForwardMessage {
    @Override
    public List<Statement> writeTo(ByteWriter control) {
      control.writeByte(OUTCOME_QUERY);
      return List.of();
    }
  }

  /** The request has no result. */
  record Failed(Failure failure) implements ForwardMessage {
    @Override
    public List<Statement> writeTo(ByteWriter control) {
      control.writeByte(FAILED).writeEnum(failure);
      return List.of();
    }
  }

  static boolean isForwardingPacket(Packet packet) {
    return packet.control().length > 0 && packet.control()[0] < 0;
  }

  /** Returns a statement that only carries {@code payload}. */
  static Statement createStatement(Statement.Kind kind, byte[] payload) {
    return new Statement(kind, null, Version.ZERO, null, OptionalInt.empty(), payload);
  }

  /** Throws {@link MalformedDataException} unless {@code packet} holds a message. */
  static ForwardMessage decodeMessage(Packet packet) {
    var control = new ByteReader(packet.control());
    byte type = (byte) control.readByte();
    return switch (type) {
      case REQUEST -> Request.readFrom(control, packet.statements());
      case EXECUTED -> Executed.readFrom(control, packet.statements());
      case BASE_CHANGED -> new BaseChanged();
      case OUTCOME_QUERY -> new OutcomeQuery();
      case FAILED -> new Failed(control.readEnum(Failure.values()));
      default -> throw new MalformedDataException("forwarding packet has unknown type=" + type);
    };
  }

  default Packet createPacket(int partition, long sessionId, long requestNumber) {
    var control = new ByteWriter();
    List<Statement> statements = writeTo(control);
    return new Packet(partition, sessionId, requestNumber, control.toByteArray(), statements);
  }

  default Packet createReplyPacket(Packet request) {
    return createPacket(request.partition(), request.sessionId(), request.offset());
  }
}
