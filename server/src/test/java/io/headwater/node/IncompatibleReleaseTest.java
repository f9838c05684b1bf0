package io.headwater.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.cluster.model.SiteStatus;
import io.headwater.config.Addresses;
import io.headwater.config.NodeConfig;
import io.headwater.runtime.Release;
import io.headwater.runtime.Scheduler;
import io.headwater.simulation.SimulatedProcess;
import io.headwater.transport.Network;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * The other end behaves as release 0.1.0, whose peer handshake has version 1 and link handshake 2.
 */
class IncompatibleReleaseTest {
  private static final String OUTBOUND_REFUSAL =
      "Headwater " + Release.VERSION + " cannot connect to a node of Headwater 0.1.0";

  private final CoreDeployment deployment = CoreDeployment.startThreeSites(1);

  @Test
  void refusesConnectionsOfTheEarlierRelease() {
    var addresses = getAddresses("a-1");

    assertThat(
            List.of(
                sendHandshake(addresses.peer().toString(), "HWPR\1"),
                sendHandshake(addresses.peer().toString(), "HWPQ\1"),
                sendHandshake(addresses.link().toString(), "HWLK\2")))
        .allSatisfy(
            refusal ->
                assertThat(refusal)
                    .contains(
                        "Headwater 0.1.0 cannot connect to a node of Headwater "
                            + Release.VERSION));
  }

  @Test
  void acceptsOnlyBuildsWithACommonClusterVersion() {
    var addresses = getAddresses("a-1");
    // The bytes after the handshake's version are the lowest and the highest cluster version.
    String linkFields = "\1b\1a" + (char) deployment.configs.partitionCount();
    String peerFields = "\1a\1\0\0" + "\0".repeat(Long.BYTES);

    assertThat(sendHandshake(addresses.link().toString(), "HWLK\5\1\2" + linkFields)).isEmpty();
    assertThat(sendHandshake(addresses.peer().toString(), "HWPR\5\1\2" + peerFields)).isEmpty();
    assertThat(
            List.of(
                sendHandshake(addresses.link().toString(), "HWLK\5\3\4" + linkFields),
                sendHandshake(addresses.peer().toString(), "HWPR\5\3\4" + peerFields)))
        .allSatisfy(
            refusal -> assertThat(refusal).contains("cluster_version 3 to 4", "supports 2 to 2"));
    assertThat(deployment.getStatus("a-1").clusterVersion()).isEqualTo(2);
  }

  @Test
  void statusNamesNodeOfTheEarlierReleaseUntilItIsUpgraded() {
    SimulatedProcess earlierNode = startEarlierRelease("a-2");

    SiteStatus status =
        deployment.waitForStatus("a-1", current -> current.nodes().get(1).refusal() != null);
    assertThat(status.nodes().get(1).refusal()).contains(OUTBOUND_REFUSAL);

    earlierNode.crash();
    deployment.waitForStatus("a-1", current -> current.nodes().get(1).refusal() == null);
    deployment.startNode("a-2");
    status = deployment.waitForStatus("a-1", current -> current.nodes().get(1).reachable());
    assertThat(status.nodes().get(1).report().version()).isEqualTo(Release.VERSION);
  }

  @Test
  void statusNamesSiteOfTheEarlierRelease() {
    deployment.configs.getNodeNames("b").forEach(this::startEarlierRelease);
    deployment.simulator.runFor(Duration.ofSeconds(5));

    SiteStatus status = deployment.getStatus("a-1");
    assertThat(status.nodes().getFirst().report().links().getFirst().failure().cause())
        .contains(OUTBOUND_REFUSAL);
    SiteStatus.Progress progress = status.sinks().getFirst().progress();
    assertThat(progress.cause()).contains(OUTBOUND_REFUSAL);
    assertThat(progress.diagnosis().lagCause()).isEqualTo(SiteStatus.LagCause.HANDSHAKE_REFUSED);
  }

  private Addresses getAddresses(String node) {
    return NodeConfig.parse(deployment.getConfigText(node), Path.of("/node.toml"))
        .getLocalNode()
        .addresses();
  }

  private SimulatedProcess startEarlierRelease(String node) {
    deployment.crashNode(node);
    var process = new SimulatedProcess(deployment.simulator, node);
    Network network = deployment.network.attach(process);
    network.listen(
        getAddresses(node).peer().toString(),
        process.createScheduler(),
        connection -> refuseHandshake(connection, "peer", 1));
    network.listen(
        getAddresses(node).link().toString(),
        process.createScheduler(),
        connection -> refuseHandshake(connection, "link", 2));
    return process;
  }

  private static Network.Listener refuseHandshake(
      Network.Connection connection, String protocol, int expectedVersion) {
    return new MessageListener(
        handshake -> {
          String refusal =
              "%s handshake has format version %d; expected %d"
                  .formatted(protocol, handshake[4], expectedVersion);
          connection.send(new ByteWriter().writeString(refusal).toByteArray());
        });
  }

  private String sendHandshake(String address, String header) {
    var process = new SimulatedProcess(deployment.simulator, header);
    Scheduler scheduler = process.createScheduler();
    var refusal = new CompletableFuture<String>();
    var listener =
        new MessageListener(reply -> refusal.complete(new ByteReader(reply).readString()));
    Network network = deployment.network.attach(process);
    scheduler.execute(
        () -> network.connect(address, scheduler, listener).send(header.getBytes(ISO_8859_1)));
    return deployment.awaitResult(refusal);
  }

  private record MessageListener(Consumer<byte[]> receiver) implements Network.Listener {
    @Override
    public void onMessage(byte[] message) {
      receiver.accept(message);
    }

    @Override
    public void onClose(String cause) {}
  }
}
