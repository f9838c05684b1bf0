package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.replication.protocol.SourceMessage;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The round trips and waits of a promotion, in simulated time at a round trip of 150 ms. */
final class FailoverDurationTest {
  @ParameterizedTest
  @CsvSource({"0, 1600", "4000, 2400"})
  void acceptsWritesWithin(int missedWriteCount, long maxMillis) {
    var sites = ScriptedSites.startSites(RunParameters.createDefault(1, 1, 4100));
    Deployment deployment = sites.deployment;
    deployment.setLatency(sites.siteB, sites.siteC, 75);
    deployment.setLatency(sites.siteC, sites.siteB, 75);
    sites.writeAllKeys(sites.siteA);
    sites.runForSeconds(15);
    deployment.cutLink(sites.siteA, sites.siteB);
    sites.dropMessages(sites.siteB, SourceMessage.class);
    deployment.clients.submitBurst(sites.siteA, 0, missedWriteCount, false);
    sites.replicateWrite(sites.siteA, sites.getKey(0), sites.siteC);
    deployment.isolateSite(sites.siteA);
    sites.deliverAllMessages();
    sites.runForSeconds(10);
    long startNanos = deployment.simulator.getNanoTime();

    var _ = deployment.operator.promoteSite(sites.siteB, 0);
    sites.waitUntil(() -> sites.getLog(sites.siteB).isSource());
    sites.writeKey(sites.siteB, sites.getKey(0));

    assertThat(Duration.ofNanos(deployment.simulator.getNanoTime() - startNanos))
        .isLessThan(Duration.ofMillis(maxMillis));
  }
}
