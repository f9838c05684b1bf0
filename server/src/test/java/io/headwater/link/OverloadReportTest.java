package io.headwater.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.runtime.BackgroundExecutor;
import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

class OverloadReportTest {
  private final SimulatedSites sites = new SimulatedSites(1, 100, 4, 4).startAll();
  private final Set<String> slowedHosts = new TreeSet<>();

  @Test
  void overloadedNodeOfASinkSlowsOnlyTheLeadersOfItsReplicas() {
    reportOverload("b", "b0");

    assertThat(slowedHosts).containsExactly("b1", "b2");
  }

  @Test
  void overloadedNodeOfTheSourceSlowsNoOtherNode() {
    reportOverload("a", "a0");

    assertThat(slowedHosts).isEmpty();
  }

  /** Every node has the partitions 0 to 2, which the nodes with the same numbers lead. */
  private void reportOverload(String site, String overloadedHost) {
    for (String host : sites.getHosts(site)) {
      var executor =
          new BackgroundExecutor() {
            @Override
            public void submit(LongSupplier task) {
              throw new AssertionError("the link submitted a background task");
            }

            @Override
            public boolean isOverloaded() {
              return host.equals(overloadedHost);
            }

            @Override
            public void yieldToFollower() {
              slowedHosts.add(host);
            }
          };
      sites.getNode(host).hub().exchangeOverloadReports(executor, partition -> partition < 3);
    }
    sites.simulator.runFor(Duration.ofSeconds(1));
  }
}
