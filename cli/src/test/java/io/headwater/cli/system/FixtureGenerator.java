package io.headwater.cli.system;

import static io.headwater.cli.system.Fixture.SINK;
import static io.headwater.cli.system.TestDeployment.SOURCE;
import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Creates this release's {@link Fixture}. It runs only when named; see docs/internals/formats.md.
 */
class FixtureGenerator {
  /** In each template, {@code #} is the number of the round. */
  private static final List<String> ROUND_TEMPLATES =
      List.of(
          "SET string:# value#",
          "SET binary:\0\u00ff# \0\u0080\r\n",
          "INCRBY counter 1#",
          "SET expiring:# value PXAT 400000000000#",
          "SETRANGE patched #00 round#",
          "SETRANGE large #0000 round#",
          "HSET hash field:# value# shared #",
          "PEXPIREAT hash 410000000000#",
          "LPUSH list first:# second:#",
          "SADD set member:# shared",
          "ZADD zset #.5 member:# -inf lowest -# shared",
          "SET deleted:# value",
          "DEL deleted:#",
          "DEL initial:#",
          "HSET paged:hash element-of-a-paged-collection:#00 changed added:# value",
          "SADD paged:set added:#",
          "ZINCRBY paged:zset 1000.5 element-of-a-paged-collection:#00",
          "ZREM paged:zset element-of-a-paged-collection:#01",
          "LPUSH paged:list added:#",
          "RPOP paged:list 100");

  /** With 2,500 elements, each type exceeds the 64 KiB of a packed collection. */
  private static final int PAGED_ELEMENT_COUNT = 2500;

  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  @Test
  void createFixture() throws IOException {
    String name = System.getProperty("fixture");
    assertThat(name).as("-Dfixture=NAME").isNotBlank();
    Path file = Files.createDirectories(Fixture.DIRECTORY).resolve(name + ".zip");
    assertThat(file).as("a fixture never changes").doesNotExist();
    Fixture.startSites(deployment, 2);
    runCommand("SET patched " + "0123456789".repeat(300));
    runCommand("SET large " + "0123456789".repeat(20_000));
    createPagedCollection("HSET paged:hash", "element-of-a-paged-collection:# value#");
    createPagedCollection("SADD paged:set", "element-of-a-paged-collection:#");
    createPagedCollection("ZADD paged:zset", "# element-of-a-paged-collection:#");
    createPagedCollection("RPUSH paged:list", "element-of-a-paged-collection:#");
    runCommand("PEXPIREAT paged:set 4200000000000");
    for (int round = 1; round <= 4; round++) {
      runCommand("SET initial:" + round + " value");
    }
    writeRound(1);
    Map<String, List<String>> lostData = failOverAndBack();
    writeRound(2);
    // A purge shows that the sink's position is durable, so a restart keeps the queue.
    awaitCondition()
        .until(() -> deployment.getSiteStatus(SOURCE).required("tombstone_bytes").asLong() == 0);

    // The restart flushes patches, tombstones and queue rows; the last round stays in the log.
    deployment.runLocal("link", "cut");
    writeRound(3);
    deployment.runLocal("down");
    deployment.runLocal("up");
    writeRound(4);
    Map<String, List<String>> expectedData = Fixture.readData(deployment.getClient(SOURCE));
    runCommand("SET " + Fixture.EXPIRED_KEY + " value EX 30");
    Path backupDirectory = deployment.getScratchDirectory().resolve("backup");
    deployment.runAdmin(SOURCE, "backup", backupDirectory.toString()).assertSuccess();
    deployment.runOnSite("kill", SOURCE);
    deployment.runOnSite("kill", SINK);

    try (var fixture = new Fixture(file)) {
      fixture.writeData(expectedData, lostData);
      fixture.addDirectory("backup", backupDirectory);
      for (LocalNode node : deployment.getLocalDeployment().getNodes()) {
        fixture.addNode(node);
      }
    }
  }

  /** Leaves a history of three epochs, and lost writes at the source, which it returns. */
  private Map<String, List<String>> failOverAndBack() throws IOException {
    deployment.runAdmin(SOURCE, "verify").assertSuccess();
    deployment.runLocal("link", "cut", "--reset");
    runCommand("SET lost:string value");
    createPagedCollection("RPUSH lost:list", "element-of-a-paged-collection:#");
    Map<String, List<String>> lostData = Fixture.readData(deployment.getClient(SOURCE));
    lostData.keySet().removeIf(key -> !key.startsWith("lost:"));
    deployment.runAdmin(SINK, "promote", "--yes").assertSuccess();
    deployment.runLocal("link", "heal");
    awaitCondition()
        .until(
            () -> deployment.runAdmin(SINK, "switchover", "--to", SOURCE, "--yes"),
            result -> !result.errors().contains("to be streaming"))
        .assertSuccess();
    return lostData;
  }

  /** In {@code elementTemplate}, {@code #} is the index of the element. */
  private void createPagedCollection(String commandPrefix, String elementTemplate)
      throws IOException {
    runCommand(
        IntStream.range(0, PAGED_ELEMENT_COUNT)
            .mapToObj(index -> elementTemplate.replace("#", Integer.toString(index)))
            .collect(Collectors.joining(" ", commandPrefix + " ", "")));
  }

  private void writeRound(int round) throws IOException {
    for (String template : ROUND_TEMPLATES) {
      runCommand(template.replace("#", Integer.toString(round)));
    }
  }

  private void runCommand(String command) throws IOException {
    assertThat(deployment.getClient(SOURCE).sendCommand(command.split(" ")).join().error())
        .isEmpty();
  }
}
