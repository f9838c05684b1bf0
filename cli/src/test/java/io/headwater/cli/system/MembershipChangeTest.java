package io.headwater.cli.system;

import static io.headwater.cli.system.ExpectedData.createKeys;
import static io.headwater.cli.system.TestDeployment.SOURCE;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.cli.system.WriteLoad.Mix;
import io.headwater.local.PortReservation;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class MembershipChangeTest {
  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  @Test
  void sourceGrowsToSixNodesAndShrinksToFourUnderLoad() throws IOException {
    int basePort =
        deployment.registerResource(PortReservation.reserveForGrowth(2, 3, 3)).getBasePort();
    deployment.runLocal(
        "up",
        "--sites=2",
        "--base-port=" + basePort,
        "--set=node.memory=768MiB",
        "--set=cluster.partition_count=12");
    var data = new ExpectedData(deployment.getClient(SOURCE));
    var load =
        deployment.registerResource(
            new WriteLoad(data, createKeys("key", 1_000_000), 200, 500, Mix.SETS_AND_DELETES));
    load.awaitWrites(500);

    deployment.runLocal("node", "add", "--count=3");
    assertThat(listReplicaCounts()).containsExactly(6, 6, 6, 6, 6, 6);
    load.awaitWrites(500);
    deployment.runLocal("node", "remove", "site-a-2", "site-a-5");
    deployment.runAdmin(SOURCE, "node", "list", "--wait").assertSuccess();
    assertThat(listReplicaCounts()).containsExactly(9, 9, 9, 9);
    load.awaitWrites(500);

    load.stop();
    deployment.forgetClients();
    deployment.assertConvergence(data);
    assertThat(deployment.getSinkStatus("site-b").required("fullsync_keys_sent").asLong()).isZero();

    // The files of the initial nodes still list the initial members.
    deployment.runOnSite("kill", SOURCE);
    deployment.runLocal("up");
    deployment.assertConvergence(data);
  }

  private List<Integer> listReplicaCounts() throws IOException {
    JsonNode report = deployment.runAdmin(SOURCE, "node", "list", "--json").parseJson();
    return report
        .required("nodes")
        .valueStream()
        .map(node -> node.required("replica_count").asInt())
        .toList();
  }
}
