package io.headwater.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.replication.UnresolvedWrite;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoreReplacementOrderTest {
  /** Node 6 has no replica, as after its death. */
  private static final Placement PLACEMENT =
      new Placement(List.of(List.of(0, 1, 2), List.of(3, 4, 5)), List.of(0, 1, 3));

  @ParameterizedTest
  @CsvSource({
    "up up up up up up up, -1",
    "up corrupt corrupt up up up up, 1",
    "up corrupt up up up up down, 1",
    "up corrupt up up down up up, 1",
    "up corrupt down up up up up, -1",
    "up corrupt up down up up up, -1",
    "up corrupt down up corrupt up up, 4",
    "recovering corrupt up up up up up, -1",
    "starting corrupt up up up up up, -1"
  })
  void selectsFirstCorruptNodeWhoseGroupsAreHealthy(String states, int expectedNodeId) {
    List<Member> members = new ArrayList<>();
    List<SiteStatus.Node> nodes = new ArrayList<>();
    for (String state : states.split(" ", -1)) {
      String name = "a-" + members.size();
      members.add(new Member(members.size(), name, "", null, Member.State.ACTIVE, Member.NO_NODE));
      var report =
          new SiteStatus.NodeReport(
              0,
              state.equals("starting") ? 0 : 1,
              state.equals("recovering") ? 1 : 0,
              0,
              0,
              false,
              state.equals("corrupt"),
              1,
              List.of());
      boolean reachable = !state.equals("down");
      nodes.add(new SiteStatus.Node(name, "", "", reachable, reachable ? report : null));
    }
    var status =
        new SiteStatus(
            "a",
            SiteStatus.Role.SOURCE,
            1,
            "",
            "a",
            null,
            List.of(),
            true,
            false,
            0,
            0,
            UnresolvedWrite.Counts.ZERO,
            2,
            List.of(),
            nodes,
            null);

    assertThat(
            StoreReplacementOrder.findNextNode(
                SiteLayout.createInitial(members, PLACEMENT), status))
        .isEqualTo(expectedNodeId);
  }
}
