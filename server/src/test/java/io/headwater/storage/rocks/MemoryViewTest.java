package io.headwater.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.storage.Engine;
import io.headwater.storage.Family;
import io.headwater.storage.MemoryView;
import io.headwater.storage.Mutation;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Earlier releases of RocksDB returned an empty value for an uncached row. */
class MemoryViewTest {
  private static final byte[] KEY = {0, 1};
  private static final byte[] VALUE = {2};

  @Test
  void distinguishesAnUncachedRowFromAnAbsentOne(@TempDir Path directory) {
    try (RocksEngineProvider engines = TestStores.openEngines(directory)) {
      Engine engine = engines.openEngine(0);
      engine.writeBatch(List.of(new Mutation.Put(Family.METADATA, KEY, VALUE)));
      assertThat(engine.getMemoryView().getValue(Family.METADATA, KEY)).isEqualTo(VALUE);
    }
    try (RocksEngineProvider engines = TestStores.openEngines(directory)) {
      Engine engine = engines.openEngine(0);
      MemoryView view = engine.getMemoryView();
      assertThatThrownBy(() -> view.getValue(Family.METADATA, KEY))
          .isInstanceOf(MemoryView.UncachedRowException.class);
      assertThat(view.getValue(Family.METADATA, new byte[] {0, 2})).isNull();

      assertThat(engine.getValue(Family.METADATA, KEY)).isEqualTo(VALUE);
      assertThat(view.getValue(Family.METADATA, KEY)).isEqualTo(VALUE);
    }
  }
}
