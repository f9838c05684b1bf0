package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.command.PartitionScan;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.state.ReplicationStatus;
import io.headwater.replication.state.WriteSelection;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request changes nothing after its command has ended. */
final class LateRequestTest {
  private final ScriptedSites sites = ScriptedSites.startSites(3);
  private final Deployment deployment = sites.deployment;
  private final Operator operator = deployment.operator;

  @Test
  void delayedFlushKeepsALaterWrite() {
    SiteNode leader = sites.findLeader(sites.siteA);
    SiteNode caller = sites.siteA.nodes.get((leader.nodeId + 1) % 3);
    deployment.history.recording = false;
    deployment.network.block(caller.name, leader.name);
    var flush =
        caller
            .core
            .createScanForwarder()
            .forwardScan(0, new PartitionScan(0, 512, null, null, /* deletesKeys= */ true));
    sites.waitUntil(flush::isDone);
    int write = sites.writeKey(sites.siteA, sites.getKey(0));

    deployment.network.healAll();
    sites.runForSeconds(10);

    assertThat(sites.readKey(sites.siteA, sites.getKey(0))).isEqualTo(write);
  }

  /** The stall begins after the command's read, or one round trip later. */
  @ParameterizedTest
  @ValueSource(doubles = {0.03, 0.07})
  void delayedPauseDoesNotOverrideALaterResume(double stallDelaySeconds) {
    SiteNode caller = sites.siteA.nodes.getFirst();
    SiteNode peer = sites.siteA.nodes.getLast();
    setPeerLatency(caller, Duration.ofMillis(20));
    var pause = caller.core.getOperations().setSinkPaused(sites.siteB.name, true);
    sites.runForSeconds(stallDelaySeconds);
    setPeerLatency(caller, Duration.ofSeconds(14));
    sites.waitUntil(pause::isDone);
    var resume = peer.core.getOperations().setSinkPaused(sites.siteB.name, false);
    assertThat(operator.awaitResult(resume)).isPresent();

    sites.runForSeconds(10);
    setPeerLatency(caller, Duration.ofMillis(1));
    sites.runForSeconds(20);

    assertThat(sites.getSinkProgress(sites.siteA, sites.siteB).state())
        .isEqualTo(ReplicationStatus.State.STREAMING);
  }

  @Test
  void restartOfItsCoordinatorEndsADrain() {
    dropAcknowledgements();
    var _ =
        operator.submitCommand(
            sites.siteA,
            operations -> operations.switchSource(sites.siteB.name, Duration.ofMinutes(10)));
    sites.runForSeconds(0.5);
    assertThat(sites.getStatus(sites.siteA).draining()).isTrue();

    sites.siteA.nodes.forEach(SiteNode::killProcess);
    sites.siteA.nodes.forEach(SiteNode::startProcess);

    sites.writeKey(sites.siteA, sites.getKey(0));
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 1})
  void resumedNodeDoesNotHandOverForARefusedPromotion(double pauseDelaySeconds) {
    setSinkPaused(true);
    sites.runForSeconds(3);
    SiteNode leader = sites.findLeader(sites.siteA);
    var promotion = operator.promoteSite(sites.siteB, 0);
    sites.runForSeconds(pauseDelaySeconds);
    leader.process.pause();
    sites.waitUntil(promotion::isDone);
    assertThat(promotion).isCompletedExceptionally();
    setSinkPaused(false);
    sites.runForSeconds(3);

    leader.process.resume();
    sites.runForSeconds(10);

    assertThat(sites.getStatus(sites.siteA).source()).isEqualTo(sites.siteA.name);
  }

  @Test
  void sourceDoesNotHandOverAfterThePromotingNodeHasCrashed() {
    deployment.setLatency(sites.siteA, sites.siteB, 150);
    sites.runForSeconds(3);
    SiteNode caller = sites.siteB.nodes.get((sites.findLeader(sites.siteB).nodeId + 1) % 3);
    var _ = caller.core.getOperations().promoteSite(false, 0);
    sites.waitUntil(() -> sites.getStatus(sites.siteA).draining());

    caller.killProcess();
    assertThat(sites.getStatus(sites.siteA).source()).isEqualTo(sites.siteA.name);
    sites.runForSeconds(10);

    assertThat(sites.getStatus(sites.siteA).acceptingWrites()).isTrue();
    assertThat(sites.getStatus(sites.siteA).epoch()).isOne();
  }

  /** Site B learns from site C, during its drain, that a reset has raised the source's epoch. */
  @Test
  void raisedEpochOfTheUnreachableSourceDoesNotRefuseAPromotion() {
    sites.isolateSite(sites.siteB);
    assertThat(operator.awaitResult(operator.resetSink(sites.siteA, sites.siteC))).isPresent();
    sites.waitUntilPositionInEpoch(sites.siteC, 2);
    sites.waitUntil(() -> sites.getStatus(sites.siteC).voter());
    sites.isolateAllSites();
    sites.runForSeconds(5);
    deployment.packets.filter = (_, target, _, _) -> target.equals(sites.siteB);
    deployment.reconnectSite(sites.siteB);
    sites.runForSeconds(5);
    deployment.isolateSite(sites.siteA);

    var promotion = operator.promoteSite(sites.siteB, 0);
    sites.runForSeconds(0.2);
    deployment.packets.filter = (_, _, _, _) -> false;
    sites.waitUntil(promotion::isDone);

    assertThat(promotion).isCompleted();
    sites.waitUntilPositionInEpoch(sites.siteC, 3);
    sites.checkConvergence();
    assertThat(sites.getStatus(sites.siteA).source()).isEqualTo(sites.siteB.name);
  }

  @Test
  void sinkThatMissedAResetIsPromotedWithoutForce() {
    sites.isolateSite(sites.siteB);
    assertThat(operator.awaitResult(operator.resetSink(sites.siteA, sites.siteC))).isPresent();
    sites.waitUntilPositionInEpoch(sites.siteC, 2);
    sites.runForSeconds(5);
    sites.isolateAllSites();
    sites.runForSeconds(5);

    sites.connectOnly(sites.siteB, sites.siteC);

    assertThat(sites.promoteSite(sites.siteB, 0).epoch()).isEqualTo(3);

    sites.waitUntil(() -> sites.getStatus(sites.siteC).source().equals(sites.siteB.name));
  }

  @Test
  void applyDoesNotResumeAfterItsNodeHasCrashed() {
    sites.isolateSite(sites.siteA);
    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.promoteSite(sites.siteB, 0);
    deployment.network.healAll();
    sites.waitUntilStreaming();
    deployment.history.lostWrites.recordRequest(sites.siteA, /* overwrite= */ true);
    SiteNode caller = sites.siteA.nodes.get((sites.findLeader(sites.siteA).nodeId + 1) % 3);
    sites.isolateSite(sites.siteA);
    var _ = caller.core.getOperations().getLostWrites().applyWrites(WriteSelection.DEFAULT, true);
    sites.runForSeconds(0.2);

    caller.killProcess();
    sites.runForSeconds(6);
    int writeId = sites.writeKey(sites.siteB, sites.getKey(0));
    deployment.network.healAll();
    sites.runForSeconds(10);

    assertThat(sites.readKey(sites.siteB, sites.getKey(0))).isEqualTo(writeId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commandThatOnePartitionRefusesRemovesNoLostWrite(boolean discards) {
    var partitioned = ScriptedSites.startSites(RunParameters.createDefault(1, 2, 12));
    Site formerSource = partitioned.siteA;
    partitioned.isolateSite(formerSource);
    int firstWriteId = partitioned.writeKey(formerSource, partitioned.getKey(0, 0));
    int secondWriteId = partitioned.writeKey(formerSource, partitioned.getKey(1, 0));
    partitioned.promoteSite(partitioned.siteB, 0);
    partitioned.deployment.packets.filter =
        (_, _, partition, message) -> partition == 1 && message instanceof SinkMessage.CheckReply;
    partitioned.deployment.network.healAll();
    partitioned.runForSeconds(10);
    partitioned.deployment.history.lostWrites.recordRequest(formerSource, /* overwrite= */ false);

    var lostWrites = formerSource.nodes.getFirst().core.getOperations().getLostWrites();
    CompletableFuture<?> command =
        discards
            ? lostWrites.discardWrites(WriteSelection.DEFAULT)
            : lostWrites.applyWrites(WriteSelection.DEFAULT, /* overwrite= */ false);
    partitioned.waitUntil(command::isDone);

    assertThat(command.exceptionNow()).hasMessageContaining("has not finished rejoining");
    partitioned.deployment.packets.filter = (_, _, _, _) -> false;
    partitioned.waitUntilStreaming();
    assertThat(partitioned.listLostWrites(formerSource))
        .containsExactly(firstWriteId, secondWriteId);
  }

  private void setSinkPaused(boolean paused) {
    var command =
        operator.submitCommand(
            sites.siteA, operations -> operations.setSinkPaused(sites.siteB.name, paused));
    assertThat(operator.awaitResult(command)).isPresent();
  }

  private void setPeerLatency(SiteNode node, Duration latency) {
    for (SiteNode peer : sites.siteA.nodes) {
      deployment.network.setLatency(node.name, peer.name, latency, Duration.ZERO);
    }
  }

  private void dropAcknowledgements() {
    deployment.packets.filter = (_, _, _, message) -> message instanceof SinkMessage.Ack;
  }
}
