package io.headwater.replication.stream;

import io.headwater.config.CatchUp;
import io.headwater.partition.changelog.ChangeQueue;
import io.headwater.partition.changelog.RetainedSnapshot;
import io.headwater.partition.log.Change;
import io.headwater.record.Version;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.state.LeaderContext;

/**
 * Chooses how a backlog that the queue still holds is sent: replayed change by change, or skipped
 * and repaired with one statement per key. journal/decisions/catch-up.md has the measurements
 * behind the thresholds.
 */
public final class CatchUpPolicy {
  /** A shorter backlog is replayed within about a second, and replay keeps transactions atomic. */
  private static final long MIN_SKIPPED_CHANGES = 4096;

  /** A repair scans key metadata, which costs about as much per 100 keys as one replayed change. */
  private static final long KEYS_SCANNED_PER_CHANGE = 100;

  /**
   * The share of changes that must overwrite another of the backlog, with exact deltas and with
   * block signatures.
   */
  private static final double MIN_REWRITE_SHARE_WITH_SNAPSHOT = 0.3;

  private static final double MIN_REWRITE_SHARE_WITHOUT_SNAPSHOT = 0.8;

  /**
   * A dropped backlog cannot be replayed if the share falls later. From this share, it would first
   * have to double without a rewrite (journal/decisions/unread-queue.md).
   */
  private static final double MIN_REWRITE_SHARE_OF_DROPPED_BACKLOG =
      2 * MIN_REWRITE_SHARE_WITH_SNAPSHOT;

  private static final int SAMPLE_COUNT = 8;
  private static final int SAMPLE_BYTES = 4096;

  private CatchUpPolicy() {}

  /**
   * Returns the part of the queue's bound that the retained snapshot may take from the queue: none
   * if a replay would be chosen, up to half if it would be without the snapshot, and otherwise all
   * that it needs. The snapshot goes when the two no longer fit.
   */
  public static long getReservedBytes(LeaderContext context) {
    RetainedSnapshot snapshot = context.getReplica().getRetainedSnapshot();
    double rewriteShare = snapshot.getRewriteShare();
    if (context.getConfig().catchUp() != CatchUp.AUTO
        || rewriteShare <= MIN_REWRITE_SHARE_WITH_SNAPSHOT) {
      return 0;
    }
    return rewriteShare > MIN_REWRITE_SHARE_WITHOUT_SNAPSHOT
        ? snapshot.getRetainedBytes()
        : Math.min(snapshot.getRetainedBytes(), context.getConfig().queueMaxBytes() / 2);
  }

  /**
   * Returns whether the stream should resume at the position of {@code hello}, which the queue
   * holds.
   */
  public static boolean shouldReplay(LeaderContext context, SinkMessage.Hello hello) {
    return !prefersRepair(context, hello.position(), getMinRewriteShare(context));
  }

  /**
   * Returns whether a later {@link #shouldReplay} is so unlikely that the queue need not keep the
   * backlog after {@code start}.
   */
  public static boolean shouldDropBacklog(LeaderContext context, Version start) {
    return prefersRepair(
        context,
        start,
        Math.max(MIN_REWRITE_SHARE_OF_DROPPED_BACKLOG, getMinRewriteShare(context)));
  }

  private static double getMinRewriteShare(LeaderContext context) {
    return context.getReplica().getRetainedSnapshot().isPresent()
        ? MIN_REWRITE_SHARE_WITH_SNAPSHOT
        : MIN_REWRITE_SHARE_WITHOUT_SNAPSHOT;
  }

  private static boolean prefersRepair(
      LeaderContext context, Version start, double minRewriteShare) {
    long changeCount = context.getAppliedState().position().sequence() - start.sequence();
    if (context.getConfig().catchUp() == CatchUp.REPLAY
        || changeCount < MIN_SKIPPED_CHANGES
        || changeCount * KEYS_SCANNED_PER_CHANGE < context.getStore().getKeyCount()) {
      return false;
    }
    int sampledCount = 0;
    int rewriteCount = 0;
    for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
      Version position =
          new Version(
              start.epoch(),
              start.sequence() + changeCount * (2L * sample + 1) / (2 * SAMPLE_COUNT));
      for (ChangeQueue.Row row : context.getReplica().getQueue().readRows(position, SAMPLE_BYTES)) {
        for (Change change : row.changes()) {
          sampledCount++;
          rewriteCount +=
              change.baseVersion() != null && change.baseVersion().isAfter(start) ? 1 : 0;
        }
      }
    }
    return rewriteCount > sampledCount * minRewriteShare;
  }
}
