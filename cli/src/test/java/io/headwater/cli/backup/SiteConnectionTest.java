package io.headwater.cli.backup;

import static io.headwater.cli.system.TestDeployment.SOURCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpServer;
import io.headwater.backup.BackupImporter;
import io.headwater.backup.CopyRequest;
import io.headwater.backup.CopyStep;
import io.headwater.backup.OpenedCopy;
import io.headwater.backup.PartitionFiles;
import io.headwater.cli.system.ExpectedData;
import io.headwater.cli.system.TestDeployment;
import io.headwater.client.AdminClient;
import io.headwater.cluster.model.Json;
import io.headwater.cluster.operations.CopyOperations.ReplicaMap;
import io.headwater.cluster.operations.CopyOperations.ReplicaNode;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SiteConnectionTest {
  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  /** Bug 492: behind a tunnel, a node's address can lead to another site of the same name. */
  @ParameterizedTest
  @CsvSource({
    "1, 1.aa, a, 1.aa, true",
    "1, 1.aa, a, 1.bb, false",
    "1, 1.aa, b, 1.aa, false",
    "0, 0.00, a, 0.00, false"
  })
  void failoverRequiresTheSameSiteAndEpoch(
      int epoch, String epochId, String otherSite, String otherEpochId, boolean failoverExpected)
      throws Exception {
    var loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    HttpServer entryServer = HttpServer.create(loopback, 0);
    HttpServer otherServer = HttpServer.create(loopback, 0);
    try {
      var partitions = List.of(List.of(new ReplicaNode(1, "a-2", getAddress(otherServer), true)));
      serveJson(
          entryServer,
          Map.of("site", "a", "epoch", epoch, "epoch_id", epochId, "partitions", partitions));
      serveJson(
          otherServer,
          Map.of(
              "site",
              otherSite,
              "epoch",
              epoch,
              "epoch_id",
              otherEpochId,
              "partitions",
              partitions));
      var transfer = new Transfer(1, 1, new ProgressReporter(new PrintWriter(Writer.nullWriter())));
      var site = new SiteConnection(new AdminClient(getAddress(entryServer)), transfer, true);
      ReplicaMap expected = site.getReplicaMap();

      entryServer.stop(0);

      if (failoverExpected) {
        assertThat(site.callEntryNode("/", "", ReplicaMap.class)).isEqualTo(expected);
        otherServer.stop(0);
      }
      assertThatIOException().isThrownBy(() -> site.callEntryNode("/", "", ReplicaMap.class));
    } finally {
      entryServer.stop(0);
      otherServer.stop(0);
    }
  }

  @Test
  void failoverReturnsToANodeThatHasRestarted() throws Exception {
    var loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    var servers = new HttpServer[] {HttpServer.create(loopback, 0), HttpServer.create(loopback, 0)};
    try {
      var nodes =
          List.of(
              new ReplicaNode(0, "a-1", getAddress(servers[0]), true),
              new ReplicaNode(1, "a-2", getAddress(servers[1]), true));
      Map<String, Object> reply =
          Map.of("site", "a", "epoch", 1, "epoch_id", "1.aa", "partitions", List.of(nodes));
      serveJson(servers[0], reply);
      serveJson(servers[1], reply);
      var transfer = new Transfer(1, 1, new ProgressReporter(new PrintWriter(Writer.nullWriter())));
      var site = new SiteConnection(new AdminClient(getAddress(servers[0])), transfer, true);
      ReplicaMap expected = site.getReplicaMap();

      for (int index : new int[] {0, 1, 0, 1}) {
        InetSocketAddress address = servers[index].getAddress();
        servers[index].stop(0);
        assertThat(site.callEntryNode("/", "", ReplicaMap.class)).isEqualTo(expected);
        servers[index] = HttpServer.create(address, 0);
        serveJson(servers[index], reply);
      }
    } finally {
      servers[0].stop(0);
      servers[1].stop(0);
    }
  }

  private static String getAddress(HttpServer server) {
    return "127.0.0.1:" + server.getAddress().getPort();
  }

  private static void serveJson(HttpServer server, Map<String, Object> reply) {
    byte[] body = Json.encodeValue(reply);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          }
        });
    server.start();
  }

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
