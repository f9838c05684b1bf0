package io.headwater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.DrainResult;
import io.headwater.cluster.model.Json;
import io.headwater.cluster.model.PromotionReport;
import io.headwater.cluster.operations.SiteOperations.SwitchoverReport;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class PromotionFormatterTest {
  @Test
  void printsNoLossWindowAfterADrain() {
    assertThat(formatReport(DrainResult.DRAINED))
        .contains("fenced and drained", "No write of site-a was lost")
        .doesNotContain("Loss window");
  }

  @Test
  void printsTheWindowOfARemovedSiteEvenAfterADrain() {
    var removed = new PromotionReport.RemovedSite("site-d", Instant.ofEpochSecond(1));

    assertThat(formatReport(DrainResult.DRAINED, removed))
        .contains("Loss window of site-d: from 1970-01-01T00:00:01.000Z, without end");
  }

  @Test
  void printsTheWindowOfARemovedSiteAfterASwitchover() {
    var removed = new PromotionReport.RemovedSite("site-d", Instant.ofEpochSecond(1));
    var report = new SwitchoverReport(3, "site-b", 1.5, List.of(removed));

    assertThat(SwitchoverCommand.formatSwitchover(Json.MAPPER.valueToTree(report)))
        .startsWith("site-b is the source in epoch 3; the switchover took 1.50 s.")
        .contains("Loss window of site-d: from 1970-01-01T00:00:01.000Z, without end");
  }

  @Test
  void printsBothStartsAndTheAwaitedSitesOfAProvisionalWindow() {
    assertThat(formatReport(DrainResult.SOURCE_LOST_DATA))
        .contains(
            "site-a had lost data",
            "Loss window: 1970-01-01T00:00:01.000Z to 1970-01-01T00:00:03.000Z (provisional",
            "that of the last source starts at 1970-01-01T00:00:02.000Z",
            "Not heard from, or emptied since: site-a, site-c",
            "Revocable: no majority");
  }

  @Test
  void printsAnOpenWindowOfAnEarlierSourceAfterADrain() throws IOException {
    String report =
        """
        {"epoch": 3, "previous_source": "site-b", "drain": "drained", "lossless": true,
         "loss_window": {"start": "S", "end": "E", "source_fenced": false}}""";

    assertThat(PromotionFormatter.formatPromotion(Json.MAPPER.readTree(report)))
        .contains("No write of site-b was lost", "Loss window: S to E (provisional");
  }

  @Test
  void printsTheFinalWindowOfAnEmptiedMemberAfterADrain() throws IOException {
    String report =
        """
        {"epoch": 3, "previous_source": "site-b", "drain": "drained", "lossless": true,
         "loss_window": {"start": "S", "end": "E", "source_fenced": true}}""";

    assertThat(PromotionFormatter.formatPromotion(Json.MAPPER.readTree(report)))
        .contains("Loss window: S to E (every earlier source is fenced)");
  }

  @Test
  void namesTheUnreachableSourceOfAnEpochThatIsLostWhole() throws IOException {
    String report =
        """
        {"epoch": 3, "previous_source": "site-a", "drain": "unreachable",
         "windows": [{"epoch": 2, "source": "site-b"}]}""";

    assertThat(PromotionFormatter.formatPromotion(Json.MAPPER.readTree(report)))
        .contains("site-b was unreachable");
  }

  private static String formatReport(
      DrainResult drain, PromotionReport.RemovedSite... removedSites) {
    var window =
        new PromotionReport.LossWindow(
            Instant.ofEpochSecond(drain == DrainResult.DRAINED ? 3 : 1),
            Instant.ofEpochSecond(3),
            drain == DrainResult.DRAINED);
    var report =
        new PromotionReport(
            2,
            "site-a",
            false,
            null,
            drain,
            drain == DrainResult.DRAINED,
            drain != DrainResult.DRAINED,
            Instant.ofEpochSecond(2),
            window,
            List.of(),
            List.of("site-a", "site-c"),
            List.of(removedSites),
            List.of());
    return PromotionFormatter.formatPromotion(Json.MAPPER.valueToTree(report));
  }
}
