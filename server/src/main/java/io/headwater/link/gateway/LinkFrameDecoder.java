package io.headwater.link.gateway;

import io.headwater.binary.ByteReader;
import io.headwater.binary.MalformedDataException;
import io.headwater.link.Bottleneck;
import io.headwater.link.Packet;
import io.headwater.link.RoutedPacket;
import io.headwater.link.RoutedPacket.Route;
import io.headwater.link.SiteLink;
import io.headwater.link.Statement;
import io.headwater.link.compression.FrameDecoder;
import io.headwater.link.compression.FrameEncoder;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes the frames of one {@link LinkFrameEncoder}, in order. Not thread-safe. */
final class LinkFrameDecoder implements AutoCloseable {
  /** A decoded frame, and what limited its sender. */
  record Frame(List<RoutedPacket> packets, Bottleneck bottleneck) {}

  private static final int MAX_ROUTE_COUNT = 1024;

  private final FrameDecoder decoder = new FrameDecoder();
  private final List<Route> routes = new ArrayList<>();
  private final LinkProtocol.Handshake handshake;
  private final boolean relayAccepted;
  private @Nullable StatementCache cache;
  private long nextReferenceNumber;
  private long referencedBytes;

  /** Unless {@code relayAccepted}, the sender may speak only for its own site, to this one. */
  LinkFrameDecoder(LinkProtocol.Handshake handshake, boolean relayAccepted) {
    this.relayAccepted = relayAccepted;
    this.handshake = handshake;
    routes.add(new Route(handshake.senderSite(), handshake.gatewaySite()));
  }

  /** Throws {@link MalformedDataException} for an invalid frame; the connection must then end. */
  Frame decodeFrame(byte[] frame) {
    var reader = new ByteReader(frame);
    Bottleneck bottleneck = reader.readEnum(Bottleneck.values());
    int cacheBytes = reader.readVarintAsInt();
    if (cacheBytes > StatementCache.MAX_BYTES) {
      throw new MalformedDataException(
          "frame has cacheBytes=%d; the limit is %d"
              .formatted(cacheBytes, StatementCache.MAX_BYTES));
    }
    cache = StatementCache.resizeCache(cache, cacheBytes, /* searchable= */ false);
    reader
        .readList(input -> new Route(input.readString(), input.readString()))
        .forEach(this::addRoute);
    List<List<ReferenceRun>> runsByPacket =
        cache == null
            ? List.of()
            : reader.readList(input -> input.readList(ReferenceRun::readFrom));
    List<Packet> reducedPackets = decoder.decodeFrame(reader.readBytes(reader.getRemaining()));
    if (cache != null && runsByPacket.size() != reducedPackets.size()) {
      throw new MalformedDataException(
          "frame has references for %d packets; expected %d"
              .formatted(runsByPacket.size(), reducedPackets.size()));
    }
    referencedBytes = 0;
    List<RoutedPacket> packets = new ArrayList<>();
    for (Packet reduced : reducedPackets) {
      int routeNumber = Math.floorDiv(reduced.partition(), handshake.partitionCount());
      if (routeNumber < 0 || routeNumber >= routes.size()) {
        throw new MalformedDataException(
            "packet has partition=%d; partition_count is %d and the connection has %d routes"
                .formatted(reduced.partition(), handshake.partitionCount(), routes.size()));
      }
      int partition = reduced.partition() % handshake.partitionCount();
      List<Statement> statements =
          cache == null
              ? reduced.statements()
              : restoreStatements(
                  cache, partition, reduced.statements(), runsByPacket.get(packets.size()));
      var packet =
          new Packet(
              partition, reduced.sessionId(), reduced.offset(), reduced.control(), statements);
      packets.add(new RoutedPacket(routes.get(routeNumber), packet, SiteLink.Traffic.STREAM));
    }
    return new Frame(packets, bottleneck);
  }

  @Override
  public void close() {
    decoder.close();
  }

  /** A route starts or ends with this connection, so a packet is relayed at most once. */
  private void addRoute(Route route) {
    if (!relayAccepted) {
      throw new MalformedDataException(
          "frame has relayed packets, but replication.routing is false");
    }
    boolean isFirstHop = route.originSite().equals(handshake.senderSite());
    boolean isLastHop = route.destinationSite().equals(handshake.gatewaySite());
    if (isFirstHop == isLastHop || routes.size() >= MAX_ROUTE_COUNT) {
      throw new MalformedDataException(
          "frame adds route number %d from %s to %s; expected a relay route of this connection"
              .formatted(routes.size(), route.originSite(), route.destinationSite()));
    }
    routes.add(route);
  }

  private List<Statement> restoreStatements(
      StatementCache cache, int partition, List<Statement> remaining, List<ReferenceRun> runs) {
    List<Statement> statements = new ArrayList<>();
    List<Statement> literals = new ArrayList<>();
    Iterator<Statement> source = remaining.iterator();
    for (ReferenceRun run : runs) {
      for (int index = 0; index < run.literalCount(); index++) {
        literals.add(takeStatement(source));
        statements.add(literals.getLast());
      }
      nextReferenceNumber += run.numberOffset();
      for (int index = 0; index < run.length(); index++) {
        Statement cached = resolveReference(cache, nextReferenceNumber++);
        statements.add(
            run.payloadOnly()
                ? ReferenceRun.replacePayload(takeStatement(source), cached.payload())
                : cached);
      }
    }
    while (source.hasNext()) {
      literals.add(source.next());
      statements.add(literals.getLast());
    }
    literals.forEach(statement -> cache.addStatement(partition, statement));
    return statements;
  }

  private Statement resolveReference(StatementCache cache, long number) {
    Statement cached = cache.getStatement(number);
    if (cached == null) {
      throw new MalformedDataException(
          "frame refers to statement " + number + ", which is not cached");
    }
    referencedBytes += cached.estimateBytes();
    if (referencedBytes > FrameEncoder.MAX_FRAME_BYTES) {
      throw new MalformedDataException(
          "frame refers to more than the limit of " + FrameEncoder.MAX_FRAME_BYTES + " bytes");
    }
    return cached;
  }

  private static Statement takeStatement(Iterator<Statement> source) {
    if (!source.hasNext()) {
      throw new MalformedDataException("packet has fewer statements than its references require");
    }
    return source.next();
  }
}
