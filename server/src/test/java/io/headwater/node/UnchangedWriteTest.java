package io.headwater.node;

import static io.headwater.replication.state.WriteSelection.DEFAULT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.command.PartitionScan;
import io.headwater.command.ReplyWriter;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.KeyValueService;
import io.headwater.partition.repair.PublishedView;
import io.headwater.record.Key;
import io.headwater.replication.lostwrites.ApplyResult;
import io.headwater.replication.state.UnresolvedWrite;
import io.headwater.storage.PartitionView;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An acknowledged write counts for its key, even if it changes no byte of the value. */
class UnchangedWriteTest {
  private TakeoverScript sites;

  /** Site b has the initial commands, and site c also the older ones. Commands end with ";". */
  @ParameterizedTest
  @CsvSource({
    "SADD k a b, SREM k a;SADD k c, SADD k a",
    "SADD k a, SADD k b c, SREM k b",
    "DEL k, HSET k a 1 b 2, HDEL k a",
    "ZADD k 1 a, ZADD k 9 a 2 b, ZADD k 1 a",
    "DEL k, SET k v, EXPIRE k 0",
    "DEL k, SET k v, GETEX k EXAT 1",
    "SET k 1, SET k 2, DELIFEQ k 2",
    "SET k 1, SET k 2, DELIFEQ k 3",
    "DEL k, SET k v, SREM k a",
    "SET k 1, SET k 2 EXAT 4000000000, PERSIST k",
    "SET k 1, SET k 2, EXPIRE k 9000;EXPIRE k 9001",
    "SET k 1, SET k 2, EXPIRE k 9000;SET k 1;EXPIRE k 9000",
    "SET k 1, DEL k, GETEX k EX 9000",
    "DEL k, RPUSH k a b, LTRIM k 100 -1",
    "DEL k, RPUSH k a b, LREM k 0 a",
    "DEL k, ZADD k 1 a 2 b, ZREMRANGEBYSCORE k 0 9"
  })
  void sinksValueIsQuarantinedAndDoesNotUndoTheNewerWrite(
      String initial, String older, String newer) {
    promoteLaggingSite(initial, older);
    Stream.of(newer.split(";"))
        .forEach(
            command -> assertThat(sites.runWithoutNewVersion("b", command)).doesNotStartWith("-"));
    List<String> sourceValue = sites.readKeys("b", "k");
    sites.restartSite("b");

    sites.healLinks("b");

    assertThat(sites.runTransaction("c", "EXISTS k")).startsWith("-DIVERGED");
    assertThat(sites.listGroups("c", UnresolvedWrite.Kind.LOST)).containsExactly("k");
    assertThat(sites.deployment.awaitResult(sites.getLostWrites("c").applyWrites(DEFAULT, false)))
        .isEqualTo(new ApplyResult(0, 1, 0, 0));
    assertThat(sites.readKeys("b", "k")).isEqualTo(sourceValue);
  }

  @ParameterizedTest
  @CsvSource({
    "SADD k a b, SREM k b, SADD k b",
    "ZADD k 1 a, ZADD k 9 a, ZADD k 1 a",
    "SET k 1, EXPIRE k 9000, PERSIST k",
    "SET k 1 EXAT 4000000000, PERSIST k, EXPIREAT k 4000000000",
    "DEL k, SET k 1, GETEX k EXAT 1",
    "DEL k, SET k 1, SET k 2 XX EXAT 1",
  })
  void applyKeepsTheNewerWrite(String initial, String lost, String newer) {
    sites = new TakeoverScript("");
    runCommands("a", initial);
    sites.runForSeconds(5);
    sites.cutSites("a");
    runCommands("a", lost);
    sites.promoteIsolatedSite("b");
    sites.healLinks("b");
    runCommands("b", newer);

    assertThat(sites.applyWrites(DEFAULT, false)).isEqualTo(new ApplyResult(0, 1, 0, 0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"DEL", "EXISTS"})
  void repairShowsNoTransactionBeforeAChangeThatItDependsOn(String command) {
    int pairCount = 100;
    sites = new TakeoverScript("queue_max_bytes = \"16KiB\"");
    IntStream.range(0, pairCount).forEach(index -> sites.writeKeys("a", "{t}lock" + index + "=1"));
    sites.runForSeconds(5);
    sites.cutSites("b");
    for (int index = 0; index < pairCount; index++) {
      sites.writeKeys("a", "{t}lock" + index);
      sites.runTransaction(
          "a", command + " {t}lock" + index, "SET {t}state" + index + " " + "x".repeat(50 << 10));
    }

    sites.deployment.network.healAll();
    sites.deployment.simulator.runUntil(
        () -> {
          PartitionView store =
              PublishedView.createView(
                  sites.getReplica("b").getStore(), sites.getReplica("b").getAppliedState());
          int[] finished =
              IntStream.range(0, pairCount)
                  .filter(index -> hasKey(store, "{t}state" + index))
                  .toArray();
          assertThat(IntStream.of(finished)).noneMatch(index -> hasKey(store, "{t}lock" + index));
          return finished.length == pairCount;
        },
        CoreDeployment.TIMEOUT);
  }

  @Test
  void unchangedKeysCountOnceTowardTheLimitOfOneWrite() {
    sites = new TakeoverScript("");
    int commandCount = KeyValueService.MAX_OPERATION_KEYS + 1;
    var reply = new ReplyWriter(false);
    String[] repeated = Collections.nCopies(commandCount, "HDEL k field").toArray(String[]::new);
    String[] distinct =
        IntStream.range(0, commandCount)
            .mapToObj(index -> "HDEL {t}" + index + " field")
            .toArray(String[]::new);

    assertThat(sites.tryTransaction("a", reply, repeated)).isNull();
    assertThat(sites.tryTransaction("a", reply, distinct)).isEqualTo(Failure.TOO_LARGE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"b", "a"})
  void returningSinkRevivesNoFlushedKey(String source) {
    promoteLaggingSite("SET known 1", "SET unknown 1");
    flushSite(sites, "b");
    sites.healLinksExcept("c");
    if (source.equals("a")) {
      sites.deployment.awaitResult(sites.deployment.getOperations("a-1").promoteSite(false, 0));
    }

    sites.healLinks(source);

    assertThat(sites.getReplica("c").getStore().getKeyCount()).isZero();
  }

  @Test
  void applyRevivesNoFlushedKey() {
    sites = new TakeoverScript("");
    sites.cutSites("a");
    runCommands("a", "SET lost 1");
    sites.promoteIsolatedSite("b");
    flushSite(sites, "b");
    sites.healLinks("b");

    assertThat(sites.applyWrites(DEFAULT, false)).isEqualTo(new ApplyResult(0, 1, 0, 0));
  }

  static void flushSite(TakeoverScript sites, String site) {
    sites.deployment.awaitResult(
        new PartitionScan(0, 100, null, null, /* deletesKeys= */ true)
            .runOnLeader(
                sites.deployment.getCore(site + "-1"),
                0,
                failure -> new IllegalStateException(failure.name())));
  }

  private static boolean hasKey(PartitionView store, String key) {
    return store.getRecord(new Key(key.getBytes(UTF_8))) != null;
  }

  private void promoteLaggingSite(String initialCommands, String olderCommands) {
    sites = new TakeoverScript("");
    runCommands("a", initialCommands);
    sites.runForSeconds(5);
    sites.cutSites("b");
    runCommands("a", olderCommands);
    sites.promoteIsolatedSite("b");
  }

  private void runCommands(String site, String commands) {
    for (String command : commands.split(";", -1)) {
      assertThat(sites.runTransaction(site, command)).doesNotStartWith("-");
    }
  }
}
