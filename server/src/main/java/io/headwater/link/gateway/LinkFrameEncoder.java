package io.headwater.link.gateway;

import io.headwater.binary.ByteWriter;
import io.headwater.link.Bottleneck;
import io.headwater.link.Packet;
import io.headwater.link.RoutedPacket;
import io.headwater.link.RoutedPacket.Route;
import io.headwater.link.Statement;
import io.headwater.link.compression.Effort;
import io.headwater.link.compression.FrameEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Adds routes and references to the frames of one connection. Not thread-safe.
 *
 * <pre>
 * 1 byte      the sender's {@link Bottleneck}
 * varint      the size of the {@link StatementCache} in bytes; 0 discards the cache
 * list        routes used for the first time: originSite:string | destinationSite:string
 * list        only with a cache: for each packet, a list of {@link ReferenceRun}s
 * rest        a frame of {@link FrameEncoder}
 * </pre>
 *
 * Routes are numbered from 0, which is the connection's own. A packet is encoded with {@code
 * partition + partitionCount * routeNumber}, so the codec predicts each session separately.
 * Statements that refer to no cache entry are cached at the end of their packet.
 */
final class LinkFrameEncoder implements AutoCloseable {
  /**
   * An encoded frame.
   *
   * @param literalBytes for each packet, its uncompressed bytes that references did not replace
   */
  record Frame(byte[] bytes, List<Long> literalBytes) {}

  /** A reference costs up to 5 bytes, and a shorter payload compresses to less. */
  private static final int MIN_REFERENCED_PAYLOAD_BYTES = 8;

  private static final byte[] EMPTY_PAYLOAD = new byte[0];

  private final FrameEncoder encoder = new FrameEncoder();
  private final List<Route> routes = new ArrayList<>();
  private final int partitionCount;
  private @Nullable StatementCache cache;
  private long nextReferenceNumber;

  LinkFrameEncoder(LinkProtocol.Handshake handshake) {
    routes.add(new Route(handshake.senderSite(), handshake.gatewaySite()));
    partitionCount = handshake.partitionCount();
  }

  Frame encodeFrame(
      List<RoutedPacket> packets, Effort effort, Bottleneck bottleneck, int cacheBytes) {
    cache = StatementCache.resizeCache(cache, cacheBytes, /* searchable= */ true);
    int knownRouteCount = routes.size();
    List<Packet> reducedPackets = new ArrayList<>();
    List<List<ReferenceRun>> runsByPacket = new ArrayList<>();
    for (RoutedPacket routed : packets) {
      if (!routes.contains(routed.route())) {
        routes.add(routed.route());
      }
      Packet packet = routed.packet();
      List<ReferenceRun> runs = new ArrayList<>();
      runsByPacket.add(runs);
      reducedPackets.add(
          new Packet(
              packet.partition() + partitionCount * routes.indexOf(routed.route()),
              packet.sessionId(),
              packet.offset(),
              packet.control(),
              cache == null ? packet.statements() : replaceCachedStatements(cache, packet, runs)));
    }
    ByteWriter frame = new ByteWriter().writeEnum(bottleneck).writeVarint(cacheBytes);
    frame.writeList(
        routes.subList(knownRouteCount, routes.size()),
        (route, writer) ->
            writer.writeString(route.originSite()).writeString(route.destinationSite()));
    if (cache != null) {
      frame.writeList(
          runsByPacket, (runs, writer) -> writer.writeList(runs, ReferenceRun::writeTo));
    }
    return new Frame(
        frame.writeBytes(encoder.encodeFrame(reducedPackets, effort)).toByteArray(),
        reducedPackets.stream().map(Packet::estimateBytes).toList());
  }

  @Override
  public void close() {
    encoder.close();
  }

  /**
   * Returns what remains of the statements of {@code packet}, and adds the rest to {@code runs}.
   */
  private List<Statement> replaceCachedStatements(
      StatementCache cache, Packet packet, List<ReferenceRun> runs) {
    List<Statement> remaining = new ArrayList<>();
    List<Statement> literals = new ArrayList<>();
    int literalCount = 0;
    for (Statement statement : packet.statements()) {
      long number = cache.findCandidate(packet.partition(), statement);
      Statement cached = cache.getStatement(number);
      boolean payloadOnly = cached == null || !hasEqualHeader(cached, statement);
      if (cached == null
          || !Arrays.equals(cached.payload(), statement.payload())
          || (payloadOnly && statement.payload().length < MIN_REFERENCED_PAYLOAD_BYTES)) {
        remaining.add(statement);
        literals.add(statement);
        literalCount++;
        continue;
      }
      if (payloadOnly) {
        remaining.add(ReferenceRun.replacePayload(statement, EMPTY_PAYLOAD));
      }
      if (!runs.isEmpty()
          && literalCount == 0
          && number == nextReferenceNumber
          && runs.getLast().payloadOnly() == payloadOnly) {
        runs.add(runs.removeLast().extendRun());
      } else {
        runs.add(new ReferenceRun(literalCount, number - nextReferenceNumber, 1, payloadOnly));
      }
      literalCount = 0;
      nextReferenceNumber = number + 1;
    }
    literals.forEach(statement -> cache.addStatement(packet.partition(), statement));
    return remaining;
  }

  private static boolean hasEqualHeader(Statement first, Statement second) {
    return first.kind() == second.kind()
        && Objects.equals(first.key(), second.key())
        && first.version().equals(second.version())
        && Objects.equals(first.baseVersion(), second.baseVersion())
        && first.checksum().equals(second.checksum())
        && first.transactional() == second.transactional();
  }
}
