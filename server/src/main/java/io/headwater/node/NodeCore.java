package io.headwater.node;

import io.headwater.cluster.ControlContext;
import io.headwater.cluster.ControlPlane;
import io.headwater.cluster.LocalNode;
import io.headwater.cluster.Placement;
import io.headwater.cluster.SiteOperations;
import io.headwater.cluster.SiteStatus;
import io.headwater.codec.Packet;
import io.headwater.config.Address;
import io.headwater.config.NodeConfig;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.KeyValueService;
import io.headwater.keyspace.Operation;
import io.headwater.keyspace.Topology;
import io.headwater.link.LinkConfig;
import io.headwater.link.LinkHub;
import io.headwater.link.LinkStatistics;
import io.headwater.link.SiteLink;
import io.headwater.partition.ReplicaContext;
import io.headwater.raft.RaftHost;
import io.headwater.replication.ReplicatedPartition;
import io.headwater.replication.ReplicationConfig;
import io.headwater.replication.ReplicationContext;
import io.headwater.runtime.Clock;
import io.headwater.runtime.Scheduler;
import io.headwater.transport.PeerMesh;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A node without resources of its own: its Raft groups, partitions, links and control plane.
 * Methods are thread-safe.
 */
public final class NodeCore implements KeyValueService {
  private final NodeResources resources;
  private final RaftHost raftHost;
  private final ControlPlane controlPlane;
  private final LinkHub links;
  private final List<String> remoteSiteNames;
  private final @Nullable ReplicatedPartition[] partitions;
  private final SortedMap<Integer, LocalNode.HostedReplica> hostedReplicas = new TreeMap<>();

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
    Clock clock = resources.logEnvironment().clock();
    PeerMesh mesh = createMesh(config, resources);
    raftHost =
        new RaftHost(resources.raftConfig(), resources.logEnvironment(), mesh, resources.random());
    controlPlane =
        new ControlPlane(
            new ControlContext(
                config, clock, resources.random(), resources.controlScheduler(), mesh),
            raftHost,
            resources.store(),
            resources.partitionSchedulers().getLast(),
            new DataPlane());
    partitions = new ReplicatedPartition[config.cluster().partitionCount()];
    remoteSiteNames =
        config.replication().sites().stream().map(NodeConfig.RemoteSite::name).toList();
    links =
        new LinkHub(
            createLinkConfig(config),
            resources.network(),
            mesh,
            clock,
            resources.linkSchedulers(),
            controlPlane::findLeader,
            () -> controlPlane.getDirective().sourceSite().equals(config.cluster().site()),
            decorator.apply(this::deliverPacket));
    startPartitions(config, clock);
    mesh.listen(config.node().listenAddresses().peer().toString());
    links.listen(config.node().listenAddresses().link().toString());
    controlPlane.start();
  }

  @Override
  public void submitReads(
      int partition, boolean followerAllowed, List<? extends Operation> operations) {
    ReplicatedPartition hosted = findPartition(partition);
    if (hosted == null) {
      operations.forEach(operation -> operation.onFailure(Failure.NOT_LEADER));
    } else {
      hosted.getReplica().submitReads(followerAllowed, operations);
    }
  }

  @Override
  public void submitWrites(int partition, List<? extends Operation> operations) {
    ReplicatedPartition hosted = findPartition(partition);
    if (hosted == null) {
      operations.forEach(operation -> operation.onFailure(Failure.NOT_LEADER));
    } else {
      hosted.getReplica().submitWrites(operations);
    }
  }

  public Topology getTopology() {
    return controlPlane.getTopology();
  }

  public SiteOperations getOperations() {
    return controlPlane.getOperations();
  }

  /** See {@link ControlPlane#isReady}. */
  public boolean isReady() {
    return controlPlane.isReady();
  }

  /** Returns this node's replica of {@code partition}, or null if it has none. */
  public @Nullable ReplicatedPartition findPartition(int partition) {
    return partition >= 0 && partition < partitions.length ? partitions[partition] : null;
  }

  /** See {@link ControlPlane#handOverLeadership}. */
  public CompletableFuture<Boolean> handOverLeadership() {
    return controlPlane.handOverLeadership();
  }

  /** Stops all Raft groups and closes the log. The schedulers must run until this completes. */
  public CompletableFuture<?> stopConsensus() {
    return raftHost.close();
  }

  private static PeerMesh createMesh(NodeConfig config, NodeResources resources) {
    var mesh =
        new PeerMesh(
            config.cluster().site(),
            config.getNodeId(),
            resources.network(),
            resources.logEnvironment().consensusScheduler());
    List<NodeConfig.ClusterNode> nodes = config.cluster().nodes();
    for (int nodeId = 0; nodeId < nodes.size(); nodeId++) {
      mesh.setNodeAddress(nodeId, nodes.get(nodeId).addresses().peer().toString());
    }
    return mesh;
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
        config.replication().relay());
  }

  private SiteStatus.Link describeLink(String remoteSite) {
    LinkStatistics statistics = links.getStatistics(remoteSite);
    return new SiteStatus.Link(
        remoteSite,
        statistics.connected(),
        statistics.bytesSent(),
        statistics.bytesReceived(),
        statistics.queuedBytes(),
        statistics.roundTripMillis() / 1000,
        statistics.deliveryBytesPerSecond(),
        statistics.linkLimited(),
        statistics.relaySite(),
        statistics.outbound(),
        statistics.inbound());
  }

  private void startPartitions(NodeConfig config, Clock clock) {
    Placement placement = controlPlane.getPlacement();
    var replicaContext =
        new ReplicaContext(
            controlPlane.getConsensus(),
            clock,
            resources.random(),
            resources.readExecutor(),
            resources.backgroundExecutor(),
            this::isDiskFull);
    // All replicas of a partition keep the same queue, so the fullest node sets its bounds.
    int shareCount = placement.getMaxReplicasPerNode();
    NodeConfig.Replication settings = config.replication();
    var replicationContext =
        new ReplicationContext(
            new ReplicationConfig(
                config.cluster().site(),
                settings.queueMaxBytes() / shareCount,
                settings.tombstoneMaxBytes() / shareCount,
                settings.fullsyncInterval(),
                settings.catchUp()),
            links::getLink,
            controlPlane::getDirective,
            controlPlane::observeEpoch);
    List<Scheduler> schedulers = resources.partitionSchedulers();
    for (int partition : placement.getHostedPartitions(config.getNodeId())) {
      var hosted =
          new ReplicatedPartition(
              partition,
              placement.getMembership(partition),
              resources.store().openPartition(partition),
              schedulers.get(hostedReplicas.size() % schedulers.size()),
              replicaContext,
              replicationContext);
      partitions[partition] = hosted;
      hostedReplicas.put(partition, new HostedPartition(hosted));
    }
  }

  private boolean isDiskFull() {
    return raftHost.isDiskFull() || resources.storeBlocked().getAsBoolean();
  }

  private void deliverPacket(String remoteSite, Packet packet) {
    ReplicatedPartition hosted = findPartition(packet.partition());
    if (hosted != null) {
      hosted.onPacket(remoteSite, packet);
    }
  }

  private final class DataPlane implements LocalNode {
    @Override
    public SortedMap<Integer, HostedReplica> getReplicas() {
      return Collections.unmodifiableSortedMap(hostedReplicas);
    }

    @Override
    public List<SiteStatus.Link> getLinks() {
      return remoteSiteNames.stream().map(NodeCore.this::describeLink).toList();
    }

    @Override
    public CompletableFuture<Integer> overrideRecovery() {
      return raftHost.overrideRecovery().thenApply(List::size);
    }

    @Override
    public boolean isDiskFull() {
      return NodeCore.this.isDiskFull();
    }

    @Override
    public boolean hasCorruptFile() {
      return resources.store().hasCorruptFile();
    }
  }
}
