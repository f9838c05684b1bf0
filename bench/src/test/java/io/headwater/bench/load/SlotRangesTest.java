package io.headwater.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.client.ClusterClient;
import io.headwater.workload.GameData;
import io.headwater.workload.ValueFormat;
import java.util.BitSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SlotRangesTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 64, SlotRanges.MAX_RANGE_COUNT})
  void keysOfAnIdLieInItsRangeAndAllSlotsAreUsed(int rangeCount) {
    var data = new GameData(7, ValueFormat.JSON, SlotRanges.createKeyMapper(rangeCount));
    var usedSlots = new BitSet();
    for (int id = 0; id < 100_000; id++) {
      for (KeyKind kind : KeyKind.values()) {
        int slot = ClusterClient.computeSlot(kind.buildKey(data, id));
        assertThat(slot / (16384 / rangeCount)).isEqualTo(id % rangeCount);
        usedSlots.set(slot);
      }
    }
    assertThat(usedSlots.cardinality()).isEqualTo(16384);
  }
}
