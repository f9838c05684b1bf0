package io.headwater.cli.system;

import static io.headwater.cli.system.TestDeployment.SOURCE;
import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class LostWritesTest {
  private static final String TARGET = "site-b";

  /** Lost writes, and the commands at the new source that find nothing to remove. */
  private static final Map<String, String> REMOVALS =
      Map.of(
          "SET del lost", "DEL del",
          "SET unlink lost", "UNLINK unlink",
          "SET getdel lost", "GETDEL getdel",
          "SET lock token", "DELIFEQ lock token",
          "SET expire lost", "EXPIRE expire 0",
          "HSET hash field lost", "HDEL hash field",
          "SADD set lost", "SREM set lost",
          "SADD existing lost", "SREM existing lost",
          "ZADD zset 1 lost", "ZREM zset lost",
          "RPUSH list lost", "LREM list 0 lost");

  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  @Test
  void listsACollectionAboveTheValueLimitAsOneKey() throws IOException {
    deployment.start(2, 1, "--set=cluster.partition_count=1");
    deployment.runLocal("link", "cut", "--reset");
    deployment.runAdmin(TARGET, "promote", "--yes").assertSuccess();
    List<String> elements =
        IntStream.range(0, 200).mapToObj(index -> "x".repeat(100_000) + index).toList();
    sendCommands(
        SOURCE, List.of("SET before v", "RPUSH list " + String.join(" ", elements), "SET after v"));
    deployment.runLocal("link", "heal");
    awaitLostWriteCount(3);

    assertThat(deployment.runAdmin(SOURCE, "lost-writes", "list").output().lines()).hasSize(5);
    JsonNode listing = deployment.runAdmin(SOURCE, "lost-writes", "list", "--json").parseJson();
    assertThat(listing.required("count").asInt()).isEqualTo(3);
    Map<String, List<String>> listed = new HashMap<>();
    for (JsonNode write : listing.required("writes")) {
      listed.put(
          write.required("key").asText(),
          write
              .required("elements_base64")
              .valueStream()
              .map(
                  element ->
                      new String(
                          Base64.getDecoder().decode(element.asText()), StandardCharsets.UTF_8))
              .toList());
    }
    assertThat(
            listed.equals(Map.of("before", List.of("v"), "list", elements, "after", List.of("v"))))
        .isTrue();
  }

  @Test
  void resolvesLostTransactionsWithoutDuplicatesOrRevivals() throws IOException {
    deployment.start(2, 1, "--set=cluster.partition_count=4");
    sendCommands(
        SOURCE, List.of("SADD {t}:1 sword potion", "SADD {t}:2 shield", "SADD existing old"));
    awaitCondition().until(() -> deployment.getSiteStatus(TARGET).path("key_count").asInt() == 3);
    deployment.runLocal("link", "cut", "--reset");
    deployment.runAdmin(TARGET, "promote", "--yes").assertSuccess();
    sendCommands(SOURCE, List.of("SMOVE {t}:1 {t}:2 sword", "MSET {t}:é 3 {t}:4 4"));
    sendCommands(SOURCE, REMOVALS.keySet());
    sendCommands(TARGET, List.of("SADD {t}:1 bow"));
    deployment.runLocal("link", "heal");
    awaitLostWriteCount(14);
    awaitCondition()
        .until(() -> deployment.getSiteStatus(SOURCE).path("state").asText().equals("streaming"));
    sendCommands(TARGET, REMOVALS.values());

    assertThat(deployment.runAdmin(TARGET, "status").output())
        .contains("unresolved lost writes: 14 at site-a");
    assertThat(deployment.runAdmin(SOURCE, "lost-writes", "list", "--key={t}:2").output())
        .containsPattern(
            "lost +1 +(\\S+) +set +superseded \\{t}:1\\Rlost +1 +\\1 +set +- +\\{t}:2\\RLost writes: 2");
    JsonNode applied =
        deployment
            .runAdmin(SOURCE, "lost-writes", "apply", "--yes", "--json", "--key={t}:\\xe9")
            .parseJson();
    assertThat(applied.required("applied_count").asInt()).isEqualTo(2);

    CommandResult conflicts = deployment.runAdmin(SOURCE, "lost-writes", "apply", "--yes");
    assertThat(conflicts.exitCode()).isOne();
    assertThat(conflicts.output()).contains("Applied: 0.", "may have changed since: 12.");
    assertThat(deployment.getClient(TARGET).sendCommand("SCARD", "{t}:2").join().getLong()).isOne();
    assertThat(deployment.getSiteStatus(TARGET).required("key_count").asInt()).isEqualTo(5);

    deployment.runAdmin(SOURCE, "lost-writes", "discard").assertError(2, "--yes");
    deployment
        .runAdmin(SOURCE, "lost-writes", "discard", "--yes", "--epoch=0")
        .assertError(2, "epoch=0");
    assertThat(
            deployment.runAdmin(SOURCE, "lost-writes", "discard", "--yes", "--epoch=2").exitCode())
        .isOne();
    JsonNode discarded =
        deployment
            .runAdmin(SOURCE, "lost-writes", "discard", "--yes", "--json", "--epoch=1")
            .parseJson();
    assertThat(discarded.required("lost_write_count").asInt()).isEqualTo(12);
    awaitLostWriteCount(0);
  }

  @Test
  void overwriteStatesWhatItReplacesBeforeItIsConfirmed() throws IOException {
    deployment.start(2, 1, "--set=cluster.partition_count=4");
    sendCommands(SOURCE, List.of("ZADD board 1 ann"));
    awaitCondition().until(() -> deployment.getSiteStatus(TARGET).path("key_count").asInt() == 1);
    deployment.runLocal("link", "cut", "--reset");
    deployment.runAdmin(TARGET, "promote", "--yes").assertSuccess();
    sendCommands(SOURCE, List.of("ZADD board 2 bob", "SET motto old", "SET unchanged v"));
    sendCommands(TARGET, List.of("ZADD board 3 cat 4 dan"));
    deployment.runLocal("link", "heal");
    awaitLostWriteCount(3);
    sendCommands(TARGET, List.of("SET motto newer"));
    awaitCondition().until(() -> "newer".equals(readKey(SOURCE, "motto")));
    List<String> statement =
        List.of(
            "Keys in conflict that --overwrite replaces: 2.",
            "Collections among them, which lose every newer change of any member: 1.",
            "  board: whole zset of 3 members -> whole zset of 2 members",
            "  motto: string of 5 bytes -> string of 3 bytes",
            "Further keys that it replaces, and that only an apply without --overwrite can prove unchanged: 1.");

    CommandResult refused = deployment.runAdmin(SOURCE, "lost-writes", "apply", "--overwrite");

    assertThat(refused.exitCode()).isEqualTo(2);
    assertThat(refused.errors().lines()).containsSequence(statement);
    assertThat(readKey(TARGET, "motto")).isEqualTo("newer");

    CommandResult applied =
        deployment.runAdmin(SOURCE, "lost-writes", "apply", "--overwrite", "--yes", "--json");

    assertThat(applied.errors().lines()).containsExactlyElementsOf(statement);
    assertThat(applied.parseOutput().required("applied_count").asInt()).isEqualTo(3);
    assertThat(readKey(TARGET, "motto")).isEqualTo("old");
  }

  @Test
  void sinkRefusesTheKeysThatAForcedPromotionLacksUntilTheyAreResolved() throws IOException {
    String sink = "site-c";
    deployment.start(3, 1, "--set=cluster.partition_count=4");
    sendCommands(SOURCE, List.of("SET applied 5", "SET discarded 5"));
    awaitCondition().until(() -> deployment.getSiteStatus(TARGET).path("key_count").asInt() == 2);
    deployment.runLocal("link", "cut", "--reset", "--site=" + TARGET);
    sendCommands(SOURCE, List.of("SET applied 8", "SET discarded 8", "SET created 8"));
    awaitCondition().until(() -> deployment.getSiteStatus(sink).path("key_count").asInt() == 3);
    awaitCondition()
        .until(
            () -> readKey(sink, "applied").equals("8") && readKey(sink, "discarded").equals("8"));
    deployment.runAdmin(TARGET, "promote", "--yes", "--force").assertSuccess();
    sendCommands(TARGET, List.of("INCR discarded"));
    deployment.runLocal("link", "heal");
    awaitCondition()
        .until(() -> deployment.getSiteStatus(TARGET).path("quarantined_key_count").asInt() == 3);
    awaitCondition().until(() -> deployment.runAdmin(sink, "lost-writes", "list").exitCode() == 0);

    assertThat(readKey(sink, "applied")).startsWith("DIVERGED").contains("lost-writes discard");
    var script =
        deployment.getClient(sink).sendCommand("EVAL_RO", "return 1", "1", "{applied}other").join();
    assertThat(script.error()).startsWith("DIVERGED");
    assertThat(deployment.runAdmin(TARGET, "status").output())
        .contains("that reads refuse: 3 at site-c");
    assertThat(deployment.runAdmin(sink, "lost-writes", "list", "--partial").output())
        .containsPattern("quarantined +1 +\\S+ +string +superseded discarded");

    CommandResult applied = deployment.runAdmin(sink, "lost-writes", "apply", "--yes");
    assertThat(applied.output()).contains("Applied: 2.", "may have changed since: 1.");
    assertThat(readKey(sink, "applied")).isEqualTo("8");
    assertThat(readKey(sink, "discarded")).startsWith("DIVERGED");

    deployment.runAdmin(sink, "lost-writes", "discard", "--yes").assertSuccess();
    assertThat(readKey(sink, "discarded")).isEqualTo("6");
    assertThat(deployment.getSiteStatus(sink).required("quarantined_key_count").asInt()).isZero();
  }

  /** Returns the value or the error. */
  private String readKey(String site, String key) throws IOException {
    var reply = deployment.getClient(site).sendCommand("GET", key).join();
    return reply.error().isEmpty() ? reply.getText() : reply.error();
  }

  private void awaitLostWriteCount(int expectedCount) {
    for (String site : List.of(SOURCE, TARGET)) {
      awaitCondition()
          .until(
              () ->
                  deployment.getSiteStatus(site).required("lost_write_count").asInt()
                      == expectedCount);
    }
  }

  private void sendCommands(String site, Collection<String> commands) throws IOException {
    for (String command : commands) {
      assertThat(deployment.getClient(site).sendCommand(command.split(" ")).join().error())
          .isEmpty();
    }
  }
}
