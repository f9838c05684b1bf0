package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.WaitCause;
import io.headwater.replication.protocol.SourceMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The source returns to disks on which a reset is pending that its sink has since carried out. */
final class InterruptedResetTest {
  private final ScriptedSites sites =
      ScriptedSites.startSites(RunParameters.createDefault(1, 1, 12).withSiteCount(2));
  private final KeyHistory key = sites.getKey(0);
  private final int olderWrite = sites.replicateWrite(sites.siteA, key, sites.siteB);

  @Test
  void sourceStopsUntilAnUnfinishedResetIsRepeated() {
    SiteDisks olderDisks = startReset();
    sites.dropMessages(sites.siteB, SourceMessage.Check.class);
    sites.waitUntil(() -> sites.getLog(sites.siteB).resetInProgress);
    for (int count = 0; count < 5; count++) {
      sites.writeKey(sites.siteA, key);
    }
    sites.runForSeconds(2);

    olderDisks.rollBack(sites.deployment);
    sites.deliverAllMessages();
    sites.deployment.startNodes();

    assertSourceStaysStopped();

    sites.requireResult(sites.deployment.operator.resetSink(sites.siteA, sites.siteB));

    assertThat(sites.readKey(sites.siteB, key)).isEqualTo(olderWrite);
    sites.checkConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sourceStopsUntilItsSinkIsPromotedOrResetAgain(boolean promotesSink) {
    SiteDisks olderDisks = startReset();
    sites.waitUntilPositionInEpoch(sites.siteB, 2);
    sites.waitUntilStreaming();
    int laterWrite = sites.replicateWrite(sites.siteA, key, sites.siteB);

    olderDisks.rollBack(sites.deployment);
    sites.deployment.startNodes();
    assertSourceStaysStopped();
    assertThat(sites.getStatus(sites.siteA).waiting().requiredCommand())
        .isEqualTo(WaitCause.Command.PROMOTE);
    if (promotesSink) {
      sites.promoteSite(sites.siteB, 0);
    } else {
      sites.requireResult(sites.deployment.operator.resetSink(sites.siteA, sites.siteB));
    }
    sites.waitUntilStreaming();
    assertThat(sites.readKey(sites.siteB, key)).isEqualTo(promotesSink ? laterWrite : olderWrite);
  }

  /** Returns the source's disks from before it has raised its epoch. */
  private SiteDisks startReset() {
    sites.runForSeconds(3);
    var _ = sites.deployment.operator.resetSink(sites.siteA, sites.siteB);
    sites.waitUntil(() -> sites.siteA.document.epochs().candidacy() != null);
    return SiteDisks.copyDisks(sites.siteA);
  }

  private void assertSourceStaysStopped() {
    sites.runForSeconds(10);
    for (int count = 0; count < 50; count++) {
      sites.runForSeconds(0.05);
      assertThat(sites.tryRead(sites.siteA, key)).as("outdated read").isFalse();
    }
  }
}
