package io.headwater.cluster.rpc;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.transport.PeerNetwork;
import java.util.List;

/**
 * A message on the control channel. Format 3: a version byte, a type byte, then the record's
 * components in order, in the encodings of {@link ByteWriter}.
 */
public sealed interface ControlMessage {
  int FORMAT_VERSION = 4;

  /** The sender leads {@code groupId} in {@code term}. */
  record Claim(int groupId, long term, boolean serving) {}

  /**
   * A node's whole leadership state.
   *
   * @param acceptsLeadership false while the node is stopping, replays its log or has a full disk
   * @param loaded whether the node has so many requests that it returns partitions to their
   *     preferred leaders gradually
   * @param disconnectedSites the sites that a partition's leader needs and this node has no link to
   */
  record Announcement(
      boolean acceptsLeadership,
      List<Claim> claims,
      boolean loaded,
      List<String> disconnectedSites) {}

  /** Shows that the sender is alive, and gives a reading of its monotonic clock. */
  record Heartbeat(Announcement announcement, long clockOriginId, long nanoTime)
      implements ControlMessage {}

  /** Starts a procedure for each of {@code targets}, or asks how far it is. */
  record Request(
      long callId, String procedure, byte[] argument, List<Integer> targets, long leaseToken)
      implements ControlMessage {}

  /** Answers a request that needs a valid token of {@link RequestLeases} and has none. */
  record Lease(long callId, long token) implements ControlMessage {}

  /** The state of a procedure for one target. */
  enum Code {
    RUNNING,
    /** The body is the JSON result. */
    DONE,
    /** The body is the UTF-8 error message. */
    FAILED,
    NOT_LEADER,
    /** Like {@link #FAILED}, but the caller repeats the request for some time. */
    RETRY
  }

  record Outcome(int target, Code code, byte[] body) {}

  record Response(long callId, List<Outcome> outcomes) implements ControlMessage {}

  default void sendTo(PeerNetwork network, int nodeId) {
    network.send(nodeId, PeerNetwork.Channel.CONTROL, encode());
  }

  default byte[] encode() {
    var writer = new ByteWriter().writeByte(FORMAT_VERSION);
    switch (this) {
      case Heartbeat(
              Announcement(
                  boolean acceptsLeadership,
                  List<Claim> claims,
                  boolean loaded,
                  List<String> disconnectedSites),
              long clockOriginId,
              long nanoTime) ->
          writer
              .writeByte(0)
              .writeBoolean(acceptsLeadership)
              .writeList(
                  claims,
                  (claim, output) ->
                      output
                          .writeVarint(claim.groupId())
                          .writeVarint(claim.term())
                          .writeBoolean(claim.serving()))
              .writeBoolean(loaded)
              .writeList(disconnectedSites, (site, output) -> output.writeString(site))
              .writeLong(clockOriginId)
              .writeLong(nanoTime);
      case Request(
              long callId,
              String procedure,
              byte[] argument,
              List<Integer> targets,
              long leaseToken) ->
          writer
              .writeByte(1)
              .writeLong(callId)
              .writeString(procedure)
              .writeSizedBytes(argument)
              .writeList(targets, (target, output) -> output.writeVarint(target))
              .writeLong(leaseToken);
      case Lease(long callId, long token) -> writer.writeByte(3).writeLong(callId).writeLong(token);
      case Response(long callId, List<Outcome> outcomes) ->
          writer
              .writeByte(2)
              .writeLong(callId)
              .writeList(
                  outcomes,
                  (outcome, output) ->
                      output
                          .writeVarint(outcome.target())
                          .writeString(outcome.code().name())
                          .writeSizedBytes(outcome.body()));
    }
    return writer.toByteArray();
  }

  static ControlMessage decode(byte[] message) {
    var reader = new ByteReader(message);
    reader.readFormatVersion("control message", FORMAT_VERSION);
    int type = reader.readByte();
    return switch (type) {
      case 0 ->
          new Heartbeat(
              new Announcement(
                  reader.readBoolean(),
                  reader.readList(
                      input ->
                          new Claim(
                              input.readVarintAsInt(), input.readVarint(), input.readBoolean())),
                  reader.readBoolean(),
                  reader.readList(ByteReader::readString)),
              reader.readLong(),
              reader.readLong());
      case 1 ->
          new Request(
              reader.readLong(),
              reader.readString(),
              reader.readSizedBytes(),
              reader.readList(ByteReader::readVarintAsInt),
              reader.readLong());
      case 2 ->
          new Response(
              reader.readLong(),
              reader.readList(
                  input ->
                      new Outcome(
                          input.readVarintAsInt(), readCode(input), input.readSizedBytes())));
      case 3 -> new Lease(reader.readLong(), reader.readLong());
      default -> throw new MalformedDataException("unknown control message type=" + type);
    };
  }

  private static Code readCode(ByteReader reader) {
    try {
      return Code.valueOf(reader.readString());
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("unknown outcome code in a control response");
    }
  }
}
