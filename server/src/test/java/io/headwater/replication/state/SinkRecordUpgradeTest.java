package io.headwater.replication.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

class SinkRecordUpgradeTest {
  @Test
  void currentFormatKeepsItsRecordOfAllWrites() {
    var writer = new ByteWriter();
    new SinkRecord().writeTo(writer);

    SinkRecord decoded = SinkRecord.readFrom(new ByteReader(writer.toByteArray()), 3);

    assertThat(decoded.tombstonesReleased).isFalse();
  }

  /** The fields of each format are a prefix of the next one's. */
  @Test
  void earlierFormatClaimsToHaveRecordedAllWrites() {
    var writer = new ByteWriter();
    new SinkRecord().writeTo(writer);

    SinkRecord decoded = SinkRecord.readFrom(new ByteReader(writer.toByteArray()), 2);

    ExpectedFailure.assertStillFails(
        362,
        "unrecorded writes",
        () -> assertThat(decoded.tombstonesReleased).as("unrecorded writes").isTrue());
  }
}
