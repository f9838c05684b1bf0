package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.config.NodeConfig;
import io.headwater.runtime.Scheduler;
import io.headwater.transport.Network;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The lag that the source reports, in virtual time, on a link with a round trip of 150 ms. */
class HungNodeLagTest {
  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 60);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void staysWithinTwoSecondsWhileOneSinkNodeHangs(long seed) {
    assertLagWithinTwoSeconds(
        seed, deployment -> deployment.hosts.get("b-" + (1 + seed % 3)).process.pause());
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void staysWithinTwoSecondsWhileOneGatewayIsCutOffFromItsSite(long seed) {
    String gateway = "b-" + (1 + seed % 3);
    assertLagWithinTwoSeconds(
        seed,
        deployment ->
            deployment.network.partition(
                List.of(gateway),
                deployment.configs.getNodeNames("b").stream()
                    .filter(name -> !name.equals(gateway))
                    .toList()));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void staysWithinTwoSecondsAfterASilentCutBetweenTwoSinkNodes(long seed) {
    assertLagWithinTwoSeconds(
        seed,
        deployment -> {
          // The other source nodes then lead partitions that their gateways must forward.
          deployment.crashNode("a-3");
          deployment.simulator.runFor(Duration.ofSeconds(10));
          deployment.network.partition(List.of("b-2"), List.of("b-3"));
        });
  }

  /** Announcements still arrive, so the gateway knows every leader. */
  @ParameterizedTest
  @CsvSource({"b-2, b-1", "a-2, a-1"})
  void replicatesWhileOneNodeCannotConnectToAPeer(String fromNode, String toNode) {
    var deployment = new CoreDeployment(1, List.of("a", "b"), 3, 6);
    String peerAddress =
        NodeConfig.parse(deployment.getConfigText(toNode), Path.of("/simulated/node.toml"))
            .getLocalNode()
            .addresses()
            .peer()
            .toString();
    deployment.waitUntilStreaming("a-1");
    deployment.crashNode(fromNode);
    var network = new RefusingNetwork(peerAddress);
    deployment.networkDecorator = network::attachDelegate;
    deployment.startNode(fromNode);
    deployment.simulator.runFor(Duration.ofSeconds(30));

    network.startRefusing();
    deployment.network.resetConnections(fromNode, toNode);
    deployment.simulator.runFor(Duration.ofSeconds(5));

    for (int second = 0; second < 20; second++) {
      deployment.simulator.runFor(Duration.ofSeconds(1));
      assertThat(deployment.getStatus("a-3").sinks().getFirst().progress().lagSeconds())
          .isLessThan(2);
    }
  }

  /** Fails new connections to one address. */
  private static final class RefusingNetwork implements Network {
    private final String refusedAddress;
    private Network delegate;
    private boolean refusing;

    RefusingNetwork(String refusedAddress) {
      this.refusedAddress = refusedAddress;
    }

    Network attachDelegate(Network network) {
      delegate = network;
      return this;
    }

    void startRefusing() {
      refusing = true;
    }

    @Override
    public void listen(
        String address, Scheduler scheduler, Function<Connection, Listener> acceptor) {
      delegate.listen(address, scheduler, acceptor);
    }

    @Override
    public Connection connect(String address, Scheduler scheduler, Listener listener) {
      return delegate.connect(
          refusing && address.equals(refusedAddress) ? "unbound:1" : address, scheduler, listener);
    }
  }

  private static void assertLagWithinTwoSeconds(long seed, Consumer<CoreDeployment> fault) {
    var deployment = new CoreDeployment(seed, List.of("a", "b"), 3, 6);
    for (String source : deployment.configs.getNodeNames("a")) {
      for (String sink : deployment.configs.getNodeNames("b")) {
        deployment.network.setLatency(source, sink, Duration.ofMillis(75), Duration.ofMillis(1));
      }
    }
    deployment.waitUntilStreaming("a-1");
    deployment.simulator.runFor(Duration.ofMillis(20_000 + 45 * seed));

    fault.accept(deployment);
    double maxLagSeconds = 0;
    for (int index = 0; index < 600; index++) {
      deployment.writeKey("a-1", "key:" + index);
      deployment.simulator.runFor(Duration.ofMillis(10));
      maxLagSeconds =
          Math.max(
              maxLagSeconds,
              deployment.getStatus("a-1").sinks().getFirst().progress().lagSeconds());
    }

    System.out.printf("seed=%d maxLagSeconds=%.2f%n", seed, maxLagSeconds);
    assertThat(maxLagSeconds).isGreaterThanOrEqualTo(0.5);
    assertThat(maxLagSeconds).as("maxLagSeconds").isLessThanOrEqualTo(2.0);
  }
}
