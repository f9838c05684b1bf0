package io.headwater.cluster.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SiteLayoutTest {
  @Test
  void emptyReplicaStartsWithTheVotersOfThePlacement() {
    List<Integer> voters = List.of(0, 1, 2);
    var move = new Move(0, 1, 3, 1, true);
    SiteLayout layout =
        SiteLayout.createInitial(List.of(), new Placement(List.of(voters), voters))
            .withMoves(List.of(move));

    assertThat(layout.getInitialMembership(0).voters()).isEqualTo(voters);
    assertThat(layout.finishMove(move, voters).getInitialMembership(0).voters()).isEqualTo(voters);
    assertThat(layout.finishMove(move, List.of(0, 2, 3)).getInitialMembership(0).voters())
        .containsExactlyInAnyOrder(0, 2, 3);
    assertThat(
            layout
                .withMetadataVoters(List.of(0, 2, 3))
                .getInitialMembership(SiteLayout.METADATA_GROUP_ID)
                .voters())
        .isEmpty();
  }
}
