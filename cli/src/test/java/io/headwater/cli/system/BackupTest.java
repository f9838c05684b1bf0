package io.headwater.cli.system;

import static io.headwater.cli.system.ExpectedData.createKeys;
import static io.headwater.cli.system.TestDeployment.SOURCE;
import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpServer;
import io.headwater.cli.backup.BackupDirectory;
import io.headwater.cli.backup.Manifest;
import io.headwater.client.AdminClient;
import io.headwater.cluster.model.Json;
import io.headwater.cluster.operations.DataOperations;
import io.headwater.local.LocalNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups of real sites, restored as a source and as a sink. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class BackupTest {
  private static final String SINK = "site-b";
  private static final String PARTITIONS = "--set=cluster.partition_count=4";
  private static final long LARGE_FILE_BYTES = 300_000;

  @RegisterExtension final TestDeployment deployment = new TestDeployment();
  @RegisterExtension final TestDeployment otherDeployment = new TestDeployment();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupUnderLoadRestoresToEqualDataAfterAnInterruption(boolean shared) throws Exception {
    startSites(1, 3, shared);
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
    assertThat(backup.required("relayed_bytes").asLong())
        .isEqualTo(shared ? 0 : getCopiedBytes(backup));
    int savedCount = backup.required("key_count").asInt() - expected.size();
    assertThat(savedCount).isBetween(countBeforeBackup, writtenCount.get());
    expected.putAll(client.readValues(createKeys("{large}", savedCount)));
    runTransfer(SOURCE, "restore", "--as=source", "--yes").assertError(1, "has held data");

    recreateSites(SOURCE);
    var interrupted =
        startTransfer("restore", "--max-rate=2MiB", "--parallelism=1", "--as=source", "--yes");
    awaitFiles(
        deployment.getLocalDeployment().getDirectory(),
        ".*/restore-import/\\p{XDigit}{16}",
        LARGE_FILE_BYTES,
        true);
    deployment.runOnSite("kill", SOURCE);
    interrupted.join().assertError(1, "repeating this command");
    deployment.runOnSite("start", SOURCE);
    awaitLeaders(SOURCE);
    // The state after an interruption between the copy and the last step.
    Manifest manifest =
        Json.decodeValue(
            Files.readAllBytes(getBackupDirectory().resolve("backups/1/manifest.json")),
            Manifest.class);
    new AdminClient(getAdminAddress(SOURCE))
        .postJson(
            "/v1/restore/begin",
            Json.MAPPER.valueToTree(new DataOperations.BeginRequest(manifest.backupId(), 4, true)));
    runTransfer(SOURCE, "restore", "--as=sink").assertError(1, "unfinished restore");
    JsonNode restore = runTransfer(SOURCE, "restore", "--as=source", "--yes").parseJson();

    assertThat(restore.required("epoch").asInt()).isGreaterThan(1);
    assertThat(getCopiedBytes(restore))
        .isLessThan(3 * backup.required("bytes").asLong() - LARGE_FILE_BYTES / 2);
    assertThat(restore.required("relayed_bytes").asLong())
        .isEqualTo(shared ? 0 : getCopiedBytes(restore));
    deployment.runOnSite("kill", SOURCE);
    deployment.runOnSite("start", SOURCE);
    awaitLeaders(SOURCE);
    deployment.runLocal("node", "kill", "site-a-1");
    awaitLeaders(SOURCE);
    deployment.runLocal("node", "start", "site-a-1");
    assertThat(client.readAllData().equals(expected)).as("the restored data is equal").isTrue();
    assertThat(client.sendCommand("PEXPIRETIME", "expiring").join().getLong())
        .isEqualTo(4_000_000_000_000L);
    data.writeKeys(createKeys("later", 50), 10);
    runTransfer(SOURCE, "restore", "--as=source", "--yes").assertError(1, "already been restored");
    awaitFiles(deployment.getLocalDeployment().getDirectory(), ".*/restore-.*", 0, false);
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
  void restoredSourceCopiesWhatItsSinkHasShown() throws IOException {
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
  void restoredSourceServesNothingUntilAnUnreachableSinkHasAnswered() throws Exception {
    ExpectedData data = prepareRestoreBesideUnreachableSink();

    runTransfer(SOURCE, "restore", "--as=source", "--yes")
        .assertError(1, "site-b does not answer", "--ignore-site site-b");
    deployment.runOnSite("kill", SOURCE);
    deployment.runOnSite("start", SOURCE);
    awaitLeaders(SOURCE);

    JsonNode status = deployment.getSiteStatus(SOURCE);
    assertThat(status.required("loading_partitions")).hasSize(4);
    assertThat(status.required("outages").toString()).contains("`restore --as source`");
    runTransfer(SOURCE, "backup").assertError(1, "back up another site");
    deployment.runLocal("link", "heal");
    assertThat(getCopiedBytes(runTransfer(SOURCE, "restore", "--as=source", "--yes").parseJson()))
        .isZero();
    deployment.assertConvergence(data);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--ignore-site=site-b", "--force"})
  void sinkThatARestoreOmitsRefusesItsNewerKeysUntilTheyAreApplied(String option) throws Exception {
    ExpectedData data = prepareRestoreBesideUnreachableSink();

    JsonNode restore = runTransfer(SOURCE, "restore", "--as=source", "--yes", option).parseJson();

    assertThat(restore.at("/promotion/unanswered_sites/0").asText()).isEqualTo(SINK);
    assertThat(deployment.getSiteStatus(SOURCE).required("accepting_writes").asBoolean()).isTrue();
    deployment.runLocal("link", "heal");
    awaitCondition()
        .until(
            () ->
                deployment.getSiteStatus(SINK).path("quarantined_key_count").asInt() == 20
                    && deployment.getSiteStatus(SINK).path("state").asText().equals("streaming"));
    // The restored source has expired the keys, which is a conflict.
    deployment.runAdmin(SINK, "lost-writes", "apply", "--yes", "--overwrite").assertSuccess();
    deployment.assertConvergence(data);
  }

  @Test
  void restoreIsRefusedWhileASiteOfTheBackupIsUnknown() throws Exception {
    startSites(1, 1, false);
    // The address is no link address, so the sink stays unreachable.
    deployment
        .runAdmin(SOURCE, "sink", "add", SINK, "--link-addresses", getAdminAddress(SOURCE))
        .assertSuccess();
    runTransfer(SOURCE, "backup").assertSuccess();
    recreateSites(SOURCE);

    runTransfer(SOURCE, "restore", "--as=source", "--yes").assertError(1, SINK, "`sink add`");

    assertThat(deployment.getSiteStatus(SOURCE).required("outages").toString())
        .contains("the site is empty");
    runTransfer(SOURCE, "restore", "--as=source", "--yes", "--ignore-site", SINK).assertSuccess();
  }

  /** Leaves an empty source, and a backup whose keys have expired but are permanent at the sink. */
  private ExpectedData prepareRestoreBesideUnreachableSink() throws IOException {
    deployment.start(2, 1, PARTITIONS, "--cut");
    deployment.runLocal("link", "heal");
    SiteClient client = deployment.getClient(SOURCE);
    var data = new ExpectedData(client);
    List<String> keys = createKeys("key", 20);
    data.writeKeys(keys, 100);
    long expiryMillis = System.currentTimeMillis() + 5000;
    keys.forEach(key -> client.sendCommand("PEXPIREAT", key, Long.toString(expiryMillis)).join());
    runTransfer(SOURCE, "backup").assertSuccess();
    data.writeKeys(keys, 100);
    deployment.assertConvergence(data);
    deployment.runLocal("link", "cut");
    recreateSites(SOURCE);
    awaitCondition().until(() -> System.currentTimeMillis() > expiryMillis);
    return data;
  }

  @Test
  void laterBackupCopiesOnlyNewFilesAfterLeadersHaveMoved() throws Exception {
    startSites(1, 3, true);
    var data = new ExpectedData(deployment.getClient(SOURCE));
    List<String> keys = createKeys("key", 8000);
    data.writeKeys(keys, 1000);
    // The first backup comes from replicas that are followers during the second.
    deployment.runLocal("node", "kill", "site-a-1");
    awaitLeaders(SOURCE);
    JsonNode first = runTransfer(SOURCE, "backup").parseJson();
    deployment.runLocal("node", "start", "site-a-1");
    awaitCondition()
        .until(() -> deployment.getSiteStatus(SOURCE).at("/nodes/0/leader_count").asInt() == 2);
    data.writeKeys(keys.subList(0, 50), 1000);
    data.deleteKeys(keys.subList(50, 100));

    JsonNode second = runTransfer(SOURCE, "backup").parseJson();

    assertThat(getCopiedBytes(first)).isGreaterThan(8_000_000);
    assertThat(getCopiedBytes(second)).isLessThan(getCopiedBytes(first) / 10);
    assertThat(runOnDirectory("list").parseJson().findValuesAsText("key_count"))
        .containsExactly("8000", "7950");
    runOnDirectory("delete", "--keep=1").assertError(2, "--yes");
    runOnDirectory("delete", "--backup=3", "--yes").assertError(1, "has no backup 3");
    JsonNode deletion = runOnDirectory("delete", "--keep=1", "--yes").parseJson();
    assertThat(deletion.required("deleted_backups").toString()).isEqualTo("[1]");
    assertThat(deletion.required("deleted_bytes").asLong()).isPositive();

    // Another node count, and a node that misses the whole restore.
    deployment.runLocal("down");
    otherDeployment.start(1, 4, PARTITIONS, getSharingOption());
    otherDeployment.runLocal("node", "kill", "site-a-2");
    awaitLeaders(otherDeployment, SOURCE);
    otherDeployment
        .runAdmin(SOURCE, "restore", getBackupDirectory().toString(), "--as=source", "--yes")
        .assertSuccess();
    otherDeployment.runLocal("node", "start", "site-a-2");
    awaitCondition()
        .until(
            () ->
                otherDeployment
                    .getSiteStatus(SOURCE)
                    .findValuesAsText("leader_count")
                    .equals(List.of("1", "1", "1", "1")));
    data.assertMatches(otherDeployment.getClient(SOURCE).readAllData());
  }

  @Test
  void backupAndRestoreSurviveTheFailureOfANode() throws Exception {
    String failedNode = "site-a-3";
    startSites(1, 3, true);
    var data = new ExpectedData(deployment.getClient(SOURCE));
    data.writeKeys(createKeys("key", 8000), 1000);
    Path sitesDirectory = deployment.getLocalDeployment().getDirectory();

    var backup = startTransfer("backup", "--max-rate=1MiB");
    awaitFiles(sitesDirectory, ".*/" + failedNode + "/.*/export-.*", 0, true);
    deployment.runLocal("node", "kill", failedNode);
    backup.join().assertSuccess();
    deployment.runLocal("node", "start", failedNode);
    recreateSites(SOURCE);
    var restore = startTransfer("restore", "--max-rate=3MiB", "--as=source", "--yes");
    awaitFiles(sitesDirectory, ".*/" + failedNode + "/.*/restore-import", 0, true);
    deployment.runLocal("node", "kill", failedNode);
    restore.join().assertSuccess();

    deployment.runLocal("node", "start", failedNode);
    data.assertMatches(deployment.getClient(SOURCE).readAllData());
    awaitFiles(sitesDirectory, ".*/(restore|export)-.*", 0, false);
  }

  /** Bug 492. */
  @Test
  void backupSurvivesTheFailureOfItsAdminNode() throws Exception {
    String adminNode = "site-a-1";
    startSites(1, 3, true);
    var data = new ExpectedData(deployment.getClient(SOURCE));
    data.writeKeys(createKeys("key", 8000), 1000);
    Path sitesDirectory = deployment.getLocalDeployment().getDirectory();

    var backup = startTransfer("backup", "--max-rate=1MiB");
    awaitFiles(sitesDirectory, ".*/" + adminNode + "/.*/export-.*", 0, true);
    deployment.runLocal("node", "kill", adminNode);

    backup.join().assertSuccess();
    deployment.runLocal("node", "start", adminNode);
    recreateSites(SOURCE);
    startTransfer("restore", "--as=source", "--yes").join().assertSuccess();
    data.assertMatches(deployment.getClient(SOURCE).readAllData());
  }

  @Test
  void interruptedBackupResumesAndLeavesTheEarlierOneIntact() throws Exception {
    startSites(1, 1, true);
    SiteClient client = deployment.getClient(SOURCE);
    var data = new ExpectedData(client);
    data.writeKeys(createKeys("key", 100), 100);
    Map<String, String> firstData = client.readAllData();
    runTransfer(SOURCE, "backup").assertSuccess();
    data.writeKeys(createKeys("key", 12_000), 1000);

    var interrupted = startTransfer("backup", "--max-rate=512KiB", "--parallelism=1");
    // A fifth list shows that one partition's records are stored. Any single file could be of the
    // queue, which a compaction soon replaces.
    awaitCondition()
        .ignoreException(UncheckedIOException.class)
        .until(() -> findFiles(getBackupDirectory(), ".*list", 0).size() > 4);
    runTransfer(SOURCE, "backup").assertError(1, "is in use");
    runOnDirectory("delete", "--keep=1", "--yes").assertError(1, "is in use");
    deployment.runOnSite("kill", SOURCE);
    interrupted.join().assertError(1, "repeating this command");
    assertThat(runOnDirectory("verify").parseJson().findValuesAsText("key_count"))
        .containsExactly("100");
    deployment.runOnSite("start", SOURCE);
    awaitLeaders(SOURCE);
    JsonNode resumed = runTransfer(SOURCE, "backup").parseJson();

    assertThat(getCopiedBytes(resumed))
        .as("without the 3 MB of one partition's records")
        .isLessThan(resumed.required("bytes").asLong() - 2_500_000);
    assertThat(runOnDirectory("verify").parseJson().findValuesAsText("key_count"))
        .containsExactly("100", "12000");
    recreateSites(SOURCE);
    runTransfer(SOURCE, "restore", "--backup=1", "--as=source", "--yes").assertSuccess();
    assertThat(client.readAllData()).isEqualTo(firstData);
    runOnDirectory("delete", "--backup=2", "--yes").assertSuccess();
    assertThat(findFiles(getBackupDirectory(), ".*", LARGE_FILE_BYTES)).isEmpty();
    runOnDirectory("verify").assertSuccess();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedBackupIsRefusedBeforeAnythingChanges(boolean shared) throws IOException {
    startSites(2, 1, shared);
    var data = new ExpectedData(deployment.getClient(SOURCE));
    data.writeKeys(createKeys("key", 200), 100);
    deployment.assertConvergence(data);
    runTransfer(SINK, "backup").assertSuccess();
    deployment
        .runAdmin(SINK, "backup", deployment.getScratchDirectory().toString())
        .assertError(1, "is not empty");
    recreateSites(SOURCE, SINK);

    Path table = findFiles(getBackupDirectory(), ".*-\\p{XDigit}{64}", 4000).getLast();
    assertRefused(table, bytes -> Arrays.copyOf(bytes, bytes.length - 1), "truncated");
    assertRefused(table, BackupTest::flipBit, "has SHA-256");
    assertRefused(table, _ -> null, "is missing");
    assertRefused(
        findFiles(getBackupDirectory(), ".*list", 0).getLast(), BackupTest::flipBit, "has SHA-256");
    Path manifestDirectory = getBackupDirectory().resolve("backups/1");
    assertRefused(
        manifestDirectory.resolve("manifest.json"), BackupTest::flipBit, "does not match");
    assertRefused(manifestDirectory.resolve("manifest.sha256"), _ -> null, "incomplete");
    runTransfer(SOURCE, "restore", "--as=source").assertError(2, "--yes");
    runTransfer(SOURCE, "restore", "--verify-only").assertSuccess();
    JsonNode status = deployment.getSiteStatus(SOURCE);
    assertThat(status.required("key_count").asLong()).isZero();
    assertThat(status.required("outages").toString()).contains("the site is empty");

    runTransfer(SOURCE, "restore", "--as=source", "--yes").assertSuccess();
    deployment.assertConvergence(data);
  }

  /** {@code damage} returns the file's new content, or null to delete it. */
  private void assertRefused(Path file, UnaryOperator<byte[]> damage, String cause)
      throws IOException {
    String fileName = file.getFileName().toString();
    byte[] original = Files.readAllBytes(file);
    byte[] damaged = damage.apply(original.clone());
    if (damaged == null) {
      Files.delete(file);
    } else {
      Files.write(file, damaged);
    }
    runTransfer(SOURCE, "restore", "--as=source", "--yes").assertError(1, fileName, cause);
    runOnDirectory("verify").assertError(1, "backup 1", fileName, cause);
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

  /** With {@code shared}, the nodes use the backup directory themselves. */
  private void startSites(int siteCount, int nodeCount, boolean shared) throws IOException {
    if (shared) {
      deployment.start(siteCount, nodeCount, PARTITIONS, getSharingOption());
    } else {
      deployment.start(siteCount, nodeCount, PARTITIONS);
    }
  }

  private String getSharingOption() {
    return "--set=storage.backup_directory=" + getBackupDirectory();
  }

  private CompletableFuture<CommandResult> startTransfer(String... arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addAll(List.of(getBackupDirectory().toString(), "--admin", getAdminAddress(SOURCE)));
    return CompletableFuture.supplyAsync(
        () -> CommandResult.runCommand(command), Thread::startVirtualThread);
  }

  @Test
  void lateFileListOfAnAttemptDoesNotChangeTheBackup() throws Exception {
    startSites(1, 1, true);
    List<JsonNode> requests = new CopyOnWriteArrayList<>();
    CommandResult.runCommand(
            List.of(
                "backup",
                getBackupDirectory().toString(),
                "--admin",
                startRecordingProxy(requests)))
        .assertSuccess();

    assertThat(requests).isNotEmpty();
    for (JsonNode request : requests) {
      String name =
          "partitions/%05d/%d.list"
              .formatted(
                  request.required("partition").asInt(), request.required("backup_id").asLong());
      Files.writeString(getBackupDirectory().resolve(name), "the list of a node that resumed");
    }

    runOnDirectory("verify").assertSuccess();
  }

  @Test
  void backupWithoutIdentityFileIsRestored() throws Exception {
    startSites(1, 1, true);
    new ExpectedData(deployment.getClient(SOURCE)).writeKeys(createKeys("key", 100), 10);
    runTransfer(SOURCE, "backup").assertSuccess();
    Files.delete(getBackupDirectory().resolve("identity"));
    recreateSites(SOURCE);

    assertThat(
            runTransfer(SOURCE, "restore", "--as=source", "--yes")
                .parseJson()
                .required("key_count")
                .asInt())
        .isEqualTo(100);
  }

  @Test
  void directoryWithoutIdentityFileAcceptsDeletionsAndBackups() throws Exception {
    startSites(1, 1, false);
    runTransfer(SOURCE, "backup").assertSuccess();
    runTransfer(SOURCE, "backup").assertSuccess();
    Files.delete(getBackupDirectory().resolve("identity"));

    try (var directory =
        BackupDirectory.openDirectory(getBackupDirectory(), BackupDirectory.Access.DELETE)) {
      directory.deleteBackups(List.of(1));
    }
    runTransfer(SOURCE, "backup").assertSuccess();

    try (var directory =
        BackupDirectory.openDirectory(getBackupDirectory(), BackupDirectory.Access.READ)) {
      assertThat(directory.listNumbers()).containsExactly(2, 3);
    }
  }

  @Test
  void damagedBackupsAreAllNamedAndDeletedSeparately() throws Exception {
    startSites(1, 1, false);
    runTransfer(SOURCE, "backup").assertSuccess();
    runTransfer(SOURCE, "backup").assertSuccess();
    for (Path list : findFiles(getBackupDirectory(), ".*/00000/.*\\.list", 0)) {
      Files.writeString(list, "");
    }
    runTransfer(SOURCE, "backup").assertSuccess();

    assertThat(runOnDirectory("verify").errors()).contains("backup 1: ", "backup 2: ");
    runOnDirectory("delete", "--backup=3", "--yes").assertError(1, "damaged");
    runOnDirectory("delete", "--backup=1", "--yes").assertSuccess();
    runOnDirectory("delete", "--backup=2", "--yes").assertSuccess();
    runOnDirectory("verify").assertSuccess();
  }

  @Test
  void listsIntactBackupsBesideADamagedManifest() throws Exception {
    startSites(1, 1, false);
    runTransfer(SOURCE, "backup").assertSuccess();
    runTransfer(SOURCE, "backup").assertSuccess();
    Files.writeString(getBackupDirectory().resolve("backups/1/manifest.json"), "{}");

    CommandResult result = runOnDirectory("list");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.parseOutput().path("backups").findValuesAsText("backup"))
        .containsExactly("2");
    assertThat(result.parseOutput().path("damaged_backups").findValuesAsText("backup"))
        .containsExactly("1");
    assertThat(
            CommandResult.runCommand(List.of("backup", "list", getBackupDirectory().toString()))
                .output())
        .containsPattern("2 .* " + SOURCE)
        .containsPattern("1  unreadable: .*manifest.json does not match");
  }

  /** Returns the address of a proxy for the source's admin port that records each copy request. */
  private String startRecordingProxy(List<JsonNode> copyRequests) throws IOException {
    String target = "http://" + getAdminAddress(SOURCE);
    var proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    proxy.createContext(
        "/",
        exchange -> {
          try (exchange) {
            byte[] body = exchange.getRequestBody().readAllBytes();
            if (exchange.getRequestURI().getPath().equals("/v1/backup/open")) {
              copyRequests.add(new ObjectMapper().readTree(body));
            }
            var connection =
                (HttpURLConnection)
                    URI.create(target + exchange.getRequestURI()).toURL().openConnection();
            if (exchange.getRequestMethod().equals("POST")) {
              connection.setDoOutput(true);
              connection.getOutputStream().write(body);
            }
            int status = connection.getResponseCode();
            exchange.sendResponseHeaders(status, 0);
            try (var response =
                status < 400 ? connection.getInputStream() : connection.getErrorStream()) {
              response.transferTo(exchange.getResponseBody());
            }
          }
        });
    proxy.start();
    deployment.registerResource(() -> proxy.stop(0));
    return "127.0.0.1:" + proxy.getAddress().getPort();
  }

  private CommandResult runOnDirectory(String subcommand, String... options) {
    return CommandResult.runCommand(
        Stream.concat(
                Stream.of("backup", subcommand, getBackupDirectory().toString(), "--json"),
                Stream.of(options))
            .toList());
  }

  private static long getCopiedBytes(JsonNode report) {
    return report.required("copied_bytes").asLong();
  }

  private static List<Path> findFiles(Path directory, String pathPattern, long minBytes)
      throws IOException {
    try (Stream<Path> files =
        Files.find(
            directory,
            Integer.MAX_VALUE,
            (file, attributes) ->
                attributes.size() >= minBytes && file.toString().matches(pathPattern))) {
      return files.sorted().toList();
    }
  }

  /** A search fails if a file is deleted during it. */
  private static void awaitFiles(
      Path directory, String pathPattern, long minBytes, boolean present) {
    awaitCondition()
        .ignoreException(UncheckedIOException.class)
        .until(() -> findFiles(directory, pathPattern, minBytes).isEmpty() != present);
  }

  private void awaitLeaders(String site) {
    awaitLeaders(deployment, site);
  }

  private static void awaitLeaders(TestDeployment sites, String site) {
    awaitCondition()
        .until(() -> sites.getSiteStatus(site).required("unavailable_partitions").isEmpty());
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
