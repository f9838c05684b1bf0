package io.headwater.node;

import io.headwater.cluster.ControlPlane;
import io.headwater.cluster.metadata.StoredMetadata;
import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.HotKey;
import io.headwater.cluster.model.LocalNode;
import io.headwater.cluster.model.SiteStatus;
import io.headwater.cluster.operations.SiteOperations;
import io.headwater.command.PartitionScan;
import io.headwater.config.Address;
import io.headwater.config.NodeConfig;
import io.headwater.forwarding.CrossSiteService;
import io.headwater.forwarding.ForwardingContext;
import io.headwater.forwarding.NodeForwarder;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.KeyValueService;
import io.headwater.keyspace.Operation;
import io.headwater.keyspace.Topology;
import io.headwater.link.LinkConfig;
import io.headwater.link.LinkStatistics;
import io.headwater.link.Packet;
import io.headwater.link.SiteLink;
import io.headwater.link.gateway.LinkHub;
import io.headwater.partition.read.SlotKeyCounter;
import io.headwater.partition.scheduling.LeaderPermits;
import io.headwater.partition.scheduling.ReplicaContext;
import io.headwater.raft.Membership;
import io.headwater.raft.RaftGroup;
import io.headwater.raft.RaftHost;
import io.headwater.record.Key;
import io.headwater.record.Slots;
import io.headwater.replication.ReplicatedPartition;
import io.headwater.replication.ReplicationControl.NotLeaderException;
import io.headwater.replication.state.ReadAdmission;
import io.headwater.replication.state.RepairCache;
import io.headwater.replication.state.RepairOrder;
import io.headwater.replication.state.ReplicationConfig;
import io.headwater.replication.state.ReplicationContext;
import io.headwater.replication.state.ReplyCredit;
import io.headwater.replication.state.SessionBudgets;
import io.headwater.runtime.Clock;
import io.headwater.runtime.HeapBudget;
import io.headwater.storage.StoreStatus;
import io.headwater.transport.PeerMesh;
import io.headwater.transport.PeerNetwork;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A node without resources of its own: its Raft groups, partitions, links and control plane.
 * Methods are thread-safe.
 */
public final class NodeCore implements KeyValueService {
  /** Marks the packets of the control plane; sessions have random identifiers, announcements 0. */
  private static final long SITE_MESSAGE_SESSION_ID = -1;

  /** Gives the pool of a {@link HeapBudget} 32 MiB of the smallest heap. */
  private static final int HEAP_BUDGET_DIVISOR = 20;

  private final NodeConfig config;
  private final NodeResources resources;
  private final PeerMesh mesh;
  private final RaftHost raftHost;
  private final ControlPlane controlPlane;
  private final LinkHub links;
  private final HostedReplicas replicas;
  private final NodeForwarder forwarder;
  private final StallMonitor stallMonitor;
  private final DelayMonitor delayMonitor;
  private final PartitionStatistics statistics;
  private final DiskBudget diskBudget;
  private volatile boolean warmingUp;

  /**
   * Recovers the log, opens the partitions and listens on the peer and link addresses. No task may
   * run on the control scheduler meanwhile, so outside the simulator call this on that scheduler.
   */
  public NodeCore(NodeConfig config, NodeResources resources) {
    this(config, resources, UnaryOperator.identity());
  }

  /** Like the other constructor; {@code decorator} wraps the receiver of other sites' packets. */
  public NodeCore(
      NodeConfig config, NodeResources resources, UnaryOperator<SiteLink.Receiver> decorator) {
    this.resources = resources;
    this.config = config;
    stallMonitor = new StallMonitor(resources);
    delayMonitor = new DelayMonitor(resources);
    Clock clock = resources.logEnvironment().clock();
    statistics = new PartitionStatistics(config.cluster().partitionCount(), clock);
    StoredMetadata stored = StoredMetadata.loadFrom(resources.store(), config.cluster().site());
    mesh =
        new PeerMesh(
            config.cluster().site(),
            stored == null ? config.getNodeId() : stored.nodeId(),
            resources.network(),
            resources.logEnvironment().consensusScheduler());
    mesh.getSiteGuard().setSupportedVersions(resources.supportedVersions());
    if (stored != null) {
      mesh.getSiteGuard().setClusterVersion(stored.document().clusterVersion());
    }
    raftHost =
        new RaftHost(
            resources.raftConfig(),
            resources.logEnvironment(),
            resources.backgroundExecutor(),
            mesh,
            resources.random());
    raftHost.setChangeCounter(resources.store()::getChangeCount);
    raftHost.setMaxRetainedBytes(config.storage().logRetentionMaxBytes());
    raftHost.setSnapshotRate(config.cluster().rebalancing().snapshotMaxBytesPerSecond());
    ReplicationConfig replicationConfig =
        createReplicationConfig(config, config.cluster().partitionCount());
    diskBudget =
        new DiskBudget(
            raftHost,
            resources.store(),
            resources.raftConfig().minFreeBytes(),
            config.cluster().partitionCount(),
            replicationConfig);
    controlPlane =
        new ControlPlane(
            new ControlContext(
                config,
                clock,
                resources.random(),
                resources.controlScheduler(),
                mesh,
                resources.siteMarker()),
            raftHost,
            resources.store(),
            stored,
            resources.partitionSchedulers().getLast(),
            new DataPlane());
    SiteLink.Receiver partitionReceiver = decorator.apply(this::deliverPacket);
    links =
        new LinkHub(
            createLinkConfig(config),
            resources.network(),
            mesh,
            clock,
            resources.linkSchedulers(),
            controlPlane::findLeader,
            () -> controlPlane.getDirective().sourceSite().equals(config.cluster().site()),
            (remoteSite, packet) -> {
              if (packet.sessionId() == SITE_MESSAGE_SESSION_ID) {
                controlPlane.receiveSiteMessage(remoteSite, packet.control());
              } else {
                partitionReceiver.onPacket(remoteSite, packet);
              }
            });
    long poolBytes = config.node().getHeapBytes() / HEAP_BUDGET_DIVISOR;
    long shareBytes = poolBytes / config.cluster().partitionCount();
    forwarder =
        new NodeForwarder(
            new ForwardingContext(
                config.cluster().site(),
                config.cluster().partitionCount(),
                this::findPartition,
                this,
                controlPlane::getDirective,
                links::getLink,
                new HeapBudget(poolBytes, shareBytes),
                new HeapBudget(poolBytes / 2, 0),
                clock,
                config.clients().forwardTimeout()),
            controlPlane.createConfirmationRouter(config.cluster().partitionCount()));
    controlPlane.serveConfirmationQueries(forwarder);
    replicas =
        new HostedReplicas(
            config.cluster().partitionCount(),
            resources,
            forwarder,
            diskBudget,
            new ReplicaContext(
                controlPlane.getConsensus(),
                clock,
                resources.random(),
                resources.readExecutor(),
                resources.backgroundExecutor(),
                new HeapBudget(poolBytes, shareBytes),
                new LeaderPermits(),
                resources.logEnvironment().disk(),
                diskBudget::isDiskFull),
            new ReplicationContext(
                () -> replicationConfig,
                links::getLink,
                controlPlane::getDirective,
                controlPlane::observeEpoch,
                controlPlane.getPeerClocks(),
                new ReadAdmission(),
                new SessionBudgets(poolBytes, shareBytes),
                new RepairCache(config.node().memoryBytes() / 64),
                new RepairOrder(),
                new ReplyCredit(),
                resources.siteMarker().getServedIncarnations(),
                stallMonitor.getPauseDetector(),
                controlPlane.getWriteLease()));
    mesh.listen(config.node().listenAddresses().peer().toString());
    links.listen(config.node().listenAddresses().link().toString());
    controlPlane.start();
    resources
        .controlScheduler()
        .scheduleRepeatedly(
            DiskBudget.UPDATE_PERIOD,
            () ->
                diskBudget.updateLimits(
                    replicas.getReplicas(), mesh.getLocalNodeId(), controlPlane::findSpareBytes));
    resources
        .controlScheduler()
        .scheduleRepeatedly(
            PartitionStatistics.TICK_PERIOD, () -> statistics.handleTick(replicas.getReplicas()));
  }

  @Override
  public void submitReads(
      int partition, boolean followerAllowed, List<? extends Operation> operations) {
    statistics.countOperations(partition, followerAllowed, operations);
    ReplicatedPartition hosted = admitOperations(partition, operations);
    if (hosted != null) {
      hosted
          .getReplica()
          .submitReads(followerAllowed, hosted.getGate().guardOperations(operations));
    }
  }

  @Override
  public void submitWrites(int partition, List<? extends Operation> operations) {
    statistics.countOperations(partition, /* followerAllowed= */ false, operations);
    ReplicatedPartition hosted = admitOperations(partition, operations);
    if (hosted != null) {
      hosted.getReplica().submitWrites(hosted.getGate().guardOperations(operations));
    }
  }

  @Override
  public Runnable registerWatch(int partition, List<Key> keys) {
    ReplicatedPartition hosted = findPartition(partition);
    return hosted == null ? () -> {} : hosted.getReplica().registerWatch(keys);
  }

  @Override
  public boolean isLoading() {
    return controlPlane.isLoading() || controlPlane.hasSiteConflict();
  }

  @Override
  public long getKeyCount(int partition) {
    ReplicatedPartition hosted = findPartition(partition);
    return hosted == null
        ? 0
        : Math.max(
            0,
            hosted.getReplica().getStore().getKeyCount()
                - hosted.getReplica().getAppliedState().getUnpublishedKeyCount());
  }

  @Override
  public CompletableFuture<Map<Integer, Long>> countKeysBySlot(int partition, BitSet slots) {
    ReplicatedPartition hosted = findPartition(partition);
    if (hosted == null) {
      return CompletableFuture.failedFuture(new NotLeaderException(partition));
    }
    int partitionCount = config.cluster().partitionCount();
    var partitionSlots = new BitSet();
    partitionSlots.set(
        Slots.getFirstSlot(partition, partitionCount),
        Slots.getFirstSlot(partition + 1, partitionCount));
    return SlotKeyCounter.countKeys(hosted.getReplica(), partitionSlots, slots);
  }

  @Override
  public boolean hasElectedLeader(int partition) {
    ReplicatedPartition hosted = findPartition(partition);
    return hosted != null
        && hosted.getReplica().getRaftGroup().getStatus().leaderNodeId() != RaftGroup.NO_LEADER;
  }

  public PeerNetwork getPeerNetwork() {
    return mesh;
  }

  public Topology getTopology() {
    return controlPlane.getTopology();
  }

  public PartitionScan.Forwarder createScanForwarder() {
    return controlPlane.createScanForwarder();
  }

  public CrossSiteService getCrossSiteService() {
    return forwarder;
  }

  public SiteOperations getOperations() {
    return controlPlane.getOperations();
  }

  /** See {@link LocalNode#isWarmingUp}. */
  public void setWarmingUp(boolean value) {
    warmingUp = value;
  }

  /** Returns whether {@link ControlPlane#isReady}, and this node is warm and can apply writes. */
  public boolean isReady() {
    return !warmingUp && controlPlane.isReady() && findWriteFailure() == null;
  }

  /** Returns this node's replica of {@code partition}, or null if it has none. */
  public @Nullable ReplicatedPartition findPartition(int partition) {
    return replicas.findPartition(partition);
  }

  /** See {@link ControlPlane#getRemoval}. */
  public CompletableFuture<String> getRemoval() {
    return controlPlane.getRemoval();
  }

  /** See {@link ControlPlane#handOverLeadership}. */
  public CompletableFuture<Boolean> handOverLeadership() {
    raftHost.prepareStop();
    return controlPlane.handOverLeadership();
  }

  /** Stops all Raft groups and closes the log. The schedulers must run until this completes. */
  public CompletableFuture<?> stopConsensus() {
    return raftHost.close();
  }

  /** Returns the replica that may run {@code operations}, or fails them and returns null. */
  private @Nullable ReplicatedPartition admitOperations(
      int partition, List<? extends Operation> operations) {
    ReplicatedPartition hosted = findPartition(partition);
    if (hosted != null && !controlPlane.hasSiteConflict()) {
      return hosted;
    }
    Failure failure = hosted == null ? Failure.NOT_LEADER : Failure.UNAVAILABLE;
    operations.forEach(operation -> operation.onFailure(failure));
    return null;
  }

  private static LinkConfig createLinkConfig(NodeConfig config) {
    double siteBytesPerSecond = config.replication().linkMaxMbps() * 1e6 / Byte.SIZE;
    return new LinkConfig(
        config.cluster().site(),
        config.cluster().partitionCount(),
        config.replication().sites().stream()
            .map(
                site ->
                    new LinkConfig.RemoteSite(
                        site.name(), site.linkAddresses().stream().map(Address::toString).toList()))
            .toList(),
        (long) Math.ceil(siteBytesPerSecond),
        config.replication().routing());
  }

  /** All replicas of a partition keep the same queue, so the fullest node sets its bounds. */
  private static ReplicationConfig createReplicationConfig(
      NodeConfig config, int maxReplicasPerNode) {
    NodeConfig.Replication settings = config.replication();
    return new ReplicationConfig(
        config.cluster().site(),
        settings.queueMaxBytes() / maxReplicasPerNode,
        settings.tombstoneMaxBytes() / maxReplicasPerNode,
        settings.fullsyncInterval(),
        settings.catchUp(),
        config.node().getHeapBytes() / HEAP_BUDGET_DIVISOR / maxReplicasPerNode,
        settings.synchronousKeys(),
        /* freeReserveShare= */ 1);
  }

  private SiteStatus.Link describeLink(String remoteSite) {
    LinkStatistics statistics = links.getStatistics(remoteSite);
    return new SiteStatus.Link(
        remoteSite,
        statistics.connected(),
        statistics.failure(),
        statistics.bytesSent(),
        statistics.bytesReceived(),
        statistics.queuedBytes(),
        statistics.roundTripMillis() / 1000,
        statistics.deliveryBytesPerSecond(),
        statistics.linkLimited(),
        statistics.relaySite(),
        statistics.directConnected(),
        statistics.outbound(),
        statistics.inbound());
  }

  private @Nullable String findWriteFailure() {
    String storeFailure = resources.store().getStatus().writeFailure();
    String failure = storeFailure != null ? storeFailure : raftHost.getWriteFailure();
    return failure != null ? failure : stallMonitor.getStall();
  }

  private void deliverPacket(String remoteSite, Packet packet) {
    ReplicatedPartition hosted = findPartition(packet.partition());
    if (!forwarder.tryReceivePacket(remoteSite, packet) && hosted != null) {
      hosted.onPacket(remoteSite, packet);
    }
  }

  private final class DataPlane implements LocalNode {
    @Override
    public SortedMap<Integer, HostedReplica> getReplicas() {
      return replicas.getReplicas();
    }

    @Override
    public void recordSiteId(long siteId) {
      resources.logEnvironment().highWaterMark().assignOwner(siteId, mesh.getLocalNodeId());
    }

    @Override
    public void applySettings(Settings settings) {
      settings.linkAddresses().forEach(links::setLinkAddresses);
      diskBudget.setConfiguredBounds(
          createReplicationConfig(config, settings.maxReplicasPerNode()));
    }

    @Override
    public void startReplica(int partition, Membership initialMembership) {
      replicas.startReplica(partition, initialMembership);
    }

    @Override
    public void deleteReplica(int partition, Runnable onDeleted) {
      replicas.deleteReplica(partition, onDeleted);
    }

    @Override
    public void deleteLog(int partition) {
      raftHost.removeGroup(partition);
    }

    @Override
    public boolean sendSiteMessage(String remoteSite, Supplier<byte[]> message) {
      return sendIfConnected(
          remoteSite, message, (link, packet) -> link.send(packet, SiteLink.Traffic.STREAM));
    }

    @Override
    public boolean sendPrioritySiteMessage(String remoteSite, Supplier<byte[]> message) {
      return sendIfConnected(remoteSite, message, SiteLink::sendPriorityPacket);
    }

    private boolean sendIfConnected(
        String remoteSite, Supplier<byte[]> message, BiConsumer<SiteLink, Packet> sender) {
      SiteLink link = links.getLink(remoteSite);
      if (!link.isConnected()) {
        return false;
      }
      sender.accept(link, new Packet(0, SITE_MESSAGE_SESSION_ID, 0, message.get(), List.of()));
      return true;
    }

    @Override
    public List<String> getUnlistedSites() {
      return links.getUnlistedSites();
    }

    @Override
    public List<SiteStatus.Link> getLinks() {
      return controlPlane.getDirective().remoteSites().stream()
          .map(site -> describeLink(site.name()))
          .toList();
    }

    @Override
    public CompletableFuture<Integer> overrideRecovery() {
      return raftHost.overrideRecovery().thenApply(List::size);
    }

    @Override
    public KeyValueService getKeyValueService() {
      return NodeCore.this;
    }

    @Override
    public boolean isWarmingUp() {
      return warmingUp;
    }

    @Override
    public long getOperationCount() {
      return statistics.getOperationCount();
    }

    @Override
    public long getLeaderRequestCount(int partition) {
      return statistics.getLeaderRequestCount(partition);
    }

    @Override
    public long getRecordBytes(int partition) {
      return statistics.getRecordBytes(partition);
    }

    @Override
    public List<HotKey> listHotKeys(int maxCount) {
      return statistics.listHotKeys(maxCount);
    }

    @Override
    public Delays pollDelays() {
      return delayMonitor.pollDelays();
    }

    @Override
    public boolean isDiskFull() {
      return diskBudget.isDiskFull();
    }

    @Override
    public long getSpareBytes() {
      return diskBudget.getSpareBytes();
    }

    @Override
    public @Nullable String findWriteFailure() {
      return NodeCore.this.findWriteFailure();
    }

    @Override
    public StoreStatus getStoreStatus() {
      return resources.store().getStatus();
    }
  }
}
