package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.simulation.sites.ClientOperation.Kind;
import io.headwater.storage.KeyWrite;
import io.headwater.storage.PartitionSnapshot;
import io.headwater.storage.PartitionStore;
import io.headwater.storage.StoreBatch;
import io.headwater.wal.Disk;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Each script passes on the real classes, and fails in the named checker with one bug injected. */
final class InjectedBugTest {
  @Test
  void catchesAcknowledgementBeforeFsync() {
    // A power loss keeps a random part of what was not synced, so several seeds are needed.
    LongStream.range(0, 12).forEach(seed -> losePowerAfterWrite(seed, false));
    assertThat(
            LongStream.range(0, 12)
                .mapToObj(seed -> catchThrowable(() -> losePowerAfterWrite(seed, true))))
        .anySatisfy(
            failure -> assertThat(failure).hasMessageStartingWith("DurableLinearizableSource:"));
  }

  @Test
  void catchesASourceThatItsPausedSinkDoesNotFence() throws ReflectiveOperationException {
    assertCaught(
        SingleWritableSite.class,
        OperatorScripts.class,
        "promoteBesidePausedSink",
        new MethodReplacingLoader(
            "replication.takeover.EpochTransitions", "fenceSource", CodeBuilder::return_));
  }

  @Test
  void catchesAPauseThatOutlivesItsCommand() throws ReflectiveOperationException {
    assertCaught(
        EndedCommandNeverActs.class,
        OperatorScripts.class,
        "resumeSinkAfterDelayedPause",
        new MethodReplacingLoader(
            "cluster.rpc.RequestLeases", "isValid", code -> code.iconst_1().ireturn()));
  }

  @Test
  void catchesAHandoverThatNeitherDrainsNorCopies() throws ReflectiveOperationException {
    assertCaught(
        LosslessHandover.class,
        OperatorScripts.class,
        "handOverToLaggingSink",
        new MethodReplacingLoader(
                "cluster.operations.SwitchoverCoordinator",
                "isDrained",
                code -> code.iconst_1().ireturn())
            .addReplacement(
                "replication.takeover.PromotionRequest",
                "ignoresDonors",
                code -> code.iconst_1().ireturn()));
  }

  @Test
  void catchesAnOlderFullsyncValueOverANewerWrite() {
    repairAfterOverflow(UnaryOperator.identity());
    assertThatThrownBy(() -> repairAfterOverflow(InjectedBugTest::repairWithFirstValues))
        .hasMessageStartingWith("ExactGroups:");
  }

  @Test
  void catchesAReplicaWithAnotherBase() {
    patchAllKeys(UnaryOperator.identity());
    assertThatThrownBy(() -> patchAllKeys(InjectedBugTest::rebaseKnownRecords))
        .hasMessageStartingWith("EqualBases:");
  }

  @Test
  void catchesASinkReadWithoutReadIndex() throws ReflectiveOperationException {
    assertCaught(
        MonotonicSinkReads.class,
        InjectedBugTest.class,
        "readAtIsolatedFollower",
        new MethodReplacingLoader(
            "partition.scheduling.ReadBarrier",
            "awaitCurrentState",
            code ->
                code.aload(1)
                    .invokeinterface(
                        ClassDesc.of("java.lang.Runnable"), "run", ConstantDescs.MTD_void)
                    .return_()));
  }

  @Test
  void catchesAReadThatMissesAnAcknowledgedUnappliedWrite() throws ReflectiveOperationException {
    assertCaught(
        DurableLinearizableSource.class,
        ReplyAtCommitTest.class,
        "readsEachWriteFromItsAcknowledgement",
        new MethodReplacingLoader(
            "partition.leader.UnappliedChanges", "containsKey", code -> code.iconst_0().ireturn()));
  }

  @Test
  void catchesAWipedNodeThatVotes() throws ReflectiveOperationException {
    ClassDesc integrity = ClassDesc.of("io.headwater.wal.Integrity");
    assertCaught(
        DurableLinearizableSource.class,
        FailureScenarioTest.class,
        "formsNoQuorumWithAWipedNode",
        new MethodReplacingLoader(
            "wal.LogRecovery",
            "getIntegrityOfAbsentGroups",
            code -> code.getstatic(integrity, "CURRENT", integrity).areturn()));
  }

  @Test
  void catchesUnderstatedLag() throws ReflectiveOperationException {
    assertCaught(
        LagNeverUnderstated.class,
        InjectedBugTest.class,
        "writeDuringCut",
        new MethodReplacingLoader(
            "replication.state.Watermark", "getAgeMillis", code -> code.lconst_0().lreturn()));
  }

  @Test
  void catchesASourceThatRefusesWrites() throws ReflectiveOperationException {
    assertCaught(
        AvailableSource.class,
        InjectedBugTest.class,
        "writeWithoutSinks",
        new MethodReplacingLoader(
            "replication.SourceRole", "isAcceptingWrites", code -> code.iconst_0().ireturn()));
  }

  @Test
  void catchesAnUnboundedQueue() throws ReflectiveOperationException {
    assertCaught(
        BoundedResources.class,
        InjectedBugTest.class,
        "writeDuringCut",
        new MethodReplacingLoader(
            "replication.SourceRole", "enforceQueueBound", CodeBuilder::return_));
  }

  @Test
  void catchesALeakedSnapshot() throws ReflectiveOperationException {
    assertCaught(
        BoundedResources.class,
        InjectedBugTest.class,
        "writeDuringCut",
        new MethodReplacingLoader(
            "partition.changelog.RetainedSnapshot$Lease", "close", CodeBuilder::return_));
  }

  @Test
  void catchesAStreamingSinkWithAGap() throws ReflectiveOperationException {
    assertCaught(
        ExactGroups.class,
        InjectedBugTest.class,
        "overflowQueue",
        new MethodReplacingLoader(
            "replication.protocol.Coverage", "openGap", CodeBuilder::return_));
  }

  @Test
  void catchesALossOutsideTheWindow() throws ReflectiveOperationException {
    assertCaught(
        LossWithinReportedWindow.class,
        InjectedBugTest.class,
        "promoteDuringCut",
        new MethodReplacingLoader(
            "replication.state.ReplicationStatus$Promotion",
            "lossStartMillis",
            code ->
                code.aload(0)
                    .getfield(
                        ClassDesc.of("io.headwater.replication.state.ReplicationStatus$Promotion"),
                        "lossEndMillis",
                        ConstantDescs.CD_long)
                    .lreturn()));
  }

  void readAtIsolatedFollower() {
    var sites = ScriptedSites.startSites(3);
    SiteNode follower = sites.siteB.nodes.get((sites.findLeader(sites.siteB).nodeId + 1) % 3);
    sites.deployment.network.partition(List.of(follower.name), sites.siteB.getHostNames());
    sites.deployment.network.partition(List.of(follower.name), sites.siteA.getHostNames());
    int write = sites.writeKey(sites.siteA, sites.getKey(0));
    sites.waitUntil(() -> sites.readKey(sites.siteB, sites.getKey(0)) == write);
    assertThat(sites.tryOperation(follower, Kind.READ, sites.getKey(0)).succeeded).isFalse();
  }

  void writeDuringCut() {
    var sites = startSitesWithOverflow();
    sites.getStatus(sites.siteA);
    sites.checkConvergence();
  }

  private static ScriptedSites startSitesWithOverflow() {
    var sites =
        ScriptedSites.startSites(
            RunParameters.createDefault(1, 1, 12).withBounds(4096, RunParameters.LARGE_BOUND));
    sites.isolateSite(sites.siteB);
    sites.deployment.clients.startLoad(40);
    sites.runForSeconds(5);
    return sites;
  }

  void overflowQueue() {
    var sites = startSitesWithOverflow();
    sites.deployment.reconnectSite(sites.siteB);
    sites.runForSeconds(5);
  }

  void writeWithoutSinks() {
    var sites = new ScriptedSites(1, RunParameters.createDefault(1, 1, 12));
    sites.siteA.nodes.forEach(SiteNode::startProcess);
    sites.deployment.operator.createSource();
    sites.deployment.clients.startLoad(40);
    sites.runForSeconds(10);
  }

  void promoteDuringCut() {
    var sites = ScriptedSites.startSites(1);
    sites.isolateSite(sites.siteA);
    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.runForSeconds(1);
    sites.promoteSite(sites.siteB, 0);
    sites.checkConvergence();
  }

  private static void losePowerAfterWrite(long seed, boolean injectsBug) {
    var sites = new ScriptedSites(seed, RunParameters.createDefault(1, 1, 12));
    var syncSkipped = new AtomicBoolean();
    sites.deployment.diskDecorator =
        disk ->
            ObservedStores.decorate(
                Disk.class,
                disk,
                (_, _, open) -> {
                  Object result = open.get();
                  return result instanceof Disk.File file
                      ? ObservedStores.decorate(
                          Disk.File.class,
                          file,
                          (methodName, _, proceed) ->
                              methodName.equals("sync") && syncSkipped.get() ? null : proceed.get())
                      : result;
                });
    sites.startNodes();
    syncSkipped.set(injectsBug);
    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.siteA.nodes.forEach(SiteNode::losePower);
    sites.deployment.startNodes();
    sites.readKey(sites.siteA, sites.getKey(0));
  }

  private static void repairAfterOverflow(UnaryOperator<PartitionStore> storeDecorator) {
    var sites =
        new ScriptedSites(
            1, RunParameters.createDefault(1, 1, 12).withBounds(1024, RunParameters.LARGE_BOUND));
    sites.deployment.storeDecorator = storeDecorator;
    sites.startNodes();
    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.runForSeconds(1);
    sites.isolateSite(sites.siteB);
    IntStream.range(0, 40).forEach(_ -> sites.writeKey(sites.siteA, sites.getKey(0)));
    sites.checkConvergence();
  }

  private static void patchAllKeys(UnaryOperator<PartitionStore> storeDecorator) {
    var sites = new ScriptedSites(1, RunParameters.createDefault(3, 1, 12));
    sites.deployment.storeDecorator = storeDecorator;
    sites.startNodes();
    // Without reads, only leaders know the records.
    IntStream.range(0, 4).forEach(_ -> sites.writeAllKeys(sites.siteA));
    sites.checkConvergence();
  }

  /** Makes a replica store whole each record that it has computed, whatever the log says. */
  private static PartitionStore rebaseKnownRecords(PartitionStore store) {
    ObservedStores.Interceptor rebaser =
        (methodName, arguments, proceed) -> {
          if (methodName.equals("changeKey")
              && arguments[0] instanceof KeyWrite write
              && write.record() != null) {
            arguments[0] =
                KeyWrite.createWhole(
                    write.key(), write.previous(), new KeyState(write.next(), write.record()));
          }
          return proceed.get();
        };
    return ObservedStores.decorate(
        PartitionStore.class,
        store,
        (_, _, proceed) -> {
          Object result = proceed.get();
          return result instanceof StoreBatch batch
              ? ObservedStores.decorate(StoreBatch.class, batch, rebaser)
              : result;
        });
  }

  /** Makes the snapshots that fullsync reads return the first state of each key. */
  private static PartitionStore repairWithFirstValues(PartitionStore store) {
    Map<Key, KeyState> firstStates = new HashMap<>();
    return ObservedStores.decorate(
        PartitionStore.class,
        store,
        (_, _, proceed) -> {
          Object result = proceed.get();
          if (result instanceof StoreBatch batch) {
            return recordFirstStates(batch, firstStates);
          }
          return result instanceof PartitionSnapshot snapshot
              ? replaceStates(snapshot, firstStates)
              : result;
        });
  }

  private static StoreBatch recordFirstStates(StoreBatch batch, Map<Key, KeyState> firstStates) {
    return ObservedStores.decorate(
        StoreBatch.class,
        batch,
        (methodName, arguments, proceed) -> {
          if (methodName.equals("changeKey")) {
            var write = (KeyWrite) arguments[0];
            if (write.next() != null) {
              firstStates.putIfAbsent(write.key(), new KeyState(write.next(), write.record()));
            }
          }
          return proceed.get();
        });
  }

  /** {@code loadStates} loads nothing, so its caller asks for each key. */
  private static PartitionSnapshot replaceStates(
      PartitionSnapshot snapshot, Map<Key, KeyState> states) {
    return ObservedStores.decorate(
        PartitionSnapshot.class,
        snapshot,
        (methodName, arguments, proceed) ->
            switch (methodName) {
              case "loadStates" -> 0L;
              case "getState" -> states.get((Key) arguments[0]);
              default -> proceed.get();
            });
  }

  private static void assertCaught(
      Class<?> checker, Class<?> scriptClass, String scriptName, MethodReplacingLoader loader)
      throws ReflectiveOperationException {
    loader.assertCaught(checker, scriptClass, scriptName);
  }
}
