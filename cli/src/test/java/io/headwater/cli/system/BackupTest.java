package io.headwater.cli.system;

import static io.headwater.cli.system.ExpectedData.createKeys;
import static io.headwater.cli.system.TestDeployment.SOURCE;
import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Backups of real sites, restored as a source and as a sink. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class BackupTest {
  private static final String SINK = "site-b";
  private static final String PARTITIONS = "--set=cluster.partition_count=4";

  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  @Test
  void backupUnderLoadRestoresToEqualDataAfterAnInterruption() throws Exception {
    deployment.start(1, 3, PARTITIONS);
    SiteClient client = deployment.getClient(SOURCE);
    var data = new ExpectedData(client);
    data.writeKeys(createKeys("key", 5000), 1000);
    data.writeKeys(List.of("large"), 3_000_000);
    data.deleteKeys(createKeys("key", 100));
    assertThat(
            client
                .sendCommand("SET", "expiring", "value", "PXAT", "4000000000000")
                .join()
                .isSuccess())
        .isTrue();
    Map<String, String> expected = client.readAllData();
    // The keys share a partition and are written in turn, so a snapshot holds a prefix of them.
    var writtenCount = new AtomicInteger();
    var stopped = new AtomicBoolean();
    var writer =
        CompletableFuture.runAsync(
            () -> {
              while (!stopped.get()) {
                data.writeKeys(List.of("{large}:" + writtenCount.get()), 100);
                writtenCount.incrementAndGet();
              }
            },
            Thread::startVirtualThread);
    deployment.registerResource(() -> stopped.set(true));
    awaitCondition().until(() -> writtenCount.get() > 10);
    int countBeforeBackup = writtenCount.get();
    JsonNode backup = runTransfer(SOURCE, "backup", "--max-rate=4MiB").parseJson();
    stopped.set(true);
    writer.join();
    assertThat(backup.required("duration_seconds").asDouble())
        .as("8 MB at 4 MiB/s")
        .isGreaterThan(1.5);
    int savedCount = backup.required("key_count").asInt() - expected.size();
    assertThat(savedCount).isBetween(countBeforeBackup, writtenCount.get());
    expected.putAll(client.readValues(createKeys("{large}", savedCount)));
    runTransfer(SOURCE, "restore", "--as=source", "--yes").assertError(1, "has held data");

    recreateSites(SOURCE);
    String adminAddress = getAdminAddress(SOURCE);
    var interrupted =
        CompletableFuture.supplyAsync(
            () ->
                CommandResult.runCommand(
                    List.of(
                        "restore",
                        getBackupDirectory().toString(),
                        "--as=source",
                        "--yes",
                        "--max-rate=256KiB",
                        "--admin",
                        adminAddress)),
            Thread::startVirtualThread);
    awaitCondition()
        .until(() -> deployment.getSiteStatus(SOURCE).required("key_count").asLong() > 0);
    deployment.runOnSite("kill", SOURCE);
    interrupted.join().assertError(1, "repeating this command");
    deployment.runOnSite("start", SOURCE);
    awaitLeaders(SOURCE);
    runTransfer(SOURCE, "restore", "--as=sink").assertError(1, "unfinished restore");
    JsonNode restore = runTransfer(SOURCE, "restore", "--as=source", "--yes").parseJson();

    assertThat(restore.required("epoch").asInt()).isGreaterThan(1);
    deployment.runLocal("node", "kill", "site-a-1");
    awaitLeaders(SOURCE);
    deployment.runLocal("node", "start", "site-a-1");
    assertThat(client.readAllData().equals(expected)).as("the restored data is equal").isTrue();
    assertThat(client.sendCommand("PEXPIRETIME", "expiring").join().getLong())
        .isEqualTo(4_000_000_000_000L);
    data.writeKeys(createKeys("later", 50), 10);
    runTransfer(SOURCE, "restore", "--as=source", "--yes").assertError(1, "already been restored");
  }

  @Test
  void seededSinkNeedsOnlyTheDifferences() throws IOException {
    int keyCount = 10_000;
    int valueBytes = 1000;
    deployment.start(
        2,
        1,
        PARTITIONS,
        "--cut",
        "--set=replication.queue_max_bytes=16KiB",
        "--set=replication.tombstone_max_bytes=1KiB");
    deployment.runAdmin(SOURCE, "sink", "pause", SINK).assertSuccess();
    deployment.runLocal("link", "heal");
    var data = new ExpectedData(deployment.getClient(SOURCE));
    List<String> keys = createKeys("key", keyCount);
    data.writeKeys(keys, valueBytes);
    runTransfer(SOURCE, "backup").assertSuccess();
    data.writeKeys(keys.subList(0, 100), valueBytes);
    data.deleteKeys(keys.subList(100, 200));

    runTransfer(SINK, "restore", "--as=sink").assertSuccess();
    assertThat(compareKey(keys.getLast()).required("equal").asBoolean()).isTrue();
    JsonNode stale = compareKey(keys.getFirst());
    assertThat(stale.required("equal").asBoolean()).isFalse();
    assertThat(stale.at("/sites/1/serving").asBoolean(true)).isFalse();
    deployment.runAdmin(SOURCE, "sink", "resume", SINK).assertSuccess();
    deployment.assertConvergence(data);

    assertThat(deployment.getLinkBytesSentTo(SINK))
        .isBetween(100L * valueBytes, 3L * keyCount * valueBytes / 100);
    assertThat(compareKey(keys.getFirst()).required("equal").asBoolean()).isTrue();
    deployment.runAdmin(SOURCE, "verify").assertSuccess();
  }

  @Test
  void restoredSourceAdoptsWhatItsSinkHasShown() throws IOException {
    deployment.start(2, 1, PARTITIONS, "--cut", "--set=replication.tombstone_max_bytes=1KiB");
    SiteClient client = deployment.getClient(SOURCE);
    var data = new ExpectedData(client);
    List<String> keys = createKeys("key", 1000);
    data.writeKeys(keys, 100);
    long expiryMillis = System.currentTimeMillis() + 5000;
    client.sendCommand("PEXPIREAT", keys.getLast(), Long.toString(expiryMillis)).join();
    runTransfer(SOURCE, "backup").assertSuccess();
    data.writeKeys(List.of(keys.getLast()), 100);
    // The sink ends up in a later epoch of the lost site, of which the backup knows nothing.
    deployment.runAdmin(SOURCE, "promote", "--yes", "--above-epoch=4").assertSuccess();
    // The sink never gets these keys or their tombstones, so it knows the deletes only as absences.
    data.deleteKeys(keys.subList(100, 300));
    awaitCondition()
        .until(() -> deployment.getSiteStatus(SOURCE).required("tombstone_bytes").asLong() <= 1024);
    deployment.runLocal("link", "heal");
    deployment.assertConvergence(data);
    data.writeKeys(keys.subList(0, 100), 100);
    data.writeKeys(createKeys("new", 100), 100);
    deployment.assertConvergence(data);

    recreateSites(SOURCE);
    awaitCondition().until(() -> System.currentTimeMillis() > expiryMillis);
    JsonNode restore = runTransfer(SOURCE, "restore", "--as=source", "--yes").parseJson();

    assertThat(restore.required("epoch").asInt()).isEqualTo(6);
    data.writeKeys(createKeys("later", 50), 100);
    deployment.assertConvergence(data);
    deployment.runAdmin(SOURCE, "verify").assertSuccess();
  }

  @Test
  void damagedBackupIsRefusedBeforeAnythingChanges() throws IOException {
    deployment.start(2, 1, PARTITIONS);
    var data = new ExpectedData(deployment.getClient(SOURCE));
    data.writeKeys(createKeys("key", 200), 100);
    deployment.assertConvergence(data);
    runTransfer(SINK, "backup").assertSuccess();
    runTransfer(SINK, "backup").assertError(1, "is not empty");
    recreateSites(SOURCE, SINK);

    assertRefused(
        "partition-00003.chunks", bytes -> Arrays.copyOf(bytes, bytes.length - 1), "truncated");
    assertRefused("partition-00003.chunks", BackupTest::flipBit, "has SHA-256");
    assertRefused("partition-00003.chunks", _ -> null, "is missing");
    assertRefused("manifest.json", BackupTest::flipBit, "does not match");
    assertRefused("manifest.sha256", _ -> null, "incomplete");
    runTransfer(SOURCE, "restore", "--as=source").assertError(2, "--yes");
    runTransfer(SOURCE, "restore", "--verify-only").assertSuccess();
    JsonNode status = deployment.getSiteStatus(SOURCE);
    assertThat(status.required("key_count").asLong()).isZero();
    assertThat(status.required("outages").toString()).contains("the site is empty");

    runTransfer(SOURCE, "restore", "--as=source", "--yes").assertSuccess();
    deployment.assertConvergence(data);
  }

  /** {@code damage} returns the file's new content, or null to delete it. */
  private void assertRefused(String fileName, UnaryOperator<byte[]> damage, String cause)
      throws IOException {
    Path file = getBackupDirectory().resolve(fileName);
    byte[] original = Files.readAllBytes(file);
    byte[] damaged = damage.apply(original.clone());
    if (damaged == null) {
      Files.delete(file);
    } else {
      Files.write(file, damaged);
    }
    runTransfer(SOURCE, "restore", "--as=source", "--yes").assertError(1, fileName, cause);
    Files.write(file, original);
  }

  private static byte[] flipBit(byte[] bytes) {
    bytes[bytes.length / 2] ^= 1;
    return bytes;
  }

  private void recreateSites(String... sites) throws IOException {
    for (String site : sites) {
      deployment.runOnSite("kill", site);
      for (LocalNode node : deployment.getLocalDeployment().getNodes(site)) {
        Files.move(node.getDataDirectory(), node.directory().resolve("lost-data"));
      }
    }
    for (String site : sites) {
      deployment.runOnSite("start", site);
      awaitLeaders(site);
    }
  }

  private void awaitLeaders(String site) {
    awaitCondition()
        .until(() -> deployment.getSiteStatus(site).required("unavailable_partitions").isEmpty());
  }

  private JsonNode compareKey(String key) throws IOException {
    return deployment
        .runAdmin(SOURCE, "key", key, "--json", "--also", getAdminAddress(SINK))
        .parseJson();
  }

  private CommandResult runTransfer(String site, String... arguments) throws IOException {
    return deployment.runAdmin(
        site,
        Stream.concat(Stream.of(arguments), Stream.of(getBackupDirectory().toString(), "--json"))
            .toArray(String[]::new));
  }

  private String getAdminAddress(String site) throws IOException {
    return deployment.getLocalDeployment().getAdminAddresses(site).getFirst();
  }

  private Path getBackupDirectory() {
    return deployment.getScratchDirectory().resolve("backup");
  }
}
