package io.headwater.delta;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.binary.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PatchesTest {
  @Test
  void composedPatchProducesEveryLaterRecord() {
    for (int seed = 0; seed < 2000; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int alphabetSize = new int[] {2, 13, 256}[seed % 3];
      byte[] base = createBytes(random, 1 + random.nextInt(1500), alphabetSize);
      byte[] previous = base;
      List<byte[]> patches = new ArrayList<>();
      for (int step = 0; step < 30; step++) {
        byte[] target = previous;
        for (int editCount = random.nextInt(4); editCount > 0; editCount--) {
          target = editRecord(random, target, alphabetSize);
        }
        byte[] delta =
            random.nextInt(10) == 0
                ? BlockSignatures.encodeDelta(BlockSignatures.computeSignatures(previous), target)
                : Deltas.encodeDelta(previous, target);
        patches.add(Patches.createPatch(previous.length, delta, target));
        byte[] patch = Patches.composePatches(patches);
        if (random.nextInt(4) == 0) {
          patches = new ArrayList<>(List.of(patch));
        }
        assertThat(Deltas.applyDelta(base, patch))
            .as("seed=%d step=%d", seed, step)
            .isEqualTo(target);
        previous = target;
      }
    }
  }

  @Test
  void composesLongPatchesWithMovesInBothDirections() {
    for (int seed = 0; seed < 200; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      byte[] base = createBytes(random, 20_000, 256);
      byte[] previous = base;
      byte[] patch = new EditWriter().toByteArray();
      for (int step = 0; step < 20; step++) {
        byte[] target = previous;
        for (int editCount = random.nextInt(30); editCount > 0; editCount--) {
          target = editRecord(random, target, 256);
        }
        byte[] increment =
            Patches.createPatch(previous.length, Deltas.encodeDelta(previous, target), target);
        patch = Patches.composePatches(List.of(patch, increment));
        assertThat(Deltas.applyDelta(base, patch))
            .as("seed=%d step=%d", seed, step)
            .isEqualTo(target);
        previous = target;
      }
    }
  }

  @Test
  void restoredBaseFitsItsPatchAndAllLaterCompositions() {
    for (int seed = 0; seed < 2000; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int alphabetSize = new int[] {2, 13, 256}[seed % 3];
      byte[] previous = createBytes(random, 1 + random.nextInt(1500), alphabetSize);
      byte[] patch = new EditWriter().toByteArray();
      List<byte[]> restoredBases = new ArrayList<>();
      for (int step = 0; step < 8; step++) {
        byte[] target = editRecord(random, previous, alphabetSize);
        byte[] increment =
            Patches.createPatch(previous.length, Deltas.encodeDelta(previous, target), target);
        patch = Patches.composePatches(List.of(patch, increment));
        restoredBases.add(Patches.restoreBase(patch, target));
        for (byte[] base : restoredBases) {
          assertThat(Deltas.applyDelta(base, patch))
              .as("seed=%d step=%d", seed, step)
              .isEqualTo(target);
        }
        previous = target;
      }
    }
  }

  @Test
  void composedReversePatchesRestoreTheFirstRecord() {
    for (int seed = 0; seed < 2000; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int alphabetSize = new int[] {2, 13, 256}[seed % 3];
      byte[] first = createBytes(random, 1 + random.nextInt(1500), alphabetSize);
      byte[] previous = first;
      byte[] reverse = new EditWriter().toByteArray();
      for (int step = 0; step < 10; step++) {
        byte[] target =
            editRecord(random, editRecord(random, previous, alphabetSize), alphabetSize);
        byte[] delta =
            random.nextInt(10) == 0
                ? BlockSignatures.encodeDelta(BlockSignatures.computeSignatures(previous), target)
                : Deltas.encodeDelta(previous, target);
        reverse =
            Patches.composePatches(
                List.of(ReversePatches.invertDelta(previous, delta, target), reverse));
        assertThat(Deltas.applyDelta(target, reverse))
            .as("seed=%d step=%d", seed, step)
            .isEqualTo(first);
        previous = target;
      }
    }
  }

  @Test
  void reversePatchHoldsOnlyTheReplacedBytes() {
    byte[] base = createBytes(new SplittableRandom(1), 3000, 256);
    byte[] target = base.clone();
    System.arraycopy(createBytes(new SplittableRandom(2), 8, 256), 0, target, 1000, 8);

    assertThat(ReversePatches.invertDelta(base, Deltas.encodeDelta(base, target), target))
        .hasSizeLessThan(20);
  }

  @Test
  void repeatedChangesOfOneFieldDoNotGrowThePatch() {
    byte[] previous = createBytes(new SplittableRandom(-1), 3000, 256);
    List<byte[]> patches = new ArrayList<>();
    for (int step = 0; step < 1000; step++) {
      byte[] target = previous.clone();
      System.arraycopy(createBytes(new SplittableRandom(step), 8, 256), 0, target, 1000, 8);
      patches.add(
          Patches.createPatch(previous.length, Deltas.encodeDelta(previous, target), target));
      previous = target;
    }
    assertThat(Patches.composePatches(patches)).hasSizeLessThan(20);
  }

  @Test
  void refusesDeltaForAnotherLength() {
    byte[] record = createBytes(new SplittableRandom(1), 300, 256);
    byte[] delta = Deltas.encodeDelta(record, record);
    assertThat(Patches.createPatch(record.length + 1, delta, record)).isNull();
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
      bytes[index] = (byte) ('0' + random.nextInt(alphabetSize));
    }
    return bytes;
  }
}
