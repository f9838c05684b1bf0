package io.headwater.partition.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ReplicationStateChangeTest {
  @Test
  void reproducesRandomStatesFromTheLongestCommonSuffix() {
    var random = new Random(1);
    for (int round = 0; round < 5000; round++) {
      byte[] previous = createState(random);
      byte[] next = createState(random);
      int expectedLength = 0;
      while (expectedLength < Math.min(previous.length, next.length)
          && previous[previous.length - 1 - expectedLength]
              == next[next.length - 1 - expectedLength]) {
        expectedLength++;
      }

      var change = ReplicationStateChange.computeChange(previous, next);
      byte[] encoded = ReplicationStateChange.writeNullable(change, new ByteWriter()).toByteArray();

      assertThat(change.suffixLength()).isEqualTo(expectedLength);
      assertThat(ReplicationStateChange.readNullable(new ByteReader(encoded)).applyTo(previous))
          .isEqualTo(next);
    }
  }

  private static byte[] createState(Random random) {
    byte[] state = new byte[random.nextInt(40)];
    for (int index = 0; index < state.length; index++) {
      state[index] = (byte) (random.nextInt(20) == 0 ? 1 : 0);
    }
    return state;
  }
}
