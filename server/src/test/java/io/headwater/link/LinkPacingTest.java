package io.headwater.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.link.LinkLoad.Result;
import io.headwater.link.LinkLoad.Sender;
import io.headwater.link.SiteLink.Traffic;
import io.headwater.simulation.Seeds;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Utilization, fairness and delay in virtual time, with both sinks behind the source's one cap. */
class LinkPacingTest {
  private static final double MBPS = 20;
  private static final int PACKET_BYTES = 1000;

  private static SimulatedSites startSites(double linkMbps) {
    return new SimulatedSites(1, linkMbps, 3, 3, 3).startAll();
  }

  private static void assertPacingBounds(Result result) {
    assertThat(result.utilization()).as("%s", result).isGreaterThan(0.95);
    assertThat(result.fairness()).as("%s", result).isGreaterThan(0.6);
    assertThat(result.delayP99Millis()).as("%s", result).isLessThan(650);
  }

  @ParameterizedTest
  @CsvSource({"3, 1, 20", "3, 47, 12", "3, 1000, 4", "40, 47, 12"})
  void fillsTheLinkWithinTwoSeconds(int nodeCount, double linkMbps, int seconds) {
    var sites = new SimulatedSites(1, linkMbps, nodeCount, nodeCount, nodeCount).startAll();
    var load = new LinkLoad(sites, (int) (100 + 50 * linkMbps / nodeCount)).startSite("a");
    String label = "%d nodes, %.0f Mbit/s".formatted(nodeCount, linkMbps);
    load.measure(label + ", 0-2 s", linkMbps, 2);
    assertThat(load.measure(label + ", 2-4 s", linkMbps, 2).utilization()).isGreaterThan(0.95);
    assertPacingBounds(load.measure(label, linkMbps, seconds));
  }

  /** Moves 1 GB through 120 hubs, so it runs only with {@code -DexcludedGroups=none}. */
  @Test
  @Tag("measurement")
  void fillsOneGigabitWith40NodesPerSite() {
    fillsTheLinkWithinTwoSeconds(40, 1000, 4);
  }

  /** Senders finish until two nodes are left. Runs only with {@code -DexcludedGroups=none}. */
  @Test
  @Tag("measurement")
  void lastOf40NodesTakeTheWholeLink() {
    double linkMbps = 941;
    var sites = new SimulatedSites(1, linkMbps, 40, 40, 40).startAll();
    var load = new LinkLoad(sites, 4000);
    List<Sender> senders =
        sites.getHosts("a").stream()
            .flatMap(
                host ->
                    Stream.of("b", "c").map(site -> load.startSender(host, site, Traffic.REPAIR)))
            .toList();
    load.measure("40 nodes, 0-4 s", linkMbps, 4);
    for (int nodeCount : new int[] {40, 10, 2}) {
      senders.stream().skip(2L * nodeCount).forEach(sender -> sender.bytesPerSecond = 0);
      load.measure(nodeCount + " nodes, first 2 s", linkMbps, 2);
      assertPacingBounds(load.measure(nodeCount + " nodes", linkMbps, 6));
    }
  }

  @Test
  void followsCapacityChanges() {
    Seeds.assertMostSeedsPass(this::changeCapacity);
  }

  private void changeCapacity(long seed) {
    var sites = new SimulatedSites(seed, MBPS, 3, 3, 3).startAll();
    var load = new LinkLoad(sites, PACKET_BYTES).startSite("a");
    load.runSeconds(6);
    for (double linkMbps : new double[] {5, 100}) {
      sites.getBottleneck("a").setBytesPerSecond(SimulatedSites.toBytesPerSecond(linkMbps));
      load.measure("changed to %.0f Mbit/s, 0-2 s".formatted(linkMbps), linkMbps, 2);
      Result result =
          load.measure("changed to %.0f Mbit/s, 2-4 s".formatted(linkMbps), linkMbps, 2);
      assertThat(result.utilization()).isGreaterThan(0.95);
      assertPacingBounds(load.measure("changed to " + linkMbps + " Mbit/s", linkMbps, 6));
    }
  }

  @Test
  void recoversFromLongerRoundTrip() {
    var sites = startSites(MBPS);
    var load = new LinkLoad(sites, PACKET_BYTES).startSite("a");
    load.runSeconds(6);
    List.of("b", "c").forEach(site -> sites.setRoundTrip("a", site, 600));
    load.measure("round trip raised to 600 ms, 0-15 s", MBPS, 15);
    assertThat(load.measure("round trip raised to 600 ms", MBPS, 10).utilization())
        .isGreaterThan(0.95);
  }

  @Test
  void keepsTheDelayWithinTwoSecondsAfterThePathGetsLonger() {
    assertThat(measureMaxLagSeconds(600, 1)).isLessThan(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {15, 30, 60})
  void keepsTheDelayWithinTwoSecondsOnALongerPathWithJitter(int jitterMillis) {
    assertThat(measureMaxLagSeconds(600, jitterMillis)).isLessThan(2);
  }

  @ParameterizedTest
  @CsvSource({"750, 60", "1000, 1", "1000, 30", "1000, 60", "1400, 1", "1400, 15"})
  void keepsTheDelayWithinTwoSecondsOnAMuchLongerPath(int roundTripMillis, int jitterMillis) {
    assertThat(measureMaxLagSeconds(roundTripMillis, jitterMillis)).isLessThan(2);
  }

  /** Changes the latency of a link that carries a quarter of its capacity. */
  private static double measureMaxLagSeconds(int roundTripMillis, int jitterMillis) {
    var sites = startSites(MBPS);
    var load = new LinkLoad(sites, PACKET_BYTES);
    Sender sender = load.startSender("a0", "c", Traffic.STREAM);
    sender.bytesPerSecond = SimulatedSites.toBytesPerSecond(MBPS) / 4.0;
    load.runSeconds(6);
    sites.setRoundTrip("a", "c", roundTripMillis, jitterMillis);

    double maxLagSeconds = 0;
    for (int step = 1; step <= 200; step++) {
      load.runSeconds(0.1);
      maxLagSeconds =
          Math.max(maxLagSeconds, 6 + step / 10.0 - sender.deliveredBytes / sender.bytesPerSecond);
    }
    return maxLagSeconds;
  }

  /** Neither a pause of the sink nor idle time after a burst tells the link's capacity. */
  @ParameterizedTest
  @CsvSource({"1000, 0.5", "50, 0"})
  void deliversEachBurstWithinTwoSeconds(double linkMbps, double pauseSeconds) {
    var sites = new SimulatedSites(1, linkMbps, 1, 1, 1).startAll();
    var load = new LinkLoad(sites, 10_000);
    Sender sender = load.startSender("a0", "c", Traffic.STREAM);
    double burstBytes = 8e6;
    for (int burst = 0; burst < 6; burst++) {
      sender.bytesPerSecond = 10_000;
      sites.getNode("c0").process().pause();
      load.runSeconds(pauseSeconds);
      sites.getNode("c0").process().resume();
      load.runSeconds(1);

      sender.deliveredBytes = 0;
      sender.bytesPerSecond = burstBytes / 0.1;
      load.runSeconds(0.1);
      sender.bytesPerSecond = 10_000;
      double elapsedSeconds = 0.1;
      for (; sender.deliveredBytes < burstBytes && elapsedSeconds < 4; elapsedSeconds += 0.05) {
        load.runSeconds(0.05);
      }
      load.runSeconds(4.1 - elapsedSeconds);
      // The first burst starts with the initial window.
      assertThat(elapsedSeconds).isLessThan(burst == 0 ? 2.5 : 2);
    }
  }

  @Test
  void nodeThatStartsBehindStandingQueueGetsEqualShare() {
    var sites = startSites(MBPS);
    var load = new LinkLoad(sites, PACKET_BYTES).startSite("a");
    load.runSeconds(6);
    sites.getNode("a1").process().crash();
    load.runSeconds(2);
    sites.startNode("a", 1);
    List.of("b", "c").forEach(site -> load.startSender("a1", site, Traffic.STREAM));
    load.measure("latecomer, 0-8 s", MBPS, 8);
    assertPacingBounds(load.measure("latecomer", MBPS, 10));
    load.runSeconds(40);
    assertPacingBounds(load.measure("latecomer, after 1 minute", MBPS, 10));
  }

  @Test
  void saturatedReverseDirectionDoesNotSlowTheSource() {
    var sites = startSites(MBPS);
    var load = new LinkLoad(sites, PACKET_BYTES).startSite("a");
    load.runSeconds(3);
    load.startSite("b");
    load.runSeconds(3);
    assertPacingBounds(load.measure("reverse direction saturated", MBPS, 15));
    assertThat(sites.getNode("a0").hub().getLink("b").getConnectionNumber()).isZero();
  }

  @Test
  void toleratesSchedulingDelays() {
    var sites = startSites(MBPS);
    for (String site : List.of("a", "b", "c")) {
      for (String host : sites.getHosts(site)) {
        sites.getNode(host).process().setMaxSchedulingDelay(Duration.ofMillis(50));
      }
    }
    var load = new LinkLoad(sites, PACKET_BYTES).startSite("a");
    load.runSeconds(4);
    assertPacingBounds(load.measure("scheduling delays up to 50 ms", MBPS, 15));
  }

  @Test
  void fillsTheLinkSoonAfterHeal() {
    var sites = startSites(MBPS);
    var load = new LinkLoad(sites, PACKET_BYTES).startSite("a");
    load.runSeconds(4);
    List.of("b", "c")
        .forEach(site -> sites.network.partition(sites.getHosts("a"), sites.getHosts(site)));
    load.runSeconds(10);
    sites.network.healAll();
    load.measure("heal, 0-2 s", MBPS, 2);
    assertThat(load.measure("heal, 2-4 s", MBPS, 2).utilization()).isGreaterThan(0.95);
    load.runSeconds(4);
    assertPacingBounds(load.measure("heal", MBPS, 8));
  }

  @Test
  void partitionsShareFullLinkEquallyWhateverTheOrderOfTheirPolls() {
    var load = new LinkLoad(startSites(MBPS), PACKET_BYTES);
    for (int partition = 0; partition < 24; partition += 3) {
      load.startSender("a0", "b", partition, Traffic.STREAM);
    }
    load.runSeconds(4);
    Result result = load.measure("eight partitions on one connection", MBPS, 16);
    assertPacingBounds(result);
    assertThat(result.fairness()).isGreaterThan(0.85);
  }

  @Test
  void lastBusyConnectionTakesTheWholeLink() {
    var sites = startSites(MBPS);
    var load = new LinkLoad(sites, PACKET_BYTES);
    load.startSender("a0", "c", Traffic.STREAM);
    List<Sender> others =
        sites.getHosts("a").stream()
            .map(host -> load.startSender(host, "b", Traffic.STREAM))
            .toList();
    load.runSeconds(6);
    others.forEach(sender -> sender.bytesPerSecond = 0);
    load.measure("one connection left, 0-2 s", MBPS, 2);
    assertPacingBounds(load.measure("one connection left", MBPS, 8));
  }

  @Test
  void configuredCapLimitsTheSiteAndIsSharedBySinks() {
    var sites = new SimulatedSites(1, 1000, 3, 3, 3);
    sites.maxBytesPerSecond = SimulatedSites.toBytesPerSecond(MBPS);
    var load = new LinkLoad(sites.startAll(), PACKET_BYTES).startSite("a");
    load.runSeconds(2);
    Result result = load.measure("configured cap", MBPS, 8);
    assertPacingBounds(result);
    assertThat(result.utilization()).isLessThan(1.01);
    assertThat(sites.getNode("a0").hub().getStatistics("b").linkLimited()).isTrue();

    sites.getNode("a2").process().crash();
    List.of("a0", "a1").forEach(host -> sites.leaderOverrides.put(host, leader -> leader % 2));
    load.runSeconds(2);
    assertThat(load.measure("configured cap, one node down", MBPS, 4).utilization())
        .isBetween(0.95, 1.01);
  }

  @Test
  void busyNodeGetsThePartOfTheConfiguredCapThatOthersLeave() {
    var sites = new SimulatedSites(1, 1000, 3, 3, 3);
    sites.maxBytesPerSecond = SimulatedSites.toBytesPerSecond(MBPS);
    var load = new LinkLoad(sites.startAll(), PACKET_BYTES);
    load.startSender("a0", "c", Traffic.STREAM);
    Sender other = load.startSender("a1", "b", Traffic.STREAM);
    other.bytesPerSecond = 0.1 * sites.maxBytesPerSecond;
    load.runSeconds(2);
    assertThat(load.measure("configured cap, one busy node", MBPS, 8).utilization())
        .isBetween(0.95, 1.01);

    other.bytesPerSecond = Double.POSITIVE_INFINITY;
    Result result = load.measure("configured cap, a second node becomes busy", MBPS, 16);
    assertThat(result.utilization()).isBetween(0.95, 1.01);
    assertThat(result.fairness()).isGreaterThan(0.85);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodesShareTheLinkByTheirLeaderCounts(boolean configuredCap) {
    var sites = new SimulatedSites(1, configuredCap ? 1000 : MBPS, 3, 3, 3);
    sites.maxBytesPerSecond = configuredCap ? SimulatedSites.toBytesPerSecond(MBPS) : 0;
    sites.getHosts("a").forEach(host -> sites.leaderOverrides.put(host, leader -> leader % 2));
    var load = new LinkLoad(sites.startAll(), PACKET_BYTES);
    Sender twoThirds = load.startSender("a0", "c", Traffic.STREAM);
    Sender oneThird = load.startSender("a1", "c", Traffic.STREAM);
    load.runSeconds(10);

    assertThat(load.measure("80 and 40 leaders", MBPS, 20).utilization()).isGreaterThan(0.95);
    assertThat((double) twoThirds.deliveredBytes / oneThird.deliveredBytes).isBetween(1.7, 2.3);
  }

  @Test
  void repairsGetWhatTheStreamLeavesAndAtLeastATenth() {
    var sites = startSites(MBPS);
    var load = new LinkLoad(sites, PACKET_BYTES);
    Sender repairs = load.startSender("a0", "b", Traffic.REPAIR);
    Sender stream = load.startSender("a0", "b", Traffic.STREAM);
    stream.bytesPerSecond = 0.7 * SimulatedSites.toBytesPerSecond(MBPS);
    load.runSeconds(8);
    assertThat(load.measure("stream at 70% and repairs", MBPS, 8).utilization())
        .isGreaterThan(0.95);
    assertThat((double) stream.deliveredBytes).isGreaterThan(0.97 * 8 * stream.bytesPerSecond);
    stream.bytesPerSecond = Double.POSITIVE_INFINITY;
    load.runSeconds(1);
    load.measure("stream with backlog and repairs", MBPS, 8);
    assertThat((double) repairs.deliveredBytes / (repairs.deliveredBytes + stream.deliveredBytes))
        .isBetween(0.10, 0.15);
  }

  @Test
  void linkWithSpareCapacityAddsOnlyTheBatchingDelay() {
    var sites = startSites(MBPS);
    var load = new LinkLoad(sites, PACKET_BYTES);
    for (String host : sites.getHosts("a")) {
      for (String site : List.of("b", "c")) {
        load.startSender(host, site, Traffic.STREAM).bytesPerSecond =
            0.05 * SimulatedSites.toBytesPerSecond(MBPS);
      }
    }
    load.runSeconds(2);
    assertThat(load.measure("30% load", MBPS, 10).delayP99Millis()).isLessThan(80);
    LinkStatistics statistics = sites.getNode("a0").hub().getStatistics("b");
    assertThat(statistics.linkLimited()).isFalse();
    assertThat(statistics.deliveryBytesPerSecond()).isBetween(115_000L, 140_000L);
  }
}
