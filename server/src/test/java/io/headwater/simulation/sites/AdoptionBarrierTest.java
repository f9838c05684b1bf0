package io.headwater.simulation.sites;

import static io.headwater.testing.ExpectedFailure.assertStillFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.simulation.SimulatedBottleneck;
import io.headwater.simulation.sites.ClientOperation.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Site B is promoted with a key that has expired there, and that site C shows as permanent. */
final class AdoptionBarrierTest {
  private ScriptedSites sites;
  private KeyHistory key;
  private int permanentWrite;

  @Test
  void expiresNoKeyWhileAReachableSinkIsSlowToAnswer() {
    startPromotion(1);
    sites.runForSeconds(4);

    assertThat(sites.getStatus(sites.siteB).acceptingWrites()).isFalse();
    assertThat(sites.getSinkProgress(sites.siteB, sites.siteC).cause())
        .contains("`sink pause site-c`");
    assertKeyIsAdopted();
  }

  @Test
  void expiresNoKeyAfterALeaderChange() {
    startPromotion(3);
    SiteNode leader = sites.findLeader(sites.siteB);
    leader.killProcess();
    sites.findLeader(sites.siteB);
    sites.runForSeconds(1);

    assertKeyIsAdopted();
  }

  @Test
  void expiresNoKeyAfterARestart() {
    startPromotion(1);
    SiteNode leader = sites.findLeader(sites.siteB);
    leader.killProcess();
    leader.startProcess();
    sites.runForSeconds(2);

    assertKeyIsAdopted();
  }

  @Test
  void leaderChangeDoesNotRestartTheTimeout() {
    startPromotion(3);
    sites.runForSeconds(5);
    sites.findLeader(sites.siteB).killProcess();
    sites.runForSeconds(5);

    assertThat(sites.getStatus(sites.siteB).acceptingWrites()).isTrue();
  }

  @Test
  void raisedEpochDoesNotRestartTheTimeout() {
    startPromotion(1);
    sites.deployment.packets.filter =
        (_, target, _, message) ->
            target.equals(sites.siteC) && message instanceof SourceMessage.Open;
    sites.deployment.healLink(sites.siteA, sites.siteB);
    sites.runForSeconds(5);
    var _ = sites.deployment.operator.resetSink(sites.siteB, sites.siteA);
    sites.waitUntilEpochEntered(sites.siteB, 3);
    assertThat(sites.getStatus(sites.siteB).acceptingWrites()).isFalse();
    sites.runForSeconds(2);

    assertThat(sites.getStatus(sites.siteB).acceptingWrites()).isTrue();
  }

  @Test
  void expiresNoKeyAfterAReconnection() {
    startPromotion(1);
    sites.isolateSite(sites.siteC);
    sites.runForSeconds(1);
    sites.deployment.healLink(sites.siteB, sites.siteC);

    assertKeyIsAdopted();
  }

  @Test
  void acceptsWritesAlthoughEverySessionEndsBeforeItsOffer() {
    startPromotion(1);
    sites.deployment.packets.filter = (_, _, _, message) -> message instanceof SourceMessage.Repair;

    for (int index = 0; index < 20; index++) {
      sites.isolateSite(sites.siteC);
      sites.runForSeconds(0.5);
      sites.deployment.healLink(sites.siteB, sites.siteC);
      sites.runForSeconds(1);
    }

    assertThat(sites.getStatus(sites.siteB).acceptingWrites()).isTrue();
    sites.checkConvergence();
  }

  @Test
  void finishesAnOfferThatNoSingleSessionTransfers() {
    int keyCount = 120;
    sites =
        ScriptedSites.startSites(
            new RunParameters(
                List.of(1, 1, 1),
                1,
                KeyLayout.BANK_SIZE + keyCount,
                30_000,
                RunParameters.LARGE_BOUND,
                RunParameters.LARGE_BOUND,
                Duration.ofDays(1),
                false));
    sites.isolateSite(sites.siteB);
    List<Integer> writes =
        IntStream.range(0, keyCount)
            .mapToObj(index -> sites.writeKey(sites.siteA, sites.getKey(index)))
            .toList();
    sites.runForSeconds(5);
    sites.connectOnly(sites.siteB, sites.siteC);
    sites.runForSeconds(5);
    var offerCount = new AtomicInteger();
    sites.deployment.packets.filter =
        (_, _, _, message) ->
            message instanceof SourceMessage.Repair && offerCount.incrementAndGet() % 3 == 0;

    var _ = sites.deployment.operator.forcePromotion(sites.siteB, 0);
    sites.waitUntilPositionInEpoch(sites.siteC, 2);

    assertThat(offerCount).hasValueGreaterThan(6);
    assertThat(
            IntStream.range(0, keyCount)
                .map(index -> sites.readKey(sites.siteB, sites.getKey(index))))
        .isEqualTo(writes);
  }

  /**
   * With three nodes, one gateway receives the offers for all leaders. With 12 partitions, the last
   * page waits behind the others for more than a minute.
   */
  @ParameterizedTest
  @CsvSource({"3,3", "1,12"})
  void waitsForOffersThatASlowLinkDelays(int nodeCount, int partitionCount) {
    int keyCount = 24;
    sites =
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
      unwrittenKeys.removeIf(this::tryUpdateAdoptedKey);
    }
    assertThat(unwrittenKeys).isEmpty();
  }

  private boolean tryUpdateAdoptedKey(KeyHistory adoptedKey) {
    SiteNode leader = sites.siteB.findLeader(adoptedKey.partition, sites.deployment.random);
    ClientOperation update = sites.tryOperation(leader, Kind.UPDATE, adoptedKey);
    if (update.succeeded) {
      assertThat(update.readRecords[0]).as("the updated record of %s", adoptedKey).isNotNull();
    }
    return update.succeeded;
  }

  /** {@link AvailableSource} permits 7 s, but the timeout starts at the sink's last reply. */
  @Test
  void acceptsWritesSevenSecondsAfterItsEpochAlthoughASinkIsCutDuringItsOffer() {
    startPromotion(1);
    long startNanos = sites.deployment.simulator.getNanoTime();
    sites.runForSeconds(2);
    var offered = new AtomicBoolean();
    sites.deployment.packets.filter =
        (_, _, _, message) -> {
          offered.compareAndSet(false, message instanceof SourceMessage.Repair);
          // The offer counts as progress, but follows a lost packet and is not adopted.
          return message instanceof SinkMessage.Ack;
        };
    sites.waitUntil(offered::get);
    sites.deployment.cutLink(sites.siteB, sites.siteC);

    sites.writeKey(sites.siteB, sites.getKey(1));

    var writeDelay = Duration.ofNanos(sites.deployment.simulator.getNanoTime() - startNanos);
    assertStillFails(
        451,
        "writeDelay",
        () -> assertThat(writeDelay).as("writeDelay").isLessThan(Duration.ofSeconds(7)));
  }

  @Test
  void pauseOfTheSinkEndsTheWait() {
    startPromotion(1);

    var _ =
        sites.deployment.operator.submitCommand(
            sites.siteB, site -> site.setSinkPaused(sites.siteC.name, true));
    sites.runForSeconds(1);

    assertThat(sites.getStatus(sites.siteB).acceptingWrites()).isTrue();
  }

  /** Returns once B has entered its epoch. C receives no {@code Open} until the filter changes. */
  private void startPromotion(int nodeCount) {
    sites = ScriptedSites.startSites(nodeCount);
    key = sites.getKey(0);
    sites.runOperation(sites.siteA, Kind.EXPIRE, key);
    sites.waitUntil(
        () -> sites.getLog(sites.siteB).position.equals(sites.getLog(sites.siteA).position));
    sites.deployment.cutLink(sites.siteA, sites.siteB);
    permanentWrite = sites.writeKey(sites.siteA, key);
    sites.runForSeconds(3);
    sites.isolateSite(sites.siteA);
    sites.runForSeconds(2);
    sites.deployment.packets.filter = (_, _, _, message) -> message instanceof SourceMessage.Open;
    var _ = sites.deployment.operator.forcePromotion(sites.siteB, 0);
    sites.waitUntilEpochEntered(sites.siteB, 2);
  }

  private void assertKeyIsAdopted() {
    sites.deployment.packets.filter = (_, _, _, _) -> false;
    sites.writeKey(sites.siteB, sites.getKey(1));
    assertThat(sites.readKey(sites.siteB, key)).isEqualTo(permanentWrite);
    sites.checkConvergence();
  }
}
