package io.headwater.cluster.membership;

import io.headwater.cluster.leadership.LeaderDirectory;
import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.Member;
import io.headwater.cluster.model.Move;
import io.headwater.cluster.model.SiteLayout;
import io.headwater.cluster.model.SiteStatus;
import io.headwater.wal.LogConfig;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Admits only the moves whose copies fit into the spare disk space of their targets. */
final class MoveSpace {
  private static final Logger LOGGER = LoggerFactory.getLogger(MoveSpace.class);

  /** The time after which a target's heartbeat includes the files of a move that has ended. */
  private static final Duration REPORT_DELAY = Duration.ofSeconds(2);

  private final ControlContext context;
  private final LeaderDirectory directory;
  private final Map<Move, Long> reservationEndNanos = new HashMap<>();
  private final Set<Integer> reportedNodeIds = new HashSet<>();
  private @Nullable SiteStatus status;

  /** The estimated size of the files of each partition, as of {@link #status}. */
  private @Nullable Map<Integer, Long> fileBytesByPartition;

  MoveSpace(ControlContext context, LeaderDirectory directory) {
    this.context = context;
    this.directory = directory;
  }

  void handleTick(SiteLayout layout, @Nullable SiteStatus lastStatus) {
    status = lastStatus;
    fileBytesByPartition = null;
    layout
        .moves()
        .forEach(move -> reservationEndNanos.put(move, context.computeDeadline(REPORT_DELAY)));
    reservationEndNanos.values().removeIf(context::hasPassed);
  }

  boolean isDiskFull(int nodeId) {
    Long spareBytes = directory.findSpareBytes(nodeId);
    return spareBytes != null && spareBytes < 0;
  }

  /** Returns whether the target of {@code candidate} has space for it and its {@code moves}. */
  boolean hasSpaceFor(SiteLayout layout, List<Move> moves, Move candidate) {
    int nodeId = candidate.toNodeId();
    long copyBytes = estimateFileBytes(layout, candidate);
    long reservedBytes =
        Stream.concat(moves.stream(), reservationEndNanos.keySet().stream())
            .filter(move -> move.toNodeId() == nodeId)
            .distinct()
            .mapToLong(move -> estimateFileBytes(layout, move))
            .sum();
    // A partition that the log still holds is replayed, so the target's log stores it too.
    long logBytes = Math.min(reservedBytes + copyBytes, LogConfig.DEFAULT.maxLogBytes());
    // The estimate is inexact, and clients write meanwhile.
    long marginBytes = Math.min(copyBytes, context.config().storage().minFreeBytes());
    long requiredBytes = copyBytes + logBytes + marginBytes;
    Long spareBytes = directory.findSpareBytes(nodeId);
    if (spareBytes != null && reservedBytes + requiredBytes <= spareBytes) {
      reportedNodeIds.remove(nodeId);
      return true;
    }
    if (spareBytes != null && reservedBytes == 0 && reportedNodeIds.add(nodeId)) {
      LOGGER.warn(
          "{} gets no replica of partition={}, which needs {} MiB above storage.min_free_bytes; it has {} MiB. Free disk space, or add a node",
          layout.getNode(nodeId).name(),
          candidate.partition(),
          requiredBytes >> 20,
          spareBytes >> 20);
    }
    return false;
  }

  private long estimateFileBytes(SiteLayout layout, Move move) {
    if (fileBytesByPartition == null) {
      fileBytesByPartition = status == null ? Map.of() : divideStores(layout, status);
    }
    return fileBytesByPartition.getOrDefault(move.partition(), 0L);
  }

  /** Divides the store of each leader among its replicas, by the sizes of their records. */
  private static Map<Integer, Long> divideStores(SiteLayout layout, SiteStatus status) {
    Map<Integer, Long> recordBytes = new HashMap<>();
    SiteStatus.listLedPartitions(status.nodes())
        .forEach(led -> recordBytes.put(led.partition(), led.recordBytes()));
    Map<Integer, Long> fileBytes = new HashMap<>();
    for (SiteStatus.Node node : status.nodes()) {
      SiteStatus.NodeReport report = node.report();
      Member member = layout.findNode(other -> other.name().equals(node.name())).orElse(null);
      if (report == null || member == null) {
        continue;
      }
      long hostedBytes =
          layout.getHostedPartitions(member.nodeId()).stream()
              .mapToLong(partition -> recordBytes.getOrDefault(partition, 0L))
              .sum();
      for (SiteStatus.LedPartition led : report.ledPartitions()) {
        double share = Math.min(1, (double) led.recordBytes() / Math.max(1, hostedBytes));
        fileBytes.put(led.partition(), (long) (share * report.storeBytes()));
      }
    }
    return fileBytes;
  }
}
