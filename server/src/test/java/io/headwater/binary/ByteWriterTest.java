package io.headwater.binary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ByteWriterTest {
  private static final int[] LENGTHS = {0, 1, 100, 255, 256, (128 << 10) - 1, 128 << 10, 300_000};

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void gatheringWriterGivesTheBytesOfAnOrdinaryOne(long seed) {
    var random = new Random(seed);
    var ordinary = new ByteWriter();
    var gathering = ByteWriter.createGathering(0);
    for (int step = 0; step < 60; step++) {
      byte[] source = new byte[LENGTHS[random.nextInt(LENGTHS.length)]];
      random.nextBytes(source);
      int choice = random.nextInt(5);
      for (ByteWriter writer : new ByteWriter[] {ordinary, gathering}) {
        switch (choice) {
          case 0 -> writer.clear();
          case 1 -> writer.writeSizedBytes(source).writeInt(step);
          default -> writer.writeBytes(source);
        }
      }

      assertThat(gathering.getLength()).isEqualTo(ordinary.getLength());
      assertThat(gathering.toByteArray()).isEqualTo(ordinary.toByteArray());
    }
  }

  @Test
  void incompleteBufferIsNotExposed() {
    ByteWriter writer = ByteWriter.createGathering(0).writeBytes(new byte[1 << 20]);

    assertThatThrownBy(writer::getBuffer).hasMessageContaining("referencedBytes=1048576");
  }
}
