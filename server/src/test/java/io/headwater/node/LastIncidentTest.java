package io.headwater.node;

import static io.headwater.replication.state.WriteSelection.DEFAULT;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.replication.lostwrites.ApplyResult;
import io.headwater.replication.state.WriteSelection;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bug 607. A site loses writes twice, in different partitions. */
class LastIncidentTest {
  private static final String OLD_KEY = "{a}old";
  private static final String NEW_KEY = "{b}new";

  private final CoreDeployment deployment = new CoreDeployment(1, List.of("a", "b", "c"), 1, 4);
  private final TakeoverScript sites = new TakeoverScript(deployment);

  /** Site a loses the first write as the source. Site c loses it as a sink, which quarantines. */
  @ParameterizedTest
  @ValueSource(strings = {"a", "c"})
  void overwriteRepeatsOnlyTheLastIncidentOfTheSite(String site) {
    assertThat(deployment.getPartition(OLD_KEY)).isNotEqualTo(deployment.getPartition(NEW_KEY));
    String lastSource = site.equals("a") ? "c" : "a";
    sites.cutSites("b");
    sites.writeKeys("a", OLD_KEY + "=lost");
    sites.promoteIsolatedSite("b");
    sites.healLinks("b");
    sites.discardWrites(lastSource, DEFAULT);
    sites.writeKeys("b", OLD_KEY + "=current");
    sites.runForSeconds(5);
    sites.cutSites(lastSource);
    sites.writeKeys("b", NEW_KEY + "=lost");
    sites.promoteIsolatedSite(lastSource);
    deployment.network.healAll();
    sites.waitUntilStreaming(lastSource);

    assertThat(overwriteKeys(site, DEFAULT)).isEqualTo(new ApplyResult(1, 0, 0, 1));
    assertThat(overwriteKeys(site, DEFAULT)).isEqualTo(new ApplyResult(0, 0, 0, 1));
    assertThat(sites.readKeys(lastSource, NEW_KEY)).containsExactly("lost");
    assertThat(sites.readKeys(lastSource, OLD_KEY)).containsExactly("current");

    assertThat(overwriteKeys(site, new WriteSelection(1, List.of())))
        .isEqualTo(new ApplyResult(1, 0, 0, 0));
    assertThat(sites.readKeys(lastSource, OLD_KEY)).containsExactly("lost");
  }

  private ApplyResult overwriteKeys(String site, WriteSelection selection) {
    return deployment.awaitResult(sites.getLostWrites(site).applyWrites(selection, true));
  }
}
