package io.headwater.node;

import static io.headwater.node.TakeoverScript.ABSENT;
import static io.headwater.replication.state.WriteSelection.DEFAULT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.cluster.model.PromotionReport;
import io.headwater.cluster.operations.SiteOperations;
import io.headwater.command.ReplyWriter;
import io.headwater.config.Address;
import io.headwater.keyspace.KeyValueService;
import io.headwater.replication.lostwrites.ApplyResult;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Site b takes over and acknowledges writes while a site with lost writes is unreachable. */
class ReturningSiteTest {
  /** What happens between the write at site b and the return of site c. */
  enum Interval {
    NOTHING,
    REMOVAL_AND_ADDITION,
    SWITCHOVER,
    SWITCHOVER_AND_BACK,
    FAILOVER
  }

  private TakeoverScript sites;

  static Stream<Arguments> listRemovals() {
    return Stream.of("DEL k", "SREM k b", "EXPIRE k 0", "FLUSHALL")
        .flatMap(
            command ->
                Arrays.stream(Interval.values())
                    .flatMap(
                        interval ->
                            Stream.of("1B", "1GiB")
                                .map(maxBytes -> Arguments.of(command, interval, maxBytes))));
  }

  @ParameterizedTest
  @MethodSource("listRemovals")
  void applyUndoesNoRemovalThatFoundNothing(
      String command, Interval interval, String tombstoneMaxBytes) {
    promoteLaggingSite(
        "tombstone_max_bytes = \"%s\"".formatted(tombstoneMaxBytes), "SET other 1", "SADD k b");
    if (command.equals("FLUSHALL")) {
      UnchangedWriteTest.flushSite(sites, "b");
    } else {
      assertThat(sites.runWithoutNewVersion("b", command)).isEqualTo(":0");
    }
    sites.runForSeconds(10);
    String source = passInterval(interval);

    assertThat(applyWrites("c").appliedCount()).isZero();
    assertThat(sites.listLostKeys("c")).contains("k");
    assertThat(sites.readKeys(source, "k")).containsExactly(ABSENT);
  }

  @ParameterizedTest
  @CsvSource({
    "HSET k a 1 b 1, HSET k a 2 b 2, HSET k a 1",
    "HSET k a 1, HSET k a 2, HINCRBY k a 0",
    "SET k 1, SET k 2, INCRBY k 0",
    "SET k 7, DEL k, INCRBY k 0",
    "SET k 1, SET k 2, INCRBYFLOAT k 0",
    "SET k ab, SET k cd, SETRANGE k 0 a",
    "SETBIT k 1 1, SETBIT k 1 0, SETBIT k 1 1",
    "SETBIT k 1 1, SETBIT k 1 0, BITFIELD k SET u1 1 1",
    "RPUSH k a, LPUSH k b, LSET k 0 a",
    "RPUSH k a, LPUSH k b, RPOPLPUSH k k",
    "SET other 1, SADD k a, SUNIONSTORE k {k}input",
    "SET other 1, SADD k a, ZUNIONSTORE k 1 {k}input",
  })
  void applyUndoesNoWriteOfTheStoredBytes(
      String initialCommand, String lostCommand, String laterCommand) {
    promoteLaggingSite("", initialCommand, lostCommand);
    assertThat(sites.runTransaction("b", laterCommand)).doesNotStartWith("-");
    List<String> values = sites.readKeys("b", "k");
    sites.healLinks("b");

    assertThat(sites.runTransaction("c", "EXISTS k")).startsWith("-DIVERGED");
    assertThat(applyWrites("c")).isEqualTo(new ApplyResult(0, 1, 0, 0));
    assertThat(sites.readKeys("b", "k")).isEqualTo(values);
  }

  @Test
  void overwriteAppliesTheLeadOfAReaddedSink() {
    promoteLaggingSite("", "SADD set member", "SET created 1");
    sites.runTransaction("b", "SADD set member");
    sites.runTransaction("b", "SREM absent member");
    passInterval(Interval.REMOVAL_AND_ADDITION);

    sites.deployment.awaitResult(sites.getLostWrites("c").applyWrites(DEFAULT, true));
    sites.runForSeconds(5);

    assertThat(List.of("b", "c"))
        .flatMap(site -> sites.readKeys(site, "created"))
        .containsExactly("1", "1");
  }

  /** Site a still has the member, so a failover to it would undo the acknowledged removal. */
  @ParameterizedTest
  @CsvSource({"SET other 1, SREM items sword", "DEL absent, FLUSHALL"})
  void waitCountsNoSinkOfTheFormerEpochForAWriteThatChangedNothing(
      String initialCommand, String command) {
    promoteLaggingSite("", initialCommand, "SADD items sword");
    if (command.equals("FLUSHALL")) {
      UnchangedWriteTest.flushSite(sites, "b");
    } else {
      assertThat(sites.runWithoutNewVersion("b", command)).isEqualTo(":0");
    }

    assertThat(listConfirmedSinks("b")).isEmpty();
    sites.healLinksExcept("c");
    assertThat(listConfirmedSinks("b")).containsExactly("a");

    sites.deployment.crashNode("b-1");
    sites.healLinksExcept("b");
    promoteSite("a");
    assertThat(sites.runTransaction("a", "EXISTS items")).isEqualTo(":0");
  }

  /** Bug 217. */
  @Test
  void acceptsTheLargestTransactionOfExpiriesWhileASinkIsMissing() {
    promoteLaggingSite("", "SET other 1", "SET other 2");
    String[] removals = createLargestTransaction("SREM {t}%d " + "x".repeat(4000));
    sites.runTransaction("b", createLargestTransaction("SADD {t}%d a"));
    for (int start = 0; start < removals.length; start += 1000) {
      sites.runTransaction("b", Arrays.copyOfRange(removals, start, start + 1000));
    }

    assertThat(
            sites.tryTransaction(
                "b", new ReplyWriter(false), createLargestTransaction("EXPIRE {t}%d 9000")))
        .isNull();
  }

  @Test
  void flushOfALosingRivalIsListedAndDeletesNoKeyAtTheSource() {
    sites = new TakeoverScript("");
    sites.writeKeys("a", "key=1");
    sites.promoteIsolatedSite("c");
    UnchangedWriteTest.flushSite(sites, "c");
    sites.healLinksExcept("c");
    promoteSite("b");

    sites.healLinks("b");

    assertThat(sites.readKeys("b", "key")).containsExactly("1");
    assertThat(sites.listLostKeys("c")).containsExactly("key");
  }

  /** A reset lists nothing, so it must not discard the lost writes without force. */
  @Test
  void unforcedResetOfAFormerSourceIsRefusedBeforeItHasListedItsWrites() {
    sites = new TakeoverScript("");
    sites.writeKeys("a", "key=old");
    sites.runForSeconds(5);
    sites.cutSites("a");
    sites.writeKeys("a", "key=lost");
    promoteSite("b");
    sites.setSinkPaused("b", "a", true);
    sites.deployment.network.healAll();
    sites.runForSeconds(20);

    assertThatThrownBy(
            () -> sites.deployment.awaitResult(getOperations("b").resetSink("a", true, false)))
        .hasMessageContaining("--force");

    sites.setSinkPaused("b", "a", false);
    sites.waitUntilStreaming("b");
    assertThat(sites.listLostKeys("a")).containsExactly("key");
  }

  @Test
  void siteThatJoinsAfterAFailoverInheritsItsOpenWindow() {
    sites = new TakeoverScript(new CoreDeployment(1, List.of("a", "b", "c", "d"), 1, 1, ""));
    sites.removeSink("a", "d");
    sites.cutSites("a");
    promoteSite("b");
    addSink("b", "d");
    sites.runForSeconds(20);
    promoteSite("d");
    assertThat(getReport("d").lossWindow().sourceFenced()).isFalse();
    sites.runForSeconds(20);
    sites.writeKeys("a", "key=lost");
    Instant writeTime = getWallTime("a");
    sites.runForSeconds(1);

    sites.healLinks("d");

    PromotionReport.LossWindow window = getReport("d").lossWindow();
    assertThat(window.sourceFenced()).isTrue();
    assertThat(writeTime).isBetween(window.start(), window.end());
  }

  @Test
  void rivalThatReturnsWithoutItsDisksStaysUnanswered() {
    sites = new TakeoverScript("");
    sites.promoteIsolatedSite("b");
    sites.writeKeys("b", "key=lost");
    sites.healLinksExcept("b");
    promoteSite("c");
    sites.deployment.wipeNode("b-1");
    sites.deployment.network.healAll();
    sites.runForSeconds(30);

    assertThat(getReport("c").unansweredSites()).containsExactly("b");
  }

  /** Only sites a and c have {@code lostCommand}. All links are cut afterwards. */
  private void promoteLaggingSite(String settings, String initialCommand, String lostCommand) {
    sites = new TakeoverScript(settings);
    sites.runTransaction("a", initialCommand);
    sites.runForSeconds(5);
    sites.cutSites("b");
    sites.runTransaction("a", lostCommand);
    sites.promoteIsolatedSite("b");
  }

  /** Returns the source, once all sites stream from it. */
  private String passInterval(Interval interval) {
    sites.healLinksExcept("c");
    switch (interval) {
      case NOTHING -> {}
      case REMOVAL_AND_ADDITION -> {
        sites.removeSink("b", "c");
        sites.deployment.network.healAll();
        addSink("b", "c");
      }
      case SWITCHOVER -> promoteSite("a");
      case SWITCHOVER_AND_BACK -> {
        promoteSite("a");
        sites.runForSeconds(10);
        promoteSite("b");
      }
      case FAILOVER -> {
        sites.promoteIsolatedSite("a");
        sites.healLinksExcept("c");
      }
    }
    String source = interval == Interval.SWITCHOVER || interval == Interval.FAILOVER ? "a" : "b";
    sites.deployment.network.healAll();
    sites.waitUntilStreaming(source);
    return source;
  }

  private static String[] createLargestTransaction(String format) {
    return IntStream.range(0, KeyValueService.MAX_OPERATION_KEYS)
        .mapToObj(format::formatted)
        .toArray(String[]::new);
  }

  private Set<String> listConfirmedSinks(String site) {
    var view =
        sites.deployment.getCore(TakeoverScript.getNode(site)).findPartition(0).findLeaderView();
    return view.listConfirmedSinks(sites.getReplica(site).getAppliedState().position());
  }

  private ApplyResult applyWrites(String site) {
    return sites.deployment.awaitResult(
        sites.getLostWrites(site).applyWrites(DEFAULT, /* overwrite= */ false));
  }

  private void promoteSite(String site) {
    sites.deployment.awaitResult(getOperations(site).promoteSite(false, 0));
  }

  private void addSink(String source, String sink) {
    var address = Address.parse(sites.deployment.configs.addresses().apply(sink + "-1/link"));
    sites.deployment.awaitResult(
        getOperations(source).getMembership().addSink(sink, List.of(address)));
  }

  private PromotionReport getReport(String site) {
    return sites.deployment.getStatus(TakeoverScript.getNode(site)).promotion();
  }

  private Instant getWallTime(String site) {
    var process = sites.deployment.hosts.get(TakeoverScript.getNode(site)).process;
    return Instant.ofEpochMilli(process.getClock().getWallTimeMillis());
  }

  private SiteOperations getOperations(String site) {
    return sites.deployment.getOperations(TakeoverScript.getNode(site));
  }
}
