package io.headwater.node;

import static io.headwater.node.TakeoverScript.ABSENT;
import static io.headwater.replication.state.UnresolvedWrite.Kind.CONFLICT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.replication.ReplicatedPartition;
import io.headwater.replication.state.UnresolvedWrite;
import io.headwater.replication.state.WriteSelection;
import io.headwater.storage.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Site b takes over without transactions that site c has shown. */
class AtomicAdoptionTest {
  private static final int KEYS_PER_TRANSACTION = 8;

  private TakeoverScript sites;

  @Test
  void reportsTheWholeTransactionWhenTheNewEpochHasWrittenOneKey() {
    startAndCutSink("");
    sites.writeKeys("a", "{t}1=0", "{t}2=100");
    sites.writeKeys("a", "{t}single=1");
    sites.writeKeys("a", "{adopted}1=1", "{adopted}2=1");
    sites.writeKeys("a", "{superseded}1=1", "{superseded}2=1");
    sites.promoteIsolatedSite("b");
    sites.writeKeys("b", "{t}1=0", "{t}3=100");
    sites.writeKeys("b", "{superseded}1=2", "{superseded}2=2");
    sites.healLinksExcept("a");

    assertThat(sites.readKeys("c", "{t}1", "{t}2", "{t}3")).containsExactly("0", "100", "100");
    assertThat(sites.listGroups("b", CONFLICT))
        .containsExactly("{superseded}1", "{superseded}2", "{t}1 {t}2");
    assertThat(sites.listWrites("b", CONFLICT))
        .filteredOn(UnresolvedWrite::superseded)
        .extracting(write -> new String(write.key(), UTF_8))
        .containsExactlyInAnyOrder("{t}1", "{superseded}1", "{superseded}2");
    sites.waitForStatus("b", status -> status.unresolvedWrites().conflictCount() == 4);
    assertThat(sites.discardWrites("b", WriteSelection.DEFAULT).conflictCount()).isEqualTo(4);
    assertThat(sites.listGroups("b", CONFLICT)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "tombstone_max_bytes = \"1B\""})
  void reportsAConflictWhenTheTransactionDeletedTheWrittenKey(String replicationSettings) {
    startAndCutSink(replicationSettings);
    sites.writeKeys("a", "{t}1", "{t}2=100");
    sites.promoteIsolatedSite("b");
    sites.writeKeys("b", "{t}1=50", "{t}3=50");
    sites.healLinksExcept("a");

    assertThat(sites.listGroups("b", CONFLICT)).singleElement().asString().contains("{t}1 {t}2");
  }

  @Test
  void adoptsALostWriteThatHasReplacedPartOfAnAdoptedTransaction() {
    startAndCutSink("");
    sites.writeKeys("a", "{t}1=0", "{t}2=100");
    sites.promoteIsolatedSite("c");
    sites.writeKeys("c", "{t}1=lost");
    sites.writeKeys("c", "{other}1=lost", "{other}2=lost");
    sites.deployment.awaitResult(sites.deployment.getOperations("b-1").promoteSite(false, 2));
    sites.healLinksExcept("a");

    assertThat(sites.readKeys("b", "{t}1", "{t}2")).containsExactly("lost", "100");
    assertThat(sites.listGroups("b", CONFLICT)).isEmpty();
    assertThat(sites.listGroups("c", UnresolvedWrite.Kind.LOST))
        .containsExactly("{other}1 {other}2");
  }

  /** The first size needs several offers, and the second also several log entries. */
  @ParameterizedTest
  @CsvSource({"2, b", "2, c", "24, b", "24, c"})
  void showsNoPartOfALargeOfferAlsoAcrossCrashes(int transactionCount, String crashedSite) {
    startAndCutSink("");
    String[] keys =
        IntStream.range(0, transactionCount * KEYS_PER_TRANSACTION)
            .mapToObj(index -> "{t}large" + index)
            .toArray(String[]::new);
    String value = "x".repeat(100 << 10);
    for (int start = 0; start < keys.length; start += KEYS_PER_TRANSACTION) {
      sites.writeKeys(
          "a",
          Arrays.stream(keys, start, start + KEYS_PER_TRANSACTION)
              .map(key -> key + "=" + value)
              .toArray(String[]::new));
    }
    sites.waitForStatus("c", status -> status.keyCount() == 2 + keys.length);
    sites.promoteIsolatedSite("b");
    sites.healLinksExcept("c");
    sites.deployment.network.healAll();

    runUntil(this::hasOfferedChanges);
    sites.restartSite(crashedSite);
    runUntil(() -> getKeyCount("b-1") > 2);
    assertWholeOrRefused("b", keys);
    sites.restartSite(crashedSite);
    runUntil(() -> getKeyCount("b-1") > 2);
    assertWholeOrRefused("b", keys);
    sites.runForSeconds(5);
    sites.waitUntilStreaming("b");

    for (String site : List.of("a", "b", "c")) {
      assertThat(sites.readKeys(site, keys).stream().filter(value::equals).count())
          .isEqualTo(keys.length);
    }
    assertThat(sites.listGroups("b", CONFLICT)).isEmpty();
    assertThat(hasOfferedChanges()).isFalse();
  }

  private void assertWholeOrRefused(String site, String... keys) {
    assertThat(sites.readKeys(site, keys).stream().map(ABSENT::equals).distinct())
        .hasSizeLessThan(2);
  }

  private boolean hasOfferedChanges() {
    List<byte[]> rowKeys = new ArrayList<>();
    sites
        .deployment
        .getCore("b-1")
        .findPartition(0)
        .getReplica()
        .getStore()
        .scanTable(Table.OFFERED_CHANGES, new byte[0], (key, _) -> !rowKeys.add(key));
    return !rowKeys.isEmpty();
  }

  private long getKeyCount(String node) {
    ReplicatedPartition partition = sites.deployment.getCore(node).findPartition(0);
    return partition == null ? 0 : partition.getReplica().getStore().getKeyCount();
  }

  private void runUntil(BooleanSupplier condition) {
    sites.deployment.simulator.runUntil(condition, CoreDeployment.TIMEOUT);
  }

  private void startAndCutSink(String replicationSettings) {
    sites = new TakeoverScript(replicationSettings);
    sites.writeKeys("a", "{t}1=100", "{t}2=0");
    sites.waitUntilStreaming("a");
    sites.cutSites("b");
  }
}
