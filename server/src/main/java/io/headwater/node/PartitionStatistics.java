package io.headwater.node;

import io.headwater.cluster.model.HotKey;
import io.headwater.cluster.model.LocalNode.HostedReplica;
import io.headwater.keyspace.Operation;
import io.headwater.partition.Replica;
import io.headwater.record.LeafRange;
import io.headwater.runtime.Clock;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** The requests and the sizes of a node's partitions. Thread-safe. */
final class PartitionStatistics {
  static final Duration TICK_PERIOD = Duration.ofSeconds(1);

  /** Summing a hash tree takes about 20 microseconds of the partition's thread. */
  private static final int TICKS_PER_SIZE_SAMPLE = 5;

  private final LongAdder operationCount = new LongAdder();
  private final List<LongAdder> leaderRequestCounts;
  private final AtomicLongArray recordBytes;
  private final HotKeySampler hotKeys;
  private long tickCount;

  PartitionStatistics(int partitionCount, Clock clock) {
    leaderRequestCounts = Stream.generate(LongAdder::new).limit(partitionCount).toList();
    recordBytes = new AtomicLongArray(partitionCount);
    hotKeys = new HotKeySampler(clock);
  }

  void countOperations(
      int partition, boolean followerAllowed, List<? extends Operation> operations) {
    operationCount.add(operations.size());
    int requestCount = 0;
    for (int index = 0; index < operations.size(); index++) {
      requestCount += operations.get(index).getTaskCount();
      hotKeys.recordOperation(operations.get(index));
    }
    if (!followerAllowed) {
      leaderRequestCounts.get(partition).add(requestCount);
    }
  }

  /** One thread calls this every {@link #TICK_PERIOD}. */
  void handleTick(SortedMap<Integer, HostedReplica> replicas) {
    hotKeys.advanceWindow();
    tickCount++;
    replicas.forEach(
        (partition, hosted) -> {
          if ((tickCount + partition) % TICKS_PER_SIZE_SAMPLE == 0) {
            Replica replica = hosted.getReplica();
            replica.getScheduler().execute(() -> sampleSize(partition, replica));
          }
        });
  }

  long getOperationCount() {
    return operationCount.sum();
  }

  long getLeaderRequestCount(int partition) {
    return leaderRequestCounts.get(partition).sum();
  }

  long getRecordBytes(int partition) {
    return recordBytes.get(partition);
  }

  List<HotKey> listHotKeys(int maxCount) {
    return hotKeys.listHotKeys(maxCount);
  }

  private void sampleSize(int partition, Replica replica) {
    if (replica.isServing()) {
      recordBytes.set(partition, replica.getStore().summarizeLeaves(LeafRange.ALL).recordBytes());
    }
  }
}
