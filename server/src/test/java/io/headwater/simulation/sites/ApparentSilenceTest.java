package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.binary.ByteWriter;
import io.headwater.cluster.model.FailoverState;
import io.headwater.config.FailoverConfig;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.Operation;
import io.headwater.record.Key;
import io.headwater.record.Records;
import io.headwater.simulation.SimulatedBottleneck;
import io.headwater.simulation.SimulatedProcess;
import io.headwater.transport.Network;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No busy link, refused handshake or local pause makes a healthy source count as lost. */
final class ApparentSilenceTest {
  private record LargeWrite(Key key, byte[] value) implements Operation {
    @Override
    public List<Key> getKeys() {
      return List.of(key);
    }

    @Override
    public void execute(Keyspace keyspace) {
      keyspace.putRecord(key, Records.createRecord(0, Records.NO_EXPIRY, value, 0, value.length));
    }

    @Override
    public void onSuccess() {}

    @Override
    public void onFailure(Failure failure) {
      throw new AssertionError(failure);
    }
  }

  private record RefusingGateway(Network.Connection connection) implements Network.Listener {
    @Override
    public void onMessage(byte[] handshake) {
      connection.send(new ByteWriter().writeString("incompatible releases").toByteArray());
      connection.close();
    }

    @Override
    public void onClose(String cause) {}
  }

  private static final int LINK_BYTES_PER_SECOND = 20_000;

  private final ScriptedSites sites = ScriptedSites.startSitesWithoutRouting(1);
  private final Deployment deployment = sites.deployment;

  @Test
  void promotionIsRefusedWhileALargeFrameArrives() {
    occupyLink(sites.siteB);

    var promotion = deployment.operator.promoteSite(sites.siteB, 0);
    sites.waitUntil(promotion::isDone);

    assertThat(promotion.exceptionNow()).hasMessageContaining("is reachable but was not drained");
  }

  @Test
  void promotionDoesNotDemoteASourceThatSendsALargeFrameToTheOtherSink() {
    sites.runForSeconds(4);
    deployment.cutLink(sites.siteA, sites.siteB);
    occupyLink(sites.siteC);

    var promotion = deployment.operator.promoteSite(sites.siteB, 0);
    sites.waitUntil(promotion::isDone);
    deployment.network.healAll();
    sites.runForSeconds(6);

    assertThat(promotion.exceptionNow())
        .hasMessageContaining("still receives the stream of site-a");

    assertThat(sites.getStatus(sites.siteA).source()).isEqualTo(sites.siteA.name);
  }

  @Test
  void largeFramesToBothSinksCauseNoAutomaticFailover() {
    enableAutomaticFailover();
    narrowLink(sites.siteC);
    occupyLink(sites.siteB);

    sites.runForSeconds(90);

    assertThat(sites.getStatus(sites.siteB).source()).isEqualTo(sites.siteA.name);
    assertThat(sites.getStatus(sites.siteA).acceptingWrites()).isTrue();
  }

  @Test
  void sourceKeepsItsLeaseWhileLargeFramesOccupyBothLinks() {
    enableAutomaticFailover();
    narrowLink(sites.siteC);
    occupyLink(sites.siteB);

    for (int second = 0; second < 45; second++) {
      assertThat(sites.getStatus(sites.siteA).acceptingWrites()).as("second %d", second).isTrue();
      sites.runForSeconds(1);
    }

    assertThat(sites.getStatus(sites.siteA).sinks())
        .allMatch(sink -> sink.progress().lagSeconds() > 45);
  }

  @Test
  void promotionIsRefusedWhileTheSourceRefusesHandshakes() {
    SiteNode node = sites.siteA.nodes.getFirst();
    node.killProcess();
    var process = new SimulatedProcess(deployment.simulator, node.name);
    deployment
        .network
        .attach(process)
        .listen(
            node.getClusterNode().addresses().link().toString(),
            process.createScheduler(),
            RefusingGateway::new);
    sites.runForSeconds(3);

    var promotion = deployment.operator.promoteSite(sites.siteB, 0);
    sites.waitUntil(promotion::isDone);

    assertThat(promotion.exceptionNow())
        .hasMessageContainingAll("is reachable but was not drained", "incompatible releases");
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.7, 0.72})
  void promotionIsRefusedAfterAPauseOfItsNode(double pauseDelaySeconds) {
    Operator operator = deployment.operator;
    var pause =
        operator.submitCommand(
            sites.siteA, operations -> operations.setSinkPaused(sites.siteB.name, true));
    assertThat(operator.awaitResult(pause)).isPresent();
    sites.runForSeconds(3);

    var promotion = operator.promoteSite(sites.siteB, 0);
    sites.runForSeconds(pauseDelaySeconds);
    sites.siteB.nodes.getFirst().process.pause();
    sites.runForSeconds(4);
    sites.siteB.nodes.getFirst().process.resume();
    sites.waitUntil(promotion::isDone);

    assertThat(promotion.exceptionNow()).hasMessageContaining("is reachable but was not drained");
  }

  private void enableAutomaticFailover() {
    sites.siteA.failover = new FailoverConfig(true, Duration.ofSeconds(10), Duration.ofMinutes(5));
    sites.siteA.nodes.forEach(SiteNode::killProcess);
    sites.siteA.nodes.forEach(SiteNode::startProcess);
    sites.waitUntil(() -> sites.getStatus(sites.siteB).failover() == FailoverState.Mode.AUTOMATIC);
  }

  /** Writes a value that takes a minute to reach {@code sink}. */
  private void occupyLink(Site sink) {
    deployment.history.recording = false;
    narrowLink(sink);
    byte[] value = new byte[60 * LINK_BYTES_PER_SECOND];
    deployment.random.nextBytes(value);
    sites
        .findLeader(sites.siteA)
        .submitRequest(
            core -> core.submitWrites(0, List.of(new LargeWrite(sites.getKey(0).key, value))));
    sites.runForSeconds(5);
  }

  private void narrowLink(Site sink) {
    var bottleneck = new SimulatedBottleneck(deployment.simulator, LINK_BYTES_PER_SECOND);
    deployment.forEachHostPair(
        sites.siteA, sink, (from, to) -> deployment.network.setBottleneck(from, to, bottleneck));
  }
}
