package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.FailoverState.Mode;
import io.headwater.cluster.model.SiteStatus;
import io.headwater.cluster.operations.SiteOperations;
import io.headwater.config.FailoverConfig;
import io.headwater.config.Routing;
import io.headwater.keyspace.Failure;
import io.headwater.record.Epochs;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.simulation.sites.TimelyFailover.Outage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The lease and the failover without an operator. {@link ExclusiveWriters} checks every write. */
final class AutomaticFailoverTest {
  private static final FailoverConfig AUTOMATIC =
      new FailoverConfig(true, Duration.ofSeconds(10), Duration.ofSeconds(20));

  private ScriptedSites sites;
  private Routing routing = Routing.DEFAULT;

  @ParameterizedTest
  @EnumSource
  void writesResumeAndTheFormerSourceRejoins(Outage outage) {
    startSites(3, 3);

    Runnable repair = TimelyFailover.checkFailover(sites.deployment, sites.siteA, outage);
    sites.runForSeconds(2);
    repair.run();

    sites.checkConvergence();
    assertThat(sites.getStatus(sites.siteA).role()).isEqualTo(SiteStatus.Role.SINK);
    assertThat(sites.getStatus(sites.siteB).failover()).isEqualTo(Mode.AUTOMATIC);
  }

  @Test
  void sourceThatIsCutOffRefusesWritesAndResumesIfNoSinkTookOver() {
    startSites(1, 3);
    assertThat(isAcceptingWrites(sites.siteA)).isTrue();
    assertThat(isAcceptingWrites(sites.siteB)).isFalse();
    sites.isolateAllSites();
    sites.runForSeconds(5);

    assertThat(
            sites.tryOperation(
                    sites.findLeader(sites.siteA), ClientOperation.Kind.UPDATE, sites.getKey(0))
                .failure)
        .isEqualTo(Failure.NO_LEASE);
    assertThat(isAcceptingWrites(sites.siteA)).isFalse();
    assertThat(sites.getStatus(sites.siteA).waiting().cause()).contains("grants its lease");
    sites.runForSeconds(60);
    assertThat(sites.getStatus(sites.siteB).waiting().cause()).contains("only [site-b] agree");

    sites.deployment.healLink(sites.siteA, sites.siteC);
    sites.writeKey(sites.siteA, sites.getKey(0));
    assertFirstEpochEverywhere();
  }

  @Test
  void sinksThatMeetLongAfterTheLossOfTheSourceTakeOver() {
    startSites(1, 3);
    sites.isolateAllSites();
    sites.runForSeconds(60);

    sites.deployment.healLink(sites.siteB, sites.siteC);

    sites.writeKey(sites.siteB, sites.getKey(0));
  }

  @Test
  void sinkThatIsCutOffAloneStopsNoWriteAndFencesNobody() {
    routing = Deployment.NO_ROUTING;
    startSites(1, 3);
    sites.deployment.cutLink(sites.siteA, sites.siteB);

    assertWritesSucceedFor(sites.siteA, 30);
    assertFirstEpochEverywhere();
  }

  @Test
  void pauseOfBothSinksCausesNoFailover() {
    startSites(1, 3);
    List<Runnable> repairs =
        sites.deployment.getOtherSites(sites.siteA).stream()
            .map(sink -> TimelyFailover.startOutage(sites.deployment, sink, Outage.PAUSE))
            .toList();
    sites.runForSeconds(30);
    sites.deployment.isolateSite(sites.siteA);
    repairs.forEach(Runnable::run);
    sites.runForSeconds(3);
    sites.deployment.network.healAll();
    sites.runForSeconds(15);

    assertFirstEpochEverywhere();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void lossOfOneNodePerSiteCausesNoFailover(int nodeIndex) {
    startSites(3, 3);
    sites.deployment.sites.forEach(site -> site.nodes.get(nodeIndex).losePower());
    sites.runForSeconds(3);

    assertWritesSucceedFor(sites.siteA, 15);
    assertFirstEpochEverywhere();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 8})
  void newCoordinatorOfASinkDoesNotRestartTheTimeout(int delaySeconds) {
    startSites(3, 3);
    sites.deployment.simulator.schedule(
        Duration.ofSeconds(delaySeconds), () -> sites.findLeader(sites.siteC).losePower());
    sites.siteC.activeFaultCount++;

    var _ = TimelyFailover.checkFailover(sites.deployment, sites.siteA, Outage.POWER_LOSS);
  }

  @Test
  void newCoordinatorOfASinkDoesNotCountTheOutageAsLag() {
    startSites(3, 3);
    sites.isolateAllSites();
    sites.runForSeconds(60);
    sites.findLeader(sites.siteC).losePower();
    sites.runForSeconds(5);

    sites.deployment.healLink(sites.siteB, sites.siteC);

    sites.writeKey(sites.siteB, sites.getKey(0));
  }

  @Test
  void sinkThatWasDownForLongerThanTheMaxLagAgreesToAFailover() {
    startSites(1, 3);
    sites.siteB.nodes.forEach(SiteNode::losePower);
    sites.runForSeconds(60);
    sites.siteA.nodes.forEach(SiteNode::losePower);
    sites.runForSeconds(10);

    sites.siteB.nodes.forEach(SiteNode::startProcess);

    sites.writeKey(sites.siteC, sites.getKey(0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sinkThatStartsLongAfterTheLossOfTheSourceAgreesToAFailover(boolean bothSinksLost) {
    startSites(1, 3);
    List<Site> lostSinks = bothSinksLost ? List.of(sites.siteB, sites.siteC) : List.of(sites.siteB);
    lostSinks.forEach(sink -> sink.nodes.forEach(SiteNode::losePower));
    sites.siteA.nodes.forEach(SiteNode::losePower);
    sites.runForSeconds(30);

    lostSinks.forEach(sink -> sink.nodes.forEach(SiteNode::startProcess));

    sites.waitUntil(() -> isAcceptingWrites(sites.siteB) || isAcceptingWrites(sites.siteC));
  }

  /** The last request that site-c got lists both sinks as current. */
  @Test
  void sinkThatStartsLateRemembersThatBothSinksLaggedAtItsLastGrant() {
    startSites(1, 3);
    sites.isolateSite(sites.siteC);
    sites.dropMessages(sites.siteB, SourceMessage.class);
    sites.runForSeconds(25);
    sites.siteB.nodes.forEach(SiteNode::losePower);
    sites.siteA.nodes.forEach(SiteNode::losePower);
    sites.deliverAllMessages();
    sites.deployment.network.healAll();
    sites.runForSeconds(30);

    sites.siteB.nodes.forEach(SiteNode::startProcess);
    sites.runForSeconds(30);

    assertThat(sites.getStatus(sites.siteB).waiting().cause()).contains("failover_max_lag");
    assertThat(sites.getStatus(sites.siteC).waiting().cause()).contains("failover_max_lag");
    sites.promoteSite(sites.siteC, 0);
    sites.writeKey(sites.siteC, sites.getKey(0));
  }

  @Test
  void mostAdvancedSinkTakesOver() {
    startSites(1, 3);
    sites.dropMessages(sites.siteB, SourceMessage.class);
    sites.runForSeconds(5);
    sites.siteA.nodes.forEach(SiteNode::losePower);
    sites.deliverAllMessages();

    sites.writeKey(sites.siteC, sites.getKey(0));
  }

  @Test
  void sinksThatLagBeyondTheLimitWaitForAnOperator() {
    startSites(1, 3);
    // site-b has been current at its own last contact, but site-c has granted leases since.
    sites.deployment.packets.filter = (_, _, _, message) -> message instanceof SourceMessage;
    sites.isolateSite(sites.siteB);
    sites.runForSeconds(25);
    sites.siteA.nodes.forEach(SiteNode::losePower);
    sites.deliverAllMessages();
    sites.deployment.network.healAll();
    sites.runForSeconds(30);

    assertThat(sites.getStatus(sites.siteB).waiting().cause()).contains("failover_max_lag");
    assertThat(sites.getStatus(sites.siteC).waiting().cause()).contains("failover_max_lag");
    sites.promoteSite(sites.siteB, 0);
    sites.writeKey(sites.siteB, sites.getKey(0));
  }

  @Test
  void switchoverDoesNotWaitForTheLease() {
    startSites(1, 3);
    for (Site target : List.of(sites.siteB, sites.siteA)) {
      sites.switchSource(sites.deployment.history.findNewestSource(), target);
      sites.runForSeconds(1);

      assertThat(sites.tryWrite(target, sites.getKey(0))).isTrue();
    }
  }

  @Test
  void promotionByAnOperatorWaitsForTheLeaseOfASourceWithASlowClock() {
    startSites(1, 3);
    for (Site sink : List.of(sites.siteB, sites.siteC)) {
      sink.accelerateClocks(0.45, sites.deployment.simulator.getNanoTime(), Duration.ofSeconds(20));
    }
    sites.isolateSite(sites.siteA);

    sites.promoteSite(sites.siteB, 0);

    sites.runForSeconds(2);
    assertThat(sites.tryWrite(sites.siteB, sites.getKey(0))).isTrue();
    assertThat(sites.tryWrite(sites.siteA, sites.getKey(0))).isFalse();
  }

  @Test
  void siteThatIsForcedAloneWritesAndReturnsToAutomaticFailover() {
    startSites(1, 3);
    sites.isolateAllSites();

    sites.forcePromotion(sites.siteB, 0);

    assertThat(sites.tryWrite(sites.siteB, sites.getKey(0))).isTrue();
    assertThat(sites.getStatus(sites.siteB).failover()).isEqualTo(Mode.MANUAL);
    sites.deployment.network.healAll();
    waitForMode(sites.siteB, Mode.AUTOMATIC);
  }

  @Test
  void sourceWritesAloneAfterTheForcedRemovalOfItsLostSinks() {
    startSites(1, 3);
    sites.isolateAllSites();
    sites.runForSeconds(6);

    sites.removeSink(sites.siteA, sites.siteB, /* force= */ true);
    sites.removeSink(sites.siteA, sites.siteC, /* force= */ true);

    sites.writeKey(sites.siteA, sites.getKey(0));
  }

  @Test
  void sinksDoNotReplaceASourceThatIsConfiguredForManualFailover() {
    startSites(1, 3);
    restartSource(FailoverConfig.DEFAULT);
    waitForMode(sites.siteA, Mode.MANUAL);
    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.isolateSite(sites.siteA);

    assertWritesSucceedFor(sites.siteA, 30);
    assertFirstEpochEverywhere();
  }

  @Test
  void sourceNeedsItsLeaseUntilAMajorityKnowsOfTheChangeToManualFailover() {
    startSites(1, 3);
    sites.isolateSite(sites.siteA);
    restartSource(FailoverConfig.DEFAULT);

    sites.writeKey(sites.siteB, sites.getKey(0));

    assertThat(sites.tryWrite(sites.siteA, sites.getKey(0))).isFalse();
  }

  @Test
  void changeToAutomaticFailoverRefusesNoWrite() {
    sites = ScriptedSites.startSites(3);
    restartSource(AUTOMATIC);
    sites.writeKey(sites.siteA, sites.getKey(0));

    assertWritesSucceedFor(sites.siteA, 12);
    assertThat(sites.getStatus(sites.siteB).failover()).isEqualTo(Mode.AUTOMATIC);
  }

  @Test
  void twoSitesKeepManualFailover() {
    startSites(1, 3);
    sites.removeSink(sites.siteA, sites.siteC, /* force= */ false);
    waitForMode(sites.siteA, Mode.MANUAL);
    sites.isolateAllSites();

    assertWritesSucceedFor(sites.siteA, 15);
  }

  @Test
  void emptiedSinkGrantsTheLeaseOnlyAfterItsAdmission() {
    startSites(1, 3);
    sites.wipeSite(sites.siteB);
    sites.isolateSite(sites.siteC);
    sites.runForSeconds(15);
    assertThat(sites.tryWrite(sites.siteA, sites.getKey(0))).isFalse();

    sites.deployment.network.healAll();
    sites.waitUntilStreaming();
    sites.runForSeconds(2);
    sites.isolateSite(sites.siteC);

    assertWritesSucceedFor(sites.siteA, 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4, 8})
  void takesOverAfterConcurrentCandidacies(int delayIndex) {
    startSites(1, 5);
    Site returningSink = sites.deployment.sites.getLast();
    sites.siteA.nodes.forEach(SiteNode::losePower);
    returningSink.nodes.forEach(SiteNode::killProcess);
    sites.runForSeconds(18 + 0.13 * delayIndex);
    long returnNanos = sites.deployment.simulator.getNanoTime();

    returningSink.nodes.forEach(SiteNode::startProcess);

    assertThat(
            sites.deployment.tryRunUntil(
                () ->
                    sites.deployment.sites.stream()
                        .anyMatch(site -> site.lastWriteNanos > returnNanos),
                Duration.ofSeconds(60)))
        .isTrue();
  }

  @Test
  void takesOverAfterOnlyTheOtherSinkHasPromisedAWithdrawnEpoch() {
    startSites(1, 3);
    long firstEpoch = sites.siteB.document.epoch();
    sites.siteA.nodes.forEach(SiteNode::losePower);
    sites.waitUntil(() -> sites.siteB.document.epochs().candidacy() != null);
    sites.deployment.forEachHostPair(sites.siteC, sites.siteB, sites.deployment.network::block);
    sites.waitUntil(() -> sites.siteB.document.epochs().candidacy() == null);
    sites.deployment.cutLink(sites.siteB, sites.siteC);
    assertThat(sites.siteB.document.epoch()).isEqualTo(firstEpoch);
    assertThat(sites.siteC.document.epoch()).isGreaterThan(firstEpoch);
    sites.runForSeconds(30);

    sites.deployment.network.healAll();

    sites.waitUntil(() -> isAcceptingWrites(sites.siteB) || isAcceptingWrites(sites.siteC));
  }

  @Test
  void minorityOfFiveSitesFencesNobody() {
    startSites(1, 5);
    sites.splitSites(sites.siteB, sites.siteC);

    assertWritesSucceedFor(sites.siteA, 30);
    assertFirstEpochEverywhere();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
  void randomSeedPasses(long index) {
    new SimulationRun(SimulationRun.FIRST_FAILOVER_SEED + index, false).runSimulation();
  }

  @Test
  void backupOfAReplacedSourceIsCompleteOnlyThroughItsLastContact() {
    startSites(3, 3);
    sites.runForSeconds(10);
    long contactMillis = sites.getWallTime(sites.siteA).toEpochMilli();
    sites.isolateSite(sites.siteA);
    sites.waitUntil(() -> isAcceptingWrites(sites.siteB));
    sites.writeKey(sites.siteB, sites.getKey(0));
    sites.siteA.nodes.forEach(SiteNode::losePower);
    sites.siteA.nodes.forEach(SiteNode::startProcess);
    sites.readKey(sites.siteA, sites.getKey(0));
    sites.runForSeconds(5);

    assertThat(sites.createBackup(sites.siteA).partitions())
        .allSatisfy(
            partition ->
                assertThat(partition.descriptor().completeThroughMillis())
                    .isLessThanOrEqualTo(contactMillis));
  }

  @Test
  void backupOfASourceWithoutALeaseKeepsTheTimeThatASinkHasConfirmed() {
    startSites(1, 3);
    sites.isolateSite(sites.siteC);
    sites.runForSeconds(10);
    long contactMillis = sites.getWallTime(sites.siteA).toEpochMilli();
    sites.isolateAllSites();
    sites.runForSeconds(10);

    assertThat(sites.createBackup(sites.siteA).partitions())
        .allSatisfy(
            partition ->
                assertThat(partition.descriptor().completeThroughMillis())
                    .isBetween(contactMillis - 2000, contactMillis));
  }

  @Test
  void sinkTakesOverAlthoughThePreferredCoordinatorOfEachSinkHasNoLinks() {
    startSites(3, 3);
    sites.runForSeconds(5);
    for (Site sink : List.of(sites.siteB, sites.siteC)) {
      List<String> hosts = List.of(sites.findLeader(sink).name);
      sites
          .deployment
          .getOtherSites(sink)
          .forEach(other -> sites.deployment.network.partition(hosts, other.getHostNames()));
    }
    sites.runForSeconds(15);

    sites.siteA.nodes.forEach(SiteNode::losePower);

    assertThat(
            sites.deployment.tryRunUntil(
                () -> sites.siteB.lastWriteNanos >= 0 || sites.siteC.lastWriteNanos >= 0,
                Duration.ofSeconds(15)))
        .isTrue();
  }

  @Test
  void sinkWithAFullDiskIsTheLastChoice() {
    // Under load, a full sink would also lag.
    startSitesUntilAdmission();
    sites.waitUntilStreaming();
    waitForMode(sites.siteB, Mode.AUTOMATIC);
    waitForMode(sites.siteC, Mode.AUTOMATIC);
    sites.siteB.nodes.getFirst().disk.setFreeBytes(1);
    sites.runForSeconds(3);

    assertThat(
            sites.requireRefusal(sites.deployment.operator.switchSource(sites.siteA, sites.siteB)))
        .contains("site-b-0 has a full disk");
    sites.siteA.nodes.forEach(SiteNode::losePower);

    sites.waitUntil(() -> isAcceptingWrites(sites.siteC));
    int writeId = sites.writeKey(sites.siteC, sites.getKey(0));
    assertThat(sites.readKey(sites.siteC, sites.getKey(0))).isEqualTo(writeId);
  }

  @Test
  void sourceThatIsLostJustAfterItsCreationIsReplaced() {
    startSitesUntilAdmission();
    sites.runForSeconds(2);

    sites.siteA.nodes.forEach(SiteNode::losePower);

    sites.waitUntil(() -> isAcceptingWrites(sites.siteB) || isAcceptingWrites(sites.siteC));
  }

  @Test
  void sinkExplainsThatItsSourceWasLostBeforeItHadActivatedTheMode() {
    createAutomaticSites();
    // The mode needs a lease, so it cannot precede the admission of site B.
    sites.isolateSite(sites.siteC);
    sites.deployment.startNodes();
    sites.waitUntil(
        () -> sites.siteB.document != null && sites.siteB.document.voterState().voter());

    sites.siteA.nodes.forEach(SiteNode::losePower);
    sites.runForSeconds(20);

    assertThat(sites.getStatus(sites.siteB).waiting().cause())
        .contains("has not activated automatic failover");
  }

  private void createAutomaticSites() {
    sites = new ScriptedSites(1, RunParameters.createDefault(1, 2, 12));
    sites.deployment.sites.forEach(site -> site.failover = AUTOMATIC);
  }

  private void startSitesUntilAdmission() {
    createAutomaticSites();
    sites.deployment.startNodes();
    sites.waitUntil(
        () -> sites.deployment.sites.stream().allMatch(sites.deployment.history::hasData));
  }

  private void startSites(int nodeCount, int siteCount) {
    sites =
        new ScriptedSites(
            1, RunParameters.createDefault(nodeCount, 2, 12).withSiteCount(siteCount));
    sites.deployment.routing = routing;
    sites.deployment.sites.forEach(site -> site.failover = AUTOMATIC);
    sites.deployment.operator.endedCommands.enabled = true;
    sites.startNodes();
    waitForMode(sites.siteA, Mode.AUTOMATIC);
    sites.deployment.clients.startLoad(15);
    sites.runForSeconds(2);
  }

  private void restartSource(FailoverConfig config) {
    sites.siteA.failover = config;
    sites.siteA.nodes.forEach(SiteNode::killProcess);
    sites.siteA.nodes.forEach(SiteNode::startProcess);
  }

  private void waitForMode(Site site, Mode mode) {
    sites.waitUntil(() -> sites.getStatus(site).failover() == mode);
  }

  private boolean isAcceptingWrites(Site site) {
    return sites.runCommand(site, SiteOperations::isAcceptingWrites);
  }

  private void assertWritesSucceedFor(Site source, int seconds) {
    for (int index = 0; index < 10 * seconds; index++) {
      assertThat(sites.tryWrite(source, sites.getKey(0))).as("write %d", index).isTrue();
      sites.runForSeconds(0.1);
    }
  }

  private void assertFirstEpochEverywhere() {
    assertThat(sites.deployment.sites)
        .allMatch(site -> Epochs.getNumber(sites.getLog(site).state.getPromise()) == 1);
  }
}
