package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.replication.ReplicatedPartition;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.state.ReplicationStatus;
import java.util.LongSummaryStatistics;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The lag of site B, at a round trip of 150 ms, while a refilled node takes its partition back. */
final class LeaderChangeTest {
  private static final double SAMPLE_SECONDS = 0.02;
  private static final int SAMPLE_COUNT = 400;

  private final ScriptedSites sites = new ScriptedSites(1, RunParameters.createDefault(3, 1, 12));

  @BeforeEach
  void startSites() {
    sites.deployment.setLatency(sites.siteA, sites.siteB, 75);
    sites.startNodes();
    sites.deployment.clients.startLoad(100);
    sites.runForSeconds(2);
  }

  /** The downtimes move the transfer across the source's checkpoint interval of 1 s. */
  @ParameterizedTest
  @ValueSource(doubles = {4, 4.25, 4.5, 4.75})
  void sourceLeaderTransferKeepsLagBelowOneSecond(double downtimeSeconds) {
    SiteNode node = wipeLeader(sites.siteA, downtimeSeconds);

    assertThat(measureMaxLagMillisAfterStart(node)).isLessThan(1000);
  }

  @ParameterizedTest
  @ValueSource(classes = {SourceMessage.Open.class, SinkMessage.Hello.class})
  void droppedHandshakePacketIsDetectedBeforeTheOpenTimeout(Class<?> droppedType) {
    SiteNode node = wipeLeader(sites.siteB, 4);
    var packetCount = new AtomicInteger();
    // The acknowledgement of Open is sent together with Hello, so both are dropped.
    sites.deployment.packets.filter =
        (_, _, _, message) ->
            message instanceof SinkMessage.Ack ack
                ? ack.offset() == 1 && packetCount.get() == 1
                : droppedType.isInstance(message) && packetCount.getAndIncrement() == 0;

    assertThat(measureMaxLagMillisAfterStart(node)).isLessThan(1200);
    assertThat(packetCount).hasValue(2);
  }

  private SiteNode wipeLeader(Site site, double downtimeSeconds) {
    SiteNode node = sites.findLeader(site);
    node.killProcess();
    node.wipeData();
    sites.runForSeconds(downtimeSeconds);
    return node;
  }

  /** Starts {@code node}, which must become the leader again. */
  private long measureMaxLagMillisAfterStart(SiteNode node) {
    node.startProcess();
    var lagMillis = new LongSummaryStatistics();
    for (int index = 0; index < SAMPLE_COUNT; index++) {
      for (SiteNode source : sites.siteA.nodes) {
        // Only the leader returns a status.
        ReplicatedPartition partition = source.core.findPartition(0);
        if (partition != null) {
          var _ =
              partition.getStatus().thenAccept(status -> lagMillis.accept(getLagMillis(status)));
        }
      }
      sites.runForSeconds(SAMPLE_SECONDS);
    }
    assertThat(sites.findLeader(node.site)).isSameAs(node);
    assertThat(lagMillis.getCount()).isGreaterThan(SAMPLE_COUNT - 5);
    return lagMillis.getMax();
  }

  private long getLagMillis(ReplicationStatus status) {
    return status.sinks().stream()
        .filter(sink -> sink.name().equals(sites.siteB.name))
        .findFirst()
        .orElseThrow()
        .progress()
        .lagMillis();
  }
}
