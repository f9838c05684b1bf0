package io.headwater.replication.protocol;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;

/**
 * The control part of a packet: a {@link Type} ordinal in one byte, then the record's components.
 */
public sealed interface Message permits SourceMessage, SinkMessage, Probe {
  /**
   * The version of the session protocol. Messages that do not follow an accepted {@code Open} carry
   * it.
   */
  int FORMAT_VERSION = 4;

  /** The kinds of message. New ones go last. */
  enum Type {
    OPEN,
    START,
    STREAM,
    SKIP,
    CHECK,
    SKETCH,
    VERSION_REQUEST,
    REPAIR,
    RESTORE_REPLY,
    ANNOUNCE,
    REFUSE,
    RESET,
    HELLO,
    ACK,
    CHECK_REPLY,
    SKETCH_REPLY,
    VERSION_REPLY,
    RESTORE,
    RESERVE,
    PROBE,
    PROBE_REPLY,
    COPY_REQUEST,
    COPY_REFUSAL,
    UNKNOWN_POSITION,
    DIVERGENCE_REQUEST,
    DIVERGENCE_REPLY,
    ACK_REQUEST
  }

  void writeTo(ByteWriter writer);

  default byte[] encodeMessage() {
    ByteWriter writer = new ByteWriter();
    writeTo(writer);
    return writer.toByteArray();
  }

  /** Throws {@link MalformedDataException} unless {@code control} is a message. */
  static Message decodeMessage(byte[] control) {
    ByteReader reader = new ByteReader(control);
    return switch (reader.readEnum(Type.values())) {
      case OPEN -> SourceMessage.Open.readFrom(reader);
      case START ->
          new SourceMessage.Start(reader.readLong(), reader.readLong(), Version.readFrom(reader));
      case STREAM -> SourceMessage.Stream.readFrom(reader);
      case UNKNOWN_POSITION -> new SourceMessage.UnknownPosition(Version.readFrom(reader));
      case SKIP -> new SourceMessage.Skip(Version.readFrom(reader));
      case CHECK -> SourceMessage.Check.readFrom(reader);
      case SKETCH -> SourceMessage.Sketch.readFrom(reader);
      case VERSION_REQUEST -> SourceMessage.VersionRequest.readFrom(reader);
      case REPAIR -> new SourceMessage.Repair(reader.readVarint(), reader.readBitSet());
      case RESTORE_REPLY ->
          new SourceMessage.RestoreReply(
              reader.readBoolean(),
              reader.readBitSet(),
              reader.readBitSet(),
              Version.readFrom(reader));
      case RESERVE -> new SourceMessage.Reserve(reader.readVarintAsInt());
      case ACK_REQUEST -> new SourceMessage.AckRequest();
      case COPY_REQUEST -> SinkMessage.CopyRequest.readFrom(reader);
      case COPY_REFUSAL -> new SourceMessage.CopyRefusal(reader.readString());
      case PROBE -> Probe.readFrom(reader);
      case PROBE_REPLY ->
          new SinkMessage.ProbeReply(
              Version.readFrom(reader), Version.readFrom(reader), reader.readLong());
      case ANNOUNCE -> SinkMessage.Announce.readFrom(reader);
      case REFUSE -> new SinkMessage.Refuse(reader.readString());
      case RESET -> new SinkMessage.Reset();
      case HELLO -> SinkMessage.Hello.readFrom(reader);
      case ACK -> SinkMessage.Ack.readFrom(reader);
      case CHECK_REPLY -> SinkMessage.CheckReply.readFrom(reader);
      case DIVERGENCE_REQUEST ->
          new SourceMessage.DivergenceRequest(
              reader.readVarint(), LeafRange.readFrom(reader), reader.readVarintAsInt());
      case DIVERGENCE_REPLY ->
          new SinkMessage.DivergenceReply(reader.readVarint(), reader.readBoolean());
      case SKETCH_REPLY -> SinkMessage.SketchReply.readFrom(reader);
      case VERSION_REPLY -> SinkMessage.VersionReply.readFrom(reader);
      case RESTORE -> SinkMessage.Restore.readFrom(reader);
    };
  }
}
