package io.headwater.node;

import static io.headwater.node.SitePair.SMALL_RECORD;
import static io.headwater.node.SitePair.createKeys;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Fullsync ends whatever the number and size of the differing keys. */
class FullsyncProgressTest {
  private static final String NO_TOMBSTONES =
      "queue_max_bytes = \"1MiB\"\ntombstone_max_bytes = \"0B\"";

  /** The first case exceeds the cells of one sketch, and the second the limit of a packet. */
  @ParameterizedTest
  @CsvSource({"20000, 100", "2100, 65000"})
  void deletesManyKeysOfOneSlotWhoseTombstonesWerePurged(int keyCount, int keyBytes) {
    var sites = new SitePair(1, NO_TOMBSTONES);
    List<String> keys = createKeys("{slot}", keyCount, keyBytes);
    sites.writeKeys(keys, SMALL_RECORD);

    sites.runCut(() -> sites.writeKeys(keys, null));

    sites.assertConvergence();
    assertThat(sites.getStore("b-1", 0).getKeyCount()).isZero();
  }
}
