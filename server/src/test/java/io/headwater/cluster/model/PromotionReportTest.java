package io.headwater.cluster.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.replication.state.ReplicationStatus;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PromotionReportTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lossWindowSpansAWindowThatOnlySomePartitionsInherit(boolean closed) {
    var inherited =
        new ReplicationStatus.LossWindow(
            1, "a", 100, 500, /* closed= */ true, /* inherited= */ true);
    var current =
        new ReplicationStatus.LossWindow(1, "a", 200, 300, closed, /* inherited= */ false);
    var promotions =
        new TreeMap<>(Map.of(0, createPromotion(400, inherited), 1, createPromotion(200, current)));

    PromotionReport report = PromotionReport.createForecast(2, List.of(), null, promotions);

    assertThat(report.windows().getFirst().inherited()).isFalse();
    assertThat(report.lossWindow().start()).isEqualTo(Instant.ofEpochMilli(100));
    assertThat(report.lossWindow().end()).isEqualTo(Instant.ofEpochMilli(500));
  }

  /** It may have been promoted by force after the epoch that it has closed. */
  @Test
  void closedWindowOfASilentMemberDoesNotMakeTheLossWindowFinal() {
    SiteMetadata document = TestDocuments.createSource(List.of("a", "b", "c"), 1);
    var closed =
        new ReplicationStatus.LossWindow(
            1, "b", 200, 300, /* closed= */ true, /* inherited= */ false);
    PromotionReport report =
        PromotionReport.createForecast(
            2,
            List.of(document.membership().findSite("b")),
            null,
            new TreeMap<>(Map.of(0, createPromotion(200, closed))));
    assertThat(report.lossWindow().sourceFenced()).isTrue();

    PromotionReport covered =
        report.includeSilentMembers(
            document, List.of(document.membership().findSite("b")), _ -> 250);

    assertThat(covered.lossWindow().sourceFenced()).isFalse();
  }

  private static ReplicationStatus.Promotion createPromotion(
      long startMillis, ReplicationStatus.LossWindow window) {
    return new ReplicationStatus.Promotion(
        "a",
        startMillis,
        startMillis,
        400,
        window.closed(),
        window.inherited(),
        Map.of(),
        List.of(window));
  }
}
