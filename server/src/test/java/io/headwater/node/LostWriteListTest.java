package io.headwater.node;

import static io.headwater.replication.state.UnresolvedWrite.Kind.LOST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.partition.PartitionState;
import io.headwater.partition.Role;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostWriteListTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAPartialListDuringARejoin(boolean streamStarted) {
    var sites = new TakeoverScript("");
    sites.cutSites("a");
    sites.writeKeys("a", "key=lost");
    sites.promoteIsolatedSite("b");
    long formerEpoch = sites.getReplica("a").getAppliedState().position().epoch();
    sites.deployment.network.healAll();
    sites.deployment.simulator.runUntil(
        () -> {
          PartitionState state = sites.getReplica("a").getAppliedState();
          return streamStarted
              ? state.position().epoch() != formerEpoch
              : state.role() == Role.REJOINING;
        },
        CoreDeployment.TIMEOUT);
    sites.cutSites("a");

    assertThatThrownBy(() -> sites.listWrites("a", LOST))
        .hasMessageContaining("has not finished rejoining");

    sites.healLinks("b");
    assertThat(sites.listGroups("a", LOST)).containsExactly("key");
  }
}
