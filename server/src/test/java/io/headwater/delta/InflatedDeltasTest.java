package io.headwater.delta;

import static io.headwater.binary.ParserFuzzer.fuzzParser;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.binary.MalformedDataException;
import io.headwater.record.Records;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InflatedDeltasTest {
  private static final int FIELD_COUNT = 200;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9})
  void reproducesZlibValuesOfEveryLevel(int level) {
    assertSmallDelta(
        createZlibRecord(buildDocument(1, FIELD_COUNT), level, Deflater.DEFAULT_STRATEGY),
        createZlibRecord(buildDocument(200, FIELD_COUNT), level, Deflater.DEFAULT_STRATEGY));
  }

  @Test
  void reproducesAGzipValueThatGainsAnExpiryTime() throws IOException {
    assertSmallDelta(
        createGzipRecord(1, Records.NO_EXPIRY, 6), createGzipRecord(200, 1_800_000_000_000L, 6));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9})
  void reproducesGzipValuesOfEveryLevel(int level) throws IOException {
    assertSmallDelta(
        createGzipRecord(1, Records.NO_EXPIRY, level),
        createGzipRecord(200, Records.NO_EXPIRY, level));
  }

  @Test
  void returnsNoDeltaUnlessItReproducesTheTarget() {
    byte[] base = createZlibRecord(1);
    byte[] target = createZlibRecord(200);
    byte[] wrongChecksum = target.clone();
    wrongChecksum[target.length - 1]++;

    assertThat(
            List.of(
                createForeignRecord(),
                wrongChecksum,
                Arrays.copyOf(target, target.length / 2),
                Arrays.copyOf(target, target.length + 1),
                createZlibRecord(new byte[10 << 20], 6, Deflater.DEFAULT_STRATEGY)))
        .allMatch(record -> InflatedDeltas.encodeDelta(base, record, record.length) == null);
  }

  @Test
  void backsOffForAnotherCompressorAndRecovers() {
    var encoder = new InflatedDeltas();
    byte[] base = createZlibRecord(1);
    byte[] target = createZlibRecord(200);
    for (int count = 0; count < 100; count++) {
      assertThat(encoder.encodeWithBackoff(base, createForeignRecord(), target.length)).isNull();
    }

    List<Boolean> encoded =
        IntStream.range(0, 100)
            .mapToObj(_ -> encoder.encodeWithBackoff(base, target, target.length) != null)
            .toList();

    assertThat(encoded).startsWith(false).endsWith(true).isSorted();
  }

  @Test
  void rejectsInvalidDeltasAndBases() {
    byte[] base = createZlibRecord(buildDocument(1, 2), 6, Deflater.DEFAULT_STRATEGY);
    byte[] target = createZlibRecord(buildDocument(200, 2), 6, Deflater.DEFAULT_STRATEGY);
    byte[] delta = InflatedDeltas.encodeDelta(base, target, Integer.MAX_VALUE);

    assertThatThrownBy(() -> Deltas.applyDelta(new byte[100], delta))
        .isInstanceOf(MalformedDataException.class);
    assertThat(fuzzParser(input -> Arrays.equals(Deltas.applyDelta(base, input), target), delta))
        .contains(true, false);
  }

  private static void assertSmallDelta(byte[] base, byte[] target) {
    byte[] delta = InflatedDeltas.encodeDelta(base, target, target.length);

    assertThat(delta).hasSizeLessThan(32);
    assertThat(Deltas.applyDelta(base, delta)).isEqualTo(target);
  }

  private static byte[] buildDocument(int score, int fieldCount) {
    return new Random(1)
        .ints(fieldCount, 0, 100_000)
        .mapToObj(number -> "field=" + number)
        .collect(Collectors.joining(",", "score=" + score + ",", ""))
        .getBytes(US_ASCII);
  }

  private static byte[] createForeignRecord() {
    return createZlibRecord(buildDocument(200, FIELD_COUNT), 6, Deflater.FILTERED);
  }

  private static byte[] createZlibRecord(int score) {
    return createZlibRecord(buildDocument(score, FIELD_COUNT), 6, Deflater.DEFAULT_STRATEGY);
  }

  private static byte[] createZlibRecord(byte[] content, int level, int strategy) {
    try (var deflater = new Deflater(level)) {
      deflater.setStrategy(strategy);
      byte[] value = new byte[content.length + 100];
      // The first call only applies the strategy.
      int length = deflater.deflate(value);
      deflater.setInput(content);
      deflater.finish();
      length += deflater.deflate(value, length, value.length - length);
      return Records.createRecord(0, Records.NO_EXPIRY, value, 0, length);
    }
  }

  private static byte[] createGzipRecord(int score, long expiryMillis, int level)
      throws IOException {
    var value = new ByteArrayOutputStream();
    try (var output =
        new GZIPOutputStream(value) {
          {
            def.setLevel(level);
          }
        }) {
      output.write(buildDocument(score, FIELD_COUNT));
    }
    return Records.createRecord(0, expiryMillis, value.toByteArray(), 0, value.size());
  }
}
