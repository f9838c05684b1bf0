package io.headwater.replication.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CoverageTest {
  private static final long STREAM_SEQUENCE = 1000;
  private static final Version STREAM_POSITION = new Version(1, STREAM_SEQUENCE);

  @Test
  void matchesAnArrayOfLeavesAfterRandomUpdatesAndEncoding() {
    SplittableRandom random = new SplittableRandom(1);
    Coverage coverage = new Coverage();
    coverage.closeGap(LeafRange.ALL);
    long[] expected = new long[Key.LEAF_COUNT];
    Arrays.fill(expected, STREAM_SEQUENCE);
    for (int step = 0; step < 200; step++) {
      int start = random.nextInt(Key.LEAF_COUNT);
      LeafRange range = new LeafRange(start, random.nextInt(start, Key.LEAF_COUNT) + 1);
      long sequence = random.nextBoolean() ? STREAM_SEQUENCE : random.nextLong(STREAM_SEQUENCE);
      if (sequence == STREAM_SEQUENCE) {
        coverage.closeGap(range);
      } else {
        coverage.openGap(range, new Version(1, sequence));
      }
      for (int leaf = range.start(); leaf < range.end(); leaf++) {
        expected[leaf] =
            sequence == STREAM_SEQUENCE ? sequence : Math.min(sequence, expected[leaf]);
      }
      ByteWriter writer = new ByteWriter();
      coverage.writeTo(writer);
      Coverage decoded = Coverage.readFrom(new ByteReader(writer.toByteArray()));

      long[] actual = new long[Key.LEAF_COUNT];
      Arrays.setAll(actual, leaf -> decoded.getCompletePosition(leaf, STREAM_POSITION).sequence());
      long oldest = Arrays.stream(expected).min().orElseThrow();
      assertThat(actual).isEqualTo(expected);
      assertThat(decoded.getCompletePosition(STREAM_POSITION).sequence()).isEqualTo(oldest);
      assertThat(expected[decoded.findOldestLeaf()]).isEqualTo(oldest);
      assertThat(decoded.hasGap()).isEqualTo(oldest < STREAM_SEQUENCE);
    }
  }

  @Test
  void emptySinkHasAGapEverywhere() {
    Coverage coverage = new Coverage();

    assertThat(coverage.getCompletePosition(STREAM_POSITION)).isEqualTo(Version.ZERO);
    assertThat(coverage.getCurrentFraction()).isZero();
    coverage.closeGap(new LeafRange(0, Key.LEAF_COUNT / 4));
    assertThat(coverage.getCurrentFraction()).isEqualTo(0.25);
  }
}
