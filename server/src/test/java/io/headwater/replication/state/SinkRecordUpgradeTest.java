package io.headwater.replication.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SinkRecordUpgradeTest {
  /** The fields of each format are a prefix of the next one's. */
  @ParameterizedTest
  @CsvSource({"2, true", "3, false"})
  void onlyTheCurrentFormatClaimsToHaveRecordedAllWrites(int formatVersion, boolean released) {
    var writer = new ByteWriter();
    new SinkRecord().writeTo(writer);

    SinkRecord decoded = SinkRecord.readFrom(new ByteReader(writer.toByteArray()), formatVersion);

    assertThat(decoded.tombstonesReleased).isEqualTo(released);
  }
}
