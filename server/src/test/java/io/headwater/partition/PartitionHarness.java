package io.headwater.partition;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.WriteSet;
import io.headwater.partition.leader.PartitionLeader;
import io.headwater.partition.log.PartitionRole;
import io.headwater.partition.read.RestartReadGate;
import io.headwater.partition.scheduling.LeaderPermits;
import io.headwater.partition.scheduling.ReplicaContext;
import io.headwater.partition.write.WriteObserver;
import io.headwater.raft.Membership;
import io.headwater.raft.RaftConfig;
import io.headwater.raft.RaftHost;
import io.headwater.record.Key;
import io.headwater.record.Records;
import io.headwater.record.Version;
import io.headwater.runtime.HeapBudget;
import io.headwater.runtime.PauseDetector;
import io.headwater.runtime.Scheduler;
import io.headwater.simulation.MemoryEngineProvider;
import io.headwater.simulation.SimulatedDisk;
import io.headwater.simulation.SimulatedHighWaterMark;
import io.headwater.simulation.SimulatedNetwork;
import io.headwater.simulation.SimulatedProcess;
import io.headwater.simulation.Simulator;
import io.headwater.storage.EngineNodeStore;
import io.headwater.transport.PeerMesh;
import io.headwater.wal.LogEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The replicas of one source partition in a simulator, over the production Raft, log and store. It
 * has no control plane, no replication between sites and no client protocol.
 */
public final class PartitionHarness {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final long RECORD_CACHE_BYTES = 8 << 20;
  private static final long WRITE_BUFFER_BYTES = 64 << 20;

  public final Simulator simulator = new Simulator(1);
  public final SimulatedNetwork network = new SimulatedNetwork(simulator);
  public final List<Node> nodes = new ArrayList<>();

  /** The result of the leader's admission check. */
  public Failure writeFailure;

  public boolean diskFull;
  public WriteObserver writeObserver = _ -> {};

  /** Called whenever a replica becomes the leader. */
  public Consumer<PartitionLeader> leadershipListener = _ -> {};

  /** A process with one replica. */
  public final class Node {
    public final SimulatedProcess process;
    public final Scheduler scheduler;
    public final MemoryEngineProvider engine;
    public final Replica replica;

    public Executor readExecutor;

    /** Null unless the replica leads. */
    public PartitionLeader leader;

    private final SimulatedDisk disk;
    private final SimulatedHighWaterMark mark;

    /** Takes the disks of {@code previous}, unless that is null. */
    private Node(int nodeId, List<Integer> nodeIds, Node previous) {
      disk = previous == null ? new SimulatedDisk() : previous.disk;
      mark = previous == null ? new SimulatedHighWaterMark() : previous.mark;
      process = new SimulatedProcess(simulator, "node" + nodeId);
      scheduler = process.createScheduler();
      engine =
          new MemoryEngineProvider(
              previous == null
                  ? MemoryEngineProvider.Image.EMPTY
                  : previous.engine.getDurableImage(),
              nodeId,
              process.createExecutor());
      engine.setWriteBufferBytes(WRITE_BUFFER_BYTES);
      readExecutor = process.createExecutor();
      var context =
          new ReplicaContext(
              startRaftHost(nodeId, nodeIds),
              process.getClock(),
              simulator.splitRandom(),
              task -> readExecutor.execute(task),
              process.createBackgroundExecutor(),
              new HeapBudget(64 << 20, 4 << 20),
              new LeaderPermits(),
              disk,
              () -> diskFull);
      var store = new EngineNodeStore(engine, RECORD_CACHE_BYTES, engine.getWriteBufferBytes());
      replica =
          new Replica(
              0,
              store.openPartition(0),
              scheduler,
              context,
              () -> 0,
              _ -> true,
              (_, _, _) -> true,
              _ -> RestartReadGate.BarrierStatus.RELEASED,
              new PauseDetector(process.getClock()),
              SourceListener::new);
      replica.startGroup(new Membership(nodeIds, List.of()));
    }

    private RaftHost startRaftHost(int nodeId, List<Integer> nodeIds) {
      Scheduler consensus = process.createScheduler();
      var mesh = new PeerMesh("site", nodeId, network.attach(process), consensus);
      nodeIds.forEach(peerId -> mesh.setNodeAddress(peerId, "node" + peerId));
      mesh.listen(process.getHostName());
      var environment =
          new LogEnvironment(
              disk,
              mark,
              process.getClock(),
              consensus,
              process.createSyncScheduler(),
              process.createExecutor());
      return new RaftHost(
          RaftConfig.DEFAULT,
          environment,
          process.createBackgroundExecutor(),
          mesh,
          simulator.splitRandom());
    }

    /** Delays the partition's tasks, while Raft and the read pool continue. */
    public void stallPartitionThread(Duration duration) {
      process.stallScheduler(scheduler, duration);
    }

    public long getAppliedSequence() {
      return replica.getAppliedState().position().sequence();
    }

    public TestOperation submitWrite(List<Key> keys, Consumer<Keyspace> action) {
      var operation = new TestOperation(keys, action);
      replica.submitWrites(List.of(operation));
      return operation;
    }

    /** Submits a read that a follower may serve. */
    public TestOperation submitRead(List<Key> keys, Consumer<Keyspace> action) {
      var operation = new TestOperation(keys, action);
      replica.submitReads(true, List.of(operation));
      return operation;
    }

    /** Returns the value of {@code key} in a linearizable read, or null. */
    public String readValue(Key key) {
      String[] value = new String[1];
      awaitSuccess(
          submitRead(List.of(key), keyspace -> value[0] = decodeValue(keyspace.getRecord(key))));
      return value[0];
    }

    private final class SourceListener implements LeaderListener {
      SourceListener(PartitionLeader newLeader) {
        leader = newLeader;
        if (leader.getPendingState().getState().role() != PartitionRole.SOURCE) {
          leader
              .getEntryBuilder()
              .setState(
                  leader
                      .getPendingState()
                      .getState()
                      .withRole(PartitionRole.SOURCE, new Version(1, 0)));
          leader.getEntryBuilder().commitEntry(() -> {});
        }
        leadershipListener.accept(newLeader);
      }

      @Override
      public Failure getWriteFailure() {
        return writeFailure;
      }

      @Override
      public void observeWrites(WriteSet writes) {
        writeObserver.observeWrites(writes);
      }

      @Override
      public void onEntriesApplied() {}

      @Override
      public void onLeadershipLost() {
        leader = null;
      }
    }
  }

  /** Starts {@code replicaCount} voters, and waits until all have applied the source role. */
  public PartitionHarness(int replicaCount) {
    List<Integer> nodeIds = IntStream.range(0, replicaCount).boxed().toList();
    nodeIds.forEach(nodeId -> nodes.add(new Node(nodeId, nodeIds, null)));
    waitUntil(
        () ->
            nodes.stream()
                .allMatch(
                    node ->
                        node.replica.getAppliedState().role() == PartitionRole.SOURCE
                            && node.replica.getRaftGroup().getStatus().current()));
  }

  /** Crashes {@code node}, and starts it again on its disks. */
  public void restartNode(Node node) {
    node.process.crash();
    int nodeId = nodes.indexOf(node);
    nodes.set(nodeId, new Node(nodeId, IntStream.range(0, nodes.size()).boxed().toList(), node));
  }

  public static Key createKey(String name) {
    return new Key(name.getBytes(UTF_8));
  }

  public static byte[] createRecord(String value) {
    return createRecord(value.getBytes(UTF_8), Records.NO_EXPIRY);
  }

  public static byte[] createRecord(byte[] value, long expiryMillis) {
    return Records.createRecord(0, expiryMillis, value, 0, value.length);
  }

  /** Returns null for a null {@code record}. */
  public static String decodeValue(byte[] record) {
    return record == null
        ? null
        : new String(
            Arrays.copyOfRange(record, Records.getPayloadOffset(record), record.length), UTF_8);
  }

  public Node waitForLeader() {
    waitUntil(() -> nodes.stream().anyMatch(PartitionHarness::isLeading));
    return nodes.stream().filter(PartitionHarness::isLeading).findFirst().orElseThrow();
  }

  public List<Node> listFollowers() {
    Node leader = waitForLeader();
    return nodes.stream().filter(node -> !node.equals(leader)).toList();
  }

  public long getTimeMillis() {
    return waitForLeader().process.getClock().getWallTimeMillis();
  }

  public TestOperation submitRecord(Key key, byte[] record) {
    return waitForLeader().submitWrite(List.of(key), keyspace -> keyspace.putRecord(key, record));
  }

  public void writeValue(Key key, String value) {
    awaitSuccess(submitRecord(key, createRecord(value)));
  }

  /** Returns the failure of {@code operation}, or null if it has succeeded. */
  public Failure awaitOutcome(TestOperation operation) {
    waitUntil(operation::isDone);
    return operation.getFailure();
  }

  public void awaitSuccess(TestOperation operation) {
    assertThat(awaitOutcome(operation)).isNull();
  }

  public void waitUntil(BooleanSupplier condition) {
    simulator.runUntil(condition, TIMEOUT);
  }

  private static boolean isLeading(Node node) {
    return node.leader != null && !node.process.isCrashed();
  }
}
