package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.replication.lostwrites.ApplyResult;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A command on healthy sites outlasts a change of session and a raise of the source's epoch. */
final class InterruptedCommandTest {
  private final ScriptedSites sites = ScriptedSites.startSites(3);
  private final Deployment deployment = sites.deployment;
  private final Operator operator = deployment.operator;

  @ParameterizedTest
  @ValueSource(classes = {SinkMessage.Restore.class, SourceMessage.RestoreReply.class})
  void appliesLostWritesInTheNextSession(Class<?> droppedType) {
    int lostWrite = createLostWrite();
    int[] matchCount = {0};
    deployment.packets.filter =
        (_, _, _, message) -> droppedType.isInstance(message) && matchCount[0]++ == 0;

    assertThat(operator.awaitResult(operator.applyLostWrites(sites.siteA, /* overwrite= */ false)))
        .contains(new ApplyResult(1, 0, 0, 0));
    assertThat(matchCount[0]).isEqualTo(2);
    assertThat(sites.readKey(sites.siteB, sites.getKey(0))).isEqualTo(lostWrite);
    sites.checkConvergence();
  }

  @Test
  void appliesNothingAfterItsWaitForASessionHasTimedOut() {
    int lostWrite = createLostWrite();
    sites.isolateSite(sites.siteA);
    sites.runForSeconds(1);

    var command = operator.applyLostWrites(sites.siteA, /* overwrite= */ false);
    sites.waitUntil(command::isDone);
    assertThat(command).isCompletedExceptionally();
    sites.checkConvergence();

    assertThat(sites.listLostWrites(sites.siteA)).containsExactly(lostWrite);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.01, 0.05, 0.1})
  void switchesOverAfterAResetOfTheOtherSink(double delaySeconds) {
    assertThat(operator.awaitResult(operator.resetSink(sites.siteA, sites.siteB))).isPresent();
    sites.runForSeconds(delaySeconds);

    sites.switchSource(sites.siteA, sites.siteC);
    sites.checkConvergence();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.1, 0.2, 0.3, 0.4})
  void drainsForAPromotionDuringAResetOfTheOtherSink(double delaySeconds) {
    var promotion = operator.promoteSite(sites.siteC, 0);
    sites.runForSeconds(delaySeconds);
    var _ = operator.resetSink(sites.siteA, sites.siteB);

    sites.waitUntil(promotion::isDone);
    promotion.join();
    sites.checkConvergence();
  }

  private int createLostWrite() {
    sites.isolateSite(sites.siteA);
    int lostWrite = sites.writeKey(sites.siteA, sites.getKey(0));
    sites.promoteSite(sites.siteB, 0);
    sites.waitUntilPositionInEpoch(sites.siteC, 2);
    deployment.network.healAll();
    sites.waitUntilStreaming();
    return lostWrite;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitingCommandActsOnNoWriteThatALaterTakeoverLoses(boolean discards) {
    var script = ScriptedSites.startSites(1);
    Operator operator = script.deployment.operator;
    script.isolateSite(script.siteA);
    script.writeKey(script.siteA, script.getKey(0));
    script.promoteSite(script.siteB, 0);
    script.dropMessages(script.siteA, SourceMessage.class);
    script.deployment.reconnectSite(script.siteA);
    script.waitUntilEpochEntered(script.siteA, 2);
    script.runForSeconds(1);
    CompletableFuture<?> command =
        discards
            ? operator.discardLostWrites(script.siteA, /* partial= */ false)
            : operator.applyLostWrites(script.siteA, /* overwrite= */ false);
    script.runForSeconds(1);
    assertThat(command).isNotDone();

    script.switchSource(script.siteB, script.siteC);
    script.deliverAllMessages();

    assertThat(script.requireRefusal(command)).contains("the source has changed");
    script.waitUntilFollowing(script.siteA, script.siteC);
    assertThat(script.listLostWrites(script.siteA)).hasSize(1);
  }
}
