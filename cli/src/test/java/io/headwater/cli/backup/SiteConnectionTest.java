package io.headwater.cli.backup;

import static io.headwater.cli.system.TestDeployment.SOURCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.backup.BackupImporter;
import io.headwater.backup.CopyRequest;
import io.headwater.backup.CopyStep;
import io.headwater.backup.OpenedCopy;
import io.headwater.backup.PartitionFiles;
import io.headwater.cli.system.ExpectedData;
import io.headwater.cli.system.TestDeployment;
import io.headwater.client.AdminClient;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class SiteConnectionTest {
  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  @Test
  void entryNodeForwardsWhenTheReplicaIsUnreachable() throws Exception {
    deployment.start(1, 2, "--set=cluster.partition_count=1");
    new ExpectedData(deployment.getClient(SOURCE)).writeKeys(List.of("key"), 3_000_000);
    List<String> addresses = deployment.getLocalDeployment().getAdminAddresses(SOURCE);
    var entryClient = new AdminClient(addresses.getLast());
    var progress = new ProgressReporter(new PrintWriter(Writer.nullWriter()));
    var site = new SiteConnection(entryClient, new Transfer(1, 1 << 30, progress));
    var node = site.getReplicaMap().partitions().getFirst().getFirst();
    assertThat(node.adminAddress()).isEqualTo(addresses.getFirst());
    var files =
        new PartitionFiles(
            Files.createDirectory(deployment.getScratchDirectory().resolve("files")), 1);
    OpenedCopy copy =
        site.callEntryNode(
            "/v1/backup/open",
            new CopyRequest(node.nodeId(), 0, 1, files.directory().toString(), "", ""),
            OpenedCopy.class);
    byte[] request = new CopyStep(node.nodeId(), copy.sessionId(), 1, new byte[0]).encodeBody();
    List<String> routes =
        List.of("127.0.0.1:" + deployment.reservePorts(1, 1), node.adminAddress());

    // Forwarded and direct steps alternate, and the importer checks the order of their chunks.
    var importer = new BackupImporter(files);
    for (int stepIndex = 0; ; stepIndex++) {
      var result =
          CopyStep.Result.decodeBody(
              site.sendRequest(routes.get(stepIndex % 2), "/v1/backup/step", request));
      if (result.finished()) {
        break;
      }
      importer.writeChunk(result.chunk());
    }
    importer.finishImport();

    assertThat(files.readList(null).getByteCount()).isGreaterThan(3_000_000);
  }
}
