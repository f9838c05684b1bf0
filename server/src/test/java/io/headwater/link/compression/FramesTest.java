package io.headwater.link.compression;

import static io.headwater.link.compression.PacketAssertions.assertEqualPackets;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.delta.Deltas;
import io.headwater.delta.RandomInputs;
import io.headwater.link.Packet;
import io.headwater.link.Statement;
import io.headwater.link.Statement.Kind;
import io.headwater.record.Key;
import io.headwater.record.Records;
import io.headwater.record.Version;
import io.headwater.workload.GameData;
import io.headwater.workload.ValueFormat;
import io.headwater.workload.WorkloadConfig;
import io.headwater.workload.WorkloadConfig.Writers;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FramesTest {
  /** Set {@code -Dcodec.seeds} for a longer search. */
  private static final int SEED_COUNT = Integer.getInteger("codec.seeds", 20);

  @AutoClose private final FrameEncoder encoder = new FrameEncoder();
  @AutoClose private final FrameDecoder decoder = new FrameDecoder();

  @Test
  void restoresRandomPacketsWithAnyMixOfEfforts() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      RandomPackets generator = new RandomPackets(new SplittableRandom(seed));
      try (FrameEncoder seedEncoder = new FrameEncoder();
          FrameDecoder seedDecoder = new FrameDecoder()) {
        for (int index = 0; index < 200; index++) {
          List<Packet> packets = generator.createPackets();
          byte[] frame = seedEncoder.encodeFrame(packets, generator.selectEffort());
          assertEqualPackets(seedDecoder.decodeFrame(frame), packets);
        }
      } catch (RuntimeException | AssertionError failure) {
        throw new AssertionError("seed=" + seed, failure);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0 00 007 -0 -07 -7 5-3 a-3 --3 - 1.50 1e-9",
        "999999999999999999 1000000000000000000 -9223372036854775808 000000000000000000000",
        "deadbeef DEADBEEF DeadBeef 0123456789abcdefg xdeadbeef 1234567a",
        "123e4567-e89b-42d3-a456-426614174000 123E4567-E89B-42D3-A456-426614174000",
        "123e4567-e89b-42d3-a456-42661417400",
        "123e4567-e89b-42d3-a456-4266141740001 123e4567-e89b-42d3-a456x426614174000",
        "da39a3ee5e6b4b0d3255bfef95601890afd80709da39a3ee5e6b4b0d3255bfef95601890afd80709",
        "n4bQgYhMfWWaL+qgxVrQFaO/TxsrC4Is0V1sFbDwCgg= n4bQgYhMfWWaL-qgxVrQ+aO_Txs/C4Is0V1sFbDwCgg",
        "naïve 日本語 12 текст, which is long enough to be classified as text"
      })
  void restoresEveryPrefixAndSuffixOfTokens(String text) {
    for (int index = 0; index <= text.length(); index++) {
      transferPayload(text.substring(0, index).getBytes(StandardCharsets.UTF_8));
      transferPayload(text.substring(index).getBytes(StandardCharsets.UTF_8));
    }
  }

  @Test
  void restoresTextAroundModelledLimit() {
    SplittableRandom random = new SplittableRandom(1);
    for (int extra = -1; extra <= 1; extra++) {
      for (int iteration = 0; iteration < 7; iteration++) {
        transferPayload(RandomInputs.createBytes(random, ContentModel.MAX_MODELLED_BYTES + extra));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 100_000, Records.MAX_RECORD_BYTES})
  void addsLittleToIncompressiblePayload(int length) {
    byte[] payload = new byte[length];
    new SplittableRandom(1).nextBytes(payload);

    assertThat(transferPayload(payload)).isLessThan(length + length / 1000 + 64);
  }

  @ParameterizedTest
  @CsvSource({
    "JSON, 30",
    "UNORDERED, 40",
    "NOISY, 85",
    "TEXT, 45",
    "BINARY, 45",
    "INCOMPRESSIBLE, 2100"
  })
  void keepsGameWorkloadWithinByteBudget(ValueFormat format, double maxBytesPerWrite) {
    GameTraffic traffic = new GameTraffic(new WorkloadConfig(7, 10_000, Writers.SESSIONS, format));
    List<List<Packet>> frames =
        Stream.generate(() -> traffic.buildStreamFrame(GameTraffic.STATEMENTS_PER_FRAME))
            .limit(120)
            .toList();

    FrameMeasurement result = FrameMeasurement.measureFrames(frames, 80, Effort.FAST);

    assertThat(result.getBytesPerStatement()).isLessThan(maxBytesPerWrite);
  }

  @Test
  void modelsSmallFramesOfWholeRecordsWithFastEffort() {
    GameTraffic traffic =
        new GameTraffic(new WorkloadConfig(7, 1, Writers.UNIFORM, ValueFormat.JSON));
    List<Statement> profiles =
        IntStream.range(0, 1000)
            .mapToObj(
                id ->
                    traffic.createRepair(
                        Kind.PUT, null, traffic.getWorkload().getData().buildProfile(id, 0)))
            .toList();
    FrameMeasurement result =
        FrameMeasurement.measureFrames(traffic.buildRepairFrames(profiles), 30, Effort.FAST);
    assertThat(result.getBytesPerStatement()).isLessThan(460);
  }

  @Test
  void switchesToZstdForDuplicatesAndBackForOtherRecords() {
    GameTraffic traffic =
        new GameTraffic(new WorkloadConfig(7, 10_000, Writers.UNIFORM, ValueFormat.JSON));
    List<Statement> duplicates = new ArrayList<>();
    List<Statement> distinct = new ArrayList<>();
    for (int id = 0; id < 3000; id++) {
      GameData data = traffic.getWorkload().getData();
      duplicates.add(traffic.createRepair(Kind.PUT, null, data.buildMatch(0)));
      distinct.add(traffic.createRepair(Kind.PUT, null, data.buildMatch(id)));
    }
    List<List<Packet>> frames = new ArrayList<>(traffic.buildRepairFrames(duplicates));
    assertThat(FrameMeasurement.measureFrames(frames, 0, Effort.MAXIMUM).getBytesPerStatement())
        .isLessThan(40);

    frames.addAll(traffic.buildRepairFrames(distinct));
    int firstMeasured = frames.size() - 10;
    assertThat(
            FrameMeasurement.measureFrames(frames, firstMeasured, Effort.MAXIMUM)
                .getBytesPerStatement())
        .isLessThan(300);
  }

  @Test
  void rejectsCorruptFramesOrDecodesThemExactly() {
    int rejectedCount = 0;
    int trialCount = 100 * SEED_COUNT;
    for (int seed = 0; seed < trialCount; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      RandomPackets generator = new RandomPackets(random);
      try (FrameEncoder seedEncoder = new FrameEncoder();
          FrameDecoder seedDecoder = new FrameDecoder()) {
        for (int index = 0; index < seed % 4; index++) {
          seedDecoder.decodeFrame(seedEncoder.encodeFrame(generator.createPackets(), Effort.FAST));
        }
        List<Packet> packets = generator.createPackets();
        byte[] frame = seedEncoder.encodeFrame(packets, generator.selectEffort());
        frame[random.nextInt(frame.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        try {
          byte[] corrupt = random.nextBoolean() ? frame : RandomInputs.editBytes(random, frame);
          assertEqualPackets(seedDecoder.decodeFrame(corrupt), packets);
        } catch (MalformedDataException expected) {
          rejectedCount++;
        }
      }
    }
    assertThat(rejectedCount).isGreaterThan(trialCount * 3 / 4);
  }

  /** Sites with different builds must agree. If this fails, raise the format version. */
  @Test
  void keepsTheFormatOfItsVersionUnchanged() {
    Random random = new Random(1);
    CRC32 checksum = new CRC32();
    byte[] previous = new byte[0];
    for (int index = 0; index < 400; index++) {
      byte[] text =
          "{name: %s, id: %016x, count: %d, time: %d}"
              .formatted(
                  "abc".repeat(random.nextInt(3)),
                  random.nextLong(),
                  random.nextInt(),
                  1000 + index)
              .getBytes(StandardCharsets.US_ASCII);
      byte[] delta = Deltas.encodeDelta(previous, text);
      checksum.update(encoder.encodeFrame(createPackets(Kind.PUT, text), Effort.MAXIMUM));
      checksum.update(encoder.encodeFrame(createPackets(Kind.DELTA, delta), Effort.FAST));
      checksum.update(
          encoder.encodeFrame(createPackets(new byte[] {0, (byte) index}), Effort.FAST));
      previous = text;
    }
    assertThat(checksum.getValue()).isEqualTo(1291391452L);
  }

  @Test
  void rejectsFrameAfterLostFrame() {
    encoder.encodeFrame(createPackets(new byte[] {1}), Effort.FAST);
    byte[] second = encoder.encodeFrame(createPackets(new byte[] {2}), Effort.FAST);

    assertThatThrownBy(() -> decoder.decodeFrame(second))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void rejectsUnknownFormatVersion() {
    byte[] frame = encoder.encodeFrame(List.of(), Effort.FAST);
    frame[0]++;

    assertThatThrownBy(() -> decoder.decodeFrame(frame)).hasMessageContaining("format version");
  }

  @Test
  void rejectsBulkLengthAboveLimit() {
    ByteWriter frame = new ByteWriter().writeByte(FrameEncoder.FORMAT_VERSION).writeByte(0);
    frame.writeVarint(FrameEncoder.MAX_FRAME_BYTES + 1).writeSizedBytes(new byte[8]);

    assertThatThrownBy(() -> decoder.decodeFrame(frame.toByteArray()))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("limit");
  }

  @Test
  void refusesPacketsAboveLimitAndStaysUsable() {
    List<Packet> packets = Collections.nCopies(129, createPackets(new byte[1 << 20]).getFirst());

    assertThatThrownBy(() -> encoder.encodeFrame(packets, Effort.FAST))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("limit");
    transferPayload(new byte[] {1});
  }

  /** Checks that {@code payload} arrives intact, and returns the length of its frame. */
  private int transferPayload(byte[] payload) {
    List<Packet> packets = createPackets(payload);
    byte[] frame = encoder.encodeFrame(packets, Effort.MAXIMUM);
    assertEqualPackets(decoder.decodeFrame(frame), packets);
    return frame.length;
  }

  private static List<Packet> createPackets(byte[] payload) {
    return createPackets(Kind.PUT, payload);
  }

  private static List<Packet> createPackets(Kind kind, byte[] payload) {
    Version version = new Version(1, 1);
    Key key = new Key(new byte[] {'k'});
    Statement statement = new Statement(kind, key, version, null, OptionalInt.empty(), payload);
    return List.of(new Packet(0, 1, 0, new byte[0], List.of(statement)));
  }
}
