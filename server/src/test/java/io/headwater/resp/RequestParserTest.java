package io.headwater.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.command.Arguments;
import io.headwater.command.CommandException;
import io.headwater.config.ClientLimits;
import io.headwater.frontend.WireClient;
import io.headwater.frontend.connection.MemoryAccount;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestParserTest {
  private static final String PING = "*1\r\n$4\r\nPING\r\n";

  private final AtomicLong totalBytes = new AtomicLong();

  @Test
  void parsesRandomRequestsWhereverTheInputIsSplit() {
    for (long seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      List<List<String>> requests = createRequests(random);
      assertThat(parseInput(encodeRequests(requests), random))
          .as("seed=%d", seed)
          .isEqualTo(requests);
      assertThat(totalBytes).hasValue(0);
    }
  }

  @Test
  void givesTheSameResultForEverySplitOfCorruptedInput() {
    int protocolErrorCount = 0;
    for (long seed = 0; seed < 3000; seed++) {
      Random random = new Random(seed);
      StringBuilder input = new StringBuilder(encodeRequests(createRequests(random)));
      for (int count = 1 + random.nextInt(4); count > 0; count--) {
        int offset = random.nextInt(Math.min(input.length(), 200));
        input.replace(offset, offset + random.nextInt(2), createText(random, random.nextInt(3)));
      }
      List<Object> results = parseInput(input.toString(), random);
      assertThat(parseInput(input.toString(), random)).as("seed=%d", seed).isEqualTo(results);
      protocolErrorCount += results.toString().contains("Protocol error") ? 1 : 0;
    }
    assertThat(protocolErrorCount).isBetween(1, 2999);
  }

  @Test
  void parsesInlineRequestsWithQuotes() {
    assertThat(
            parseInput(
                "\r\n*0\r\n*-1\r\n SET  'a \\'b' \"\\x41\\n\\\"\" ''\nPING\r\n", new Random(1)))
        .containsExactly(List.of("SET", "a 'b", "A\n\"", ""), List.of("PING"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "*x|; invalid multibulk length",
        "*|; invalid multibulk length",
        "*99999999999|; invalid multibulk length",
        "*00000000000000000000000001|; invalid multibulk length",
        "*1|:1|; expected '$', got ':'",
        "*1|$-1|; invalid bulk length",
        "*1|$2147483648|; invalid bulk length",
        "*1|$1|ab|; invalid CRLF in request",
        "GET \"a|; unbalanced quotes in request",
        "GET / HTTP/1.1|; HTTP request on the client port",
        "post /path|; HTTP request on the client port",
        "Host: localhost|; HTTP request on the client port",
      })
  void namesTheCauseOfMalformedInput(String input, String cause) {
    assertThat(parseInput(PING + input.replace("|", "\r\n"), new Random(1)))
        .containsExactly(List.of("PING"), "ERR Protocol error: " + cause);
  }

  @Test
  void rejectsAnInlineRequestWithoutLineEnd() {
    assertThat(parseInput("a".repeat(RequestParser.MAX_INLINE_BYTES), new Random(1)))
        .containsExactly("ERR Protocol error: too big inline request");
  }

  /** Returns the requests and errors in {@code text}, which arrives in random pieces. */
  private List<Object> parseInput(String text, Random random) {
    ClientLimits limits = ClientLimits.createDefault();
    MemoryAccount memory = new MemoryAccount(limits, totalBytes);
    RequestParser parser = new RequestParser(limits, memory, () -> true);
    ByteBuf source = Unpooled.wrappedBuffer(text.getBytes(ISO_8859_1));
    ByteBuf input = Unpooled.buffer();
    List<Object> results = new ArrayList<>();
    while (true) {
      try {
        Arguments request = parser.parseRequest(input);
        if (request != null) {
          results.add(
              request.getRemaining(0).stream()
                  .map(bytes -> new String(bytes, ISO_8859_1))
                  .toList());
        } else if (source.isReadable()) {
          int length = 1 + random.nextInt(random.nextBoolean() ? 3 : 5000);
          input.writeBytes(source, Math.min(length, source.readableBytes()));
        } else {
          return results;
        }
      } catch (CommandException rejection) {
        results.add(rejection.getMessage());
      } catch (ProtocolException malformed) {
        results.add(malformed.getMessage());
        return results;
      }
    }
  }

  private static List<List<String>> createRequests(Random random) {
    return Stream.generate(
            () ->
                Stream.generate(
                        () ->
                            createText(
                                random, random.nextInt(random.nextInt(200) == 0 ? 100_000 : 12)))
                    .limit(1 + random.nextInt(random.nextInt(10) == 0 ? 50 : 4))
                    .toList())
        .limit(1 + random.nextInt(8))
        .toList();
  }

  private static String encodeRequests(List<List<String>> requests) {
    return requests.stream().map(WireClient::encodeRequest).collect(Collectors.joining());
  }

  private static String createText(Random random, int length) {
    String alphabet = "*$\r\n-0199 \"'\\xa\u00ff\0";
    StringBuilder text = new StringBuilder();
    random.ints(length, 0, alphabet.length()).forEach(index -> text.append(alphabet.charAt(index)));
    return text.toString();
  }
}
