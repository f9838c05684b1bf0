package io.headwater.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.SiteStatus;
import io.headwater.runtime.Scheduler;
import io.headwater.transport.Network;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class SinkStatusTest {
  private static final Duration REQUEST_DELAY = Duration.ofMillis(500);

  @Test
  void slowLagReportDoesNotMakeStatusUnderstateLag() {
    var deployment = new CoreDeployment(1, List.of("a", "b"), 3, 1);
    deployment.networkDecorator = SlowLagReportNetwork::new;
    deployment.configs.getNodeNames("b").forEach(deployment::wipeNode);
    deployment.waitUntilReady();
    deployment.waitUntilStreaming("a-1");
    deployment.cutSite("a");
    deployment.simulator.runFor(Duration.ofSeconds(5));
    String leader = deployment.getCore("b-1").getTopology().partitions().getFirst().leader().name();
    long requestNanos = deployment.simulator.getNanoTime();

    SiteStatus.Progress progress =
        deployment.getStatus(leader.equals("b-1") ? "b-2" : "b-1").upstream();

    assertThat(deployment.simulator.getNanoTime() - requestNanos)
        .isGreaterThan(REQUEST_DELAY.toNanos() / 2);
    // Both times are rounded to milliseconds.
    long nowMillis = deployment.hosts.get(leader).process.getClock().getWallTimeMillis();
    assertThat(Math.round(progress.lagSeconds() * 1000))
        .isGreaterThanOrEqualTo(nowMillis - progress.completeThrough().toEpochMilli() - 2);
  }

  /** Delays the requests for a lag report that a node receives, and no other message. */
  private record SlowLagReportNetwork(Network network) implements Network {
    @Override
    public void listen(
        String address, Scheduler scheduler, Function<Connection, Listener> acceptor) {
      network.listen(
          address,
          scheduler,
          acceptor.andThen(listener -> new DelayingListener(listener, scheduler)));
    }

    @Override
    public Connection connect(String address, Scheduler scheduler, Listener listener) {
      return network.connect(address, scheduler, listener);
    }
  }

  private record DelayingListener(Network.Listener listener, Scheduler scheduler)
      implements Network.Listener {
    @Override
    public void onMessage(byte[] message) {
      if (new String(message, ISO_8859_1).contains("get_lag_report")) {
        scheduler.schedule(REQUEST_DELAY, () -> listener.onMessage(message));
      } else {
        listener.onMessage(message);
      }
    }

    @Override
    public void onClose(String cause) {
      listener.onClose(cause);
    }
  }
}
