package io.headwater.replication.fullsync;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.link.Statement;
import io.headwater.record.Key;
import io.headwater.record.Version;
import io.headwater.replication.protocol.SinkMessage.SinkKeyVersion;
import io.headwater.replication.protocol.Statements;
import io.headwater.replication.state.RepairCache;
import io.headwater.runtime.HeapBudget;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

class PinnedBasesTest {
  private static final int RECORD_BYTES = 1000;

  /** Holds one entry. */
  private static final int CAPACITY_BYTES = 2 * RECORD_BYTES;

  private static final Version VERSION = new Version(1, 1);
  private static final Version SOURCE_VERSION = new Version(1, 2);
  private static final SinkKeyVersion HELD = new SinkKeyVersion(VERSION, 1, new byte[0]);
  private static final Statement BASE =
      Statements.createWhole(null, VERSION, null, OptionalInt.empty(), new byte[RECORD_BYTES]);
  private static final Key KEY = new Key(new byte[] {1});
  private static final Key OTHER_KEY = new Key(new byte[] {2});

  private final RepairCache cache = new RepairCache(CAPACITY_BYTES);
  private final HeapBudget budget = new HeapBudget(CAPACITY_BYTES, 0);
  private final PinnedBases firstChunk = new PinnedBases(cache, budget.openAccount());
  private final PinnedBases secondChunk = new PinnedBases(cache, budget.openAccount());

  @Test
  void restoresABaseThatWasEvictedBeforeItsChunkIsRead() {
    firstChunk.addBase(KEY, HELD, SOURCE_VERSION, BASE);
    secondChunk.addBase(OTHER_KEY, HELD, SOURCE_VERSION, BASE);
    assertThat(cache.findEntry(KEY)).isNull();

    firstChunk.releaseBases();

    assertThat(cache.findEntry(KEY).base()).isSameAs(BASE);
  }

  @Test
  void reliesOnACachedBaseOnlyWithinTheBudget() {
    firstChunk.addBase(KEY, HELD, SOURCE_VERSION, BASE);
    assertThat(secondChunk.tryPinCachedBase(KEY, VERSION)).isFalse();

    firstChunk.releaseBases();

    assertThat(secondChunk.tryPinCachedBase(KEY, Version.ZERO)).isFalse();
    assertThat(secondChunk.tryPinCachedBase(KEY, VERSION)).isTrue();
  }

  @Test
  void ignoresABaseFromAnEarlierFullsyncThatSentNoDelta() {
    firstChunk.addBase(KEY, HELD, SOURCE_VERSION, BASE);
    firstChunk.releaseBases();

    assertThat(secondChunk.tryPinCachedBase(KEY, SOURCE_VERSION)).isFalse();
  }
}
