package io.headwater.node;

import static io.headwater.node.TakeoverScript.ABSENT;
import static io.headwater.replication.state.UnresolvedWrite.Kind.LOST;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.SiteStatus;
import io.headwater.cluster.operations.SiteOperations;
import io.headwater.config.Address;
import io.headwater.keyspace.Failure;
import io.headwater.record.Key;
import io.headwater.replication.state.WriteSelection;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Site b takes over from site a, and lacks a change of one key that site c has shown. */
class SinkAheadOfCandidateTest {
  private static final String NO_TOMBSTONES = "tombstone_max_bytes = \"1B\"";

  /** A change that only site c has, and a command at site b whose effect depends on it. */
  enum Lead {
    UPDATE_THEN_EXPIRY("SET key 1", "SET key 2", "EXPIREAT key 4000000000", "GET key", "2"),
    UPDATE_THEN_APPEND("SET key 1", "SET key 2", "APPEND key 3", "GET key", "23"),
    UPDATE_THEN_EQUAL_WRITE("SET key 1", "SET key 2", "SETRANGE key 0 1", "GET key", "1"),
    RENEWAL_THEN_PERSIST("SET key 1", "EXPIREAT key 4000000000", "PERSIST key", "TTL key", ":-1"),
    PERSIST_BEFORE_EXPIRY("SET key 1 EX 40", "PERSIST key", "TTL key", "TTL key", ":-1"),
    DELETE_THEN_EXPIRY("SET key 1", "DEL key", "EXPIRE key 9000", "EXISTS key", ":0"),
    CREATION_THEN_DELETE("DEL key", "SET key 1", "DEL key", "EXISTS key", ":0"),
    CREATION_THEN_FLUSH("DEL key", "SET key 1", "FLUSHALL", "EXISTS key", ":0"),
    FLUSH_THEN_READ("SET key 1", "FLUSHALL", "TTL key", "EXISTS key", ":0"),
    ADDITION_THEN_REMOVAL("SADD key a", "SADD key b c", "SREM key b", "SMEMBERS key", "*2 a c"),
    REMOVAL_THEN_ADDITION("SADD key a b", "SREM key b", "SADD key b", "SMEMBERS key", "*2 a b");

    private final String initialCommand;
    private final String leadCommand;
    private final String laterCommand;
    private final String query;
    private final String expectedReply;

    Lead(
        String initialCommand,
        String leadCommand,
        String laterCommand,
        String query,
        String expectedReply) {
      this.initialCommand = initialCommand;
      this.leadCommand = leadCommand;
      this.laterCommand = laterCommand;
      this.query = query;
      this.expectedReply = expectedReply;
    }
  }

  /** What happens between a forced promotion and the return of site c. */
  enum Interval {
    NOTHING,
    SWITCHOVER,
    FAILOVER,
    REMOVAL_AND_ADDITION,
    RIVAL_PROMOTION
  }

  private TakeoverScript sites;

  static Stream<Arguments> listForcedPromotions() {
    return Arrays.stream(Lead.values())
        .flatMap(
            lead ->
                Arrays.stream(Interval.values())
                    .map(
                        interval ->
                            Arguments.of(
                                lead,
                                interval,
                                (List.of(Lead.values()).indexOf(lead)
                                                + List.of(Interval.values()).indexOf(interval))
                                            % 2
                                        == 0
                                    ? ""
                                    : NO_TOMBSTONES)));
  }

  static Stream<Arguments> listUnforcedPromotions() {
    return Arrays.stream(Lead.values())
        .flatMap(lead -> Stream.of(Arguments.of(lead, ""), Arguments.of(lead, NO_TOMBSTONES)));
  }

  @ParameterizedTest
  @MethodSource("listUnforcedPromotions")
  void laterCommandRunsOnWhatTheSinkHasShown(Lead lead, String settings) {
    createLead(lead, settings);
    sites.deployment.crashNode("a-1");
    sites.healLinksExcept("a");
    sites.runForSeconds(20);

    promoteSite("b", /* force= */ false);
    runCommand("b", lead.laterCommand);
    sites.deployment.startNode("a-1");
    sites.healLinks("b");

    for (String site : List.of("a", "b", "c")) {
      assertThat(sites.runTransaction(site, lead.query)).as(site).isEqualTo(lead.expectedReply);
      assertThat(sites.listGroups(site, LOST)).as(site).isEmpty();
    }
  }

  @ParameterizedTest
  @MethodSource("listForcedPromotions")
  void sinkRefusesTheKeyThatAForcedPromotionLacks(Lead lead, Interval interval, String settings) {
    createLead(lead, settings);
    List<String> shownValues = sites.readKeys("c", "key");
    promoteIsolatedSite("b");
    runCommand("b", lead.laterCommand);
    sites.runForSeconds(30);

    String source = passInterval(interval);
    sites.deployment.network.healAll();
    sites.waitUntilStreaming(source);

    List<String> sourceValues = sites.readKeys(source, "key");
    if (shownValues.equals(List.of(ABSENT)) && sourceValues.equals(shownValues)) {
      assertThat(sites.readKeys("c", "key")).isEqualTo(shownValues);
    } else {
      assertThat(tryRead("c", "key")).isEqualTo(Failure.DIVERGED);
      assertThat(sites.listWrites("c", LOST))
          .extracting(write -> new String(write.key(), UTF_8))
          .contains("key");
    }
    assertThat(sites.readKeys("c", "{key}untouched")).containsExactly(ABSENT);
    sites.discardWrites("c", WriteSelection.DEFAULT);
    assertThat(sites.readKeys("c", "key")).isEqualTo(sourceValues);
    assertThat(sites.readKeys("c", "{key}later")).containsExactly(ABSENT);
  }

  @Test
  void concurrentTransactionsDuplicateNoItem() {
    startWithLaggingSite("", "SET {t}seller sword");
    sites.runTransaction("a", "RENAME {t}seller {t}first");
    promoteIsolatedSite("b");
    sites.runTransaction("b", "RENAME {t}seller {t}second");

    sites.healLinks("b");
    var result =
        sites.deployment.awaitResult(
            sites.getLostWrites("c").applyWrites(WriteSelection.DEFAULT, /* overwrite= */ false));

    assertThat(result.appliedCount()).isZero();
    assertThat(sites.readKeys("b", "{t}first", "{t}second")).containsExactly(ABSENT, "sword");
  }

  @Test
  void refilledSinkServesNoOlderValue() {
    createLead(Lead.UPDATE_THEN_APPEND, "");
    promoteIsolatedSite("b");
    sites.deployment.wipeNode("c-1");

    sites.deployment.network.healAll();
    sites.runForSeconds(60);

    assertThat(sites.getReplica("c").getStore().getKeyCount()).isOne();
    assertThat(tryRead("c", "key")).isEqualTo(Failure.LOADING);
  }

  @Test
  void sinkThatIsResetAfterTheLostWritesAreAppliedShowsNoOlderValue() {
    createLead(Lead.UPDATE_THEN_APPEND, "");
    promoteIsolatedSite("b");
    sites.deployment.wipeNode("c-1");
    sites.deployment.network.healAll();
    sites.runForSeconds(30);

    sites.applyWrites(WriteSelection.DEFAULT, /* overwrite= */ false);
    sites.deployment.awaitResult(sites.deployment.getOperations("b-1").resetSink("c", true, false));
    sites.waitUntilStreaming("b");

    assertThat(sites.readKeys("c", "key")).containsExactly("2");
  }

  /** The slot exceeds many log entries and packets. */
  @ParameterizedTest
  @ValueSource(strings = {"b", "c"})
  void showsNoPartOfALargeSlotAlsoAcrossCrashes(String crashedSite) {
    startWithLaggingSite("", "SET key 1");
    String[] keys =
        IntStream.range(0, 192).mapToObj(index -> "{t}large" + index).toArray(String[]::new);
    String value = "x".repeat(100 << 10);
    for (int start = 0; start < keys.length; start += 8) {
      sites.writeKeys(
          "a",
          Arrays.stream(keys, start, start + 8)
              .map(key -> key + "=" + value)
              .toArray(String[]::new));
    }
    sites.waitForStatus("c", status -> status.keyCount() == 1 + keys.length);
    sites.deployment.crashNode("a-1");
    sites.healLinksExcept("a");

    var _ = sites.deployment.getOperations("b-1").promoteSite(false, 0);
    sites.deployment.simulator.runUntil(
        () -> sites.getReplica("b").getStore().getKeyCount() > 10, CoreDeployment.TIMEOUT);
    assertThat(sites.readKeys("b", keys)).containsOnly(ABSENT);
    sites.restartSite(crashedSite);
    sites.waitForStatus("b", SiteStatus::acceptingWrites);

    assertThat(sites.readKeys("b", keys).stream().filter(value::equals).count())
        .isEqualTo(keys.length);
  }

  @Test
  void expiryAtTheLastSourceRevivesNoKeyWhoseDeleteAnotherBranchHasPurged() {
    var deployment = new CoreDeployment(1, List.of("a", "b", "c", "d", "e"), 1, 1, NO_TOMBSTONES);
    sites = new TakeoverScript(deployment);
    sites.runTransaction("a", "SET key stale");
    sites.runForSeconds(5);
    deployment.crashNode("a-1");
    sites.cutSites("b", "c");
    deployment.network.heal(List.of("b-1"), List.of("c-1"));
    sites.runForSeconds(20);
    promoteSite("b", /* force= */ true);
    sites.runTransaction("b", "DEL key");
    sites.runForSeconds(5);
    deployment.crashNode("b-1");
    assertThat(sites.getReplica("c").getStore().getMetadata(new Key("key".getBytes(UTF_8))))
        .isNull();
    // The second promotion gives this branch a higher epoch than that of the delete.
    promoteSite("d", /* force= */ true);
    promoteSite("e", /* force= */ true);
    assertThat(sites.runTransaction("e", "EXPIRE key 9000")).isEqualTo(":1");

    sites.healLinksExcept("a");

    assertThat(tryRead("c", "key")).isEqualTo(Failure.DIVERGED);
  }

  private void createLead(Lead lead, String settings) {
    startWithLaggingSite(settings, lead.initialCommand);
    runCommand("a", lead.leadCommand);
    sites.runForSeconds(5);
  }

  private void startWithLaggingSite(String settings, String initialCommand) {
    sites = new TakeoverScript(settings);
    runCommand("a", initialCommand);
    sites.runForSeconds(1);
    sites.cutSites("b");
  }

  /** Returns the source afterwards. */
  private String passInterval(Interval interval) {
    if (interval == Interval.RIVAL_PROMOTION) {
      promoteSite("c", /* force= */ true);
      sites.runTransaction("c", "SET {key}later lost");
    }
    sites.healLinksExcept("c");
    switch (interval) {
      case SWITCHOVER -> promoteSite("a", /* force= */ false);
      case FAILOVER -> {
        promoteIsolatedSite("a");
        sites.healLinksExcept("c");
      }
      case REMOVAL_AND_ADDITION -> {
        sites.removeSink("b", "c");
        sites.deployment.network.healAll();
        var address = Address.parse(sites.deployment.configs.addresses().apply("c-1/link"));
        sites.deployment.awaitResult(
            sites.deployment.getOperations("b-1").getMembership().addSink("c", List.of(address)));
      }
      case NOTHING, RIVAL_PROMOTION -> {}
    }
    return interval == Interval.SWITCHOVER || interval == Interval.FAILOVER ? "a" : "b";
  }

  private void promoteIsolatedSite(String site) {
    sites.runForSeconds(5);
    sites.cutSites("a", "b", "c");
    promoteSite(site, /* force= */ true);
  }

  private void promoteSite(String site, boolean force) {
    SiteOperations operations = sites.deployment.getOperations(TakeoverScript.getNode(site));
    sites.deployment.awaitResult(
        force ? operations.forcePromotion(false, 0) : operations.promoteSite(false, 0));
  }

  private void runCommand(String site, String command) {
    if (command.equals("FLUSHALL")) {
      UnchangedWriteTest.flushSite(sites, site);
    } else {
      sites.runTransaction(site, command);
    }
  }

  private Failure tryRead(String site, String key) {
    return sites.deployment.awaitResult(
        sites.deployment.submitOperation(
            TakeoverScript.getNode(site),
            List.of(key),
            false,
            keyspace -> keyspace.getRecord(new Key(key.getBytes(UTF_8)))));
  }
}
