package io.headwater.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.frontend.WireClient.Reply;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The encoding of collections, and collections larger than those of the differential test. */
class CollectionsTest {
  private final TestServer server = new TestServer();
  private WireClient client;

  @BeforeEach
  void connectClient() throws IOException {
    client = server.connectClient();
  }

  @AfterEach
  void closeServer() throws IOException {
    server.close();
  }

  @ParameterizedTest
  @CsvSource({"HSET, %2$s %1$d", "SADD, %2$s", "ZADD, %d %s"})
  void equalCollectionsHaveEqualRecords(String command, String entryFormat) throws IOException {
    List<String> entries = createEntries(entryFormat, 300);
    client.callCommand(command + " a " + String.join(" ", entries));
    Collections.shuffle(entries, new Random(1));
    client.callCommands(
        entries.stream().map(entry -> command + " b " + entry).toArray(String[]::new));
    assertThat(server.service.getStoredRecord("b"))
        .isNotEmpty()
        .isEqualTo(server.service.getStoredRecord("a"));
  }

  @ParameterizedTest
  @CsvSource({"HSET, %2$s %1$d", "SADD, %2$s", "ZADD, %d %s", "LPUSH, %2$s"})
  void addingAnEntryChangesOnlyTheCountAndOneRange(String command, String entryFormat)
      throws IOException {
    client.callCommand(command + " a " + String.join(" ", createEntries(entryFormat, 1000)));
    byte[] before = server.service.getStoredRecord("a");
    client.callCommand(command + " a " + entryFormat.formatted(3, "member5x"));
    byte[] after = server.service.getStoredRecord("a");
    int headerBytes = 3; // The type and a count of two bytes.
    int mismatch =
        Arrays.mismatch(before, headerBytes, before.length, after, headerBytes, after.length);
    assertThat(after)
        .hasSizeGreaterThan(before.length)
        .endsWith(Arrays.copyOfRange(before, headerBytes + mismatch, before.length));
  }

  /** Copying the record once per element would take minutes, beyond the client's timeout. */
  @ParameterizedTest
  @CsvSource({"HSET, HDEL, %2$s %1$d", "SADD, SREM, %2$s", "ZADD, ZREM, %d %s"})
  void addsAndRemovesManyElementsInOneCommand(String add, String remove, String entryFormat)
      throws IOException {
    assertThat(
            client.callCommands(
                add + " a " + String.join(" ", createEntries(entryFormat, 100_000)),
                add + " a " + String.join(" ", createEntries(entryFormat, 200_000)),
                remove + " a " + String.join(" ", createEntries("%2$s", 200_000)),
                "EXISTS a"))
        .containsExactly(":100000", ":100000", ":200000", ":0");
  }

  @Test
  void findsMembersOfALargeSortedSetAfterEachChange() throws IOException {
    int memberCount = 20_000;
    client.callCommand("ZADD a " + String.join(" ", createEntries("%d %s", memberCount)));
    Map<String, String> expectedScores = new HashMap<>();
    for (int index = 0; index < memberCount; index++) {
      expectedScores.put("member" + index, Integer.toString(index % 7));
    }
    Random random = new Random(1);
    for (int iteration = 0; iteration < 500; iteration++) {
      String changed =
          "member" + random.nextInt(2 * memberCount) + "x".repeat(iteration % 10 == 0 ? 200 : 0);
      if (iteration % 3 == 0) {
        client.callCommand("ZREM a " + changed);
        expectedScores.remove(changed);
      } else {
        expectedScores.put(changed, Integer.toString(random.nextInt(-1, 9)));
        client.callCommand("ZADD a " + expectedScores.get(changed) + " " + changed);
      }
      for (String member : List.of(changed, "member" + random.nextInt(2 * memberCount))) {
        String score = expectedScores.get(member);
        if (score == null) {
          assertThat(client.callCommands("ZSCORE a " + member)).containsExactly("$-1");
        } else {
          assertThat(client.callCommand("ZSCORE a " + member).text()).isEqualTo(score);
        }
      }
    }
    assertThat(client.callCommands("ZCARD a")).containsExactly(":" + expectedScores.size());
  }

  /** The larger set is paged at first, and packed at the end. */
  @ParameterizedTest
  @CsvSource({"5000, 1000", "50000, 1500"})
  void scanReturnsEachRemainingMemberOnceWhileOthersAreRemoved(int memberCount, int pageLimit)
      throws IOException {
    List<String> members = createEntries("%2$s", memberCount);
    client.callCommand("SADD a " + String.join(" ", members));
    List<String> scanned = new ArrayList<>();
    String cursor = "0";
    do {
      Reply page = client.callCommand("SSCAN a " + cursor);
      assertThat(page.getElement(1).elements()).hasSizeLessThan(pageLimit);
      scanned.addAll(page.getElement(1).getTexts());
      client.callCommand("SREM a absent " + String.join(" ", page.getElement(1).getTexts()));
      cursor = page.getElement(0).text();
    } while (!cursor.equals("0"));
    assertThat(scanned.stream().sorted().toList()).isEqualTo(members.stream().sorted().toList());
  }

  private static List<String> createEntries(String format, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> format.formatted(index % 7, "member" + index))
        .collect(Collectors.toCollection(ArrayList::new));
  }
}
