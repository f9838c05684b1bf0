package io.headwater.link.gateway;

import static io.headwater.binary.ParserFuzzer.fuzzParser;
import static io.headwater.transport.ClusterVersionRange.SUPPORTED;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.link.Packet;
import io.headwater.link.RoutedPacket;
import io.headwater.link.RoutedPacket.Route;
import io.headwater.link.SiteLink.Traffic;
import io.headwater.link.Statement;
import io.headwater.link.gateway.LinkProtocol.GatewayMessage;
import io.headwater.link.gateway.LinkProtocol.Handshake;
import io.headwater.link.gateway.LinkProtocol.RouteProbe;
import io.headwater.link.gateway.LinkProtocol.Status;
import io.headwater.record.Key;
import io.headwater.record.Version;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The codec's tests cover the content of frames. */
class LinkProtocolFuzzTest {
  @Test
  void rejectsOrPreservesEveryHandshake() {
    fuzzParser(
        input -> {
          Handshake handshake = Handshake.decode(input);
          assertThat(Handshake.decode(handshake.encode())).isEqualTo(handshake);
          return handshake.senderSite().length();
        },
        new Handshake(SUPPORTED, "site-a", "site-b", 256).encode());
  }

  @Test
  void rejectsOrPreservesEveryGatewayMessage() {
    fuzzParser(
        input -> {
          GatewayMessage message = GatewayMessage.decode(input);
          assertThat(GatewayMessage.decode(message.encode())).isEqualTo(message);
          return message instanceof Status status && status.arrivalMicros() == Status.NO_ARRIVAL;
        },
        new Status(1, 1000).encode());
  }

  @Test
  void rejectsOrPreservesEveryProbe() {
    fuzzParser(
        input -> {
          RouteProbe probe = RouteProbe.decode(input);
          assertThat(RouteProbe.decode(probe.encode())).isEqualTo(probe);
          return probe.route().originSite().length();
        },
        new RouteProbe(new Route("site-a", "site-c"), 7, 1000).encode());
  }

  @Test
  void rejectsOrPreservesEveryPriorityChunk() {
    fuzzParser(
        input -> {
          RoutedPacket packet = LinkProtocol.decodePriorityChunk(input);
          byte[] encoded = LinkProtocol.encodePriorityChunk(packet);
          assertThat(LinkProtocol.encodePriorityChunk(LinkProtocol.decodePriorityChunk(encoded)))
              .isEqualTo(encoded);
          return packet.route().originSite().length();
        },
        LinkProtocol.encodePriorityChunk(
            new RoutedPacket(
                new Route("site-a", "site-c"),
                new Packet(0, 2, 3, new byte[2], List.of()),
                Traffic.STREAM)));
  }

  @Test
  void rejectsOrPreservesEveryForwardedPacket() {
    var statement =
        new Statement(
            Statement.Kind.DELTA,
            new Key(new byte[2]),
            Version.ZERO,
            Version.ZERO,
            OptionalInt.of(1),
            new byte[2]);
    Set<Statement.Kind> kinds = new HashSet<>();

    fuzzParser(
        input -> {
          Packet packet = ForwardCodec.readPacket(new ByteReader(input));
          byte[] encoded = encodePacket(packet);
          assertThat(encodePacket(ForwardCodec.readPacket(new ByteReader(encoded))))
              .isEqualTo(encoded);
          packet.statements().forEach(parsed -> kinds.add(parsed.kind()));
          return packet.statements().size();
        },
        encodePacket(new Packet(1, 2, 3, new byte[2], List.of(statement))));

    assertThat(kinds).containsExactlyInAnyOrder(Statement.Kind.values());
  }

  private static byte[] encodePacket(Packet packet) {
    var writer = new ByteWriter();
    ForwardCodec.writePacket(packet, writer);
    return writer.toByteArray();
  }
}
