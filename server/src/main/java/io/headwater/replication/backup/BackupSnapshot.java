package io.headwater.replication.backup;

import io.headwater.partition.Replica;
import io.headwater.partition.ReplicaExport;
import io.headwater.partition.log.PartitionRole;
import io.headwater.partition.log.PartitionState;
import io.headwater.record.SlotGroups;
import io.headwater.record.Version;
import io.headwater.replication.migration.ReplicationStateReader;
import io.headwater.replication.protocol.SourcePeriod;
import io.headwater.replication.protocol.SourceTime;
import io.headwater.replication.state.LoadingCause;
import io.headwater.replication.state.ReplicationContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.RequestRefusedException;
import io.headwater.replication.state.SiteDirective;
import io.headwater.replication.state.Watermark;
import io.headwater.storage.Exporter;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One replica's files for a backup. The caller closes {@code exporter}. */
public record BackupSnapshot(BackupDescriptor descriptor, Exporter exporter) {
  /**
   * Opens a snapshot that has every write that the site has shown. {@code replica} may be a
   * follower. Thread-safe.
   */
  public static CompletableFuture<BackupSnapshot> openSnapshot(
      Replica replica, ReplicationContext site) {
    long startMillis = replica.getContext().clock().getWallTimeMillis();
    SiteDirective directive = site.directive().get();
    ToLongFunction<ReplicationState> sourceTime =
        hasLease(site, directive)
            ? _ -> startMillis
            : state -> computeMajorityTime(state, directive);
    return ReplicaExport.openExport(replica)
        .thenApply(export -> describeExport(export, sourceTime, replica.isWithheld()));
  }

  private static boolean hasLease(ReplicationContext site, SiteDirective directive) {
    return site.writeLease().permitsWrites(directive);
  }

  private static BackupSnapshot describeExport(
      ReplicaExport export, ToLongFunction<ReplicationState> sourceTime, boolean withheld) {
    PartitionState partition = export.state();
    ReplicationState state = ReplicationStateReader.decodeState(export.replicationState());
    String refusal =
        withheld ? LoadingCause.FORMER_DISKS.getDescription() : findRefusal(state, partition);
    if (refusal != null) {
      export.exporter().close();
      throw new RequestRefusedException(refusal);
    }
    return new BackupSnapshot(
        new BackupDescriptor(
            Objects.requireNonNullElse(
                state.history.findSourceSite(partition.position().epoch()), state.sourceSite),
            state.history,
            partition.position(),
            Version.max(state.getInheritedHorizon(), partition.purgedThrough()),
            export.tree().hash(),
            export.tree().keyCount(),
            partition.role() == PartitionRole.SOURCE
                ? sourceTime.applyAsLong(state)
                : computeSinkTime(state),
            Map.of()),
        export.exporter());
  }

  /**
   * Returns null if the records are the published state of all slot groups at one position. A
   * restore drops the undo rows. It also drops the quarantine, which concerns only this site's
   * reads: those records equal the source's.
   */
  private static @Nullable String findRefusal(ReplicationState state, PartitionState partition) {
    if (state.coverage.hasGap() || partition.getUnpublishedGroups() != SlotGroups.NONE) {
      return "its data is incomplete until a fullsync or a promotion has finished; wait, or back up another site";
    }
    if (!state.mayServe() || partition.role() == PartitionRole.REJOINING) {
      return "it serves no clients, and may lack data that they have seen; wait, or back up another site";
    }
    return partition.position().epoch() == state.history.getLastEpoch()
        ? null
        : "it is replaying a backlog of an earlier epoch; wait, or back up another site";
  }

  /**
   * A source without a lease may have a successor. That has written nothing before the last time
   * that a majority of the members has confirmed to this source, or else before this source's fork.
   */
  private static long computeMajorityTime(ReplicationState state, SiteDirective directive) {
    List<Long> sinkTimesMillis =
        directive.remoteSites().stream()
            .filter(SiteDirective.RemoteSite::member)
            .map(site -> state.source.sinks.get(site.name()))
            .map(sink -> sink == null || sink.learner ? 0 : sink.completeThroughMillis)
            .sorted(Comparator.reverseOrder())
            .toList();
    long majorityMillis =
        sinkTimesMillis.isEmpty() ? 0 : sinkTimesMillis.get((sinkTimesMillis.size() - 1) / 2);
    return state.history.periods().stream()
        .filter(period -> state.takeover.ownEpochs.indexOf(period.epoch()) == 0)
        .mapToLong(SourcePeriod::startMillis)
        .reduce(majorityMillis, Math::max);
  }

  /**
   * Until the first mark of the head's epoch, the stored time is on an earlier source's clock, and
   * proves no write of the head.
   */
  private static long computeSinkTime(ReplicationState state) {
    SourceTime time = state.sink.sourceTime;
    return state.history.periods().stream()
        .filter(
            period ->
                period.epoch() == state.history.getLastEpoch() && period.epoch() != time.epoch())
        .mapToLong(SourcePeriod::startMillis)
        .reduce(
            Watermark.subtractClockStep(time.wallMillis(), state.sink.sourceClockLeadMillis),
            Math::min);
  }
}
