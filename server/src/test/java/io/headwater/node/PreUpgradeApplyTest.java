package io.headwater.node;

import static io.headwater.replication.state.WriteSelection.DEFAULT;
import static io.headwater.testing.ExpectedFailure.assertStillFails;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.replication.lostwrites.ApplyResult;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.WriteSelection;
import io.headwater.storage.PartitionStore;
import io.headwater.storage.StoreBatch;
import io.headwater.storage.Table;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A takeover by a release before 0.4.0 may have been followed by writes that left no record. */
final class PreUpgradeApplyTest {
  private final TakeoverScript sites = new TakeoverScript("");

  @Test
  void appliesWritesFromBeforeTheUpgradeOnlyIfTheyAreNamed() {
    sites.cutSites("a");
    List.of("first", "second", "changed").forEach(key -> sites.writeKeys("a", key + "=lost"));
    sites.promoteIsolatedSite("b");
    sites.healLinks("b");

    assertThat(applyAfterUpgrade(1, DEFAULT)).isEqualTo(new ApplyResult(0, 0, 3, 0, 0, 3));
    assertThat(sites.readKeys("b", "first")).containsExactly(TakeoverScript.ABSENT);
    sites.writeKeys("b", "changed=new");

    var firstKey = new WriteSelection(WriteSelection.NO_EPOCH, List.of("first".getBytes(UTF_8)));
    assertThat(applyAfterUpgrade(2, firstKey)).isEqualTo(new ApplyResult(1, 0, 0, 2, 1, 0));
    assertThat(applyAfterUpgrade(3, new WriteSelection(1, List.of())))
        .isEqualTo(new ApplyResult(1, 1, 0, 0, 1, 0));
    assertThat(sites.readKeys("b", "second")).containsExactly("lost");
    assertThat(sites.readKeys("b", "changed")).containsExactly("new");
  }

  /** Site c lists a write of the first epoch under its own, as after an upgrade during a rejoin. */
  @Test
  void judgesAWriteByItsOwnEpochAndNotByThatOfItsIncident() {
    sites.cutSites("b");
    sites.writeKeys("a", "first=lost");
    sites.promoteIsolatedSite("c");
    sites.writeKeys("c", "second=lost");
    long upgradeEpoch =
        ReplicationState.decodeState(sites.getReplica("c").getAppliedReplicationState()).epoch;
    sites.deployment.awaitResult(sites.deployment.getOperations("b-1").forcePromotion(false, 2));
    sites.healLinks("b");
    var partition = sites.deployment.getCore("c-1").findPartition(0);
    WriteSelection selection = DEFAULT.withUpgradeEpoch(upgradeEpoch);

    assertThat(
            sites
                .deployment
                .awaitResult(partition.previewOverwrite(selection))
                .preUpgradeKeyCount())
        .isOne();
    assertThat(sites.deployment.awaitResult(partition.applyLostWrites(1, selection, false)))
        .returns(0L, ApplyResult::appliedCount)
        .returns(1L, ApplyResult::preUpgradeRefusedCount);
    assertThat(sites.readKeys("b", "first")).containsExactly(TakeoverScript.ABSENT);
  }

  /** Release 0.2.0 stored no row for a {@code DEL} of an absent key. */
  @Test
  void explicitApplyKeepsAnUnrecordedDelete() {
    sites.cutSites("a");
    sites.writeKeys("a", "token=lost");
    sites.promoteIsolatedSite("b");
    assertThat(sites.runWithoutNewVersion("b", "DEL token")).isEqualTo(":0");
    sites.runForSeconds(1);
    PartitionStore store = sites.getReplica("b").getStore();
    StoreBatch batch = store.beginBatch();
    store.scanTable(
        Table.MISSED_REMOVALS,
        new byte[0],
        (rowKey, _) -> {
          batch.deleteRow(Table.MISSED_REMOVALS, rowKey);
          return true;
        });
    batch.commit(store.getHeader());
    sites.healLinks("b");

    var _ = applyAfterUpgrade(1, new WriteSelection(1, List.of()));

    List<String> values = sites.readKeys("b", "token");
    assertStillFails(362, "lost", () -> assertThat(values).containsExactly(TakeoverScript.ABSENT));
  }

  /** Applies at site a, as if an earlier release had started the current epoch. */
  private ApplyResult applyAfterUpgrade(long commandId, WriteSelection selection) {
    long epoch =
        ReplicationState.decodeState(sites.getReplica("b").getAppliedReplicationState()).epoch;
    return sites.deployment.awaitResult(
        sites
            .deployment
            .getCore("a-1")
            .findPartition(0)
            .applyLostWrites(commandId, selection.withUpgradeEpoch(epoch), /* overwrite= */ false));
  }
}
