package io.headwater.replication.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.partition.log.Change;
import io.headwater.record.Key;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import io.headwater.replication.protocol.Coverage;
import org.junit.jupiter.api.Test;

final class GapTrackerTest {
  private static final Key KEY = new Key(new byte[] {1});

  /** The sink may find the hash equal, and would then report a leaf as current that is not. */
  @Test
  void withholdsNoChangeOfALeafWhoseHashWasSentAfterTheLastSkip() {
    var gaps = new GapTracker(new Coverage(), createVersion(10), 1 << 20);
    assertThat(gaps.withholdChange(createChange(5, 11))).isTrue();

    assertThat(gaps.isAwaitingRepair(KEY, createVersion(11))).isTrue();
    gaps.activateRange(LeafRange.ALL, Version.ZERO, new RangePhase.Comparing(0));
    assertThat(gaps.withholdChange(createChange(11, 12))).isFalse();

    gaps.recordSkip(createVersion(12), createVersion(20));
    assertThat(gaps.withholdChange(createChange(15, 21))).isTrue();
  }

  private static Version createVersion(long sequence) {
    return new Version(1, sequence);
  }

  private static Change createChange(long baseSequence, long sequence) {
    Version version = createVersion(sequence);
    return new Change(
        Change.Kind.DELETE,
        KEY,
        version,
        createVersion(baseSequence),
        0,
        0,
        new byte[0],
        false,
        null);
  }
}
