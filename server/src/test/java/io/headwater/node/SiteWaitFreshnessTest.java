package io.headwater.node;

import static io.headwater.replication.state.WriteSelection.DEFAULT;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.forwarding.SiteConfirmationQuery;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** {@code WAIT} does not count a sink merely because it has confirmed the source's position. */
class SiteWaitFreshnessTest {
  private final TakeoverScript sites = new TakeoverScript("");

  @Test
  void writeThatChangedNothingNeedsALaterAcknowledgement() {
    assertThat(sites.runTransaction("a", "DEL session")).isEqualTo(":0");
    assertThat(listConfirmingSinks("a")).containsOnly("b", "c");

    sites.cutSites("a");
    assertThat(listConfirmingSinks("a")).as("without a further write").containsOnly("b", "c");
    sites.deployment.awaitResult(sites.deployment.getOperations("b-1").promoteSite(false, 0));
    sites.writeKeys("b", "session=token");
    assertThat(sites.runTransaction("a", "DEL session")).isEqualTo(":0");

    assertThat(listConfirmingSinks("a")).isEmpty();
  }

  @Test
  void sinkWithQuarantinedKeysIsNotCounted() {
    sites.cutSites("b");
    sites.writeKeys("a", "gold=100");
    sites.promoteIsolatedSite("b");
    sites.healLinks("b");
    sites.runForSeconds(5);
    sites.writeKeys("b", "gold=7");

    assertThat(listConfirmingSinks("b")).containsOnly("a");

    sites.discardWrites("c", DEFAULT);
    assertThat(listConfirmingSinks("b")).containsOnly("a", "c");
  }

  private Set<String> listConfirmingSinks(String site) {
    return sites
        .deployment
        .awaitResult(
            sites
                .deployment
                .getCore(TakeoverScript.getNode(site))
                .getCrossSiteService()
                .awaitSiteConfirmations(new SiteConfirmationQuery(Map.of(), 2, 500)))
        .get(0)
        .confirmation()
        .sinkNames();
  }
}
