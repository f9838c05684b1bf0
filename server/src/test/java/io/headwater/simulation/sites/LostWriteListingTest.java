package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The cost of the listing that ends a former source's rejoin. */
final class LostWriteListingTest {
  @Test
  void listsFewKeysOfManySlotGroupsInFewLogEntries() {
    var sites = ScriptedSites.startSites(RunParameters.createDefault(1, 1, 200));
    sites.isolateSite(sites.siteA);
    for (int index = 0; index < 150; index++) {
      sites.writeKey(sites.siteA, sites.getKey(index));
    }
    sites.promoteSite(sites.siteB, 0);
    PartitionLog log = sites.getLog(sites.siteA);
    long firstIndex = log.appliedIndex;

    sites.deployment.network.healAll();
    sites.waitUntilFollowing(sites.siteA, sites.siteB);

    assertThat(sites.listLostWrites(sites.siteA)).hasSize(150);
    assertThat(log.appliedIndex - firstIndex).isLessThan(40);
  }
}
