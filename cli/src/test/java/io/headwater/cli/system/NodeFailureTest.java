package io.headwater.cli.system;

import static io.headwater.cli.system.ExpectedData.createKeys;
import static io.headwater.cli.system.TestDeployment.SOURCE;
import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.headwater.checker.faults.DiskDamage;
import io.headwater.client.ClusterClient;
import io.headwater.client.Reply;
import io.headwater.local.LocalDeployment;
import io.headwater.local.LocalNode;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class NodeFailureTest {
  private interface Damage {
    void damageDisk(LocalNode node) throws IOException;
  }

  private static final List<String> KEYS = createKeys("key", 600);
  private static final int VALUE_BYTES = 1000;

  @RegisterExtension final TestDeployment deployment = new TestDeployment();
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void servesEveryKeyWithAnyTwoOfFiveNodesDown() throws IOException {
    deployment.start(1, 5, "--set=cluster.partition_count=10");
    var data = new ExpectedData(deployment.getClient(SOURCE));
    data.writeKeys(KEYS, VALUE_BYTES);

    // Consecutive pairs share a node, so each step kills one; the ten steps cover all pairs.
    List<String> order =
        Stream.of(1, 2, 3, 4, 5, 1, 3, 5, 2, 4, 1).map(number -> "site-a-" + number).toList();
    deployment.runLocal("node", "kill", order.getFirst());
    for (int index = 1; index < order.size(); index++) {
      deployment.runLocal("node", "kill", order.get(index));
      awaitCondition()
          .ignoreException(IllegalStateException.class)
          .untilAsserted(() -> data.assertMatches(deployment.getClient(SOURCE).readValues(KEYS)));
      data.writeKeys(KEYS.subList(50 * index, 50 * index + 100), VALUE_BYTES);
      deployment.runLocal("node", "start", order.get(index - 1));
      awaitCurrentNodes(4);
    }
  }

  @Test
  void repairsAnEmptyOlderTruncatedOrCorruptDisk() throws IOException {
    deployment.start(1, 3, "--set=cluster.partition_count=3");
    var data = new ExpectedData(deployment.getClient(SOURCE));
    LocalNode node = deployment.getLocalDeployment().getNode("site-a-3");
    List<Damage> damages =
        List.of(
            DiskDamage::saveCopy,
            DiskDamage::restoreCopy,
            target -> DiskDamage.truncateLog(target, random),
            target -> DiskDamage.corruptLog(target, random),
            DiskDamage::deleteData);

    for (Damage damage : damages) {
      data.writeKeys(KEYS, VALUE_BYTES);
      data.deleteKeys(KEYS.subList(0, 100));
      deployment.runLocal("node", "kill", node.name());
      damage.damageDisk(node);
      deployment.runLocal("node", "start", node.name());
      assertNodeAnswersCorrectly(node, data);
      awaitCurrentNodes(3);
    }
    deployment.assertConvergence(data);
  }

  @Test
  void repairsACorruptDataFileWithoutSpreadingIt() throws Exception {
    deployment.start(2, 3, "--set=cluster.partition_count=3");
    LocalDeployment sites = deployment.getLocalDeployment();
    var data = new ExpectedData(deployment.getClient(SOURCE));
    data.writeKeys(KEYS, VALUE_BYTES);
    deployment.assertConvergence(data);
    LocalNode node = sites.getNode("site-a-3");
    DiskDamage.stopNode(sites, node);
    Path corruptFile = DiskDamage.corruptDataFile(node, random);
    deployment.runLocal("node", "start", node.name());
    awaitCurrentNodes(3);

    deployment.runAdmin(SOURCE, "tree", "rebuild", "--wait").assertSuccess();
    assertThat(node.getLogFile()).content().contains("damaged");
    assertNodeAnswersCorrectly(node, data);

    awaitCondition().until(() -> Files.notExists(corruptFile));
    data.writeKeys(KEYS, VALUE_BYTES);
    awaitCurrentNodes(3);
    assertNodeAnswersCorrectly(node, data);
    assertThat(
            deployment
                .runAdmin(SOURCE, "tree", "rebuild", "--wait", "--json")
                .parseJson()
                .required("damaged_replica_count")
                .asInt())
        .isZero();
    deployment.runAdmin(SOURCE, "fullsync", "--wait").assertSuccess();
    deployment.assertConvergence(data);
  }

  @Test
  void replacesAReplicaWhoseCompactionFailedWhileAnotherNodeIsDown() throws Exception {
    deployment.start(1, 3, "--set=cluster.partition_count=3", "--set=node.memory=512MiB");
    LocalDeployment sites = deployment.getLocalDeployment();
    var data = new ExpectedData(deployment.getClient(SOURCE));
    data.writeKeys(KEYS, VALUE_BYTES);
    LocalNode node = sites.getNode("site-a-3");
    assertNodeAnswersCorrectly(node, data);
    DiskDamage.stopNode(sites, node);
    // The start reads other blocks, so only a compaction meets this one.
    Path corruptFile = DiskDamage.corruptDataFile(node, (long size) -> size / 3);
    deployment.runLocal("node", "start", node.name());
    awaitCurrentNodes(3);
    deployment.runLocal("node", "kill", "site-a-2");

    // These writes fill memtables until a compaction starts.
    awaitCondition()
        .until(
            () -> {
              boolean _ =
                  createKeys("filler", 20).stream()
                      .allMatch(key -> data.sendSet(key, 500_000).join().isSuccess());
              return Files.readString(node.getLogFile()).contains("Storage failed");
            });
    awaitCondition().until(() -> Files.notExists(corruptFile));
    awaitCondition()
        .until(() -> !deployment.getSiteStatus(SOURCE).at("/nodes/2/corrupt_file").asBoolean(true));
    awaitCondition().until(() -> data.sendSet("accepted", VALUE_BYTES).join().isSuccess());
    assertThat(node.getLogFile()).content().containsOnlyOnce("will be copied from another replica");
    assertNodeAnswersCorrectly(node, data);
  }

  @Test
  void refusesWritesOnAFullDiskAndRecovers() throws Exception {
    Path mountPoint = mountFileSystem("site-a-1");
    try {
      deployment.start(1, 1, "--set=storage.min_free_bytes=16MiB");
      SiteClient client = deployment.getClient(SOURCE);
      var data = new ExpectedData(client);
      data.writeKeys(KEYS, VALUE_BYTES);

      Path filler = fillFileSystem(mountPoint);
      awaitCondition()
          .until(() -> deployment.getSiteStatus(SOURCE).at("/nodes/0/disk_full").asBoolean());
      assertThat(client.sendCommand("SET", "refused", "value").join().error())
          .startsWith("ERR disk full");
      data.assertMatches(client.readAllData());

      Files.delete(filler);
      awaitCondition().until(() -> data.sendSet("accepted", VALUE_BYTES).join().isSuccess());
      deployment.restartNode(deployment.getLocalDeployment().getNode("site-a-1"));
      deployment.assertConvergence(data);
    } finally {
      unmountFileSystem(mountPoint);
    }
  }

  @Test
  void followerWithAFullDiskDelaysNoWriteAndCatchesUpAfterARestart() throws Exception {
    Path mountPoint = mountFileSystem("site-a-3");
    try {
      // With a reserve, the leaders would stop their entries before the follower's log blocks.
      deployment.start(1, 3, "--set=storage.min_free_bytes=1B");
      var data = new ExpectedData(deployment.getClient(SOURCE));
      data.writeKeys(KEYS, VALUE_BYTES);
      LocalNode node = deployment.getLocalDeployment().getNode("site-a-3");

      Path filler = fillFileSystem(mountPoint);
      awaitCondition()
          .until(() -> deployment.getSiteStatus(SOURCE).at("/nodes/2/leader_count").asInt(-1) == 0);
      // The log has preallocated segments, so it blocks only after they are used up.
      awaitCondition()
          .until(
              () -> {
                data.writeKeys(KEYS.subList(0, 20), 500_000);
                return Files.readString(node.getLogFile()).contains("disk space");
              });
      data.writeKeys(KEYS, VALUE_BYTES);
      deployment.runLocal("node", "kill", node.name());
      Files.delete(filler);
      deployment.runLocal("node", "start", node.name());
      awaitCurrentNodes(3);

      deployment.runLocal("node", "kill", "site-a-2");
      assertNodeAnswersCorrectly(node, data);
    } finally {
      unmountFileSystem(mountPoint);
    }
  }

  /** Mounts a small file system as the data directory of {@code nodeName}, and returns it. */
  private Path mountFileSystem(String nodeName) throws Exception {
    Path mountPoint =
        Files.createDirectories(
            deployment.getLocalDeployment().getDirectory().resolve(nodeName + "/data"));
    assumeTrue(
        runProgram("mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", mountPoint.toString()),
        "mounting a tmpfs needs root");
    return mountPoint;
  }

  private void unmountFileSystem(Path mountPoint) throws Exception {
    deployment.getLocalDeployment().stop();
    assertThat(runProgram("umount", mountPoint.toString())).isTrue();
  }

  private static Path fillFileSystem(Path mountPoint) throws IOException {
    Path filler = mountPoint.resolve("filler");
    try (OutputStream output = Files.newOutputStream(filler)) {
      while (true) {
        output.write(new byte[1 << 20]);
      }
    } catch (IOException e) {
      assertThat(Files.getFileStore(mountPoint).getUsableSpace()).as("%s", e).isLessThan(1 << 20);
    }
    return filler;
  }

  private static boolean runProgram(String... command) throws IOException, InterruptedException {
    List<String> arguments = Stream.concat(Stream.of("env"), Stream.of(command)).toList();
    return new ProcessBuilder(arguments)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start()
            .waitFor()
        == 0;
  }

  private void awaitCurrentNodes(int count) {
    awaitCondition()
        .until(
            () -> deployment.getSiteStatus(SOURCE),
            status ->
                status.required("unavailable_partitions").isEmpty()
                    && status
                            .required("nodes")
                            .valueStream()
                            .filter(node -> node.path("recovering_replica_count").asInt(-1) == 0)
                            .count()
                        == count);
  }

  /** Reads from {@code node} until it has answered every key. Any wrong answer fails at once. */
  private void assertNodeAnswersCorrectly(LocalNode node, ExpectedData data) throws IOException {
    SiteClient client = deployment.getClient(SOURCE);
    var address = ClusterClient.parseAddress(node.getClientAddress());
    awaitCondition()
        .until(
            () -> {
              List<Reply> replies =
                  SiteClient.sendPipelined(KEYS, key -> client.sendToNode(address, "GET", key));
              Map<String, String> values = new HashMap<>();
              for (int index = 0; index < KEYS.size(); index++) {
                if (replies.get(index).isSuccess()) {
                  values.put(
                      KEYS.get(index), SiteClient.decodeValue(replies.get(index).getBytes()));
                }
              }
              data.assertMatches(values.keySet().stream(), values);
              return values.size() == KEYS.size();
            });
  }
}
