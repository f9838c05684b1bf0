package io.headwater.partition.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.partition.log.PartitionEntry.RowChange;
import io.headwater.storage.Table;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionEntryTest {
  @ParameterizedTest
  @CsvSource({
    "2, STAGED_CHANGES, PUT, 0011223344556677886b31, 001122334455667788026b31",
    "3, STAGED_CHANGES, DELETE, 0011223344556677886b31, 001122334455667788026b31",
    "3, STAGED_CHANGES, DELETE_RANGE, 00, 00",
    "3, UNRESOLVED_WRITES, PUT, 0011223344556677886b31, 0011223344556677886b31",
    "4, STAGED_CHANGES, DELETE, 001122334455667788026b31, 001122334455667788026b31"
  })
  void onlyStagedChangesOfEarlierReleasesGetAnEncodedKey(
      byte version, Table table, RowChange.Kind kind, String loggedKey, String expectedKey) {
    var row = new RowChange(table, HexFormat.of().parseHex(loggedKey), kind, new byte[] {1});
    // Without changes, the versions differ only in their first byte.
    byte[] payload =
        new PartitionEntry(
                PartitionState.EMPTY, null, List.of(row), false, new byte[1], new byte[0], true, 0)
            .encodeEntry();
    payload[0] = version;

    assertThat(PartitionEntry.decodeEntry(payload).rows().getFirst().key())
        .isEqualTo(HexFormat.of().parseHex(expectedKey));
  }
}
