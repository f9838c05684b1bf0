package io.headwater.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.binary.ZstdFrames;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.Engine;
import io.headwater.storage.EngineView;
import io.headwater.storage.Family;
import io.headwater.storage.Mutation;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ValueCompressorTest {
  private static final int[] BOUNDARY_LENGTHS = {
    4, ZstdFrames.MIN_VALUE_BYTES, ZstdFrames.MAX_VALUE_BYTES
  };

  static IntStream listSeeds() {
    return IntStream.range(0, 10);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void decodesEveryValueEvenIfItResemblesAStoredOne(int seed) {
    var random = new Random(seed);
    for (int index = 0; index < 100; index++) {
      int length = BOUNDARY_LENGTHS[random.nextInt(3)] + random.nextInt(-4, 5);
      byte[] value = createValue(random, length, 1 << random.nextInt(9));
      // Each stored form is the next value, so frames and escaped values are encoded too.
      for (int depth = 0; depth < 3; depth++) {
        byte[] storedValue = ValueCompressor.encodeValue(Family.RECORDS, value);
        assertThat(ValueCompressor.decodeValue(Family.RECORDS, storedValue)).isEqualTo(value);
        value = storedValue;
      }
    }
  }

  @Test
  void reportsATruncatedFrameAsDamage() {
    byte[] frame = ValueCompressor.encodeValue(Family.RECORDS, createValue(new Random(1), 3000, 4));

    assertThatThrownBy(() -> ValueCompressor.decodeValue(Family.RECORDS, Arrays.copyOf(frame, 100)))
        .isInstanceOf(DamagedDataException.class);
  }

  @Test
  void theEngineStoresAFrameAndReturnsTheValue(@TempDir Path directory) throws Exception {
    byte[] key = {1};
    byte[] value = createValue(new Random(1), 3000, 4);
    try (RocksEngineProvider engines = TestStores.openEngines(directory)) {
      Engine engine = engines.openEngine(0);
      engine.writeBatch(List.of(new Mutation.Put(Family.RECORDS, key, value)));

      RocksDatabase database = TestStores.getDatabase(engines, 0);
      assertThat(database.getNativeDatabase().get(database.getHandle(Family.RECORDS), key))
          .hasSizeLessThan(value.length / 2);
      assertThat(engine.getValue(Family.RECORDS, key)).isEqualTo(value);
      assertThat(engine.getBaseRecord(key).value()).isEqualTo(value);
      assertThat(ZstdFrames.decompressFrame(engine.getBaseRecord(key).frame())).isEqualTo(value);
      try (Engine.Snapshot snapshot = engine.openSnapshot();
          EngineView.Cursor cursor = snapshot.openCursor(Family.RECORDS, key, new byte[] {2})) {
        assertThat(snapshot.getValue(Family.RECORDS, key)).isEqualTo(value);
        assertThat(cursor.advanceRow()).isTrue();
        assertThat(cursor.getValue()).isEqualTo(value);
      }
    }
  }

  private static byte[] createValue(Random random, int length, int symbolCount) {
    byte[] value = new byte[length];
    for (int index = 0; index < length; index++) {
      value[index] = (byte) random.nextInt(symbolCount);
    }
    return value;
  }
}
