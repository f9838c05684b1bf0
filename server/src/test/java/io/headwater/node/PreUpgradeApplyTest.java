package io.headwater.node;

import static io.headwater.replication.state.WriteSelection.DEFAULT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.replication.lostwrites.ApplyResult;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.WriteSelection;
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
