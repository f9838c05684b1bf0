package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.WaitCause;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.simulation.SimulatedBottleneck;
import io.headwater.simulation.sites.ClientOperation.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A promotion waits for a donor as long as that answers, and chooses again if it is lost. */
final class SlowDonorTest {
  /** With 12 partitions, the last repair waits behind the others for more than a minute. */
  @ParameterizedTest
  @CsvSource({"3,3", "1,12"})
  void waitsForRepairsThatASlowLinkDelays(int nodeCount, int partitionCount) {
    int keyCount = 24;
    var sites =
        ScriptedSites.startSites(
            new RunParameters(
                List.of(1, nodeCount, 1),
                partitionCount,
                KeyLayout.BANK_SIZE + keyCount,
                30_000,
                RunParameters.LARGE_BOUND,
                RunParameters.LARGE_BOUND,
                Duration.ofDays(1),
                false));
    sites.isolateSite(sites.siteB);
    for (int index = 0; index < partitionCount * keyCount; index++) {
      sites.writeKey(sites.siteA, sites.getKey(index / keyCount, index % keyCount));
    }
    sites.runForSeconds(5);
    sites.connectOnly(sites.siteB, sites.siteC);
    var bottleneck = new SimulatedBottleneck(sites.deployment.simulator, 32 << 10);
    sites.deployment.forEachHostPair(
        sites.siteC,
        sites.siteB,
        (from, to) -> sites.deployment.network.setBottleneck(from, to, bottleneck));
    sites.runForSeconds(5);

    var _ = sites.deployment.operator.forcePromotion(sites.siteB, 0);
    sites.waitUntilEpochEntered(sites.siteB, 2);

    List<KeyHistory> unwrittenKeys = new ArrayList<>();
    IntStream.range(0, partitionCount).forEach(index -> unwrittenKeys.add(sites.getKey(index, 0)));
    for (int second = 0; second < 600 && !unwrittenKeys.isEmpty(); second++) {
      sites.runForSeconds(1);
      unwrittenKeys.removeIf(key -> tryUpdateCopiedKey(sites, key));
    }
    assertThat(unwrittenKeys).isEmpty();
  }

  @Test
  void candidateOnDisksFromBeforeItsForkAsksForAnotherPromotion() {
    var sites = ScriptedSites.startSites(1);
    sites.isolateSite(sites.siteB);
    sites.replicateWrite(sites.siteA, sites.getKey(0), sites.siteC);
    sites.connectOnly(sites.siteB, sites.siteC);
    sites.dropMessages(sites.siteB, SourceMessage.class);
    var _ = sites.deployment.operator.promoteSite(sites.siteB, 0);
    sites.runForSeconds(10);
    SiteDisks candidateDisks = SiteDisks.copyDisks(sites.siteB);
    sites.deliverAllMessages();
    sites.replicateWrite(sites.siteB, sites.getKey(0), sites.siteC);

    candidateDisks.rollBack(sites.deployment);
    sites.siteB.nodes.forEach(SiteNode::startProcess);
    sites.runForSeconds(10);

    WaitCause waitCause = sites.getStatus(sites.siteB).waiting();
    assertThat(waitCause.requiredCommand())
        .as(waitCause.cause())
        .isEqualTo(WaitCause.Command.PROMOTE);
    sites.checkConvergence();
  }

  @Test
  void forksTheWholeTransactionOfTheNextDonorIfTheFirstIsLostDuringItsCopy() {
    var sites =
        ScriptedSites.startSites(
            new RunParameters(
                List.of(1, 1, 1, 1),
                1,
                12,
                300_000,
                RunParameters.LARGE_BOUND,
                1,
                Duration.ofDays(1),
                false));
    Site siteD = sites.deployment.sites.getLast();
    KeyHistory[] accounts =
        IntStream.range(0, KeyLayout.BANK_SIZE)
            .mapToObj(sites::getAccount)
            .toArray(KeyHistory[]::new);
    // The records of the first write have no body.
    sites.replicateWrite(sites.siteA, sites.getKey(0), sites.siteB);
    sites.isolateSite(sites.siteB);
    int transferId = sites.transferBalance(sites.siteA, accounts);
    sites.runForSeconds(2);
    sites.isolateSite(sites.siteC);
    sites.runOperation(sites.siteA, Kind.MERGE, accounts[1], accounts[0]);
    sites.runForSeconds(2);
    sites.splitSites(sites.siteA);
    sites.runForSeconds(10);
    sites.dropMessages(sites.siteB, SourceMessage.Check.class);
    var _ = sites.deployment.operator.forcePromotion(sites.siteB, 0);
    sites.waitUntil(
        () ->
            sites
                    .findLeader(sites.siteB)
                    .core
                    .findPartition(0)
                    .getReplica()
                    .getAppliedState()
                    .getUnpublishedGroups()
                != 0);

    sites.isolateSite(siteD);
    sites.deliverAllMessages();
    // The first epoch needs a majority, which is gone.
    sites.runForSeconds(15);
    sites.forcePromotion(sites.siteB, 0);

    for (KeyHistory account : accounts) {
      assertThat(sites.readKey(sites.siteB, account)).isEqualTo(transferId);
    }
    sites.checkConvergence();
  }

  private static boolean tryUpdateCopiedKey(ScriptedSites sites, KeyHistory key) {
    SiteNode leader = sites.siteB.findLeader(key.partition, sites.deployment.random);
    ClientOperation update = sites.tryOperation(leader, Kind.UPDATE, key);
    if (update.succeeded) {
      assertThat(update.readRecords[0]).as("the updated record of %s", key).isNotNull();
    }
    return update.succeeded;
  }
}
