package io.headwater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class VerifyCommandTest {
  @Test
  void separatesDifferencesWithAndWithoutAKnownGap() throws IOException {
    String report =
        """
        {"differing_partitions": 3, "partition_count": 24, "sinks": [
          {"name": "site-b", "partitions": [3, 8, 12], "gap_partitions": [8, 9, 12]},
          {"name": "site-c", "partitions": [], "gap_partitions": [3]}]}
        """;

    assertThat(VerifyCommand.formatReport(new ObjectMapper().readTree(report)).lines())
        .containsExactly(
            "site-b: 3 of 24 partitions differ: [3,8,12]",
            "  with a known gap, awaiting fullsync: [8,12]",
            "  without a known gap: [3]",
            "site-c: 0 of 24 partitions differ");
  }
}
