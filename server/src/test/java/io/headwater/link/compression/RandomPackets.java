package io.headwater.link.compression;

import io.headwater.binary.ByteWriter;
import io.headwater.delta.Deltas;
import io.headwater.delta.EditWriter;
import io.headwater.delta.RandomInputs;
import io.headwater.link.Packet;
import io.headwater.link.Statement;
import io.headwater.link.Statement.Kind;
import io.headwater.record.Key;
import io.headwater.record.Version;
import java.util.List;
import java.util.OptionalInt;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Generates packets with every combination of fields, extreme numbers and invalid deltas. Payloads
 * are often variants of a few templates, so that the models reach their confident states.
 */
final class RandomPackets {
  private static final List<Kind> KINDS = List.of(Kind.values());
  private static final long[] EXTREMES = {0, 1, -1, Long.MIN_VALUE, Long.MAX_VALUE};

  private final RandomGenerator random;
  private final List<byte[]> templates;
  private Version version = Version.ZERO;

  RandomPackets(RandomGenerator random) {
    this.random = random;
    templates = Stream.generate(() -> createBytes(11)).limit(4).toList();
  }

  Effort selectEffort() {
    return List.of(Effort.values()).get(random.nextInt(Effort.values().length));
  }

  List<Packet> createPackets() {
    return Stream.generate(this::createPacket).limit(random.nextInt(5)).toList();
  }

  private Packet createPacket() {
    List<Statement> statements =
        Stream.generate(this::createStatement).limit(random.nextInt(20)).toList();
    return new Packet(
        (int) createNumber(), createNumber(), createNumber(), createBytes(9), statements);
  }

  private Statement createStatement() {
    version = random.nextBoolean() ? version.getNext() : createVersion();
    return new Statement(
        KINDS.get(random.nextInt(KINDS.size())),
        random.nextBoolean() ? null : createKey(),
        version,
        random.nextBoolean() ? null : createVersion(),
        random.nextBoolean() ? OptionalInt.empty() : OptionalInt.of(random.nextInt()),
        createPayload(),
        random.nextBoolean());
  }

  private byte[] createPayload() {
    byte[] template = templates.get(random.nextInt(templates.size()));
    byte[] variant = RandomInputs.editBytes(random, template);
    return switch (random.nextInt(7)) {
      case 0 -> createBytes(12);
      case 1 -> variant;
      case 2 -> Deltas.encodeDelta(template, variant);
      case 3 -> RandomInputs.editBytes(random, Deltas.encodeDelta(template, variant));
      case 4 -> createExtremeDelta();
      case 5 -> new ByteWriter().writeBytes(template).writeBytes(createBytes(3)).toByteArray();
      default -> template;
    };
  }

  private byte[] createExtremeDelta() {
    EditWriter writer = new EditWriter();
    writer.writeAddition(random.nextInt(1 << 25), createNumber());
    writer.writeLiteral(random.nextInt(3), createNumber(), new byte[2], 0, random.nextInt(3));
    return writer.toByteArray();
  }

  private Version createVersion() {
    return new Version(random.nextBoolean() ? version.epoch() : createNumber(), createNumber());
  }

  private long createNumber() {
    return random.nextBoolean()
        ? EXTREMES[random.nextInt(EXTREMES.length)]
        : random.nextLong() >> random.nextInt(Long.SIZE);
  }

  private byte[] createBytes(int maxLengthBits) {
    return RandomInputs.createBytes(random, random.nextInt(1 << random.nextInt(maxLengthBits)));
  }

  private Key createKey() {
    var key = new Key(createBytes(7));
    return key.getHash() % 4 == 0 ? key.withSuffix(new byte[] {1, (byte) key.getLeaf()}) : key;
  }
}
