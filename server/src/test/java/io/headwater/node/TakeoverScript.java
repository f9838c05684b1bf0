package io.headwater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.PromotionReport;
import io.headwater.cluster.model.SiteStatus;
import io.headwater.cluster.model.WaitCause;
import io.headwater.cluster.operations.DataOperations;
import io.headwater.cluster.operations.LostWriteOperations;
import io.headwater.cluster.operations.PromotionOptions;
import io.headwater.command.Arguments;
import io.headwater.command.CommandTable;
import io.headwater.command.Invocation;
import io.headwater.command.ReplyWriter;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Keyspace;
import io.headwater.partition.Replica;
import io.headwater.partition.repair.PublishedView;
import io.headwater.record.Key;
import io.headwater.record.Records;
import io.headwater.replication.ReplicatedPartition;
import io.headwater.replication.backup.RestoreStep;
import io.headwater.replication.lostwrites.ApplyResult;
import io.headwater.replication.lostwrites.DiscardResult;
import io.headwater.replication.protocol.Coverage;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.UnresolvedWrite;
import io.headwater.replication.state.WriteSelection;
import io.headwater.simulation.PartitionBackup;
import io.headwater.storage.PartitionView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Three simulated sites a, b and c with one node and one partition, whose values are strings. */
final class TakeoverScript {
  static final String ABSENT = "(absent)";

  private static final CommandTable COMMANDS = new CommandTable(List.of());

  record Backup(List<PartitionBackup> partitions) {}

  final CoreDeployment deployment;

  TakeoverScript(String replicationSettings) {
    this(new CoreDeployment(1, List.of("a", "b", "c"), 1, 1, replicationSettings));
  }

  /** Backups and restores cover all partitions of {@code deployment}. */
  TakeoverScript(CoreDeployment deployment) {
    this.deployment = deployment;
    deployment.waitUntilReady();
    waitUntilStreaming("a");
  }

  /** Writes one transaction of {@code KEY=VALUE} pairs. A key without a value is deleted. */
  void writeKeys(String site, String... assignments) {
    List<String[]> pairs = Arrays.stream(assignments).map(text -> text.split("=", 2)).toList();
    Consumer<Keyspace> action =
        keyspace -> {
          for (String[] pair : pairs) {
            var key = new Key(pair[0].getBytes(UTF_8));
            if (pair.length == 1) {
              keyspace.deleteRecord(key);
            } else {
              byte[] value = pair[1].getBytes(UTF_8);
              keyspace.putRecord(
                  key, Records.createRecord(0, Records.NO_EXPIRY, value, 0, value.length));
            }
          }
        };
    List<String> keys = pairs.stream().map(pair -> pair[0]).toList();
    assertThat(
            deployment.awaitResult(deployment.submitOperation(getNode(site), keys, true, action)))
        .isNull();
  }

  /**
   * Runs data commands, whose arguments are separated by spaces, and returns the last RESP2 reply.
   */
  String runTransaction(String site, String... commands) {
    var reply = new ReplyWriter(false);
    assertThat(tryTransaction(site, reply, commands)).isNull();
    return new String(reply.toByteArray(), UTF_8)
        .replaceAll("\\$\\d+\r\n", "")
        .replace("\r\n", " ")
        .strip();
  }

  /**
   * Like {@link #runTransaction}, but a write that changes no byte gets no version, even while a
   * sink is silent: a write of another key has just got one.
   */
  String runWithoutNewVersion(String site, String command) {
    var _ = runTransaction(site, "DEL never-written");
    return runTransaction(site, command);
  }

  /** Returns null if the transaction has succeeded. */
  Failure tryTransaction(String site, ReplyWriter reply, String... commands) {
    return deployment.awaitResult(submitTransaction(site, reply, commands));
  }

  CompletableFuture<Failure> submitTransaction(String site, ReplyWriter reply, String... commands) {
    List<Invocation> invocations = new ArrayList<>();
    for (String command : commands) {
      var arguments =
          new Arguments(
              Arrays.stream(command.split(" "))
                  .map(text -> text.getBytes(UTF_8))
                  .toArray(byte[][]::new));
      invocations.add(new Invocation(COMMANDS.resolveCommand(arguments), arguments));
    }
    return deployment.submitOperation(
        getNode(site),
        List.of(commands[0].split(" ", -1)[1]),
        invocations.stream().anyMatch(Invocation::isWrite),
        keyspace ->
            invocations.forEach(
                invocation -> invocation.evaluateTask(keyspace, reply).commitChanges()));
  }

  /** Returns the values of one atomic read, or an empty list if the site refuses it. */
  List<String> readKeys(String site, String... keys) {
    List<String> values = new ArrayList<>();
    Consumer<Keyspace> action =
        keyspace -> {
          values.clear();
          for (String key : keys) {
            byte[] record = keyspace.getRecord(new Key(key.getBytes(UTF_8)));
            values.add(decodeValue(record));
          }
        };
    return deployment.awaitResult(
                deployment.submitOperation(getNode(site), List.of(keys), false, action))
            == null
        ? values
        : List.of();
  }

  /** Returns the sorted keys that {@code site} lists as lost writes. */
  List<String> listLostKeys(String site) {
    return listWrites(site, UnresolvedWrite.Kind.LOST).stream()
        .map(write -> new String(write.key(), UTF_8))
        .sorted()
        .toList();
  }

  /** Cuts off {@code sites}, and waits until their connections have timed out. */
  void cutSites(String... sites) {
    Arrays.stream(sites).forEach(deployment::cutSite);
    runForSeconds(10);
  }

  /** Cuts all links and promotes {@code site}. */
  void promoteIsolatedSite(String site) {
    runForSeconds(5);
    cutSites("a", "b", "c");
    deployment.awaitResult(deployment.getOperations(getNode(site)).forcePromotion(false, 0));
  }

  /** Reconnects site a last, so that it cannot stream its lost writes to site c. */
  void healLinks(String source) {
    healLinksExcept("a");
    deployment.network.healAll();
    waitUntilStreaming(source);
  }

  void healLinksExcept(String site) {
    deployment.network.healAll();
    deployment.cutSite(site);
    runForSeconds(20);
  }

  void waitUntilStreaming(String source) {
    deployment.waitUntilStreaming(getNode(source));
  }

  /** Returns a backup of {@code site}. */
  Backup createBackup(String site) {
    int partitionCount = deployment.getCore(getNode(site)).getTopology().partitions().size();
    return new Backup(
        IntStream.range(0, partitionCount)
            .mapToObj(
                partition ->
                    createBackup(deployment.getCore(getNode(site)).findPartition(partition)))
            .toList());
  }

  private PartitionBackup createBackup(ReplicatedPartition partition) {
    return PartitionBackup.readSnapshot(deployment.awaitResult(partition.openBackupSnapshot()));
  }

  /**
   * Replaces the disk of {@code site}, heals all links, and restores {@code backup} there as the
   * source.
   */
  PromotionReport restoreSource(String site, Backup backup, String... ignoredSites) {
    loadSource(site, backup);
    return promoteRestoredSite(site, ignoredSites);
  }

  /** Like {@link #restoreSource}, without the promotion. */
  void loadSource(String site, Backup backup) {
    deployment.cutSite(site);
    deployment.wipeNode(getNode(site));
    runForSeconds(5);
    loadBackup(site, backup, /* asSource= */ true);
  }

  PromotionReport promoteRestoredSite(String site, String... ignoredSites) {
    return runPromotion(
        site, PromotionOptions.createRestore(0, /* force= */ false, List.of(ignoredSites)));
  }

  PromotionReport runPromotion(String site, PromotionOptions options) {
    return deployment.awaitResult(deployment.getOperations(getNode(site)).runPromotion(options));
  }

  /** Gives each of {@code keys} a value that does not compress, in concurrent writes. */
  void writeRandomValues(String site, List<String> keys, int valueBytes) {
    var random = new Random(1);
    for (List<String> batch : keys.stream().gather(Gatherers.windowFixed(200)).toList()) {
      List<CompletableFuture<Failure>> writes = new ArrayList<>();
      for (String key : batch) {
        byte[] value = new byte[valueBytes];
        random.nextBytes(value);
        writes.add(
            deployment.submitRecord(
                getNode(site),
                key,
                Records.createRecord(0, Records.NO_EXPIRY, value, 0, valueBytes)));
      }
      writes.forEach(write -> assertThat(deployment.awaitResult(write)).isNull());
    }
  }

  /**
   * Returns those of {@code keys} that are in the exact state of {@code site}, even if it serves no
   * reads.
   */
  List<String> listPublishedKeys(String site, List<String> keys) {
    Replica replica = getReplica(site);
    PartitionView view = PublishedView.createView(replica.getStore(), replica.getAppliedState());
    return keys.stream()
        .filter(key -> view.getRecord(new Key(key.getBytes(UTF_8))) != null)
        .toList();
  }

  /** Returns whether {@code site} has published some slot groups of its fullsync, but not all. */
  boolean isPartlyRepaired(String site) {
    Coverage coverage =
        ReplicationState.decodeState(getReplica(site).getAppliedReplicationState()).coverage;
    return coverage.hasGap() && coverage.getCurrentFraction() > 0;
  }

  /** Loads {@code backup} at the empty {@code site}, and heals all links. */
  void loadBackup(String site, Backup backup, boolean asSource) {
    DataOperations operations = deployment.getOperations(getNode(site)).getDataOperations();
    List<PartitionBackup> partitions = backup.partitions;
    List<Integer> remaining =
        deployment
            .awaitResult(
                operations.beginRestore(
                    new DataOperations.BeginRequest(1, partitions.size(), asSource)))
            .partitions();
    for (int partition : remaining) {
      partitions.get(partition).copyTo(getReplica(site, partition), 1);
      deployment.awaitResult(
          operations.installRestore(
              new DataOperations.InstallRequest(partition, new RestoreStep.Install(1, 1))));
    }
    deployment.network.healAll();
    runForSeconds(10);
    for (int partition : remaining) {
      var finish = new RestoreStep.Finish(1, partitions.get(partition).descriptor());
      deployment.awaitResult(
          operations.finishRestore(new DataOperations.FinishRequest(partition, finish)));
    }
  }

  Replica getReplica(String site) {
    return getReplica(site, 0);
  }

  private Replica getReplica(String site, int partition) {
    return deployment.getCore(getNode(site)).findPartition(partition).getReplica();
  }

  void removeSink(String site, String sink) {
    deployment.awaitResult(
        deployment.getOperations(getNode(site)).getMembership().removeSink(sink));
    runForSeconds(5);
  }

  void setSinkPaused(String site, String sink, boolean paused) {
    deployment.awaitResult(deployment.getOperations(getNode(site)).setSinkPaused(sink, paused));
  }

  void restartSite(String site) {
    deployment.crashNode(getNode(site));
    deployment.startNode(getNode(site));
  }

  void runForSeconds(int seconds) {
    deployment.simulator.runFor(Duration.ofSeconds(seconds));
  }

  void waitForStatus(String site, Predicate<SiteStatus> condition) {
    deployment.waitForStatus(getNode(site), condition);
  }

  LostWriteOperations getLostWrites(String site) {
    return deployment.getOperations(getNode(site)).getLostWrites();
  }

  ApplyResult applyWrites(WriteSelection selection, boolean overwrite) {
    return deployment.awaitResult(getLostWrites("a").applyWrites(selection, overwrite));
  }

  DiscardResult discardWrites(String site, WriteSelection selection) {
    return deployment.awaitResult(getLostWrites(site).discardWrites(selection));
  }

  List<UnresolvedWrite> listWrites(String site, UnresolvedWrite.Kind kind) {
    List<UnresolvedWrite> writes = new ArrayList<>();
    for (String cursor = "0-"; cursor != null; ) {
      var page =
          deployment.awaitResult(
              getLostWrites(site).listWrites(kind, WriteSelection.DEFAULT, cursor));
      writes.addAll(page.writes());
      cursor = page.nextCursor();
    }
    return writes;
  }

  /** Returns the sorted keys of each group, separated by spaces. */
  List<String> listGroups(String site, UnresolvedWrite.Kind kind) {
    Map<String, Set<String>> groups = new HashMap<>();
    for (UnresolvedWrite write : listWrites(site, kind)) {
      groups
          .computeIfAbsent(write.group(), _ -> new TreeSet<>())
          .add(new String(write.key(), UTF_8));
    }
    return groups.values().stream().map(keys -> String.join(" ", keys)).sorted().toList();
  }

  static String decodeValue(byte[] record) {
    return record == null ? ABSENT : new String(record, 1, record.length - 1, UTF_8);
  }

  static String getNode(String site) {
    return site + "-1";
  }

  /**
   * Resets the only {@code sink}: a restored source cannot know what it has served on other disks.
   */
  void admitLearner(String source, String sink) {
    runForSeconds(60);
    var operations = deployment.getOperations(getNode(source));
    WaitCause cause = deployment.awaitResult(operations.getStatus()).sinks().getFirst().waiting();
    assertThat(cause.requiredCommand()).isEqualTo(WaitCause.Command.SINK_RESET);
    deployment.awaitResult(operations.resetSink(sink, /* confirmed= */ true, /* force= */ false));
  }
}
