package io.headwater.node;

import static io.headwater.replication.state.UnresolvedWrite.Kind.LOST;
import static io.headwater.replication.state.WriteSelection.DEFAULT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.collection.CollectionEdit;
import io.headwater.collection.PackedCollection;
import io.headwater.collection.PagedHeader;
import io.headwater.collection.ValueType;
import io.headwater.command.RecordContents;
import io.headwater.command.ReplyWriter;
import io.headwater.keyspace.Failure;
import io.headwater.record.Key;
import io.headwater.record.LeafRange;
import io.headwater.record.Records;
import io.headwater.replication.lostwrites.ApplyResult;
import io.headwater.replication.state.UnresolvedWrite;
import io.headwater.storage.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A paged collection is one key to clients, to expiry, to backups and to lost writes. */
class PagedCollectionTest {
  private static final int MEMBER_COUNT = 2000;
  private static final String PADDING = "m".repeat(400);

  private final TakeoverScript sites = new TakeoverScript("");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DEL {k}z",
        "SET {k}z v",
        "PEXPIRE {k}z 0",
        "RENAME {k}s {k}z",
        "ZPOPMIN {k}z 2000"
      })
  void replacesACollectionWithAFewChangesAndThenDeletesItsPages(String command) {
    addMembers("a", "{k}z");
    sites.runTransaction("a", "SET {k}s v");
    assertThat(countSubRows("a")).isGreaterThan(400);
    assertThat(countChanges(command)).isBetween(2L, 3L);
    sites.runForSeconds(3);
    assertNoPages("a", "b", "c");
  }

  @Test
  void deletesThePagesOfAnExpiredCollection() {
    addMembers("a", "z");
    sites.runTransaction("a", "PEXPIRE z 500");
    sites.runForSeconds(3);
    assertNoPages("a", "b", "c");
  }

  @Test
  void storesNoPageOfACollectionThatOneTransactionCreatesAndDeletes() {
    sites.runTransaction("a", createAddCommand("z"), "DEL z");
    assertNoPages("a");
  }

  @Test
  void renamesOnlyTheHeaderAndCopiesThePages() {
    addMembers("a", "{k}z");
    assertThat(countChanges("RENAME {k}z {k}renamed")).isEqualTo(2);
    sites.runTransaction("a", "COPY {k}renamed {k}copy", "ZINCRBY {k}copy -1 " + PADDING + 0);
    addMembers("a", "{k}z");
    sites.runTransaction("a", "DEL {k}z");
    sites.runForSeconds(3);
    assertThat(sites.runTransaction("b", "ZCOUNT {k}renamed 0 +inf")).isEqualTo(":2000");
    assertThat(sites.runTransaction("b", "ZCOUNT {k}copy 0 +inf")).isEqualTo(":1999");
    assertThat(sites.getReplica("b").getStore().getKeyCount()).isEqualTo(2);
  }

  @Test
  void changesOnlyThePagesOnThePathsToAMember() {
    addMembers("a", "z");
    assertThat(countChanges("ZINCRBY z 1000 " + PADDING + 7)).isLessThan(16);
    assertThat(sites.runTransaction("a", "ZRANK z " + PADDING + 7)).isEqualTo(":1007");
  }

  @Test
  void restoresABackupThatWasTakenBeforeThePagesWereDeleted() {
    addMembers("a", "kept");
    long keptCount = countSubRows("a");
    addMembers("a", "deleted");
    sites.runTransaction("a", "DEL deleted");
    TakeoverScript.Backup backup = sites.createBackup("a");
    List.of("a-1", "b-1", "c-1").forEach(sites.deployment::wipeNode);
    sites.restoreSource("a", backup, "b", "c");
    sites.runForSeconds(3);
    assertThat(countSubRows("a")).isEqualTo(keptCount + 1);
    assertThat(sites.runTransaction("a", "ZRANK kept " + PADDING + 1999)).isEqualTo(":1999");
  }

  @Test
  void pagesTheLargestSortedSetOfAnEarlierReleaseAtItsFirstWrite() {
    var edit = new CollectionEdit(new PackedCollection(ValueType.SORTED_SET, null, null));
    int count = Records.MAX_PAYLOAD_BYTES / 26 - 1;
    IntStream.range(0, count)
        .forEach(
            index -> edit.addScoredMember("player:%09d".formatted(index).getBytes(UTF_8), index));
    storeRecord("z", edit.createCollection().getRecord());
    assertThat(sites.runTransaction("a", "ZRANK z player:000500000")).isEqualTo(":500000");
    assertThat(sites.runTransaction("a", "ZADD z -1 first -2 other")).isEqualTo(":2");
    sites.runForSeconds(10);
    assertThat(sites.runTransaction("b", "ZRANK z player:000500000")).isEqualTo(":500002");
    assertThat(sites.getReplica("b").getStore().getRecord(new Key("z".getBytes(UTF_8))))
        .matches(PagedHeader::isHeader);
  }

  @Test
  void acceptsOnlyRemovalsOnAFullDisk() {
    addMembers("a", "z");
    sites.deployment.hosts.get("a-1").disk.setFreeBytes(1 << 20);
    sites.runForSeconds(5);
    assertThat(sites.tryTransaction("a", new ReplyWriter(false), "ZADD z 1 new"))
        .isEqualTo(Failure.DISK_FULL);
    assertThat(sites.runTransaction("a", "ZREM z " + PADDING + 7)).isEqualTo(":1");
    assertThat(sites.runTransaction("a", "DEL z")).isEqualTo(":1");
    sites.runForSeconds(3);
    assertNoPages("a");
  }

  @Test
  void appliesALostCollectionWholeOverOneWithOtherChangedPages() {
    addMembers("a", "z");
    sites.waitUntilStreaming("a");
    sites.cutSites("a");
    sites.runTransaction("a", "ZINCRBY z 5000 " + PADDING + 7);
    String lostValue = sites.runTransaction("a", "ZRANGE z 0 -1 WITHSCORES");
    sites.promoteIsolatedSite("b");
    sites.runTransaction("b", "ZREMRANGEBYRANK z 500 1500");
    sites.healLinks("b");
    assertThat(sites.listGroups("a", LOST)).containsExactly("z");
    assertThat(sites.applyWrites(DEFAULT, false)).isEqualTo(new ApplyResult(0, 1, 0, 0));
    assertThat(sites.applyWrites(DEFAULT, true)).isEqualTo(new ApplyResult(1, 0, 0, 0));
    sites.runForSeconds(3);
    assertThat(sites.runTransaction("c", "ZRANGE z 0 -1 WITHSCORES").equals(lostValue)).isTrue();
    assertNoPages("a", "b", "c");
    assertThat(countLostParts("a")).isZero();
  }

  @Test
  void keepsAnEqualLostCollectionAsAConflictAndOverwritesItWithoutAWrite() {
    addMembers("a", "z");
    sites.waitUntilStreaming("a");
    sites.cutSites("a");
    sites.runTransaction("a", "ZADD z 1 repeated");
    sites.promoteIsolatedSite("b");
    sites.runTransaction("b", "ZADD z 1 repeated");
    sites.healLinks("b");
    var position = sites.getReplica("b").getAppliedState().position();

    assertThat(sites.applyWrites(DEFAULT, false)).isEqualTo(new ApplyResult(0, 1, 0, 0));
    assertThat(sites.applyWrites(DEFAULT, true)).isEqualTo(new ApplyResult(1, 0, 0, 0));
    assertThat(sites.getReplica("b").getAppliedState().position()).isEqualTo(position);
  }

  @Test
  void listsALostCollectionAboveTheValueLimitInPartsAndRefusesToApplyIt() {
    List<String> elements =
        IntStream.range(0, 180).mapToObj(index -> "x".repeat(100_000) + index).toList();
    sites.runTransaction("a", "RPUSH list " + String.join(" ", elements.subList(0, 179)));
    sites.runForSeconds(5);
    sites.cutSites("a");
    sites.runTransaction("a", "RPUSH list " + elements.getLast());
    sites.writeKeys("a", "other=lost");
    sites.promoteIsolatedSite("b");
    sites.runTransaction("b", "LTRIM list 0 9");
    sites.healLinks("b");
    assertThat(sites.applyWrites(DEFAULT, true)).isEqualTo(new ApplyResult(1, 0, 1, 0));
    List<UnresolvedWrite> parts = sites.listWrites("a", LOST);
    assertThat(parts)
        .hasSizeGreaterThan(20)
        .filteredOn(part -> !part.continuation())
        .containsExactly(parts.getFirst());
    List<String> listed = new ArrayList<>();
    for (UnresolvedWrite part : parts) {
      RecordContents.decodeRecord(part.record())
          .elements()
          .forEach(element -> listed.add(new String(element, UTF_8)));
    }
    assertThat(listed.equals(elements)).isTrue();
    assertThat(sites.discardWrites("a", DEFAULT).lostWriteCount()).isEqualTo(1);
    sites.runForSeconds(1);
    assertThat(countLostParts("a")).isZero();
  }

  private void addMembers(String site, String key) {
    assertThat(sites.runTransaction(site, createAddCommand(key))).isEqualTo(":" + MEMBER_COUNT);
  }

  private static String createAddCommand(String key) {
    return IntStream.range(0, MEMBER_COUNT)
        .mapToObj(index -> index + " " + PADDING + index)
        .collect(Collectors.joining(" ", "ZADD " + key + " ", ""));
  }

  private void storeRecord(String key, byte[] record) {
    assertThat(sites.deployment.awaitResult(sites.deployment.submitRecord("a-1", key, record)))
        .isNull();
  }

  /** Returns the number of keys and sub-rows that {@code command} changes. */
  private long countChanges(String command) {
    long start = awaitSequenceAfter(-1);
    sites.runTransaction("a", command);
    return awaitSequenceAfter(start) - start;
  }

  private long awaitSequenceAfter(long sequence) {
    if (sequence < 0) {
      sites.runForSeconds(1);
    }
    sites.deployment.simulator.runUntil(() -> getSequence() > sequence, CoreDeployment.TIMEOUT);
    return getSequence();
  }

  private long getSequence() {
    return sites.getReplica("a").getAppliedState().position().sequence();
  }

  private long countSubRows(String site) {
    sites.runForSeconds(1);
    return sites.getReplica(site).getStore().summarizeLeaves(LeafRange.ALL).subRowCount();
  }

  /** The slot's counter of collections stays. */
  private void assertNoPages(String... siteNames) {
    for (String site : siteNames) {
      assertThat(countSubRows(site)).as(site).isEqualTo(1);
    }
  }

  private int countLostParts(String site) {
    List<byte[]> rowKeys = new ArrayList<>();
    sites
        .getReplica(site)
        .getStore()
        .scanTable(Table.LOST_COLLECTIONS, new byte[0], (key, _) -> rowKeys.add(key));
    return rowKeys.size();
  }
}
