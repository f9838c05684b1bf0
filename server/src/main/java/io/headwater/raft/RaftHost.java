package io.headwater.raft;

import io.headwater.runtime.BackgroundExecutor;
import io.headwater.runtime.Clock;
import io.headwater.runtime.Scheduler;
import io.headwater.transport.ClusterVersionRange;
import io.headwater.transport.PeerNetwork;
import io.headwater.transport.PeerNetwork.Channel;
import io.headwater.wal.Disk;
import io.headwater.wal.FlushRotation;
import io.headwater.wal.LogEnvironment;
import io.headwater.wal.WriteAheadLog;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Runs all Raft groups of one node over one log. Thread-safe. It starts no threads. */
public final class RaftHost implements Consensus {
  private static final Duration STOP_POLL_PERIOD = Duration.ofMillis(5);

  /** Each wait of a stop ends after 0.5 s. */
  private static final int MAX_STOP_POLL_COUNT = 100;

  private final HostContext context;
  private final Disk disk;
  private final FlushRotation flushRotation;
  private final Clock clock;
  private final FailureDetector failureDetector;
  private final Set<Integer> startedGroupIds = ConcurrentHashMap.newKeySet();
  private final Int2ObjectLinkedOpenHashMap<GroupReplica> replicas =
      new Int2ObjectLinkedOpenHashMap<>();
  private final CompletableFuture<Boolean> closeResult = new CompletableFuture<>();
  private volatile long maxRetainedBytes = Long.MAX_VALUE;
  private volatile LongSupplier changeCounter = () -> 0;
  private long tickCount;
  private long lastTickNanos;
  private boolean closed;

  /**
   * Recovers the log, which blocks, and takes over the channels RAFT and SNAPSHOT of {@code
   * network}.
   *
   * @param snapshotExecutor reads snapshot chunks, so that a transfer slows down when requests do
   * @param random used on the consensus scheduler; its seed must differ between process starts
   */
  public RaftHost(
      RaftConfig config,
      LogEnvironment environment,
      BackgroundExecutor snapshotExecutor,
      PeerNetwork network,
      RandomGenerator random) {
    context = new HostContext(config, environment, snapshotExecutor, network, random);
    flushRotation = new FlushRotation(context.log, config.log(), context.localNodeId);
    disk = environment.disk();
    context.freeBytes = disk.getFreeBytes();
    clock = environment.clock();
    lastTickNanos = clock.getNanoTime();
    failureDetector =
        new FailureDetector(
            nodeId -> network.isMessageArriving(nodeId, Channel.RAFT), this::suspectNode);
    network.setReceiver(
        Channel.RAFT,
        new PeerNetwork.Receiver() {
          @Override
          public void onMessage(int senderNodeId, byte[] batch) {
            failureDetector.recordMessage(senderNodeId);
            receiveBatch(senderNodeId, batch);
          }

          @Override
          public void onConnectionClosed(int senderNodeId) {
            suspectNode(senderNodeId);
          }
        });
    network.setReceiver(Channel.SNAPSHOT, this::receiveBatch);
    context.scheduler.execute(this::handleTick);
  }

  @Override
  public RaftGroup startGroup(
      int groupId,
      Membership initialMembership,
      LogPosition appliedPosition,
      StateMachine machine,
      Scheduler machineScheduler) {
    if (groupId < 0 || !startedGroupIds.add(groupId)) {
      throw new IllegalArgumentException("groupId=" + groupId + " is negative or already started");
    }
    var handle = new GroupHandle(context.requests, initialMembership);
    context.requests.submit(
        () -> {
          if (!closed) {
            var definition =
                new GroupReplica.Definition(
                    groupId, initialMembership, appliedPosition, machine, machineScheduler);
            var replica = new GroupReplica(context, definition, handle::setStatus);
            replicas.put(groupId, replica);
            context.setGroupCount(replicas.size());
            handle.setReplica(replica);
            replica.start();
          }
        });
    return handle;
  }

  @Override
  public void markGroupExisting(int groupId) {
    context.requests.submit(() -> context.existingGroupIds.add(groupId));
  }

  @Override
  public void setClusterVersion(int clusterVersion) {
    context.release05Formats = clusterVersion >= ClusterVersionRange.RELEASE_0_5;
  }

  /** Also deletes the log of a group that was not started since the last restart. */
  @Override
  public void removeGroup(int groupId) {
    context.requests.submit(
        () -> {
          GroupReplica replica = replicas.remove(groupId);
          if (replica != null) {
            replica.stop();
          }
          context.setGroupCount(replicas.size());
          context.log.removeGroup(groupId);
          context.scheduleOutput();
        });
    startedGroupIds.remove(groupId);
  }

  /**
   * The operator's override: declares the logs of all recovering local replicas current, so that
   * they count toward majorities, and lets groups without a leader continue from their best
   * remaining log. Logs that were created empty are excepted. Acknowledged writes can be lost.
   *
   * @return the identifiers of the affected groups
   */
  public CompletableFuture<List<Integer>> overrideRecovery() {
    var result = new CompletableFuture<List<Integer>>();
    context.requests.submit(
        () -> {
          List<Integer> groupIds = new ArrayList<>();
          for (GroupReplica replica : replicas.values()) {
            if (!closed && replica.overrideRecovery()) {
              groupIds.add(replica.groupId);
            }
          }
          result.complete(groupIds);
        });
    return result;
  }

  /**
   * Limits the disk space of the entries that are kept only for lagging replicas. There is no limit
   * at first, because a tick can precede this call.
   */
  public void setMaxRetainedBytes(long maxBytes) {
    maxRetainedBytes = maxBytes;
  }

  /** Sets the source of the argument of {@link FlushRotation#flushDueGroups}. It must not block. */
  public void setChangeCounter(LongSupplier counter) {
    changeCounter = counter;
  }

  /** Limits the rate at which this node sends snapshots. */
  public void setSnapshotRate(long bytesPerSecond) {
    context.snapshotBytesPerSecond = (double) bytesPerSecond;
  }

  /** Returns whether new writes should be refused for lack of disk space. Does not block. */
  public boolean isDiskFull() {
    return getFreeBytes() < context.config.minFreeBytes();
  }

  /** See {@link WriteAheadLog#getWriteFailure}. */
  public @Nullable String getWriteFailure() {
    return context.log.getWriteFailure();
  }

  /**
   * Returns the free space of the log's disk, measured twice a second, or -1 while the log waits
   * for space. Does not block.
   */
  public long getFreeBytes() {
    return context.log.isBlockedByFullDisk() ? -1 : context.freeBytes;
  }

  /** Returns the number of group commits since the start. */
  public long getSyncCount() {
    return context.log.getSyncCount();
  }

  /** Tells nodes that stop from now on not to depend on this one for their {@link StopTokens}. */
  public void prepareStop() {
    context.stopping = true;
  }

  /**
   * Stops all groups. The result completes once the log's files and all snapshot readers are
   * closed; the schedulers must run until then, and can be stopped afterwards.
   */
  public CompletableFuture<?> close() {
    context.requests.submit(
        () -> {
          if (!closed) {
            closed = true;
            replicas.values().forEach(GroupReplica::stop);
            prepareStop();
            replicas.values().forEach(replica -> replica.stopTokens.depositToken());
            pollUntil(
                () ->
                    replicas.values().stream()
                        .noneMatch(replica -> replica.stopTokens.isAwaitingReceipts()),
                MAX_STOP_POLL_COUNT,
                this::closeLog);
          }
        });
    return closeResult;
  }

  private void closeLog() {
    replicas.values().forEach(replica -> replica.stopTokens.saveToken());
    replicas.clear();
    context.log.submitWrites();
    pollUntil(
        () -> context.log.getUnsyncedBytes() == 0,
        MAX_STOP_POLL_COUNT,
        () -> context.log.close(this::waitForSnapshotReaders));
  }

  private void pollUntil(BooleanSupplier condition, int remainingCount, Runnable continuation) {
    if (remainingCount == 0 || condition.getAsBoolean()) {
      continuation.run();
    } else {
      context.scheduler.schedule(
          STOP_POLL_PERIOD, () -> pollUntil(condition, remainingCount - 1, continuation));
    }
  }

  private void waitForSnapshotReaders() {
    if (context.outgoingSnapshots.areAllReadersClosed()) {
      closeResult.complete(true);
    } else {
      context.scheduler.schedule(Ticks.PERIOD, this::waitForSnapshotReaders);
    }
  }

  private void receiveBatch(int senderNodeId, byte[] batch) {
    MessageCodec.readBatch(
        batch,
        (groupId, incarnation, term, recoveryPosition, message) -> {
          GroupReplica replica = replicas.get(groupId);
          if (replica != null) {
            replica.handleMessage(senderNodeId, incarnation, term, recoveryPosition, message);
          }
        });
  }

  private void suspectNode(int nodeId) {
    if (!closed) {
      replicas.values().forEach(replica -> replica.voter.suspectLeader(nodeId));
    }
  }

  private void handleTick() {
    if (closed) {
      return;
    }
    tickCount++;
    // One phase for all groups puts their heartbeats into one batch per peer.
    boolean heartbeatDue = tickCount % Ticks.HEARTBEAT_INTERVAL == 0;
    long unappliedBytes = 0;
    for (GroupReplica replica : replicas.values()) {
      replica.handleTick(heartbeatDue);
      unappliedBytes += replica.log.getUnappliedBytes();
      if (replica.getRole() instanceof Follower follower) {
        failureDetector.expectHeartbeats(follower.leaderNodeId);
      }
    }
    long nowNanos = clock.getNanoTime();
    failureDetector.handleTick((nowNanos - lastTickNanos) / Ticks.PERIOD.toNanos() - 1);
    lastTickNanos = nowNanos;
    context.updateBacklogLimit(unappliedBytes, replicas.size());
    // Entries for other nodes must never be the reason for which this node refuses writes.
    context.log.trimArchive(
        context.freeBytes / 2 < context.config.minFreeBytes() ? 0 : maxRetainedBytes);
    flushRotation.flushDueGroups(changeCounter.getAsLong());
    context.log.compactLog();
    context.scheduleOutput();
    if (tickCount % Ticks.FREE_SPACE_INTERVAL == 0) {
      context.ioExecutor.execute(() -> context.freeBytes = disk.getFreeBytes());
    }
    context.scheduler.schedule(Ticks.PERIOD, this::handleTick);
  }
}
