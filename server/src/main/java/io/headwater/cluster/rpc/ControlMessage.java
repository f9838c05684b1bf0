package io.headwater.cluster.rpc;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.cluster.model.NodeHealth;
import io.headwater.cluster.model.Resource;
import io.headwater.transport.PeerNetwork;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A message on the control channel. A version byte, a type byte, then the record's components in
 * order, in the encodings of {@link ByteWriter}.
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

  /**
   * What a node has measured in its last sample.
   *
   * @param requestRates the requests per second of the partitions that it leads
   * @param cpuLoad the busy share of its CPUs, or 0 if it is unknown. It ends the heartbeat, and is
   *     omitted with {@link Heartbeat#spareBytes}.
   */
  record Measurements(NodeHealth health, SortedMap<Integer, Integer> requestRates, double cpuLoad) {
    public static final Measurements NONE =
        new Measurements(NodeHealth.UNMEASURED, Collections.emptySortedMap(), 0);

    public long sumRequestRates() {
      return requestRates.values().stream().mapToLong(rate -> rate).sum();
    }

    private void writeTo(ByteWriter writer) {
      Resource slowResource = health.slowResource();
      writer
          .writeVarint(Math.round(100 * health.leaderWeight()))
          .writeString(slowResource == null ? "" : slowResource.name())
          .writeList(
              List.copyOf(new TreeMap<>(health.delays()).entrySet()),
              (delay, output) ->
                  output
                      .writeString(delay.getKey().name())
                      .writeVarint((int) Math.rint(1e6 * delay.getValue())));
      writeMap(requestRates, writer);
    }

    private static Measurements readFrom(ByteReader reader) {
      double weight = Math.min(100, reader.readVarintAsInt()) / 100.0;
      String slowResource = reader.readString();
      Map<Resource, Double> delays = new EnumMap<>(Resource.class);
      reader
          .readList(
              input ->
                  Map.entry(
                      parseConstant(Resource.class, input.readString()),
                      input.readVarintAsInt() / 1e6))
          .forEach(delay -> delays.put(delay.getKey(), delay.getValue()));
      return new Measurements(
          new NodeHealth(
              weight,
              slowResource.isEmpty() ? null : parseConstant(Resource.class, slowResource),
              delays),
          readMap(reader),
          0);
    }
  }

  /**
   * Shows that the sender is alive, and gives a reading of its monotonic clock.
   *
   * @param assignments from the metadata leader, the partitions whose preferred leader is not their
   *     first replica, with that leader
   * @param spareBytes the sender's free space above its reserve, negative if its disk is full. It
   *     is omitted if it is {@link #UNKNOWN_SPARE_BYTES}, as before {@code cluster_version} 2.
   */
  record Heartbeat(
      Announcement announcement,
      Measurements measurements,
      SortedMap<Integer, Integer> assignments,
      long clockOriginId,
      long nanoTime,
      long spareBytes)
      implements ControlMessage {
    public static final long UNKNOWN_SPARE_BYTES = Long.MAX_VALUE;
  }

  /** Measures a round trip. The {@code reply} repeats the reading of the sender's clock. */
  record Probe(boolean reply, long clockOriginId, long nanoTime) implements ControlMessage {}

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
              Measurements measurements,
              SortedMap<Integer, Integer> assignments,
              long clockOriginId,
              long nanoTime,
              long spareBytes) -> {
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
            .writeList(disconnectedSites, (site, output) -> output.writeString(site));
        measurements.writeTo(writer);
        writeMap(assignments, writer);
        writer.writeLong(clockOriginId).writeLong(nanoTime);
        if (spareBytes != Heartbeat.UNKNOWN_SPARE_BYTES) {
          writer.writeLong(spareBytes).writeVarint(Math.round(100 * measurements.cpuLoad()));
        }
      }
      case Probe(boolean reply, long clockOriginId, long nanoTime) ->
          writer.writeByte(4).writeBoolean(reply).writeLong(clockOriginId).writeLong(nanoTime);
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
      case 0 -> readHeartbeat(reader);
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
                          input.readVarintAsInt(),
                          parseConstant(Code.class, input.readString()),
                          input.readSizedBytes())));
      case 3 -> new Lease(reader.readLong(), reader.readLong());
      case 4 -> new Probe(reader.readBoolean(), reader.readLong(), reader.readLong());
      default -> throw new MalformedDataException("unknown control message type=" + type);
    };
  }

  private static Heartbeat readHeartbeat(ByteReader reader) {
    var announcement =
        new Announcement(
            reader.readBoolean(),
            reader.readList(
                input ->
                    new Claim(input.readVarintAsInt(), input.readVarint(), input.readBoolean())),
            reader.readBoolean(),
            reader.readList(ByteReader::readString));
    Measurements measurements = Measurements.readFrom(reader);
    SortedMap<Integer, Integer> assignments = readMap(reader);
    long clockOriginId = reader.readLong();
    long nanoTime = reader.readLong();
    long spareBytes = Heartbeat.UNKNOWN_SPARE_BYTES;
    if (reader.getRemaining() > 0) {
      spareBytes = reader.readLong();
      double cpuLoad = Math.min(100, reader.readVarintAsInt()) / 100.0;
      measurements = new Measurements(measurements.health(), measurements.requestRates(), cpuLoad);
    }
    return new Heartbeat(
        announcement, measurements, assignments, clockOriginId, nanoTime, spareBytes);
  }

  private static void writeMap(SortedMap<Integer, Integer> map, ByteWriter writer) {
    writer.writeList(
        List.copyOf(map.entrySet()),
        (entry, output) -> output.writeVarint(entry.getKey()).writeVarint(entry.getValue()));
  }

  private static SortedMap<Integer, Integer> readMap(ByteReader reader) {
    SortedMap<Integer, Integer> map = new TreeMap<>();
    reader
        .readList(input -> Map.entry(input.readVarintAsInt(), input.readVarintAsInt()))
        .forEach(entry -> map.put(entry.getKey(), entry.getValue()));
    return map;
  }

  private static <E extends Enum<E>> E parseConstant(Class<E> type, String name) {
    try {
      return Enum.valueOf(type, name);
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("unknown " + type.getSimpleName() + " in a control message");
    }
  }
}
