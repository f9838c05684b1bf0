package io.headwater.frontend;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.config.ClientLimits;
import io.headwater.record.Key;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Commands that work on a small collection still do once it has grown. */
class LargeCollectionTest {
  private final Random random = new Random(1);

  @Test
  void trimsAFewBytesFromALargeListOfUnequalElements() throws IOException {
    try (TestServer server = new TestServer()) {
      WireClient client = server.connectClient();
      pushElements(client, 70_000, 10);
      pushElements(client, 1_000, 40_000);

      String reply = client.callWithArguments("LTRIM", "list", "70000", "-1");

      assertThat(reply).isEqualTo("+OK");
      assertThat(client.callCommands("LLEN list")).containsExactly(":1000");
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

      assertThat(reply).isEqualTo("+OK");
      assertThat(client.callCommand("DUMP list").text().equals(payload)).isTrue();
    }
  }

  /** The payload and the key together exceed the limit of any other request. */
  @Test
  void restoresTheLargestDumpAtTheLongestKey() throws IOException {
    try (TestServer server = new TestServer()) {
      WireClient client = server.connectClient();
      pushElements(client, 1677, 40_000);
      String payload = client.callCommand("DUMP list").text();
      String key = "k".repeat(Key.MAX_BYTES);
      assertThat(payload.length() + key.length()).isGreaterThan(ClientLimits.MAX_REPLY_BYTES);

      assertThat(client.callWithArguments("RESTORE", key, "0", payload, "REPLACE"))
          .isEqualTo("+OK");
      assertThat(client.callWithArguments("LLEN", key)).isEqualTo(":1677");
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
