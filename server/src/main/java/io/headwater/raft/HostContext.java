package io.headwater.raft;

import io.headwater.runtime.BackgroundExecutor;
import io.headwater.runtime.Clock;
import io.headwater.runtime.HeapBudget;
import io.headwater.runtime.Scheduler;
import io.headwater.transport.PeerNetwork;
import io.headwater.transport.PeerNetwork.Channel;
import io.headwater.wal.LogEnvironment;
import io.headwater.wal.WriteAheadLog;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * What the replicas of one node share. Replicas only record their output while they handle events;
 * one task at the end of the scheduler's turn writes and sends it for all of them.
 */
final class HostContext {
  static final int MAX_SNAPSHOT_TRANSFERS = 4;

  /**
   * After {@link #IDLE_NANOS} without a transfer, its rate starts here and doubles up to the limit,
   * so that both ends compile its code without delaying reads (journal/decisions/membership.md).
   */
  private static final double INITIAL_BYTES_PER_SECOND = 16 << 20;

  private static final double DOUBLING_NANOS = 1e9;
  private static final long IDLE_NANOS = 10_000_000_000L;

  /** Lets the time in which a chunk is read count toward its delay. */
  private static final long MAX_BURST_NANOS = 50_000_000;

  /** A sink stops at half of its reserve, so that only a minority gets below a quarter. */
  private static final int EXHAUSTED_RESERVE_DIVISOR = 4;

  final RaftConfig config;
  final int localNodeId;

  /** See {@link Consensus#markGroupExisting}. */
  final Set<Integer> existingGroupIds = new HashSet<>();

  final RandomGenerator random;
  final Scheduler scheduler;
  final Executor ioExecutor;
  final BackgroundExecutor snapshotExecutor;
  final WriteAheadLog log;
  final RequestQueue requests;

  final OutgoingSnapshots outgoingSnapshots = new OutgoingSnapshots();

  final IncomingSnapshots incomingSnapshots;

  /** Bounds the {@link #getExcessBytes} of the batches that wait for all state machines. */
  final HeapBudget applyBudget;

  private final Map<Integer, HeapBudget> appendBudgets = new HashMap<>();
  private final Outbox raftOutbox;
  private final Outbox snapshotOutbox;
  private final ArrayDeque<GroupReplica> changedReplicas = new ArrayDeque<>();
  private boolean outputScheduled;
  private long groupWindowBytes;
  private long groupBacklogBytes;
  private final Clock clock;
  private long snapshotIdleNanos;
  private long slowStartNanos;

  /** See {@link Consensus#setClusterVersion}. */
  volatile boolean release05Formats;

  /** See {@link RaftHost#prepareStop}. */
  volatile boolean stopping;

  /** See {@link RaftHost#getFreeBytes}. */
  volatile long freeBytes;

  /** The limit on all outgoing snapshots together. */
  volatile double snapshotBytesPerSecond = Double.POSITIVE_INFINITY;

  HostContext(
      RaftConfig config,
      LogEnvironment environment,
      BackgroundExecutor snapshotExecutor,
      PeerNetwork network,
      RandomGenerator random) {
    this.config = config;
    this.snapshotExecutor = snapshotExecutor;
    this.groupBacklogBytes = config.maxBacklogBytes();
    this.applyBudget = new HeapBudget(config.windowBytes(), 0);
    this.localNodeId = network.getLocalNodeId();
    this.random = random;
    this.clock = environment.clock();
    this.incomingSnapshots = new IncomingSnapshots(clock);
    this.snapshotIdleNanos = clock.getNanoTime() - IDLE_NANOS;
    this.scheduler = environment.consensusScheduler();
    this.ioExecutor = environment.ioExecutor();
    this.log = new WriteAheadLog(config.log(), environment, createId());
    this.requests = new RequestQueue(scheduler, config.batchInterval());
    this.raftOutbox = new Outbox(network, Channel.RAFT);
    this.snapshotOutbox = new Outbox(network, Channel.SNAPSHOT);
  }

  /** Returns a positive random number with room to count upward. */
  long createId() {
    return random.nextLong(1, 1L << 55);
  }

  /** Returns whether this node asks its leaders to keep its replicas from growing. */
  boolean isDiskExhausted() {
    return release05Formats && freeBytes < config.minFreeBytes() / EXHAUSTED_RESERVE_DIVISOR;
  }

  void setGroupCount(int groupCount) {
    groupWindowBytes = Math.max(1, config.windowBytes() / Math.max(4, groupCount));
  }

  /** Shares the backlog limit once all groups together exceed it, as they do in a catch-up. */
  void updateBacklogLimit(long unappliedBytes, int groupCount) {
    groupBacklogBytes =
        config.maxBacklogBytes() / (unappliedBytes > config.maxBacklogBytes() ? groupCount : 1);
  }

  /** Returns the unapplied bytes of one group above which a follower refuses entries. */
  long getGroupBacklogBytes() {
    return groupBacklogBytes;
  }

  /** Returns one group's share of {@link RaftConfig#windowBytes}. */
  long getGroupWindowBytes() {
    return groupWindowBytes;
  }

  /** Returns by how much a batch that ends in a large entry exceeds two windows of its group. */
  long getExcessBytes(long batchBytes) {
    return Math.max(0, batchBytes - 2 * groupWindowBytes);
  }

  /** Returns the bound on the {@link #getExcessBytes} of all unacknowledged appends to a peer. */
  HeapBudget getAppendBudget(int nodeId) {
    return appendBudgets.computeIfAbsent(nodeId, _ -> new HeapBudget(config.windowBytes(), 0));
  }

  /**
   * Charges a snapshot chunk, or old entries for a learner, to the rate limit, and returns the
   * delay before the next one.
   */
  Duration chargeSnapshotBytes(long byteCount) {
    long nowNanos = clock.getNanoTime();
    if (nowNanos - snapshotIdleNanos >= IDLE_NANOS) {
      slowStartNanos = nowNanos;
    }
    double doublingCount = (nowNanos - slowStartNanos) / DOUBLING_NANOS;
    double bytesPerSecond =
        Math.min(
            snapshotBytesPerSecond, INITIAL_BYTES_PER_SECOND * StrictMath.pow(2, doublingCount));
    snapshotIdleNanos =
        Math.max(snapshotIdleNanos, nowNanos - MAX_BURST_NANOS)
            + (long) (byteCount * 1e9 / bytesPerSecond);
    return Duration.ofNanos(Math.max(0, snapshotIdleNanos - nowNanos));
  }

  void sendMessage(int nodeId, GroupReplica sender, Message message) {
    boolean snapshot =
        message instanceof Message.SnapshotOffer || message instanceof Message.SnapshotChunk;
    (snapshot ? snapshotOutbox : raftOutbox).addMessage(nodeId, sender, message);
    scheduleOutput();
  }

  void addChangedReplica(GroupReplica replica) {
    changedReplicas.add(replica);
    scheduleOutput();
  }

  void scheduleOutput() {
    if (!outputScheduled) {
      outputScheduled = true;
      scheduler.execute(this::produceOutput);
    }
  }

  private void produceOutput() {
    while (!changedReplicas.isEmpty()) {
      changedReplicas.removeFirst().produceOutput();
    }
    outputScheduled = false;
    raftOutbox.sendBatches();
    log.submitWrites();
    snapshotOutbox.sendBatches();
  }

  long getNanoTime() {
    return clock.getNanoTime();
  }

  long getWallTimeMillis() {
    return clock.getWallTimeMillis();
  }
}
