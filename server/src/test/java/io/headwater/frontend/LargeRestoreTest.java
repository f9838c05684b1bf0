package io.headwater.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.record.Records;
import java.io.IOException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code RESTORE} accepts the {@code DUMP} of every value within the limit. */
class LargeRestoreTest {
  private static final int BATCH_MEMBER_COUNT = 300_000;

  @AutoClose private final TestServer server = new TestServer();
  private final WireClient client = server.connectClient();

  LargeRestoreTest() throws IOException {}

  @ParameterizedTest
  @ValueSource(strings = {"SADD", "HSET", "ZADD"})
  void restoresACollectionOfManyMembers(String command) throws IOException {
    for (int batch = 0; batch < 3; batch++) {
      Stream<String> elements =
          IntStream.range(batch * BATCH_MEMBER_COUNT, (batch + 1) * BATCH_MEMBER_COUNT)
              .boxed()
              .flatMap(
                  member ->
                      switch (command) {
                        case "SADD" -> Stream.of("" + member);
                        case "HSET" -> Stream.of("" + member, "1");
                        default -> Stream.of("" + member % 7, "" + member);
                      });
      assertThat(
              client.callWithArguments(
                  Stream.concat(Stream.of(command, "a"), elements).toArray(String[]::new)))
          .isEqualTo(":" + BATCH_MEMBER_COUNT);
    }
    assertRestores();
  }

  @Test
  void restoresTheLargestString() throws IOException {
    client.callWithArguments("SET", "a", "x".repeat(Records.MAX_PAYLOAD_BYTES));
    assertRestores();
  }

  private void assertRestores() throws IOException {
    String payload = client.callCommand("DUMP a").text();
    assertThat(client.callWithArguments("RESTORE", "b", "0", payload)).isEqualTo("+OK");
    assertThat(client.callCommand("DUMP b").text().equals(payload)).isTrue();
  }
}
