package io.headwater.cli.system;

import static io.headwater.cli.system.ExpectedData.createKeys;
import static io.headwater.cli.system.TestDeployment.SOURCE;
import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.Json;
import io.headwater.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Creates the fixtures of three sites that were killed in an adoption, a restore or a repair. It
 * runs in a checkout of 0.3.0. {@code shown/SITE.json} has the last strings that a site served.
 */
class InterruptedFixtureGenerator {
  private static final List<String> SITES = List.of(SOURCE, "site-b", "site-c");
  private static final int PAIR_COUNT = 150;

  @RegisterExtension final TestDeployment deployment = new TestDeployment();
  private final SplittableRandom random = new SplittableRandom(1);
  private Path shownDirectory;

  @BeforeEach
  void startSites() throws IOException {
    deployment.start(3, 1, "--rtt-ms=2", "--set=cluster.partition_count=2");
    shownDirectory = Files.createDirectory(deployment.getScratchDirectory().resolve("shown"));
    for (String key : createKeys("unchanged", 50)) {
      runCommand(SOURCE, "SET", key, "0:" + key);
    }
    for (String key : createKeys("deleted", 50)) {
      runCommand(SOURCE, "SET", key, "0:" + key);
    }
    writeRound(0);
    awaitEquality("site-b", "site-c");
  }

  /** site-b has adopted a part of the lead of site-c, and takes no write yet. */
  @Test
  void stopInAnOffer() throws IOException {
    createLeadOfSiteC();
    deployment.runLocal("link", "set", "--link-mbps=0.1");
    deployment.runLocal("link", "heal");
    startCommand("site-b", "promote", "--yes");
    awaitCondition()
        .until(
            () ->
                deployment.getSiteStatus("site-b").at("/promotion/adopted_key_count").asInt() > 0);
    storeFixture("offer", "site-b");
  }

  /** site-b takes writes, and awaits the offer of site-c. */
  @Test
  void stopWhileAnOfferIsAwaited() throws IOException {
    createLeadOfSiteC();
    deployment.runAdmin("site-b", "promote", "--yes").assertSuccess();
    runCommand("site-b", "SET", "promoted", "2:value");
    runCommand("site-b", "SET", "single:0", "2:value");
    runCommand("site-b", "PEXPIREAT", "single:1", "4000000000000");
    runCommand("site-b", "DEL", "created:0");
    recordShownData("site-b");
    storeFixture("awaited-offer", "site-b");
  }

  /** The restored site-a has adopted from site-b, and awaits site-c, which is ahead. */
  @Test
  void stopInARestore() throws IOException {
    Path backupDirectory = deployment.getScratchDirectory().resolve("backup");
    deployment.runAdmin(SOURCE, "backup", backupDirectory.toString()).assertSuccess();
    runCommand(SOURCE, "SET", "after-backup", "0:value");
    awaitEquality("site-b", "site-c");
    createLeadOfSiteC();
    deployment.runLocal("link", "heal");
    deployment.runLocal("link", "cut", "--site=site-c");
    LocalNode node = deployment.getLocalDeployment().getNodes(SOURCE).getFirst();
    Files.move(node.getDataDirectory(), deployment.getScratchDirectory().resolve("lost-disk"));
    deployment.runOnSite("start", SOURCE);
    awaitCondition()
        .ignoreExceptions()
        .until(() -> deployment.getSiteStatus(SOURCE).required("unavailable_partitions").isEmpty());
    startCommand(SOURCE, "restore", backupDirectory.toString(), "--as=source", "--yes");
    awaitCondition()
        .during(Duration.ofSeconds(5))
        .until(
            () ->
                deployment.getSiteStatus(SOURCE).required("outages").toString().contains("adopt"));
    try (var fixture = new Fixture(getFile("restore"))) {
      fixture.addDirectory("backup", backupDirectory);
    }
    storeFixture("restore", SOURCE);
  }

  /** site-c has repaired some keys in place and has staged others. */
  @Test
  void stopInARepair() throws IOException {
    deployment.runLocal("down");
    deployment.runLocal("up", "--set=replication.queue_max_bytes=16KiB");
    deployment.runLocal("link", "cut", "--site=site-c");
    writeLead();
    awaitEquality("site-b");
    recordShownData(SOURCE, "site-b");
    deployment.runLocal("link", "set", "--link-mbps=0.1");
    deployment.runLocal("link", "heal");
    awaitCondition().until(() -> countRepairedKeys() > PAIR_COUNT / 5);
    deployment.runLocal("link", "cut", "--site=site-c", "--reset");
    awaitCondition()
        .until(
            () ->
                deployment
                    .getSiteStatus("site-c")
                    .required("state")
                    .asText()
                    .equals("disconnected"));
    assertThat(countRepairedKeys()).isLessThan(PAIR_COUNT);
    recordShownData("site-c");
    storeFixture("repair", "site-c");
  }

  private long countRepairedKeys() throws IOException {
    return deployment
        .getClient("site-c")
        .readValues(createKeys("single", PAIR_COUNT))
        .values()
        .stream()
        .filter(value -> value.startsWith("1:"))
        .count();
  }

  /** Leaves site-b cut off and site-a killed. */
  private void createLeadOfSiteC() throws IOException {
    deployment.runLocal("link", "cut", "--site=site-b", "--reset");
    writeLead();
    awaitEquality("site-c");
    recordShownData(SOURCE, "site-b", "site-c");
    deployment.runOnSite("kill", SOURCE);
  }

  private void writeLead() throws IOException {
    writeRound(1);
    for (int index = 0; index < 50; index++) {
      runCommand(SOURCE, "DEL", "deleted:" + index);
      runCommand(SOURCE, "SET", "created:" + index, "1:value");
    }
  }

  /** Each value starts with {@code round}, and both keys of a pair have the same value. */
  private void writeRound(int round) throws IOException {
    for (int index = 0; index < PAIR_COUNT; index++) {
      String value = createValue(round);
      runCommand(SOURCE, "MSET", "{pair:" + index + "}a", value, "{pair:" + index + "}b", value);
      runCommand(SOURCE, "SET", "single:" + index, createValue(round));
    }
  }

  private String createValue(int round) {
    byte[] bytes = new byte[round == 0 ? 4 : 300];
    random.nextBytes(bytes);
    return round + ":" + HexFormat.of().formatHex(bytes);
  }

  private void awaitEquality(String... sinks) throws IOException {
    Map<String, String> expected = deployment.getClient(SOURCE).readAllData();
    for (String sink : sinks) {
      awaitCondition().until(() -> deployment.getClient(sink).readAllData().equals(expected));
    }
  }

  private void recordShownData(String... sites) throws IOException {
    for (String site : sites) {
      Files.write(
          shownDirectory.resolve(site + ".json"),
          Json.encodeValue(new TreeMap<>(deployment.getClient(site).readAllData())));
    }
  }

  private void storeFixture(String name, String firstKilledSite) throws IOException {
    deployment.tryLocal("node", "kill", firstKilledSite + "-1");
    SITES.forEach(site -> deployment.tryLocal("node", "kill", site + "-1"));
    try (var fixture = new Fixture(getFile(name))) {
      fixture.addDirectory("shown", shownDirectory);
      for (LocalNode node : deployment.getLocalDeployment().getNodes()) {
        fixture.addDirectory(node.name(), node.getDataDirectory());
      }
    }
  }

  private static Path getFile(String name) throws IOException {
    return Files.createDirectories(Path.of("src/test/interrupted-fixtures"))
        .resolve("0.3.0-" + name + ".zip");
  }

  private void startCommand(String site, String... arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.add("--admin=" + deployment.getLocalDeployment().getAdminAddresses(site).getFirst());
    var _ = CompletableFuture.runAsync(() -> CommandResult.runCommand(command));
  }

  private void runCommand(String site, String... command) throws IOException {
    assertThat(deployment.getClient(site).sendCommand(command).join().error()).isEmpty();
  }
}
