package io.headwater.frontend;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.record.Records;
import java.io.IOException;
import java.nio.ByteBuffer;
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

  /** The first and the last member are in different parts of the payload. */
  @ParameterizedTest
  @ValueSource(strings = {"SADD a %s", "HSET a %s 1", "ZADD a %2$d %1$s"})
  void refusesALargePayloadThatRepeatsAMember(String template) throws IOException {
    String padding = "x".repeat(100_000);
    for (int index = 100; index < 200; index++) {
      client.callCommand(template.formatted("member" + index + padding, index));
    }
    String payload = client.callCommand("DUMP a").text();
    var body = new StringBuilder(payload.substring(0, payload.length() - Long.BYTES));
    assertThat(client.callWithArguments("RESTORE", "b", "0", appendChecksum(body.toString())))
        .isEqualTo("+OK");
    int first = body.indexOf("member");
    int last = body.lastIndexOf("member");
    body.replace(last, last + 9, body.substring(first, first + 9));

    assertThat(client.callWithArguments("RESTORE", "c", "0", appendChecksum(body.toString())))
        .isEqualTo("-ERR Bad data format");
    assertThat(client.callCommands("EXISTS c")).containsExactly(":0");
  }

  /**
   * Appends the CRC-64/Jones of {@code body}, whose characters are bytes, in little-endian order.
   */
  private static String appendChecksum(String body) {
    long checksum = 0;
    for (int index = 0; index < body.length(); index++) {
      checksum ^= body.charAt(index);
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        checksum = (checksum >>> 1) ^ ((checksum & 1) * 0x95AC_9329_AC4B_C9B5L);
      }
    }
    return body
        + new String(
            ByteBuffer.allocate(Long.BYTES).putLong(Long.reverseBytes(checksum)).array(),
            ISO_8859_1);
  }

  private void assertRestores() throws IOException {
    String payload = client.callCommand("DUMP a").text();
    assertThat(client.callWithArguments("RESTORE", "b", "0", payload)).isEqualTo("+OK");
    assertThat(client.callCommand("DUMP b").text().equals(payload)).isTrue();
  }
}
