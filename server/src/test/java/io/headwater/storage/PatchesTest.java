package io.headwater.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.binary.ByteWriter;
import io.headwater.codec.BlockSignatures;
import io.headwater.codec.Deltas;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PatchesTest {
  @Test
  void composedPatchProducesEveryLaterRecord() {
    for (int seed = 0; seed < 2000; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int alphabetSize = random.nextBoolean() ? 2 : 256;
      byte[] base = createBytes(random, 1 + random.nextInt(1500), alphabetSize);
      byte[] previous = base;
      byte[] patch = MetadataRow.NO_PAYLOAD;
      for (int step = 0; step < 30; step++) {
        byte[] target = previous;
        for (int editCount = random.nextInt(4); editCount > 0; editCount--) {
          target = editRecord(random, target, alphabetSize);
        }
        byte[] delta =
            random.nextInt(10) == 0
                ? BlockSignatures.encodeDelta(BlockSignatures.computeSignatures(previous), target)
                : Deltas.encodeDelta(previous, target);
        patch = Patches.composePatch(patch, previous.length, delta, target);
        assertThat(Deltas.applyDelta(base, patch))
            .as("seed=%d step=%d", seed, step)
            .isEqualTo(target);
        previous = target;
      }
    }
  }

  @Test
  void repeatedChangesOfOneFieldDoNotGrowThePatch() {
    byte[] previous = TestStores.createRecord(1, 3000);
    byte[] patch = MetadataRow.NO_PAYLOAD;
    for (int step = 0; step < 1000; step++) {
      byte[] target = previous.clone();
      System.arraycopy(TestStores.createRecord(step, 8), 1, target, 1000, 8);
      patch =
          Patches.composePatch(
              patch, previous.length, Deltas.encodeDelta(previous, target), target);
      previous = target;
    }
    assertThat(patch).hasSizeLessThan(20);
  }

  @Test
  void refusesDeltaForAnotherLength() {
    byte[] record = TestStores.createRecord(1, 300);
    byte[] delta = Deltas.encodeDelta(record, record);
    assertThat(Patches.composePatch(MetadataRow.NO_PAYLOAD, record.length + 1, delta, record))
        .isNull();
  }

  /** Replaces a range with new bytes or with a copy of another range, which may be earlier. */
  private static byte[] editRecord(SplittableRandom random, byte[] record, int alphabetSize) {
    int start = random.nextInt(8) == 0 ? 0 : random.nextInt(record.length + 1);
    int end = Math.min(record.length, start + random.nextInt(random.nextBoolean() ? 4 : 200));
    ByteWriter writer = new ByteWriter().writeBytes(record, 0, start);
    if (random.nextInt(3) == 0) {
      int offset = random.nextInt(record.length);
      writer.writeBytes(record, offset, Math.min(record.length - offset, 1 + random.nextInt(300)));
    } else {
      int minLength = end - start == record.length ? 1 : 0;
      writer.writeBytes(createBytes(random, random.nextInt(minLength, 30), alphabetSize));
    }
    return writer.writeBytes(record, end, record.length - end).toByteArray();
  }

  private static byte[] createBytes(SplittableRandom random, int length, int alphabetSize) {
    byte[] bytes = new byte[length];
    for (int index = 0; index < length; index++) {
      bytes[index] = (byte) random.nextInt(alphabetSize);
    }
    return bytes;
  }
}
