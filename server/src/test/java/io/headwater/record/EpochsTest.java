package io.headwater.record;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

final class EpochsTest {
  private final RandomGenerator random = new SplittableRandom(1);
  private final long firstEpoch = Epochs.createSuccessor(Epochs.NONE, random);

  @Test
  void majorityOutranksEveryMinorityWithTheSamePredecessor() {
    long majorityEpoch = Epochs.createSuccessor(firstEpoch, random);
    long minorityEpoch = firstEpoch;

    for (int count = 0; count < 254; count++) {
      minorityEpoch = Epochs.createMinoritySuccessor(minorityEpoch, random);
      assertThat(minorityEpoch).isStrictlyBetween(firstEpoch, majorityEpoch);
      assertThat(Epochs.hasMajorityLevel(minorityEpoch)).isFalse();
    }

    assertThat(Epochs.getNumber(Epochs.createMinoritySuccessor(minorityEpoch, random)))
        .isEqualTo(3);
  }

  @Test
  void ratificationKeepsTheNumber() {
    long minorityEpoch = Epochs.createMinoritySuccessor(firstEpoch, random);

    long ratified = Epochs.createSuccessor(minorityEpoch, random);

    assertThat(Epochs.getNumber(firstEpoch)).isOne();
    assertThat(Epochs.getNumber(ratified)).isEqualTo(Epochs.getNumber(minorityEpoch)).isEqualTo(2);
    assertThat(Epochs.hasMajorityLevel(ratified)).isTrue();
  }

  @Test
  void successorsExceedAnEpochOfAnyLevel() {
    for (int count = 0; count < 10_000; count++) {
      long epoch = random.nextLong(Epochs.getHighestEpoch(0) + 1, Epochs.getHighestEpoch(9));

      assertThat(Epochs.createSuccessor(epoch, random)).isGreaterThan(epoch);
      assertThat(Epochs.createMinoritySuccessor(epoch, random)).isGreaterThan(epoch);
    }
  }
}
