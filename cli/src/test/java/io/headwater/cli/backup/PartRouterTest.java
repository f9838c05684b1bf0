package io.headwater.cli.backup;

import static io.headwater.cli.system.TestDeployment.SOURCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cli.system.ExpectedData;
import io.headwater.cli.system.TestDeployment;
import io.headwater.client.AdminClient;
import io.headwater.cluster.model.Json;
import io.headwater.cluster.operations.DataOperations.BackupPart;
import io.headwater.cluster.operations.DataOperations.BackupSession;
import io.headwater.cluster.operations.DataOperations.OpenRequest;
import io.headwater.cluster.operations.DataOperations.ReadRequest;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class PartRouterTest {
  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  @Test
  void entryNodeForwardsWhenTheLeaderIsUnreachable() throws IOException {
    deployment.start(1, 2, "--set=cluster.partition_count=1");
    new ExpectedData(deployment.getClient(SOURCE)).writeKeys(List.of("key"), 600_000);
    List<String> addresses = deployment.getLocalDeployment().getAdminAddresses(SOURCE);
    var entryClient = new AdminClient(addresses.getLast());
    var progress = new ProgressReporter(new PrintWriter(Writer.nullWriter()));
    var router = new PartRouter(entryClient, new Transfer(1, 1 << 30, progress));
    BackupSession session =
        Transfer.callNode(entryClient, "/v1/backup/open", new OpenRequest(0), BackupSession.class);
    byte[] request = Json.encodeValue(new ReadRequest(session.nodeId(), session.sessionId(), 0, 0));
    String closedAddress = "127.0.0.1:" + deployment.reservePorts(1, 1);

    var forwarded =
        BackupPart.decodeBody(router.sendRequest(closedAddress, "/v1/backup/read", request));
    var direct =
        BackupPart.decodeBody(
            router.sendRequest(session.adminAddress(), "/v1/backup/read", request));

    assertThat(session.adminAddress()).isEqualTo(addresses.get(session.nodeId()));
    assertThat(direct.bytes()).hasSize(forwarded.chunkBytes()).startsWith(forwarded.bytes());
  }
}
