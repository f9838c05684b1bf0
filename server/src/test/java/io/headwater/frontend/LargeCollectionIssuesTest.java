package io.headwater.frontend;

import static io.headwater.testing.ExpectedFailure.assertStillFails;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Expected failures of commands that work on a smaller collection. */
class LargeCollectionIssuesTest {
  private final Random random = new Random(1);

  @Test
  void trimsAFewBytesFromALargeListOfUnequalElements() throws IOException {
    try (TestServer server = new TestServer()) {
      WireClient client = server.connectClient();
      pushElements(client, 70_000, 10);
      pushElements(client, 1_000, 40_000);

      String reply = client.callWithArguments("LTRIM", "list", "70000", "-1");

      assertStillFails(662, "exceeds the limit", () -> assertThat(reply).isEqualTo("+OK"));
    }
  }

  @Test
  void restoresTheDumpOfALargeList() throws IOException {
    try (TestServer server = new TestServer()) {
      WireClient client = server.connectClient();
      pushElements(client, 500, 40_000);
      String payload = client.callCommand("DUMP list").text();
      assertThat(payload.length()).isGreaterThan(500 * 40_000);

      String reply = client.callWithArguments("RESTORE", "list", "0", payload, "REPLACE");

      assertStillFails(663, "exceeds the limit", () -> assertThat(reply).isEqualTo("+OK"));
    }
  }

  private void pushElements(WireClient client, int count, int elementBytes) throws IOException {
    int batchSize = 1_000_000 / elementBytes;
    for (int start = 0; start < count; start += batchSize) {
      List<String> arguments = new ArrayList<>(List.of("RPUSH", "list"));
      for (int index = start; index < Math.min(count, start + batchSize); index++) {
        byte[] element = new byte[elementBytes];
        random.nextBytes(element);
        arguments.add(new String(element, ISO_8859_1));
      }
      assertThat(client.callWithArguments(arguments.toArray(String[]::new))).startsWith(":");
    }
  }
}
