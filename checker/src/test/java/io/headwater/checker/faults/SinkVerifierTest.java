package io.headwater.checker.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.headwater.checker.faults.ScriptedSites.Response;
import io.headwater.checker.history.History;
import io.headwater.checker.promises.CheckReport;
import io.headwater.checker.promises.CheckReport.VerifyGaps;
import io.headwater.replication.stream.DivergenceLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Timeout(120)
class SinkVerifierTest {
  record Sink(String name, List<Integer> partitions, List<Integer> gapPartitions) {}

  private static final Response EQUAL = createReport(new Sink("site-b", List.of(), List.of()));
  private static final Response DIVERGENCE =
      createReport(new Sink("site-b", List.of(7), List.of()));
  private static final Response DIFFERING_GAP =
      createReport(new Sink("site-b", List.of(7), List.of(7)));
  private static final Response EQUAL_GAP = createReport(new Sink("site-b", List.of(), List.of(7)));

  private ScriptedSites sites;
  private SinkVerifier verifier;

  @BeforeEach
  void startSites(@TempDir Path directory) throws IOException {
    sites = new ScriptedSites(directory);
    verifier = new SinkVerifier(sites.createOperator(Duration.ofSeconds(60)));
  }

  @AfterEach
  void stopSites() throws IOException {
    sites.close();
  }

  @Test
  void equalSinksPassAtOnce() throws Exception {
    AtomicInteger requestCount = setReports(EQUAL);

    verifier.verifyUnderLoad(sites.siteA, /* smallBounds= */ true);

    assertThat(requestCount).hasValue(1);
    assertThat(readVerifyGaps()).isEqualTo(new VerifyGaps(0, 0, 0));
    assertThat(sites.progressMessages).isEmpty();
  }

  /** No gap at all, a gap in another partition, and a gap in the same partition of another sink. */
  static List<Response> listDivergenceReports() {
    return List.of(
        DIVERGENCE,
        createReport(new Sink("site-b", List.of(7), List.of(8))),
        createReport(new Sink("site-b", List.of(7, 8), List.of(8, 9))),
        createReport(
            new Sink("site-b", List.of(7), List.of()), new Sink("site-c", List.of(), List.of(7))));
  }

  @ParameterizedTest
  @MethodSource("listDivergenceReports")
  void differenceWithoutAKnownGapFailsWithoutARetry(Response report) {
    AtomicInteger requestCount = setReports(report, EQUAL);

    assertThatIOException()
        .isThrownBy(() -> verifier.verifyUnderLoad(sites.siteA, /* smallBounds= */ true))
        .withMessageContaining("without a known gap");
    assertThat(requestCount).hasValue(1);
  }

  @Test
  void knownGapNeedsALaterGapFreeEqualComparison() throws Exception {
    AtomicInteger requestCount = setReports(DIFFERING_GAP, DIFFERING_GAP, EQUAL_GAP, EQUAL);

    verifier.verifyUnderLoad(sites.siteA, /* smallBounds= */ true);

    assertThat(requestCount).hasValue(4);
    assertThat(readVerifyGaps()).isEqualTo(new VerifyGaps(1, 3, 2));
    assertThat(sites.progressMessages)
        .hasSize(3)
        .allMatch(message -> message.contains("sink=site-b, partition=7"));
  }

  @Test
  void differingGapFailsWithDefaultBounds() {
    setReports(DIFFERING_GAP, EQUAL);

    assertThatIOException()
        .isThrownBy(() -> verifier.verifyUnderLoad(sites.siteA, /* smallBounds= */ false))
        .withMessageContaining("differences after the recovery");
  }

  @Test
  void loggedDivergenceFails(@TempDir Path directory) throws Exception {
    Path cleanLog = Files.writeString(directory.resolve("clean.log"), "partition=7 has a leader");
    Path divergenceLog =
        Files.writeString(
            directory.resolve("divergence.log"), "partition=7 " + DivergenceLog.MARKER);

    SinkVerifier.requireNoLoggedDivergence(List.of(cleanLog));

    assertThatIOException()
        .isThrownBy(() -> SinkVerifier.requireNoLoggedDivergence(List.of(cleanLog, divergenceLog)))
        .withMessageContaining("divergence.log");
  }

  @Test
  void differenceThatRemainsAfterTheGapFails() {
    AtomicInteger requestCount = setReports(DIFFERING_GAP, DIVERGENCE, EQUAL);

    assertThatIOException()
        .isThrownBy(() -> verifier.verifyUnderLoad(sites.siteA, /* smallBounds= */ true))
        .withMessageContaining("without a known gap");
    assertThat(requestCount).hasValue(2);
  }

  @Test
  void gapThatNeverClosesFailsAfterTheTimeout() {
    setReports(EQUAL_GAP);
    verifier = new SinkVerifier(sites.createOperator(Duration.ofSeconds(5)));

    assertThatIOException()
        .isThrownBy(() -> verifier.verifyUnderLoad(sites.siteA, /* smallBounds= */ true))
        .withMessageContainingAll("no gap-free comparison within 5000 ms", "partition=7");
  }

  @Test
  void finalVerifyAcceptsNoDifference() throws Exception {
    AtomicInteger requestCount = setReports(DIFFERING_GAP, DIVERGENCE, EQUAL);

    for (int expectedCount = 1; expectedCount <= 2; expectedCount++) {
      assertThatIOException()
          .isThrownBy(() -> verifier.verifyFinalState(sites.siteA))
          .withMessageContaining("after the load stopped");
      assertThat(requestCount).hasValue(expectedCount);
    }
    verifier.verifyFinalState(sites.siteA);
  }

  private AtomicInteger setReports(Response... reports) {
    return sites.setResponses(sites.siteA, "/v1/verify", reports);
  }

  private VerifyGaps readVerifyGaps() throws IOException {
    return CheckReport.checkHistory(sites.readHistory()).verifyGaps();
  }

  private static Response createReport(Sink... sinks) {
    int differingCount = Arrays.stream(sinks).mapToInt(sink -> sink.partitions().size()).sum();
    return new Response(
        200,
        History.MAPPER
            .valueToTree(Map.of("differing_partitions", differingCount, "sinks", sinks))
            .toString());
  }
}
