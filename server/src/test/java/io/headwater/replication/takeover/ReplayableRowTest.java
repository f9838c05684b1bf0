package io.headwater.replication.takeover;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.binary.ByteReader;
import io.headwater.record.KeyMetadata;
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

  private static Span createSpan(long epoch, long sequence) {
    return new Span(new Version(epoch, sequence), BASE);
  }

  private static KeyMetadata createMetadata(long epoch, long sequence) {
    var version = new Version(epoch, sequence);
    return ReplayableRow.createBase(version, version, Version.ZERO, false);
  }
}
