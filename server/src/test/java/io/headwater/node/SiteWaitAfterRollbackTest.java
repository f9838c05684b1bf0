package io.headwater.node;

import static io.headwater.replication.state.WriteSelection.DEFAULT;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.forwarding.Confirmation;
import io.headwater.forwarding.SiteConfirmationQuery;
import io.headwater.forwarding.SiteConfirmationQuery.Answer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The queries of {@code WAIT} at a former source, which has acknowledged a write that was lost. */
class SiteWaitAfterRollbackTest {
  private final TakeoverScript sites = new TakeoverScript("");

  @BeforeEach
  void loseWrite() {
    sites.cutSites("a");
    sites.writeKeys("a", "receipt=paid");
    sites.promoteIsolatedSite("b");
  }

  @Test
  void countsNoSinkAtAnyTimeOfTheRejoin() {
    sites.deployment.network.healAll();
    for (int step = 0; step < 1000; step++) {
      assertThat(querySite("a", 1)).anyMatch(answer -> answer.sinkNames().isEmpty());
      sites.deployment.simulator.runFor(Duration.ofMillis(10));
    }
    assertThat(sites.listLostKeys("a")).containsExactly("receipt");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsTheLossUntilItIsAppliedOrDiscarded(boolean applies) {
    sites.healLinks("b");
    sites.runForSeconds(5);

    assertThat(querySite("a", 1)).contains(Confirmation.LOST);
    assertThat(querySite("a", 0)).contains(Confirmation.NONE).doesNotContain(Confirmation.LOST);
    assertThat(querySite("b", 1)).noneMatch(answer -> answer.sinkNames().isEmpty());

    if (applies) {
      sites.applyWrites(DEFAULT, false);
    } else {
      sites.discardWrites("a", DEFAULT);
    }

    assertThat(querySite("a", 1)).isNotEmpty().allMatch(answer -> answer.sinkNames().contains("a"));
  }

  private List<Confirmation> querySite(String site, int requiredCount) {
    return sites
        .deployment
        .awaitResult(
            sites
                .deployment
                .getCore(TakeoverScript.getNode(site))
                .getCrossSiteService()
                .awaitSiteConfirmations(new SiteConfirmationQuery(Map.of(), requiredCount, 0)))
        .values()
        .stream()
        .map(Answer::confirmation)
        .toList();
  }
}
