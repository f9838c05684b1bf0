package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.SiteStatus;
import io.headwater.command.PartitionScan;
import io.headwater.record.Records;
import io.headwater.simulation.SimulatedNetwork.Traffic;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Sites in five zones, whose nodes are listed zone by zone. */
final class LargeSiteTest {
  private static final int ZONE_COUNT = 5;
  private static final Pattern MEMBER_NAME = Pattern.compile("\nname = \"[a-z]-(\\d+)\"");

  private CoreDeployment deployment;
  private int replicationFactor = 5;

  @Test
  void fortyNodesKeepEvenLeadersThroughACutLostZonesAndAPromotion() {
    startSites(List.of("a", "b", "c"), 40, 80);
    assertThat(listReports("a-40"))
        .allMatch(report -> report.replicaCount() == 10 && report.leaderCount() == 2);
    List<Long> terms = listTerms("a-40");
    var writes = new BackgroundWrites(deployment, "a");

    deployment.cutSite("a");
    runForSeconds(6);
    deployment.network.healAll();
    // The handshakes of the first zone take 3 s, as they may on a full link.
    deployment.network.partition(
        deployment.configs.getNodeNames("a").subList(0, 8), deployment.configs.getNodeNames("b"));
    deployment.network.partition(
        deployment.configs.getNodeNames("a").subList(0, 8), deployment.configs.getNodeNames("c"));
    runForSeconds(3);
    deployment.network.healAll();
    runForSeconds(4);
    assertSinksAreCurrent("a-40");
    assertThat(listTerms("a-40")).as("terms after the heal").isEqualTo(terms);

    powerOffNodes("b", 1, 8);
    runForSeconds(4);
    assertSinksAreCurrent("a-40");
    assertThat(listTerms("a-40")).as("terms after the loss of a sink's zone").isEqualTo(terms);

    powerOffNodes("a", 9, 16);
    runForSeconds(4);
    assertSinksAreCurrent("a-40");
    assertThat(deployment.getStatus("a-40").failureTolerance().failureTolerance()).isEqualTo(1);
    assertThat(listReports("a-40")).extracting(SiteStatus.NodeReport::leaderCount).isSubsetOf(2, 3);
    writes.assertAllKept("a-40", "b-40", "c-40");

    powerOffNodes("a", 1, 40);
    deployment.awaitResult(deployment.getOperations("b-40").promoteSite(false, 0));
    deployment.writeKey("b-40", "promoted");
    runForSeconds(2);
    assertThat(deployment.hasKey("c-40", "promoted")).isTrue();
  }

  /** With 1,024 partitions, five replicas would need 2.7 GB of heap. */
  @Test
  void twoHundredNodesWithFiveReplicasSurviveALostZone() {
    startSites(List.of("a"), 200, 200);
    assertThat(listReports("a-200"))
        .hasSize(200)
        .allMatch(report -> report.replicaCount() == 5 && report.leaderCount() == 1);

    powerOffNodes("a", 1, 40);
    runForSeconds(3);

    assertThat(deployment.getStatus("a-200").acceptingWrites()).isTrue();
    assertThat(listReports("a-200")).hasSize(160).allMatch(report -> report.leaderCount() <= 2);
  }

  @Test
  void twoHundredNodesAreBalancedAndSendLittleWhileIdle() {
    // Five replicas would need 2.7 GB of heap, and add no work that depends on the site's size.
    replicationFactor = 1;
    startSites(List.of("a"), 200, 1024);
    assertThat(listReports("a-200"))
        .hasSize(200)
        .extracting(SiteStatus.NodeReport::leaderCount)
        .containsOnly(5, 6);

    Traffic idle = measureTrafficPerSecond("a", 2);

    // A node sends two heartbeats and two acknowledgements per second to each other node.
    assertThat(idle.messageCount() / 200).isPositive().isLessThan(5 * 199);
    assertThat(idle.byteCount() / 200).isLessThan(80_000);
    deployment.writeKey("a-200", "key");
    assertThat(deployment.hasKey("a-100", "key")).isTrue();
  }

  @Test
  void metadataLeaderSendsFewDocumentsForTheEvacuationOfAZone() {
    startSites(List.of("a"), 40, 256);
    powerOffNodes("a", 1, 8);
    runForSeconds(3);
    long startBytes = sumTraffic("a").byteCount();

    deployment.awaitResult(
        deployment.getOperations("a-40").getMembership().evacuateNodes(List.of(), "z0", true));

    assertThat(listReports("a-40")).hasSize(32).allMatch(report -> report.replicaCount() == 40);
    // A document has about 25 KB, so one revision for each of the 256 moves would take 200 MB.
    assertThat(sumTraffic("a").byteCount() - startBytes).isLessThan(60_000_000);
  }

  @Test
  void metadataLeaderReplicatesOneOfManyConcurrentProposals() {
    startSites(List.of("a", "b"), 20, 40);
    long startBytes = sumTraffic("a").byteCount();

    deployment.configs.getNodeNames("a").stream()
        .map(name -> deployment.getOperations(name).setSinkPaused("b", true))
        .toList()
        .forEach(deployment::awaitResult);

    assertThat(sumTraffic("a").byteCount() - startBytes).isLessThan(1_500_000);
  }

  @Test
  void noneOfSixSitesSendsOverTwoCopiesOfTheWrites() {
    List<String> sites = List.of("a", "b", "c", "d", "e", "f");
    startSites(sites, 5, 10);
    runForSeconds(5);
    List<Long> startBytes = sites.stream().map(this::sumLinkBytes).toList();
    var random = new SplittableRandom(1);
    int writeCount = 1000;
    byte[] value = new byte[2000];

    for (int index = 0; index < writeCount; index++) {
      random.nextBytes(value);
      byte[] record = Records.createRecord(0, Records.NO_EXPIRY, value, 0, value.length);
      assertThat(deployment.awaitResult(deployment.submitRecord("a-1", "key:" + index, record)))
          .isNull();
    }
    deployment.waitUntilStreaming("a-1");

    for (String site : sites) {
      assertThat(deployment.getStatus(site + "-1").keyCount()).isEqualTo(writeCount);
      double copyCount =
          (double) (sumLinkBytes(site) - startBytes.get(sites.indexOf(site)))
              / (writeCount * value.length);
      assertThat(copyCount).as("copies that %s has sent", site).isLessThan(2.1);
    }
  }

  /** Each node probes each partition for its SCAN, from its start until it gets an answer. */
  @Test
  void scanSendsNoRequestWhileItsPartitionLacksItsData() {
    createSites(List.of("a", "b"), 5, 10);
    deployment.cutSite("b");
    runForSeconds(10);
    long idleCount = measureTrafficPerSecond("b-1", 2).messageCount();

    PartitionScan.Forwarder forwarder = deployment.getCore("b-1").createScanForwarder();
    var scans =
        IntStream.range(0, 10)
            .mapToObj(
                partition -> forwarder.forwardScan(partition, new PartitionScan(0, 1, null, null)))
            .toList();

    assertThat(measureTrafficPerSecond("b-1", 2).messageCount()).isLessThan(idleCount + 20);
    assertThat(scans).noneMatch(scan -> scan.isDone());
  }

  private void createSites(List<String> sites, int nodeCount, int partitionCount) {
    deployment =
        new CoreDeployment(
            1,
            sites,
            nodeCount,
            partitionCount,
            text ->
                MEMBER_NAME
                    .matcher(
                        text.replace(
                            "[cluster]", "[cluster]\nreplication_factor = " + replicationFactor))
                    .replaceAll(
                        name ->
                            "$0\nzone = \"z%d\""
                                .formatted(
                                    (Integer.parseInt(name.group(1)) - 1)
                                        * ZONE_COUNT
                                        / nodeCount)),
            _ -> {});
  }

  private void startSites(List<String> sites, int nodeCount, int partitionCount) {
    createSites(sites, nodeCount, partitionCount);
    // waitUntilReady would ask all nodes after each event.
    for (int second = 0;
        !deployment.hosts.values().stream().allMatch(host -> host.core.isReady());
        second++) {
      assertThat(second).as("seconds until all nodes are ready").isLessThan(10);
      runForSeconds(1);
    }
    deployment.waitUntilStreaming("a-1");
  }

  private void runForSeconds(int seconds) {
    deployment.simulator.runFor(Duration.ofSeconds(seconds));
  }

  private void powerOffNodes(String site, int firstNumber, int lastNumber) {
    IntStream.rangeClosed(firstNumber, lastNumber)
        .mapToObj(number -> deployment.hosts.get(site + "-" + number).process)
        .filter(process -> !process.isCrashed())
        .forEach(deployment.network::powerOff);
  }

  /** Returns what the hosts whose names start with {@code prefix} have sent. */
  private Traffic sumTraffic(String prefix) {
    return deployment.network.sumTraffic((sender, _) -> sender.startsWith(prefix));
  }

  private long sumLinkBytes(String site) {
    return deployment
        .network
        .sumTraffic((sender, receiver) -> sender.startsWith(site) && !receiver.startsWith(site))
        .byteCount();
  }

  private Traffic measureTrafficPerSecond(String prefix, int seconds) {
    Traffic start = sumTraffic(prefix);
    runForSeconds(seconds);
    Traffic end = sumTraffic(prefix);
    return new Traffic(
        (end.messageCount() - start.messageCount()) / seconds,
        (end.byteCount() - start.byteCount()) / seconds);
  }

  private List<SiteStatus.NodeReport> listReports(String nodeName) {
    return deployment.getStatus(nodeName).nodes().stream()
        .map(SiteStatus.Node::report)
        .filter(Objects::nonNull)
        .toList();
  }

  private List<Long> listTerms(String nodeName) {
    return SiteStatus.listLedPartitions(deployment.getStatus(nodeName).nodes()).stream()
        .map(SiteStatus.LedPartition::term)
        .toList();
  }

  private void assertSinksAreCurrent(String nodeName) {
    assertThat(deployment.getStatus(nodeName).sinks())
        .isNotEmpty()
        .allSatisfy(sink -> assertThat(sink.progress().lagSeconds()).as(sink.name()).isLessThan(2));
  }
}
