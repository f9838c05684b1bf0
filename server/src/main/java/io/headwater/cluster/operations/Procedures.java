package io.headwater.cluster.operations;

import io.headwater.cluster.membership.MembershipOperations;
import io.headwater.cluster.membership.MetadataDiscovery;
import io.headwater.cluster.metadata.MetadataClient;
import io.headwater.cluster.metadata.MetadataGroup;
import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.LocalNode;
import io.headwater.cluster.model.LocalNode.HostedReplica;
import io.headwater.cluster.model.LocalNode.ScrubTotals;
import io.headwater.cluster.model.Outage;
import io.headwater.cluster.model.SiteStatus.LedPartition;
import io.headwater.cluster.model.SiteStatus.NodeReport;
import io.headwater.cluster.rpc.CallServer;
import io.headwater.cluster.rpc.Procedure;
import io.headwater.cluster.status.StatusCollector;
import io.headwater.raft.ElectionFailure;
import io.headwater.raft.RaftGroup;
import io.headwater.replication.ReplicationControl;
import io.headwater.replication.ReplicationControl.NotLeaderException;
import io.headwater.replication.fullsync.FullsyncResult;
import io.headwater.replication.fullsync.VerifyResult;
import io.headwater.replication.state.TakeoverStatus;
import io.headwater.runtime.Release;
import io.headwater.storage.StoreStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The procedures that run on partition leaders and on nodes, and their handlers. A string argument
 * is a sink's name, or empty where the procedure needs none.
 */
public final class Procedures {
  static final Procedure<String, FullsyncResult> RUN_FULLSYNC =
      new Procedure<>("run_fullsync", String.class, FullsyncResult.class);
  static final Procedure<String, VerifyResult> VERIFY_SINK =
      new Procedure<>("verify_sink_v2", String.class, VerifyResult.class);
  static final Procedure<Long, Boolean> RECORD_DRAIN =
      new Procedure<>("record_drain", Long.class, Boolean.class);
  static final Procedure<String, ScrubTotals> SCRUB_REPLICAS =
      new Procedure<>("scrub_replicas", String.class, ScrubTotals.class);
  static final Procedure<String, Integer> OVERRIDE_RECOVERY =
      new Procedure<>("override_recovery", String.class, Integer.class, Procedure.Effect.MUTATION);
  static final Procedure<String, Boolean> DISCARD_SERVED_POSITIONS =
      new Procedure<>(
          "discard_served_positions", String.class, Boolean.class, Procedure.Effect.MUTATION);

  private final ControlContext context;
  private final MetadataGroup metadata;
  private final MetadataDiscovery discovery;
  private final ScrubScheduler scrubs;
  private final StatusCollector collector;
  private final LocalNode node;

  public Procedures(
      ControlContext context,
      MetadataGroup metadata,
      MetadataDiscovery discovery,
      ScrubScheduler scrubs,
      StatusCollector collector,
      LocalNode node) {
    this.context = context;
    this.metadata = metadata;
    this.discovery = discovery;
    this.scrubs = scrubs;
    this.collector = collector;
    this.node = node;
  }

  public void registerHandlers(CallServer server) {
    server.registerProcedure(
        MetadataClient.PROPOSE, (_, proposal) -> metadata.proposeDocument(proposal.candidate()));
    server.registerProcedure(MetadataClient.READ, (_, _) -> metadata.proposeDocument(null));
    server.registerProcedure(
        StatusCollector.GET_STATUS, (partition, _) -> getControl(partition).getStatus());
    server.registerProcedure(
        StatusCollector.GET_TAKEOVER_STATUS, (partition, _) -> getTakeoverStatus(partition));
    server.registerProcedure(
        RUN_FULLSYNC, (partition, sink) -> getControl(partition).runFullsync(sink));
    server.registerProcedure(
        VERIFY_SINK, (partition, sink) -> getControl(partition).verifySink(sink));
    server.registerProcedure(
        StatusCollector.GET_NODE_REPORT,
        (_, _) -> CompletableFuture.completedFuture(createNodeReport()));
    server.registerProcedure(
        MembershipOperations.GET_MAX_REPLICA_COUNT,
        (_, _) -> CompletableFuture.completedFuture(node.getStoreStatus().maxReplicaCount()));
    LostWriteOperations.registerHandlers(server, metadata::getDocument, this::getControl);

    server.registerProcedure(
        RECORD_DRAIN, (partition, revision) -> getControl(partition).recordDrain(revision));
    server.registerProcedure(
        SiteCreation.CREATE_PARTITION,
        (partition, epoch) -> getControl(partition).createPartition(epoch));
    server.registerProcedure(
        SiteCreation.PREPARE_CREATION, (partition, _) -> getControl(partition).prepareCreation());
    server.registerProcedure(
        DISCARD_SERVED_POSITIONS,
        (_, _) -> {
          context.siteMarker().getServedIncarnations().discardPositions();
          return CompletableFuture.completedFuture(true);
        });
    server.registerProcedure(OVERRIDE_RECOVERY, (_, _) -> node.overrideRecovery());
    server.registerProcedure(SCRUB_REPLICAS, (_, _) -> scrubs.scrubAllReplicas());
  }

  private HostedReplica getReplica(int partition) {
    HostedReplica replica = node.getReplicas().get(partition);
    if (replica == null) {
      throw new NotLeaderException(partition);
    }
    return replica;
  }

  public ReplicationControl getControl(int partition) {
    return getReplica(partition).getControl();
  }

  /** A deposed leader's report would omit the writes that its successor has accepted. */
  private CompletableFuture<TakeoverStatus> getTakeoverStatus(int partition) {
    RaftGroup group = getReplica(partition).getRaftGroup();
    long term = group.getStatus().term();
    return getControl(partition)
        .getTakeoverStatus()
        .thenCompose(
            status -> {
              var confirmed = new CompletableFuture<TakeoverStatus>();
              group.requestReadIndex(
                  index -> {
                    if (index != RaftGroup.READ_FAILED
                        && isLocalLeader(group)
                        && group.getStatus().term() == term) {
                      confirmed.complete(status);
                    } else {
                      confirmed.completeExceptionally(new NotLeaderException(partition));
                    }
                  });
              return confirmed;
            });
  }

  private boolean isLocalLeader(RaftGroup group) {
    return group.getStatus().leaderNodeId() == context.getLocalNodeId();
  }

  private NodeReport createNodeReport() {
    List<RaftGroup> groups =
        node.getReplicas().values().stream().map(HostedReplica::getRaftGroup).toList();
    StoreStatus store = node.getStoreStatus();
    return new NodeReport(
        Release.VERSION,
        (int) groups.stream().filter(this::isLocalLeader).count(),
        groups.size(),
        (int) groups.stream().filter(group -> group.getStatus().recovering()).count(),
        scrubs.getRemainingReplicaCount(),
        node.getReplicas().values().stream().mapToLong(HostedReplica::getQueueBytes).sum(),
        node.isDiskFull(),
        node.findWriteFailure(),
        store.corruptFile(),
        store.fileBytes(),
        store.compactionDebtBytes(),
        store.compactionPressure(),
        store.writeStallSeconds(),
        metadata.getDocument().revision(),
        listLeaderlessPartitions(),
        listLedPartitions(),
        collector.getReplayPeaks(),
        node.getLinks(),
        node.getUnlistedSites());
  }

  private List<LedPartition> listLedPartitions() {
    List<LedPartition> partitions = new ArrayList<>();
    node.getReplicas()
        .forEach(
            (partition, replica) -> {
              RaftGroup.Status status = replica.getRaftGroup().getStatus();
              if (status.leaderNodeId() == context.getLocalNodeId()) {
                partitions.add(
                    new LedPartition(
                        partition,
                        status.term(),
                        status.countSpareVoters(),
                        node.getLeaderRequestCount(partition),
                        node.getKeyValueService().getKeyCount(partition),
                        node.getRecordBytes(partition)));
              }
            });
    return partitions;
  }

  /**
   * Empty nodes start no partition before they have a site, or while the metadata group has lost
   * its majority. The cause then applies to every partition.
   */
  private List<Outage> listLeaderlessPartitions() {
    ElectionFailure metadataLoss = metadata.findMajorityLoss();
    String siteCause =
        metadataLoss != null && node.getReplicas().isEmpty()
            ? Outage.describeFailure(metadataLoss, metadata.getDocument().layout())
            : discovery.findWaitCause();
    if (siteCause != null) {
      return List.of(new Outage(siteCause, metadata.getDocument().placement().getPartitions()));
    }
    SortedMap<Integer, String> causes = new TreeMap<>();
    node.getReplicas()
        .forEach(
            (partition, replica) -> {
              ElectionFailure failure = replica.getRaftGroup().getStatus().electionFailure();
              if (failure != null) {
                causes.put(
                    partition,
                    Outage.describeFailure(
                        metadataLoss != null ? metadataLoss : failure,
                        metadata.getDocument().layout()));
              }
            });
    return Outage.groupByCause(causes);
  }
}
