package io.headwater.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class CoreAffinityTest {
  @Test
  void excludesTheFirstCoresOfTheProcess() {
    assertThat(selectCores(0b1111_0000_1111_0000, 0.32)).containsExactly(6, 7, 12, 13, 14, 15);
    assertThat(selectCores(0b1111, 0.5)).containsExactly(2, 3);
    assertThat(selectCores(0b1111, 0)).containsExactly(0, 1, 2, 3);
  }

  @Test
  void excludesNoCoreOfASmallMachine() {
    assertThat(selectCores(0b111, 0.5)).containsExactly(0, 1, 2);
  }

  private static List<Integer> selectCores(long mask, double excludedFraction) {
    return CoreAffinity.excludeFirstCpus(
        BitSet.valueOf(new long[] {mask}).stream().boxed().toList(), excludedFraction);
  }
}
