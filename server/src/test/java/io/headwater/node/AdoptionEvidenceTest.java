package io.headwater.node;

import static io.headwater.replication.state.UnresolvedWrite.Kind.CONFLICT;
import static io.headwater.replication.state.UnresolvedWrite.Kind.LOST;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.command.ReplyWriter;
import io.headwater.config.Address;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.KeyValueService;
import io.headwater.record.Version;
import io.headwater.replication.lostwrites.ApplyResult;
import io.headwater.replication.state.WriteSelection;
import io.headwater.simulation.SimulatedBottleneck;
import io.headwater.storage.Table;
import io.headwater.testing.ExpectedFailure;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Site b is promoted and writes while site c, which is ahead of it, is unreachable. */
class AdoptionEvidenceTest {
  /** What happens between the writes of site b and the return of site c. */
  enum SourceChange {
    NONE,
    SWITCHOVER,
    SWITCHOVER_AND_BACK,
    SWITCHOVER_TO_REFILLED_SITE,
    FAILOVER
  }

  private TakeoverScript sites;

  @ParameterizedTest
  @EnumSource
  void repeatsWritesOnTheAdoptedValues(SourceChange change) {
    promoteLaggingSite(
        "",
        "SET renewed 1;SET deleted 1;SADD set a",
        "SET renewed 2;DEL deleted;SADD set b c;HSET hash a 1 b 2;SET token 1");
    runCommands(
        "b", "EXPIREAT renewed 4000000000;EXPIRE deleted 9000;SREM set b;HDEL hash a;DEL token");

    sites.healLinks(changeSource(change));

    assertThat(
            runCommands(
                "c",
                "GET renewed;EXPIRETIME renewed;EXISTS deleted;SMEMBERS set;HKEYS hash;EXISTS token"))
        .containsExactly("2", ":4000000000", ":0", "*2 a c", "*1 b", ":0");
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void repeatsNoLostWriteAfterAFailback(boolean restartsDuringRejoin) {
    promoteLaggingSite("", "SET key 1 EXAT 4000000000", "APPEND key 2");
    runCommands("b", "PERSIST key");
    sites.healLinksExcept("c");
    sites.cutSites("b");
    runCommands("b", "EXPIRE key 9000");
    sites.promoteIsolatedSite("a");
    if (restartsDuringRejoin) {
      long epoch = sites.getReplica("a").getAppliedState().position().epoch();
      sites.deployment.network.healAll();
      sites.deployment.cutSite("c");
      sites.deployment.simulator.runUntil(
          () -> sites.getReplica("b").getAppliedState().position().epoch() == epoch,
          CoreDeployment.TIMEOUT);
      sites.restartSite("b");
    }
    sites.healLinksExcept("c");
    assertThat(sites.discardWrites("b", WriteSelection.DEFAULT).lostWriteCount()).isOne();
    promoteSite("b");

    sites.healLinks("b");

    assertThat(runCommands("c", "GET key;TTL key")).containsExactly("12", ":-1");
  }

  @Test
  void applyingALostExpiryTakesNoAwaitedSinkBack() {
    promoteLaggingSite(
        "", "SET changed 1;SET deleted 1;SET written 1", "SET changed 2;DEL deleted");
    sites.healLinksExcept("c");
    sites.cutSites("b");
    runCommands(
        "b",
        "EXPIRE changed 9000;EXPIRE deleted 9000;EXPIRE written 9000;SET written 3;EXPIRE written 9000");
    sites.promoteIsolatedSite("a");
    sites.healLinksExcept("c");

    ApplyResult result =
        sites.deployment.awaitResult(
            sites.getLostWrites("b").applyWrites(WriteSelection.DEFAULT, false));
    sites.healLinks("a");

    assertThat(runCommands("c", "GET changed;EXISTS deleted;GET written"))
        .containsExactly("2", ":0", "3");
    assertThat(result).isEqualTo(new ApplyResult(1, 2, 0, 0));
  }

  @ParameterizedTest
  @CsvSource({"DEL key", "SUNIONSTORE key {key}input", "ZUNIONSTORE key 1 {key}input"})
  void storeOfAnEmptyResultIsADelete(String command) {
    promoteLaggingSite("", "SET other 1", "SADD key member");
    runCommands("b", command);

    sites.healLinks("b");

    assertThat(runCommands("c", "EXISTS key")).containsExactly(":0");
    assertThat(sites.listGroups("b", CONFLICT)).containsExactly("key");
  }

  @ParameterizedTest
  @EnumSource
  void adoptsAfterPurgedDeletes(SourceChange change) {
    promoteLaggingSite("tombstone_max_bytes = \"1B\"", "SET other 1", "SET kept 1;SET deleted 1");
    runCommands("b", "DEL deleted;DEL other");
    sites.runForSeconds(5);

    String source = changeSource(change);
    sites.healLinks(source);

    assertThat(runCommands("c", "GET kept;EXISTS deleted;EXISTS other"))
        .containsExactly("1", ":0", ":0");
    assertThat(sites.listGroups(source, CONFLICT)).containsExactly("deleted");
  }

  @Test
  void switchoverIncludesTheLastWriteThatChangedNothing() {
    promoteLaggingSite("", "SADD k a", "SADD k b c");
    sites.deployment.network.setLatency("a-1", "b-1", Duration.ofMillis(100), Duration.ZERO);
    sites.healLinksExcept("c");
    runCommands("b", "SREM k b");
    promoteSite("a");
    sites.deployment.crashNode("b-1");

    sites.healLinksExcept("b");

    assertThat(runCommands("c", "SMEMBERS k")).containsExactly("*2 a c");
  }

  @ParameterizedTest
  @EnumSource
  void keepsTheEvidenceForARemovedSink(SourceChange change) {
    promoteLaggingSite(
        "", "SET early 1;SET late 1;SADD set a", "SET early 2;SET late 2;SADD set b c");
    sites.healLinksExcept("c");
    runCommands("b", "EXPIRE early 9000");
    removeSiteC();
    runCommands("b", "EXPIRE late 9000;SREM set b;SET other 1;DEL other");
    sites.runForSeconds(5);

    String source = changeSource(change);
    addSiteC(source);
    sites.healLinks(source);

    assertThat(runCommands("c", "GET early;GET late;SMEMBERS set"))
        .containsExactly("2", "2", "*2 a c");
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "FAILOVER"})
  void stopsRecordingForARemovedSinkAtTheBound(SourceChange change) {
    promoteLaggingSite(
        "tombstone_max_bytes = \"16KiB\"", "SET k 1;SADD set a", "SET k 2;SADD set b");
    sites.healLinksExcept("c");
    removeSiteC();
    runCommands(
        "b", "EXPIRE k 9000;" + repeatCommand("SREM key%d " + "x".repeat(1000)) + ";SREM set b");
    sites.runForSeconds(5);
    assertThat(List.of("a", "b")).allSatisfy(site -> assertThat(countRows(site)).isZero());

    String source = changeSource(change);
    addSiteC(source);
    sites.deployment.network.healAll();
    sites.runForSeconds(20);

    assertThat(runCommands("c", "GET k")).containsExactly("2");
    assertThat(runCommands(source, "SMEMBERS set")).containsExactly("*1 a");
    assertThat(sites.listGroups(source, CONFLICT)).containsExactly("k", "set");
  }

  @ParameterizedTest
  @EnumSource
  void removedSinkRevivesNoDeletedKey(SourceChange change) {
    promoteLaggingSite("", "SET other 1", "SET deleted 1");
    sites.healLinksExcept("c");
    removeSiteC();
    runCommands("b", "DEL deleted");

    String source = changeSource(change);
    addSiteC(source);
    sites.deployment.network.healAll();
    sites.runForSeconds(20);

    assertThat(runCommands(source, "EXISTS deleted")).containsExactly(":0");
    assertThat(sites.listGroups(source, CONFLICT)).containsExactly("deleted");
  }

  @ParameterizedTest
  @CsvSource({
    "EXAT 4000000001, EXAT 4000000009, EXPIREAT k 4000000005 GT, :4000000009",
    "EXAT 4000000001, GET, EXPIREAT k 4000000005 GT, :-1",
    "EXAT 4000000001, EXAT 4000000002, EXPIREAT k 4000000005 GT, :4000000005",
    "EXAT 4000000001, GET, EXPIREAT k 4000000005 XX, :-1",
    "GET, EXAT 4000000009, EXPIREAT k 4000000005 NX, :4000000009",
    "GET, EXAT 4000000002, EXPIREAT k 4000000005 LT, :4000000002",
    "GET, EXAT 4000000009, EXPIREAT k 4000000005 NX;EXPIREAT k 4000000006 GT, :4000000009",
    "GET, EXAT 4000000009, PERSIST k;EXPIREAT k 4000000005 NX, :4000000005",
  })
  void repeatsAnExpiryWithItsCondition(
      String initialOption, String olderOption, String newer, String expectedTime) {
    promoteLaggingSite("", "SET k 1 " + initialOption, "SET k 2 " + olderOption);
    runCommands("b", newer);

    sites.healLinks("b");

    assertThat(runCommands("c", "GET k;EXPIRETIME k")).containsExactly("2", expectedTime);
  }

  @Test
  void repeatsACommandAtItsOriginalTime() {
    promoteLaggingSite("", "SADD k a b", "EXPIRE k 60");
    runCommands("b", "SADD k a");
    sites.runForSeconds(60);

    sites.healLinks("b");

    assertThat(runCommands("b", "EXISTS k")).containsExactly(":0");
  }

  @ParameterizedTest
  @CsvSource({
    "HSET k a 1 b 1, HSET k a 2 b 2, HSET k a 1, HVALS k, *2 1 2",
    "HSET k a 1, HSET k a 2, HINCRBY k a 0, HGET k a, 2",
    "SET k 1, SET k 2, INCRBY k 0, GET k, 2",
    "BITFIELD k SET u8 0 0, SET k d, BITFIELD k OVERFLOW SAT INCRBY u8 0 -10, GET k, d",
    "SET k 7, DEL k, INCRBY k 0, GET k, 0",
    "SET k 1, SET k 2, INCRBYFLOAT k 0, GET k, 2",
    "SET k ab, SET k cd, SETRANGE k 0 a, GET k, ad",
    "SETBIT k 1 1, SETBIT k 2 1, SETBIT k 1 1, BITCOUNT k, :2",
    "SETBIT k 1 1, SETBIT k 2 1, BITFIELD k SET u1 1 1, BITCOUNT k, :2",
    "RPUSH k a, LPUSH k b, LSET k 0 a, LRANGE k 0 -1, *2 b a",
    "RPUSH k a, LPUSH k b, RPOPLPUSH k k, LRANGE k 0 -1, *2 b a",
  })
  void partialWriteOfTheStoredBytesTakesNoSinkBack(
      String initial, String older, String newer, String read, String expectedReply) {
    promoteLaggingSite("", initial, older);
    runCommands("b", newer);

    sites.healLinks("b");

    assertThat(runCommands("c", read)).containsExactly(expectedReply);
  }

  @Test
  void repeatsTheRemovalsOfManyAbsentKeys() {
    promoteLaggingSite("", "SET other 1", repeatCommand("SADD key%d a"));
    runCommands("b", repeatCommand("SREM key%d a"));

    sites.healLinks(changeSource(SourceChange.SWITCHOVER));

    assertThat(sites.getReplica("c").getStore().getKeyCount()).isOne();
  }

  @Test
  void siteThatIsPromotedDuringItsRejoinKeepsItsNewerValue() {
    sites = new TakeoverScript("");
    runCommands("a", "SET k " + new BigInteger(1 << 19, new Random(1)).toString(16));
    sites.runForSeconds(5);
    sites.cutSites("a");
    runCommands("a", "SET k 2");
    sites.promoteIsolatedSite("b");
    sites.deployment.network.setBottleneck(
        "b-1", "a-1", new SimulatedBottleneck(sites.deployment.simulator, 2000));
    sites.deployment.network.healAll();
    sites.runForSeconds(10);
    runCommands("b", "EXPIREAT k 4000000000");
    sites.runForSeconds(1);
    sites.deployment.crashNode("b-1");
    sites.runForSeconds(10);

    promoteSite("a");
    sites.runForSeconds(10);

    assertThat(runCommands("c", "STRLEN k;EXPIRETIME k")).containsExactly(":1", ":4000000000");
  }

  @Test
  void restoredSourceKeepsTheEvidence() {
    promoteLaggingSite("", "SET k 1", "SET k 2");
    runCommands("b", "EXPIRE k 9000");
    sites.deployment.crashNode("a-1");

    sites.restoreSource("b", sites.createBackup("b"), 2);
    sites.deployment.wipeNode("a-1");
    sites.runForSeconds(30);

    assertThat(runCommands("c", "GET k")).containsExactly("2");
  }

  @Test
  void restoredSourceAdoptsTheWritesAfterItsBackup() {
    promoteLaggingSite("", "SET k 1;SADD set a", "SET k 2;SADD set b c");
    sites.healLinksExcept("c");
    TakeoverScript.Backup backup = sites.createBackup("b");
    runCommands("b", "EXPIREAT k 4000000000;SREM set b");
    sites.runForSeconds(5);

    sites.restoreSource("b", backup, 2);
    sites.waitUntilStreaming("b");

    assertThat(runCommands("c", "GET k;EXPIRETIME k;SMEMBERS set"))
        .containsExactly("2", ":4000000000", "*2 a c");
  }

  /** Only site a has the writes of site b, and only site c has the newer values. */
  @Test
  void promotedSiteAdoptsTheWritesThatOnlyASinkHas() {
    promoteLaggingSite(
        "",
        "SET renewed 1;SET deleted 1;SET equal 1;SADD set a",
        "SET renewed 2;DEL deleted;SADD set b c");
    sites.healLinksExcept("c");
    runCommands(
        "b",
        "EXPIREAT renewed 4000000000;EXPIRE deleted 9000;EXPIREAT equal 4000000001;SREM set b");
    sites.runForSeconds(5);
    sites.deployment.crashNode("b-1");
    sites.healLinksExcept("b");

    promoteSite("c");
    sites.runForSeconds(10);

    for (String site : List.of("a", "c")) {
      assertThat(
              runCommands(
                  site,
                  "GET renewed;EXPIRETIME renewed;EXISTS deleted;EXPIRETIME equal;SMEMBERS set"))
          .containsExactly("2", ":4000000000", ":0", ":4000000001", "*2 a c");
    }
  }

  @Test
  void repeatsTheSharedWritesOfTwoBranchesOnce() {
    startFourSites("");
    runCommands("a", "HSET k field 1");
    sites.runForSeconds(5);
    sites.cutSites("a");
    promoteSite("b");
    runCommands("b", "EXPIRE k 9000");
    sites.runForSeconds(10);
    sites.cutSites("d");
    runCommands("b", "PERSIST k");
    sites.promoteIsolatedSite("d");
    sites.deployment.crashNode("b-1");
    runCommands("d", "HDEL k absent");

    sites.healLinksExcept("a");

    assertThat(runCommands("d", "TTL k")).containsExactly(":-1");
  }

  @Test
  void repeatsOnlyTheWritesThatFollowTheAdoptedValue() {
    promoteLaggingSite("", "SADD k a", "SET other 1");
    sites.healLinksExcept("c");
    runCommands("b", "EXPIRE k 9000;SREM k early");
    sites.runForSeconds(5);
    sites.healLinksExcept("a");
    runCommands("b", "SADD k early late");
    sites.promoteIsolatedSite("a");
    runCommands("a", "PERSIST k;SREM k late");

    sites.healLinksExcept("b");

    assertThat(runCommands("c", "TTL k;SMEMBERS k")).containsExactly(":-1", "*2 a early");
  }

  @Test
  void largestTransactionOfExpiriesFitsALogEntry() {
    String key = "{t}%05d" + "k".repeat(1020);
    promoteLaggingSite("", "SET other 1", "SET other 2");
    sites.runTransaction("b", createLargestTransaction("SET " + key + " 1"));
    changeSource(SourceChange.SWITCHOVER);

    for (int round = 0; round < 2; round++) {
      assertThat(sites.runTransaction("a", createLargestTransaction("EXPIRE " + key + " 9000")))
          .endsWith(":1");
    }
  }

  @Test
  void refusesATransactionWhoseRowsExceedALogEntry() {
    promoteLaggingSite("", "SET other 1", "SET other 2");
    String[] removals = createLargestTransaction("SREM {t}%d " + "x".repeat(4000));
    sites.runTransaction("b", createLargestTransaction("SADD {t}%d a"));
    changeSource(SourceChange.SWITCHOVER);
    for (int start = 0; start < removals.length; start += 1000) {
      sites.runTransaction("a", Arrays.copyOfRange(removals, start, start + 1000));
    }

    Failure failure =
        sites.tryTransaction(
            "a", new ReplyWriter(false), createLargestTransaction("EXPIRE {t}%d 9000"));

    assertThat(failure).isIn(Failure.TOO_LARGE, null);
    ExpectedFailure.assertStillFails(217, "TOO_LARGE", () -> assertThat(failure).isNull());
  }

  private static String[] createLargestTransaction(String format) {
    return IntStream.range(0, KeyValueService.MAX_OPERATION_KEYS)
        .mapToObj(format::formatted)
        .toArray(String[]::new);
  }

  @Test
  void lostUnchangedWriteDoesNotHideAnEarlierExpiryOnlyWrite() {
    promoteLaggingSite("", "SADD k a", "SADD k b");
    runCommands("b", "EXPIREAT k 4000000000");
    changeSource(SourceChange.FAILOVER);
    sites.cutSites("a", "b");
    runCommands("a", "SREM k b");
    forcePromotion("c", 3);

    sites.healLinksExcept("b");

    assertThat(runCommands("c", "SMEMBERS k;EXPIRETIME k"))
        .containsExactly("*2 a b", ":4000000000");
  }

  /** Site b is promoted with a gap that hides the write of site c, and adopts from site d. */
  @Test
  void lostExpiryOnlyWriteDoesNotReplaceANewerValue() {
    startFourSites("");
    sites.cutSites("b", "c");
    runCommands("a", "MSET {s}k old {s}other old");
    sites.runForSeconds(5);
    sites.cutSites("a", "d");
    promoteSite("c");
    runCommands("c", "SET {s}k new");
    Version position = sites.getReplica("c").getAppliedState().position();
    sites.deployment.network.heal(List.of("b-1"), List.of("c-1"));
    sites.deployment.simulator.runUntil(
        () -> sites.getReplica("b").getAppliedState().position().epoch() == position.epoch(),
        CoreDeployment.TIMEOUT);
    sites.cutSites("c");
    sites.deployment.network.heal(List.of("b-1"), List.of("d-1"));
    forcePromotion("b", 2);
    sites.runForSeconds(20);
    sites.cutSites("d");
    assertThat(runCommands("b", "GETEX {s}k EX 9000")).containsExactly("old");
    forcePromotion("c", 3);

    sites.deployment.network.heal(List.of("b-1"), List.of("c-1"));
    sites.runForSeconds(20);

    assertThat(runCommands("c", "GET {s}k;GET {s}other")).containsExactly("new", "old");
    assertThat(sites.listGroups("b", LOST)).anyMatch(group -> group.contains("{s}k"));
  }

  /** Site c repeats the expiry on value 2, which then has a higher origin than value 3. */
  @Test
  void repeatedExpiryDoesNotReplaceAValueThatWasWrittenAfterIt() {
    startFourSites("");

    adoptRepeatedWrite("SET k 1", "SET k 2", "EXPIRE k 9000", () -> runCommands("b", "SET k 3"));

    assertThat(runCommands("a", "GET k;TTL k")).containsExactly("3", ":-1");
    assertThat(runCommands("d", "GET k")).containsExactly("3");
  }

  @ParameterizedTest
  @CsvSource({
    "1B, SADD k a, EXPIRE k 9000, false",
    "1B, SADD k a, SREM k b, false",
    "1B, SADD k a, SADD k a;EXPIRE k 9000, false",
    "1B, SADD k a, EXPIRE k 9000, true",
    "1B, SADD k a, SADD k a;EXPIRE k 9000, true",
    "1GiB, SADD k a, EXPIRE k 9000, true",
    "1GiB, SADD k a, SREM k b, false",
    "1GiB, SADD other a, SREM k b, true",
    "1GiB, SADD k a;DEL k, SREM k b, true",
  })
  void repeatedWriteDoesNotUndoALaterDelete(
      String tombstoneMaxBytes, String initialCommand, String repeatedCommand, boolean flush) {
    startFourSites("tombstone_max_bytes = \"%s\"".formatted(tombstoneMaxBytes));

    adoptRepeatedWrite(
        initialCommand,
        "SADD k b c",
        repeatedCommand,
        flush ? () -> UnchangedWriteTest.flushSite(sites, "b") : () -> runCommands("b", "DEL k"));

    assertThat(runCommands("a", "SMEMBERS k")).as("source").containsExactly("*0");
    assertThat(runCommands("d", "SMEMBERS k")).as("sink").containsExactly("*0");
  }

  /** While only removed sinks are awaited, a purge raises the horizon and names no key. */
  @ParameterizedTest
  @CsvSource({"EXPIRE k 9000", "SREM k b"})
  void repeatedWriteDoesNotUndoADeleteBelowAHorizon(String repeatedCommand) {
    startFourSites("");

    adoptRepeatedWrite(
        "SADD k a",
        "SADD k b c",
        repeatedCommand,
        () -> {
          sites.removeSink("b", "c");
          sites.removeSink("b", "d");
          runCommands("b", "DEL k");
          sites.runForSeconds(20);
          assertThat(sites.getReplica("a").getStore().getTombstoneBytes()).isZero();
          addSink("b", "c");
          addSink("b", "d");
        });

    assertThat(runCommands("a", "SMEMBERS k")).containsExactly("*0");
    assertThat(sites.listGroups("a", CONFLICT)).containsExactly("k");
  }

  /** Site d offers the repetition, and then site e what site c has done afterwards. */
  @ParameterizedTest
  @CsvSource({"1GiB, SET k 3, 3", "1B, SET k 3, 3", "1GiB, GET k, $-1", "1B, GET k, $-1"})
  void deleteBeforeARepetitionKeepsItsOrigin(
      String tombstoneMaxBytes, String lastCommand, String expectedValue) {
    String settings = "tombstone_max_bytes = \"%s\"".formatted(tombstoneMaxBytes);
    sites =
        new TakeoverScript(new CoreDeployment(1, List.of("a", "b", "c", "d", "e"), 1, 1, settings));
    sites.cutSites("d", "e");
    promoteLaggingSite("SET k 1", "SET k 2");
    sites.deployment.network.heal(List.of("b-1"), List.of("a-1", "d-1"));
    sites.runForSeconds(20);
    runCommands("b", "EXPIRE k 9000");
    sites.runForSeconds(5);
    sites.cutSites("d");
    runCommands("b", "DEL k");
    sites.runForSeconds(5);
    sites.cutSites("a", "b");
    sites.deployment.network.heal(List.of("c-1"), List.of("d-1", "e-1"));
    forcePromotion("c", 2);
    sites.runForSeconds(20);
    sites.cutSites("d");
    runCommands("c", lastCommand);
    sites.runForSeconds(5);
    sites.cutSites("c");
    forcePromotion("a", 3);
    sites.deployment.network.heal(List.of("a-1"), List.of("d-1"));
    sites.runForSeconds(20);
    assertThat(runCommands("d", "EXISTS k")).containsExactly(":0");

    sites.deployment.network.heal(List.of("a-1"), List.of("e-1"));
    sites.runForSeconds(20);

    List<String> values =
        Stream.of("a", "d", "e").map(site -> sites.runTransaction(site, "GET k")).toList();
    assertThat(values).containsOnly(expectedValue);
    assertThat(List.of("d", "e")).flatMap(site -> sites.listGroups(site, LOST)).isEmpty();
  }

  /** Site a has {@code laterWrite}, and adopts site c's repetition of {@code repeatedCommand}. */
  private void adoptRepeatedWrite(
      String initialCommand, String olderCommand, String repeatedCommand, Runnable laterWrite) {
    sites.cutSites("d");
    promoteLaggingSite(initialCommand, olderCommand);
    sites.deployment.network.heal(List.of("b-1"), List.of("d-1"));
    sites.runForSeconds(20);
    sites.healLinksExcept("c");
    runCommands("b", repeatedCommand);
    sites.runForSeconds(5);
    sites.cutSites("d");
    laterWrite.run();
    sites.runForSeconds(5);
    sites.cutSites("a", "b");
    sites.deployment.network.heal(List.of("c-1"), List.of("d-1"));
    forcePromotion("c", 2);
    sites.runForSeconds(20);
    sites.cutSites("c");
    forcePromotion("a", 3);

    sites.deployment.network.heal(List.of("a-1"), List.of("d-1"));
    sites.runForSeconds(20);
  }

  /** After the last offer, site c gets the changed expiry by a repair. */
  @Test
  void repairedExpiryDoesNotReplaceTheValueOfASiteThatIsPromotedDuringItsRejoin() {
    sites = new TakeoverScript("queue_max_bytes = \"16KiB\"");
    runCommands("a", "SET k " + new BigInteger(1 << 21, new Random(1)).toString(16));
    sites.runForSeconds(5);
    sites.cutSites("a");
    runCommands("a", "SET k 2");
    sites.promoteIsolatedSite("b");
    sites.deployment.network.setBottleneck(
        "b-1", "a-1", new SimulatedBottleneck(sites.deployment.simulator, 2000));
    sites.deployment.network.healAll();
    sites.runForSeconds(10);
    sites.cutSites("c");
    runCommands("b", "EXPIREAT k 4000000000;" + repeatCommand("SET key%d 1"));
    sites.deployment.network.healAll();
    sites.runForSeconds(20);
    assertThat(runCommands("c", "EXPIRETIME k")).containsExactly(":4000000000");
    sites.deployment.crashNode("b-1");
    sites.cutSites("c");
    forcePromotion("a", 2);
    assertThat(runCommands("a", "STRLEN k")).containsExactly(":1");

    sites.healLinksExcept("b");

    assertThat(runCommands("a", "STRLEN k;EXPIRETIME k")).containsExactly(":1", ":4000000000");
    assertThat(sites.listGroups("a", CONFLICT)).isEmpty();
  }

  @Test
  void raisedEpochDoesNotExtendTheWaitToASinkThatHasOffered() {
    startFourSites("");
    sites.deployment.cutSite("c");
    var _ = sites.deployment.getOperations("b-1").forcePromotion(false, 0);
    sites.runForSeconds(5);
    assertThat(sites.deployment.getStatus("b-1").acceptingWrites()).isFalse();

    sites.deployment.cutSite("d");
    var _ = sites.deployment.getOperations("b-1").resetSink("a", true, true);
    sites.runForSeconds(2);

    assertThat(sites.deployment.getStatus("b-1").epoch()).isEqualTo(3);
    assertThat(sites.deployment.getStatus("b-1").acceptingWrites()).isTrue();
  }

  private void forcePromotion(String site, int aboveEpoch) {
    sites.deployment.awaitResult(
        sites.deployment.getOperations(site + "-1").forcePromotion(false, aboveEpoch));
  }

  private int countRows(String site) {
    List<byte[]> rowKeys = new ArrayList<>();
    sites
        .getReplica(site)
        .getStore()
        .scanTable(Table.REPLAYABLE_WRITES, new byte[0], (rowKey, _) -> rowKeys.add(rowKey));
    return rowKeys.size();
  }

  private static String repeatCommand(String format) {
    return String.join(";", IntStream.range(0, 1500).mapToObj(format::formatted).toList());
  }

  /** Returns the resulting source. Site c stays unreachable. */
  private String changeSource(SourceChange change) {
    if (change == SourceChange.NONE) {
      return "b";
    }
    sites.healLinksExcept("c");
    if (change == SourceChange.SWITCHOVER_TO_REFILLED_SITE) {
      sites.deployment.wipeNode("a-1");
      sites.runForSeconds(20);
    }
    if (change == SourceChange.FAILOVER) {
      sites.promoteIsolatedSite("a");
    } else {
      promoteSite("a");
    }
    sites.healLinksExcept("c");
    if (change != SourceChange.SWITCHOVER_AND_BACK) {
      return "a";
    }
    promoteSite("b");
    return "b";
  }

  private void startFourSites(String settings) {
    sites = new TakeoverScript(new CoreDeployment(1, List.of("a", "b", "c", "d"), 1, 1, settings));
  }

  private void promoteSite(String site) {
    sites.deployment.awaitResult(sites.deployment.getOperations(site + "-1").promoteSite(false, 0));
  }

  private void removeSiteC() {
    sites.deployment.awaitResult(
        sites.deployment.getOperations("b-1").getMembership().removeSink("c"));
    sites.runForSeconds(5);
  }

  private void addSiteC(String source) {
    addSink(source, "c");
  }

  private void addSink(String source, String sink) {
    var address = Address.parse(sites.deployment.configs.addresses().apply(sink + "-1/link"));
    sites.deployment.awaitResult(
        sites
            .deployment
            .getOperations(source + "-1")
            .getMembership()
            .addSink(sink, List.of(address)));
  }

  private void promoteLaggingSite(String settings, String initialCommands, String olderCommands) {
    sites = new TakeoverScript(settings);
    promoteLaggingSite(initialCommands, olderCommands);
  }

  private void promoteLaggingSite(String initialCommands, String olderCommands) {
    runCommands("a", initialCommands);
    sites.runForSeconds(5);
    sites.cutSites("b");
    runCommands("a", olderCommands);
    sites.promoteIsolatedSite("b");
  }

  private List<String> runCommands(String site, String commands) {
    List<String> replies =
        Arrays.stream(commands.split(";", -1))
            .map(command -> sites.runTransaction(site, command))
            .toList();
    assertThat(replies).noneMatch(reply -> reply.startsWith("-"));
    return replies;
  }
}
