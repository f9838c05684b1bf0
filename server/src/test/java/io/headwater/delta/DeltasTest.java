package io.headwater.delta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.record.Records;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeltasTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void restoresRandomlyEditedRecords() {
    for (int iteration = 0; iteration < 20_000; iteration++) {
      byte[] base = RandomInputs.createBytes(random, random.nextInt(1 << random.nextInt(13)));
      byte[] target = RandomInputs.editBytes(random, base);
      assertThat(Deltas.applyDelta(base, Deltas.encodeDelta(base, target))).isEqualTo(target);
      byte[] delta = BlockSignatures.encodeDelta(BlockSignatures.computeSignatures(base), target);
      assertThat(Deltas.applyDelta(base, delta)).isEqualTo(target);
    }
  }

  @Test
  void encodesSwappedHalvesOfLargestRecordAsCopies() {
    byte[] base = new byte[Records.MAX_RECORD_BYTES];
    random.nextBytes(base);
    int half = base.length / 2;
    byte[] target =
        new ByteWriter()
            .writeBytes(base, half, base.length - half)
            .writeBytes(base, 0, half)
            .toByteArray();

    byte[] delta = Deltas.encodeDelta(base, target);

    assertThat(delta.length).isLessThan(64);
    assertThat(Arrays.equals(Deltas.applyDelta(base, delta), target)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "0, 1", "40, 0", "0, 40", "0, 2000", "2000, 0"})
  void deltaOfLargeRecordHasTheSizeOfItsInsertions(int insertedCount, int removedCount) {
    List<String> entries =
        new ArrayList<>(IntStream.range(0, 50_000).mapToObj(index -> "member:" + index).toList());
    byte[] base = String.join(",", entries).getBytes(StandardCharsets.US_ASCII);
    for (int edit = 0; edit < 3; edit++) {
      int index = random.nextInt(40_000);
      entries.subList(index, index + removedCount).clear();
      entries.addAll(
          index,
          random
              .ints(insertedCount, 100_000, 999_999)
              .mapToObj(number -> "member:" + number)
              .toList());
    }
    byte[] target = String.join(",", entries).getBytes(StandardCharsets.US_ASCII);

    byte[] delta = Deltas.encodeDelta(base, target);

    assertThat(delta.length).isLessThan(3 * 14 * insertedCount + 256);
    assertThat(Arrays.equals(Deltas.applyDelta(base, delta), target)).isTrue();
  }

  /** The second half of the target contains blocks from random offsets of the base. */
  @ParameterizedTest
  @CsvSource({"1, 20000", "200, 2000"})
  void findsBlocksOfLargeBaseAfterUnrelatedBytes(int blockCount, int blockBytes) {
    byte[] base = new byte[1 << 20];
    byte[] target = new byte[1 << 20];
    random.nextBytes(base);
    random.nextBytes(target);
    assertThat(Arrays.equals(Deltas.applyDelta(base, Deltas.encodeDelta(base, target)), target))
        .isTrue();
    for (int index = 0; index < blockCount; index++) {
      int baseOffset = random.nextInt(base.length - blockBytes);
      System.arraycopy(
          base, baseOffset, target, target.length / 2 + index * blockBytes, blockBytes);
    }

    byte[] delta = Deltas.encodeDelta(base, target);

    assertThat(delta.length).isLessThan(target.length - blockCount * blockBytes * 9 / 10);
    assertThat(Arrays.equals(Deltas.applyDelta(base, delta), target)).isTrue();
  }

  @Test
  void findsShiftedBlocksBySignature() {
    byte[] base = new byte[3000];
    random.nextBytes(base);
    byte[] target = new ByteWriter().writeInt(7).writeBytes(base).toByteArray();

    byte[] delta = BlockSignatures.encodeDelta(BlockSignatures.computeSignatures(base), target);

    assertThat(delta.length).isLessThan(16);
    assertThat(Deltas.applyDelta(base, delta)).isEqualTo(target);
  }

  @Test
  void rejectsCopyPastEndOfBase() {
    byte[] base = new byte[100];
    byte[] target = base.clone();
    target[90] = 1;
    byte[] delta = Deltas.encodeDelta(base, target);

    assertThatThrownBy(() -> Deltas.applyDelta(new byte[50], delta))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("baseLength=50");
  }

  @ParameterizedTest
  @CsvSource({
    "a=1790000099999;, a=1790000100001;",
    "a=9;b=10;, a=10;b=9;",
    "a=0099;, a=0100;",
    "a=1, a=999999999999999999",
    "a=1000000000000000000;, a=1000000000000000001;",
    "a=5;tail, a=6"
  })
  void restoresChangedNumbers(String baseText, String targetText) {
    byte[] base = baseText.getBytes(StandardCharsets.US_ASCII);
    byte[] target = targetText.getBytes(StandardCharsets.US_ASCII);

    assertThat(Deltas.applyDelta(base, Deltas.encodeDelta(base, target))).isEqualTo(target);
  }

  @ParameterizedTest
  @CsvSource({"x, 1", "07, 1", "5, -6", "999999999999999999, 1", "5, 9223372036854775807"})
  void rejectsAdditionThatDoesNotFitBase(String baseText, long difference) {
    EditWriter writer = new EditWriter();
    writer.writeAddition(0, difference);
    byte[] base = baseText.getBytes(StandardCharsets.US_ASCII);

    assertThatThrownBy(() -> Deltas.applyDelta(base, writer.toByteArray()))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("cannot add");
  }

  @Test
  void rejectsTargetAboveRecordLimit() {
    byte[] base = new byte[1 << 20];
    ByteWriter delta = new ByteWriter().writeByte(EditWriter.FORMAT_VERSION);
    for (int copy = 0; copy < 5000; copy++) {
      delta.writeVarint(4L * base.length + EditWriter.SPLICE);
      delta.writeSignedVarint(-base.length).writeVarint(0);
    }

    assertThatThrownBy(() -> Deltas.applyDelta(base, delta.toByteArray()))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("limit");
  }

  @Test
  void reportsCorruptDeltasAndSignaturesAsMalformed() {
    int rejectedCount = 0;
    for (int iteration = 0; iteration < 20_000; iteration++) {
      byte[] base = RandomInputs.createBytes(random, random.nextInt(500));
      byte[] target = RandomInputs.editBytes(random, base);
      try {
        byte[] delta =
            iteration % 2 == 0
                ? RandomInputs.editBytes(random, Deltas.encodeDelta(base, target))
                : BlockSignatures.encodeDelta(
                    RandomInputs.editBytes(random, BlockSignatures.computeSignatures(base)),
                    target);
        Deltas.applyDelta(base, delta);
      } catch (MalformedDataException expected) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isGreaterThan(10_000);
  }
}
