package io.headwater.replication.takeover;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.binary.ByteReader;
import io.headwater.keyspace.ExpiryChange;
import io.headwater.keyspace.ReplayableWrite;
import io.headwater.record.KeyMetadata;
import io.headwater.record.Records;
import io.headwater.record.Version;
import io.headwater.replication.takeover.ReplayableRow.Span;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplayableRowTest {
  private static final KeyMetadata BASE = createMetadata(1, 17);
  private static final KeyMetadata RENEWED = createMetadata(2, 36);
  private static final ReplayableRow ROW =
      new ReplayableRow(RENEWED.version(), RENEWED.version(), List.of(createSpan(2, 36)));

  @Test
  void coversNoVersionOfAnAbandonedBranch() {
    ReplayableRow row = ROW.addSpans(List.of(createSpan(3, 86)), RENEWED);
    KeyMetadata lostWrite = createMetadata(2, 95);

    assertThat(row.findBase(RENEWED)).isEqualTo(BASE);
    assertThat(row.findBase(lostWrite)).isEqualTo(lostWrite);
  }

  @Test
  void keepsTheSpanOfTheCurrentVersionAboveTheLimit() {
    ReplayableRow row = ROW;
    for (int epoch = 3; epoch < 20; epoch++) {
      row = row.addSpans(List.of(createSpan(epoch, 100)), RENEWED);
    }

    assertThat(row.spans()).hasSize(8).endsWith(createSpan(19, 100));
    assertThat(row.findBase(RENEWED)).isEqualTo(BASE);
    assertThat(ReplayableRow.readFrom(new ByteReader(row.encodeRow()))).isEqualTo(row);
  }

  @Test
  void streamedWriteDoesNotCoverTheWritesOfAGap() {
    ReplayableWrite expire =
        ReplayableWrite.createExpiryWrite(ExpiryChange.createUnconditional(9000), true);
    ReplayableWrite persist =
        ReplayableWrite.createExpiryWrite(
            ExpiryChange.createUnconditional(Records.NO_EXPIRY), true);
    ReplayableWrite removal = ReplayableWrite.createCommandWrite(List.of(new byte[1]), 0, false);
    ReplayableRow offered = createRow(40, expire.appendWrite(persist));

    ReplayableRow own =
        createRow(50, removal).appendToRow(createRow(36, expire), offered.end(), RENEWED);

    assertThat(own.containsChanges(offered)).isFalse();
    assertThat(own.mergeRow(offered, RENEWED).getWritesAfter(Version.ZERO))
        .isEqualTo(persist.appendWrite(removal));
  }

  private static ReplayableRow createRow(long lastSequence, ReplayableWrite write) {
    var last = new Version(2, lastSequence);
    return new ReplayableRow(
        RENEWED.version(), last, List.of(new Span(RENEWED.version(), last, BASE, write)));
  }

  private static Span createSpan(long epoch, long sequence) {
    return new Span(new Version(epoch, sequence), BASE);
  }

  private static KeyMetadata createMetadata(long epoch, long sequence) {
    var version = new Version(epoch, sequence);
    return ReplayableRow.createBase(version, version, Version.ZERO, false);
  }
}
