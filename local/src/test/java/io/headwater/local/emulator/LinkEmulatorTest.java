package io.headwater.local.emulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.headwater.local.emulator.EmulatedSites.Connection;
import io.headwater.local.emulator.LinkConditions.Cut;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Asserts lower bounds on time and ratios only, which hold on a slow machine too. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LinkEmulatorTest {
  private static final int SILENCE_MILLIS = 400;

  private final EmulatedSites sites;

  LinkEmulatorTest() throws IOException {
    sites = new EmulatedSites(createConditions(1000, 0, 0));
  }

  @AfterEach
  void closeSites() throws IOException {
    sites.close();
  }

  @Test
  void delaysEachPairByItsRoundTripAndSinksByTheLargerOne() throws IOException {
    sites.setConditions(createConditions(1000, 40, 120));

    assertThat(sites.openConnection(0, 1).measureRoundTrip()).isGreaterThan(Duration.ofMillis(40));
    assertThat(sites.openConnection(2, 0).measureRoundTrip()).isGreaterThan(Duration.ofMillis(120));
    assertThat(sites.openConnection(1, 2).measureRoundTrip()).isGreaterThan(Duration.ofMillis(120));
  }

  @Test
  void appliesNewLatencyToOpenConnection() throws IOException {
    Connection connection = sites.openConnection(0, 1);

    sites.setConditions(createConditions(1000, 200, 0));

    assertThat(connection.measureRoundTrip()).isGreaterThan(Duration.ofMillis(200));
  }

  @Test
  void deliversAllDataBeforeTheCloseAndCountsItPerPair() throws IOException {
    sites.setConditions(createConditions(100, 20, 20));
    Connection connection = sites.openConnection(0, 2);

    Transfer transfer = new Transfer(connection.target(), connection.client(), 3_000_000);

    assertThat(transfer.awaitEndOfStream()).isEqualTo(3_000_000);
    assertThat(sites.getDeliveredBytes())
        .isDeepEqualTo(new long[][] {{0, 0, 0}, {0, 0, 0}, {3_000_000, 0, 0}});
  }

  @Test
  void sharesTheEgressCapEquallyAmongConnectionsToBothSinks() throws IOException {
    sites.setConditions(createConditions(8, 10, 60));
    List<Connection> connections =
        List.of(sites.openConnection(0, 1), sites.openConnection(0, 1), sites.openConnection(0, 2));

    assertSharedCap(connections, 1_000_000);
  }

  @Test
  void sharesTheIngressCapAmongSendingSites() throws IOException {
    sites.setConditions(createConditions(8, 10, 60));

    assertSharedCap(List.of(sites.openConnection(1, 0), sites.openConnection(2, 0)), 1_000_000);
  }

  @Test
  void addsQueueingDelayToOtherConnectionsAndThenBlocksTheSender() throws IOException {
    sites.setConditions(createConditions(4, 0, 0));
    Connection probe = sites.openConnection(0, 2);
    Connection bulk = sites.openConnection(0, 1);

    var transfer = new Transfer(bulk.client(), bulk.target(), Long.MAX_VALUE);
    await().until(() -> transfer.getReceivedBytes() > 500_000);

    assertThat(probe.measureRoundTrip()).isGreaterThan(Duration.ofMillis(50));
    assertThat(transfer.getSentBytes() - transfer.getReceivedBytes()).isLessThan(8 << 20);
  }

  @Test
  void blocksTheSenderWhileTheReceiverDoesNotRead() throws IOException {
    Connection connection = sites.openConnection(0, 1);
    Socket unrelatedReceiver = sites.openConnection(0, 2).target();

    var transfer = new Transfer(connection.client(), unrelatedReceiver, Long.MAX_VALUE);

    await()
        .during(Duration.ofSeconds(2))
        .atMost(Duration.ofSeconds(30))
        .until(() -> transfer.getSentBytes() < 100 << 20);
  }

  @Test
  void continuesIntactAfterSilentCuts() throws IOException {
    LinkConditions healthy = createConditions(40, 60, 60);
    sites.setConditions(healthy);
    Connection connection = sites.openConnection(0, 1);
    var transfer = new Transfer(connection.client(), connection.target(), Long.MAX_VALUE);

    for (int site : List.of(0, 1)) {
      long receivedBytes = transfer.getReceivedBytes();
      await().until(() -> transfer.getReceivedBytes() > receivedBytes + 500_000);
      sites.setConditions(healthy.withCut(site, Cut.SILENT));
      long deliveredBytes = sites.getDeliveredBytes()[0][1];
      await()
          .during(Duration.ofMillis(SILENCE_MILLIS))
          .until(() -> transfer.getReceivedBytes() == deliveredBytes);
      sites.setConditions(healthy);
    }

    transfer.stopSending();
    assertThat(transfer.awaitEndOfStream()).isEqualTo(transfer.getSentBytes());
  }

  @Test
  void leavesOtherPairsConnectedDuringCut() throws IOException {
    sites.setConditions(createConditions(1000, 0, 0).withCut(1, Cut.SILENT));

    assertThat(sites.openConnection(0, 2).measureRoundTrip()).isPositive();
  }

  @Test
  void stallsOnlyOneDirectionOfOnePair() throws IOException {
    LinkConditions healthy = createConditions(1000, 0, 0);
    sites.setConditions(healthy);
    Connection connection = sites.openConnection(0, 1);
    assertThat(connection.measureRoundTrip()).isPositive();

    sites.setConditions(healthy.withPathCut(0, 1, Cut.SILENT));
    connection.client().getOutputStream().write(1);
    connection.target().getOutputStream().write(2);

    assertThat(connection.client().getInputStream().read()).isEqualTo(2);
    assertThat(sites.openConnection(0, 2).measureRoundTrip()).isPositive();
    assertThat(connection.target().getInputStream().available()).isZero();
    sites.setConditions(healthy);
    assertThat(connection.target().getInputStream().read()).isEqualTo(1);
  }

  @Test
  void defersConnectionSetupUntilTheHealAndDropsAbandonedAttempts() throws IOException {
    sites.setConditions(createConditions(1000, 0, 0).withCut(0, Cut.SILENT));
    try (Socket abandoned = sites.connect(0, 1)) {
      abandoned.getOutputStream().write("abandoned".getBytes(UTF_8));
    }
    sites.connect(0, 1).getOutputStream().write("surviving".getBytes(UTF_8));
    assertThatThrownBy(() -> sites.accept(1, SILENCE_MILLIS))
        .isInstanceOf(SocketTimeoutException.class);

    sites.setConditions(createConditions(1000, 0, 0));

    assertThat(sites.accept(1, 0).getInputStream().readNBytes(9)).asString().isEqualTo("surviving");
    assertThatThrownBy(() -> sites.accept(1, SILENCE_MILLIS))
        .isInstanceOf(SocketTimeoutException.class);
  }

  @Test
  void defersCloseUntilTheHealAndDiscardsItsData() throws IOException {
    Connection connection = sites.openConnection(0, 1);
    sites.setConditions(createConditions(1000, 0, 0).withCut(1, Cut.SILENT));
    connection.client().getOutputStream().write(new byte[100_000]);
    connection.client().close();
    connection.target().setSoTimeout(SILENCE_MILLIS);
    assertThatThrownBy(() -> connection.target().getInputStream().read())
        .isInstanceOf(SocketTimeoutException.class);

    sites.setConditions(createConditions(1000, 0, 0));

    connection.target().setSoTimeout(0);
    assertThat(connection.target().getInputStream().readAllBytes()).isEmpty();
  }

  @Test
  void resetsExistingAndNewConnectionsDuringResettingCut() throws IOException {
    Connection connection = sites.openConnection(0, 1);

    sites.setConditions(createConditions(1000, 0, 0).withCut(1, Cut.RESET));

    assertThatThrownBy(() -> connection.client().getInputStream().read())
        .isInstanceOf(SocketException.class);
    assertThatThrownBy(() -> connection.target().getInputStream().read())
        .isInstanceOf(SocketException.class);
    assertThatThrownBy(() -> sites.connect(2, 1).getInputStream().read())
        .isInstanceOf(SocketException.class);
    sites.setConditions(createConditions(1000, 0, 0));
    assertThat(sites.openConnection(0, 1).measureRoundTrip()).isPositive();
  }

  @Test
  void resetsTheClientIfTheTargetIsDown() throws IOException {
    sites.stopListening(1);

    assertThatThrownBy(() -> sites.connect(0, 1).getInputStream().read())
        .isInstanceOf(SocketException.class);
  }

  @Test
  void rejectsConditionsOutOfRange() {
    assertThatThrownBy(() -> createConditions(0, 80, 150)).hasMessageContaining("link-mbps=0");
    assertThatThrownBy(() -> createConditions(Double.NaN, 80, 150)).hasMessageContaining("NaN");
    assertThatThrownBy(() -> createConditions(1, -1, 150)).hasMessageContaining("rtt-ms=[-1");
  }

  private static void assertSharedCap(List<Connection> connections, double bytesPerSecond) {
    long startNanos = System.nanoTime();
    List<Transfer> transfers =
        connections.stream()
            .map(connection -> new Transfer(connection.client(), connection.target(), 1L << 40))
            .toList();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> transfers.stream().anyMatch(entry -> entry.getReceivedBytes() > 1_000_000));
    var shares = transfers.stream().mapToLong(Transfer::getReceivedBytes).summaryStatistics();
    double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;

    assertThat(shares.getSum() / elapsedSeconds).isLessThanOrEqualTo(bytesPerSecond);
    assertThat((double) shares.getMin()).isGreaterThan(0.7 * shares.getMax());
  }

  private static LinkConditions createConditions(double mbps, double rttToB, double rttToC) {
    return new LinkConditions(mbps, List.of(rttToB, rttToC));
  }
}
