package io.headwater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.collection.CollectionEdit;
import io.headwater.collection.PackedCollection;
import io.headwater.collection.PagedHeader;
import io.headwater.collection.ValueType;
import io.headwater.command.ReplyWriter;
import io.headwater.keyspace.Failure;
import io.headwater.record.Key;
import io.headwater.record.LeafRange;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write whose pages exceed one log entry takes effect whole or not at all, and leaks no page. */
class SpilledWriteTest {
  /** A member has a leaf in each tree, so the set has more pages than one write may change. */
  private static final int MEMBER_COUNT = 12_000;

  private static final String PADDING = "m".repeat(2100);
  private static final String COPY = "COPY {k}z {k}copy";

  /** Rewrites most pages of the member index, because the members have a quarter of a page. */
  private static final String TRIM = "ZREMRANGEBYRANK {k}z 0 19999";

  /** With this delay, logging the pages of a command takes seconds. */
  private final TakeoverScript sites =
      new TakeoverScript(
          new CoreDeployment(
              1,
              List.of("a", "b", "c"),
              1,
              1,
              text -> text,
              process -> process.setSyncDelay(Duration.ofMillis(50))));

  @Test
  void copiesAndCombinesACollectionThatExceedsOneWrite() {
    addMembers(MEMBER_COUNT, PADDING);
    assertThat(sites.runTransaction("a", COPY)).isEqualTo(":1");
    assertThat(sites.runTransaction("a", "ZUNIONSTORE {k}z 2 {k}z {k}copy WEIGHTS 1 -2"))
        .isEqualTo(":" + MEMBER_COUNT);
    sites.runForSeconds(10);
    assertThat(sites.runTransaction("b", "ZRANK {k}copy 7" + PADDING)).isEqualTo(":7");
    assertThat(sites.runTransaction("b", "ZREVRANK {k}z 7" + PADDING)).isEqualTo(":7");
    assertNoLeakedPages("a");
  }

  @Test
  void removesARangeThatChangesMorePagesThanOneWrite() {
    String padding = addTrimmedMembers();
    assertThat(sites.runTransaction("a", TRIM)).isEqualTo(":20000");
    sites.runForSeconds(10);
    assertThat(sites.runTransaction("b", "ZRANK {k}z 20007" + padding)).isEqualTo(":7");
    assertThat(sites.runTransaction("b", "ZSCORE {k}z 19999" + padding)).isEqualTo("$-1");
    assertNoLeakedPages("a");
  }

  @Test
  void editsAndDeletesSpilledPagesInTheirOwnTransaction() {
    addMembers(MEMBER_COUNT, PADDING);
    String edit = "ZINCRBY {k}copy -9 7" + PADDING;
    sites.runTransaction("a", "COPY {k}z {k}other", COPY, edit, "DEL {k}other");
    assertThat(sites.runTransaction("a", "ZRANK {k}copy 7" + PADDING)).isEqualTo(":0");
    assertNoLeakedPages("a");
  }

  @ParameterizedTest
  @ValueSource(strings = {COPY, TRIM})
  void hasNoEffectIfTheSourceRestartsWhileItLogsThePages(String command) {
    addTrimmedMembers();
    var _ = startLogging(command);
    sites.restartSite("a");
    sites.waitUntilStreaming("a");
    assertUnchanged("a");
    sites.runTransaction("a", command);
    assertNoLeakedPages("a");
  }

  @ParameterizedTest
  @ValueSource(strings = {COPY, TRIM})
  void hasNoEffectIfASinkWithAPartOfThePagesIsPromoted(String command) {
    addTrimmedMembers();
    long rowCount = countSubRows("b");
    long sequence = getSequence("b");
    var _ = sites.submitTransaction("a", new ReplyWriter(false), command);
    sites.deployment.simulator.runUntil(() -> getSequence("b") > sequence, CoreDeployment.TIMEOUT);
    sites.deployment.crashNode("a-1");
    sites.promoteIsolatedSite("b");
    waitUntilIdle("b");
    assertUnchanged("b");
    assertThat(countSubRows("b")).isEqualTo(rowCount);
  }

  @Test
  void servesOtherSlotsAndHoldsItsOwnWhileItLogsThePages() {
    addMembers(MEMBER_COUNT, PADDING);
    CompletableFuture<Failure> copy = startLogging(COPY);
    var later = sites.submitTransaction("a", new ReplyWriter(false), "ZREM {k}z 0" + PADDING);
    sites.writeKeys("a", "other=1");
    assertThat(sites.runTransaction("a", "EXISTS {k}copy")).isEqualTo(":0");
    assertThat(List.of(copy, later)).noneMatch(CompletableFuture::isDone);
    assertThat(sites.deployment.awaitResult(later)).isNull();
    assertThat(copy).isCompletedWithValue(null);
    assertThat(sites.runTransaction("a", "ZCARD {k}copy")).isEqualTo(":" + MEMBER_COUNT);
  }

  @Test
  void repeatsAWriteWhoseInputExpiresWhileItLogsThePages() {
    addMembers(MEMBER_COUNT, PADDING);
    sites.runTransaction("a", "PEXPIRE {k}z 500");
    CompletableFuture<Failure> copy = startLogging("ZUNIONSTORE {k}copy 1 {k}z");
    assertThat(sites.deployment.awaitResult(copy)).isNull();
    assertThat(sites.runTransaction("a", "EXISTS {k}copy")).isEqualTo(":0");
    assertNoLeakedPages("a");
  }

  @Test
  void refusesACopyOnAFullDisk() {
    addMembers(MEMBER_COUNT, PADDING);
    sites.deployment.hosts.get("a-1").disk.setFreeBytes(1 << 20);
    sites.runForSeconds(5);
    assertThat(sites.tryTransaction("a", new ReplyWriter(false), COPY))
        .isEqualTo(Failure.DISK_FULL);
    sites.deployment.hosts.get("a-1").disk.setFreeBytes(1L << 40);
    assertNoLeakedPages("a");
  }

  @Test
  void pagesTwoSortedSetsOfAnEarlierReleaseInOneTransaction() {
    storePackedSet("{k}z", 210_000, "0".repeat(30));
    storePackedSet("{k}copy", 210_000, "0".repeat(30));
    String member = "0".repeat(30) + 7;
    sites.runTransaction("a", "ZINCRBY {k}z 1 " + member, "ZINCRBY {k}copy 1 " + member);
    assertThat(sites.runTransaction("a", "ZREVRANK {k}z " + member)).isEqualTo(":0");
    assertThat(sites.runTransaction("a", "ZREVRANK {k}copy " + member)).isEqualTo(":0");
  }

  /** Separators repeat the prefix, so the pages have three times the size of the members. */
  @Test
  void pagesASortedSetWithEqualScoresAndALongCommonPrefix() {
    storePackedSet("{k}z", 6000, PADDING);
    assertThat(sites.runTransaction("a", "ZADD {k}z 1 new")).isEqualTo(":1");
    sites.runForSeconds(1);
    assertThat(sites.getReplica("a").getStore().getRecord(new Key("{k}z".getBytes(UTF_8))))
        .matches(PagedHeader::isHeader);
    assertThat(sites.runTransaction("a", "ZRANK {k}z " + PADDING + 999)).isEqualTo(":5999");
  }

  private void storePackedSet(String key, int count, String prefix) {
    var edit = new CollectionEdit(new PackedCollection(ValueType.SORTED_SET, null, null));
    IntStream.range(0, count)
        .forEach(index -> edit.addScoredMember((prefix + index).getBytes(UTF_8), 0));
    byte[] record = edit.createCollection().getRecord();
    assertThat(sites.deployment.awaitResult(sites.deployment.submitRecord("a-1", key, record)))
        .isNull();
  }

  /**
   * Adds members on which both {@link #COPY} and {@link #TRIM} spill, and returns their padding.
   */
  private String addTrimmedMembers() {
    String padding = "m".repeat(900);
    addMembers(60_000, padding);
    return padding;
  }

  private void addMembers(int count, String padding) {
    for (int start = 0; start < count; start += 2000) {
      var command = new StringBuilder("ZADD {k}z");
      IntStream.range(start, start + 2000)
          .forEach(index -> command.append(" " + index + " " + index + padding));
      assertThat(sites.runTransaction("a", command.toString())).isEqualTo(":2000");
    }
    sites.waitUntilStreaming("a");
    sites.runForSeconds(10);
  }

  /** Returns the result of {@code command}, of which the source has stored some pages. */
  private CompletableFuture<Failure> startLogging(String command) {
    long sequence = getSequence("a");
    CompletableFuture<Failure> result =
        sites.submitTransaction("a", new ReplyWriter(false), command);
    sites.deployment.simulator.runUntil(
        () -> getSequence("a") > sequence + 1000 || result.isDone(), CoreDeployment.TIMEOUT);
    assertThat(result).isNotDone();
    return result;
  }

  private void assertUnchanged(String site) {
    waitUntilIdle(site);
    assertThat(sites.runTransaction(site, "EXISTS {k}copy")).isEqualTo(":0");
    // These read every page of both trees.
    assertThat(sites.runTransaction(site, "ZINTERCARD 1 {k}z")).isEqualTo(":60000");
    assertThat(sites.runTransaction(site, "ZRANGE {k}z 0 -1")).startsWith("*60000");
  }

  /** Only the slot's counter stays at any site once the collections are deleted. */
  private void assertNoLeakedPages(String source) {
    waitUntilIdle(source);
    sites.runTransaction(source, "DEL {k}z {k}copy");
    waitUntilIdle(source);
    assertThat(List.of("a", "b", "c")).allSatisfy(site -> assertThat(countSubRows(site)).isOne());
  }

  /** Waits until {@code source} has deleted all garbage, and the sinks have followed. */
  private void waitUntilIdle(String source) {
    long sequence;
    do {
      sequence = getSequence(source);
      sites.runForSeconds(5);
    } while (getSequence(source) != sequence);
  }

  private long getSequence(String site) {
    return sites.getReplica(site).getAppliedState().position().sequence();
  }

  private long countSubRows(String site) {
    return sites.getReplica(site).getStore().summarizeLeaves(LeafRange.ALL).subRowCount();
  }
}
