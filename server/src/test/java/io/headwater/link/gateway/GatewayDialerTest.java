package io.headwater.link.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.link.SimulatedSites;
import io.headwater.runtime.Scheduler;
import io.headwater.transport.Network;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

final class GatewayDialerTest {
  private static final int MEASURED_SECONDS = 32;

  private SimulatedSites sites;
  private int attemptCount;
  private boolean handshakesStall;
  private boolean handshakesAnswered = true;

  @Test
  void fortyNodesDialNoMoreOftenThanFiveAndReconnectWithinThreeSeconds() {
    startSitesAndCutLink(5);
    double smallSiteRate = measureAttemptsPerSecond();
    startSitesAndCutLink(40);

    assertThat(measureAttemptsPerSecond()).isPositive().isLessThanOrEqualTo(1.05 * smallSiteRate);

    sites.network.healAll();
    sites.simulator.runUntil(this::areAllNodesConnected, Duration.ofSeconds(3));
  }

  @Test
  void twoHundredNodesReconnectWithinThreeSeconds() {
    startSitesAndCutLink(200);

    sites.network.healAll();

    assertThat(sites.simulator.tryRunUntil(this::areAllNodesConnected, Duration.ofSeconds(3)))
        .isTrue();
  }

  @Test
  void backsOffOnlyWhileHandshakesStartAndTimeOut() {
    startSitesAndCutLink(3);
    double silentCutRate = measureAttemptsPerSecond();

    handshakesStall = true;
    sites.simulator.runFor(Duration.ofSeconds(6));
    assertThat(measureAttemptsPerSecond()).isPositive().isLessThan(silentCutRate / 30);

    handshakesStall = false;
    sites.simulator.runFor(Duration.ofSeconds(40));
    // Ticks drift, so the two attempts of one tick may fall just outside the measured time.
    assertThat(measureAttemptsPerSecond())
        .isGreaterThanOrEqualTo(silentCutRate - 2.0 / MEASURED_SECONDS);
  }

  /**
   * On a slow link, the first messages of the handshakes alone can keep all from being answered.
   */
  @Test
  void limitsUnansweredHandshakesAndReconnectsWithinThreeSeconds() {
    startSitesAndCutLink(5);
    handshakesStall = true;
    handshakesAnswered = false;

    int linkCount = 10;
    assertThat(measureAttemptsPerSecond() / linkCount).isPositive().isLessThan(1.5);

    handshakesStall = false;
    sites.network.healAll();
    sites.simulator.runUntil(this::areAllNodesConnected, Duration.ofSeconds(3));
  }

  @Test
  void strideReachesEveryAddressAndLeavesTheZoneOfALargeSite() {
    for (int addressCount = 1; addressCount <= 300; addressCount++) {
      int stride = GatewayDialer.computeStride(addressCount);
      Set<Integer> indexes = new HashSet<>();
      for (int distance = 0; distance < addressCount; distance++) {
        indexes.add(distance * stride % addressCount);
      }
      assertThat(indexes).hasSize(addressCount);
      if (addressCount >= 15) {
        assertThat(3 * stride).isBetween(addressCount, 2 * addressCount);
      }
    }
  }

  private void startSitesAndCutLink(int nodeCount) {
    sites = new SimulatedSites(1, 100, nodeCount, nodeCount);
    sites.linkNetworkDecorator = CountingNetwork::new;
    sites.startAll();
    sites.network.partition(sites.getHosts("a"), sites.getHosts("b"));
    sites.simulator.runFor(Duration.ofSeconds(6));
  }

  private double measureAttemptsPerSecond() {
    attemptCount = 0;
    sites.simulator.runFor(Duration.ofSeconds(MEASURED_SECONDS));
    return (double) attemptCount / MEASURED_SECONDS;
  }

  private boolean areAllNodesConnected() {
    return sites.getHosts("a").stream()
        .allMatch(host -> sites.getNode(host).hub().getLink("b").isConnected());
  }

  private final class CountingNetwork implements Network {
    private final Network delegate;

    CountingNetwork(Network delegate) {
      this.delegate = delegate;
    }

    @Override
    public void listen(
        String address, Scheduler scheduler, Function<Connection, Listener> acceptor) {
      delegate.listen(address, scheduler, acceptor);
    }

    @Override
    public Connection connect(String address, Scheduler scheduler, Listener listener) {
      attemptCount++;
      return handshakesStall
          ? new StalledConnection()
          : delegate.connect(address, scheduler, listener);
    }
  }

  /** A connection whose TLS handshake has started and never finishes. */
  private final class StalledConnection implements Network.Connection {
    @Override
    public void send(byte[] message) {}

    @Override
    public long getQueuedBytes() {
      return 0;
    }

    @Override
    public String getCertifiedSite() {
      return "";
    }

    @Override
    public boolean hasSentTlsData() {
      return true;
    }

    @Override
    public boolean hasReceivedTlsData() {
      return handshakesAnswered;
    }

    @Override
    public void close() {}
  }
}
