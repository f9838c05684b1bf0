package io.headwater.hashtree;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SetSketchTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 10, 1000})
  void revealsDifferencesWithSizeIndependentOfTheSets(int differenceCount) {
    long[] shared = random.longs(50_000).toArray();
    long[] remoteOnly = random.longs(differenceCount).toArray();
    long[] localOnly = random.longs(differenceCount).toArray();

    byte[] sketch =
        SetSketch.encodeSketch(concatenate(shared, remoteOnly), 16 + 4 * differenceCount);

    assertThat(sketch).hasSize(12 * (16 + 4 * differenceCount));
    assertThat(SetSketch.decodeDifference(sketch, concatenate(shared, localOnly)))
        .containsExactlyInAnyOrder(concatenate(remoteOnly, localOnly));
  }

  @Test
  void reportsASketchThatIsTooSmall() {
    byte[] sketch = SetSketch.encodeSketch(random.longs(100).toArray(), 64);

    assertThat(SetSketch.decodeDifference(sketch, new long[0])).isNull();
  }

  @Test
  void rejectsATruncatedSketch() {
    byte[] sketch = SetSketch.encodeSketch(new long[] {7}, 16);

    assertThat(SetSketch.decodeDifference(Arrays.copyOf(sketch, sketch.length - 1), new long[0]))
        .isNull();
  }

  private static long[] concatenate(long[] first, long[] second) {
    return LongStream.concat(Arrays.stream(first), Arrays.stream(second)).toArray();
  }
}
