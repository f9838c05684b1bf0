package io.headwater.record;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeyTest {
  @Test
  void keysOfASlotSpreadOverTheLeavesOfItsGroup() {
    for (String tag : List.of("a", "b", "player:7")) {
      LeafRange expected =
          LeafRange.getSlotGroupLeaves(
              Slots.computeSlot(tag.getBytes(StandardCharsets.UTF_8)) % 64);
      assertThat(
              IntStream.range(0, 2000)
                  .map(
                      index ->
                          new Key("{%s}%d".formatted(tag, index).getBytes(StandardCharsets.UTF_8))
                              .getLeaf())
                  .distinct())
          .hasSize(64)
          .allMatch(leaf -> leaf >= expected.start() && leaf < expected.end());
    }
  }
}
