package io.headwater.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/**
 * For measurements over a few seconds, whose result depends on when the link's queue is drained.
 */
public final class Seeds {
  private static final int SEED_COUNT = 15;

  private Seeds() {}

  public static void assertMostSeedsPass(LongConsumer test) {

    assertThat(
            LongStream.rangeClosed(1, SEED_COUNT)
                .mapToObj(
                    seed -> catchThrowableOfType(AssertionError.class, () -> test.accept(seed)))
                .filter(Objects::nonNull))
        .hasSizeLessThanOrEqualTo(SEED_COUNT / 2);
  }
}
