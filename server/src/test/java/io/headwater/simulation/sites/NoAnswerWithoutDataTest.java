package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.partition.AppliedHeader;
import io.headwater.replication.protocol.SourceMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The checker sees a sink once per store batch, which can close its last gap and open another. */
final class NoAnswerWithoutDataTest {
  private final ScriptedSites sites = new ScriptedSites(1, RunParameters.createDefault(1, 1, 12));
  private final PartitionLog sinkLog = sites.getLog(sites.siteC);

  @Test
  void acceptsTheClaimOfASinkThatEqualsItsSource() {
    startFirstFullsyncWithout(SourceMessage.Check.class);
    sites.waitUntil(() -> sites.getKey(0).getRecord(sites.siteC) != null);

    recordClaimOfData();

    assertThat(sinkLog.hasData).isTrue();
  }

  @Test
  void rejectsTheClaimOfASinkThatLacksAKey() {
    startFirstFullsyncWithout(SourceMessage.Repair.class);

    recordClaimOfData();

    assertThat(sinkLog.hasData).isFalse();
  }

  private void startFirstFullsyncWithout(Class<? extends SourceMessage> droppedType) {
    sites.isolateSite(sites.siteC);
    sites.deployment.startNodes();
    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.deployment.packets.filter = (_, _, _, message) -> droppedType.isInstance(message);
    sites.deployment.healLink(sites.siteA, sites.siteC);
    sites.waitUntil(() -> sinkLog.position.sequence() == 1);
  }

  private void recordClaimOfData() {
    assertThat(sinkLog.hasData).isFalse();
    var header =
        new AppliedHeader(
            sinkLog.appliedIndex + 1,
            sites.findLeader(sites.siteC).core.findPartition(0).getReplica().getAppliedState(),
            sinkLog.replication.encodeAsSeededWithGap());
    sites.deployment.history.recordBatch(sinkLog, sinkLog.appliedIndex, List.of(), header, 0);
  }
}
