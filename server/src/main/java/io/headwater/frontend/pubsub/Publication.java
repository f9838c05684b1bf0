package io.headwater.frontend.pubsub;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.command.Arguments;
import io.headwater.command.CommandException;
import io.headwater.command.ReplyWriter;
import io.headwater.record.Key;

/** The message of a {@code PUBLISH} or, if {@code sharded}, of an {@code SPUBLISH}. */
public record Publication(boolean sharded, Key channel, byte[] payload) {
  public static final int MAX_PAYLOAD_BYTES = 1 << 20;

  /** Bounds the time to match a channel against a pattern on an event loop. */
  public static final int MAX_CHANNEL_BYTES = 4 << 10;

  public static Publication parseRequest(Arguments arguments) {
    byte[] payload = arguments.getBytes(2);
    if (payload.length > MAX_PAYLOAD_BYTES) {
      throw CommandException.createSizeError("message", payload.length, MAX_PAYLOAD_BYTES);
    }
    return new Publication(
        arguments.isKeyword(0, "spublish"), parseChannel(arguments.getBytes(1)), payload);
  }

  /**
   * Parses a {@code PUBLISH} of a transaction or script, and adds its message to {@code carrier}.
   */
  public static Publication attachMessage(Arguments arguments, ReplyWriter carrier) {
    Publication publication = parseRequest(arguments);
    carrier.addPublication(publication.encodeMessage());
    return publication;
  }

  static Key parseChannel(byte[] name) {
    if (name.length > MAX_CHANNEL_BYTES) {
      throw CommandException.createSizeError("channel", name.length, MAX_CHANNEL_BYTES);
    }
    return new Key(name);
  }

  public static Publication decodeMessage(byte[] message) {
    var reader = new ByteReader(message);
    return new Publication(
        reader.readBoolean(), new Key(reader.readSizedBytes()), reader.readSizedBytes());
  }

  long countBytes() {
    return (long) channel.getBytes().length + payload.length;
  }

  /** Returns the message for other nodes: a flag byte, and the sized channel and payload. */
  byte[] encodeMessage() {
    return new ByteWriter()
        .writeBoolean(sharded)
        .writeSizedBytes(channel.getBytes())
        .writeSizedBytes(payload)
        .toByteArray();
  }
}
