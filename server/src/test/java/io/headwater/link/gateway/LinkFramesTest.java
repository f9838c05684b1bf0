package io.headwater.link.gateway;

import static io.headwater.transport.ClusterVersionRange.SUPPORTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.binary.MalformedDataException;
import io.headwater.link.Bottleneck;
import io.headwater.link.Packet;
import io.headwater.link.RoutedPacket;
import io.headwater.link.RoutedPacket.Route;
import io.headwater.link.SiteLink;
import io.headwater.link.Statement;
import io.headwater.link.compression.Effort;
import io.headwater.record.Key;
import io.headwater.record.Version;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The routes and references in the frames of a relay connection. */
class LinkFramesTest {
  private static final LinkProtocol.Handshake HANDSHAKE =
      new LinkProtocol.Handshake(SUPPORTED, "a", "b", 4);

  @AutoClose private final LinkFrameEncoder encoder = new LinkFrameEncoder(HANDSHAKE);
  @AutoClose private final LinkFrameDecoder decoder = new LinkFrameDecoder(HANDSHAKE, true);
  private int cacheBytes = StatementCache.MAX_BYTES;

  @Test
  void restoresRandomMixturesOfLiteralsAndReferences() {
    var random = new SplittableRandom(1);
    for (int frame = 0; frame < 100; frame++) {
      if (random.nextInt(10) == 0) {
        cacheBytes = List.of(0, 2000, StatementCache.MAX_BYTES).get(random.nextInt(3));
      }
      List<RoutedPacket> packets = new ArrayList<>();
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        List<Statement> statements = new ArrayList<>();
        int sequence = frame * 3 + random.nextInt(1, 20);
        for (int index = random.nextInt(12); index > 0; index--) {
          sequence += random.nextInt(5) == 0 ? random.nextInt(4) : 1;
          statements.add(createStatement(sequence, sequence % 20, random.nextInt(6) == 0));
        }
        packets.add(createPacket(random.nextBoolean() ? "b" : "c", statements));
      }
      transferFrame(packets);
    }
  }

  @Test
  void refersToThePayloadIfOnlyTheHeaderDiffers() {
    transferFrame(List.of(createPacket("b", List.of(createStatement(1, 5000, false)))));
    assertThat(transferFrame(List.of(createPacket("c", List.of(createStatement(1, 5000, true))))))
        .isLessThan(100);
  }

  @Test
  void sendsDifferentPayloadOfTheSameVersionAndLength() {
    Statement statement = createStatement(1, 100, false);
    transferFrame(List.of(createPacket("b", List.of(statement))));
    transferFrame(
        List.of(createPacket("c", List.of(ReferenceRun.replacePayload(statement, new byte[100])))));
  }

  @Test
  void repeatsEvictedStatements() {
    int payloadBytes = StatementCache.MAX_BYTES / 4;
    List<Statement> statements =
        IntStream.rangeClosed(1, 4)
            .mapToObj(sequence -> createStatement(sequence, payloadBytes, false))
            .toList();
    transferFrame(List.of(createPacket("b", statements)));
    assertThat(transferFrame(List.of(createPacket("c", statements))))
        .isBetween(payloadBytes, payloadBytes + 1000);
  }

  @Test
  void rejectsReferenceToUncachedStatement() {
    List<Statement> statements = List.of(createStatement(1, 100, false));
    try (var other = new LinkFrameEncoder(HANDSHAKE)) {
      List<RoutedPacket> packets =
          List.of(createPacket("b", statements), createPacket("b", statements));
      byte[] frame = other.encodeFrame(packets, Effort.FAST, Bottleneck.NONE, cacheBytes).bytes();
      // Bottleneck, four bytes of cache size, route count, packet count, two run counts and
      // literalCount precede
      // numberOffset.
      frame[10] = 2;
      assertThatThrownBy(() -> decoder.decodeFrame(frame))
          .isInstanceOf(MalformedDataException.class)
          .hasMessageContaining("statement 1, which is not cached");
    }
  }

  @Test
  void rejectsCacheAboveTheLimit() {
    cacheBytes = StatementCache.MAX_BYTES + 1;
    assertThatThrownBy(() -> transferFrame(List.of(createPacket("b", List.of()))))
        .hasMessageContaining("cacheBytes=33554433");
  }

  @Test
  void rejectsRouteWithTwoRelays() {
    var packet =
        new RoutedPacket(
            new Route("c", "d"),
            new Packet(0, 0, 0, new byte[0], List.of()),
            SiteLink.Traffic.STREAM);
    assertThatThrownBy(() -> transferFrame(List.of(packet)))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("from c to d");
  }

  @Test
  void rejectsRelayedPacketUnlessRoutingIsEnabled() {
    List<RoutedPacket> packets = List.of(createPacket("c", List.of()));
    byte[] frame = encoder.encodeFrame(packets, Effort.FAST, Bottleneck.NONE, cacheBytes).bytes();
    try (var refusingDecoder = new LinkFrameDecoder(HANDSHAKE, false)) {
      assertThatThrownBy(() -> refusingDecoder.decodeFrame(frame))
          .hasMessageContaining("replication.routing is false");
    }
  }

  /** Checks that {@code packets} are decoded exactly, and returns the length of their frame. */
  private int transferFrame(List<RoutedPacket> packets) {
    byte[] frame = encoder.encodeFrame(packets, Effort.FAST, Bottleneck.LINK, cacheBytes).bytes();
    assertThat(decoder.decodeFrame(frame))
        .usingRecursiveComparison()
        .withEqualsForType(Arrays::equals, byte[].class)
        .withEqualsForType(Key::equals, Key.class)
        .isEqualTo(new LinkFrameDecoder.Frame(packets, Bottleneck.LINK));
    return frame.length;
  }

  private static RoutedPacket createPacket(String sink, List<Statement> statements) {
    var packet = new Packet(3, sink.hashCode(), 0, new byte[] {1}, statements);
    return new RoutedPacket(new Route("a", sink), packet, SiteLink.Traffic.STREAM);
  }

  private static Statement createStatement(int sequence, int payloadBytes, boolean hasKey) {
    byte[] payload = new byte[payloadBytes];
    new SplittableRandom(sequence).nextBytes(payload);
    var version = new Version(1, sequence);
    Key key = hasKey ? new Key(("key:" + sequence).getBytes(StandardCharsets.UTF_8)) : null;
    return new Statement(Statement.Kind.PUT, key, version, null, OptionalInt.empty(), payload);
  }
}
